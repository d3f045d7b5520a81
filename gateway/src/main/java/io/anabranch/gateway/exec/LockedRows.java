package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowSizes;
import io.anabranch.query.run.RowSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a FOR UPDATE. As in PostgreSQL, a cursor skips those that its own transaction has
 * changed before they are read. A row may be gone without that: no lock holds up a branch's feed.
 */
public final class LockedRows implements RowSource {
  private static final int MOST_ROWS_AHEAD = 512;
  private static final int MOST_BYTES_AHEAD = 1 << 20;

  private final Execution execution;
  private final Work work;
  private final Table table;
  private final List<Integer> keyPositions;
  private final int lockedAt;
  private final RowSource rows;
  private final int mostRowsAhead;

  private final Deque<List<Object>> ahead = new ArrayDeque<>();
  private final Set<Bytes> changed = new HashSet<>();
  private int checkedRows;
  private int checkedAt;
  private int nextCheckRows;

  private LockedRows(
      Execution execution,
      Table table,
      List<Integer> keyPositions,
      int lockedAt,
      RowSource rows,
      int mostRowsAhead) {
    this.execution = execution;
    this.work = Exchange.of(execution).session().work();
    this.table = table;
    this.keyPositions = keyPositions;
    this.rows = rows;
    this.mostRowsAhead = mostRowsAhead;
    this.lockedAt = lockedAt;
    this.checkedAt = lockedAt;
  }

  /**
   * Returns the rows that are not skipped.
   *
   * @param keyPositions where a row has the values of its primary key
   * @param inTurn whether reading a row locks it, so that none may be read before it is wanted
   */
  public static RowSource unchanged(
      Execution execution,
      Table table,
      List<Integer> keyPositions,
      RowSource rows,
      boolean inTurn) {
    return new LockedRows(
        execution,
        table,
        keyPositions,
        Exchange.of(execution).session().work().mark(),
        rows,
        inTurn ? 1 : MOST_ROWS_AHEAD);
  }

  @Override
  public @Nullable List<Object> next() {
    while (true) {
      execution.checkCancelled();
      boolean mayBeChanged = work.mark() != lockedAt && work.hasWritten(table.id());
      if (!mayBeChanged) {
        checkedRows = 0;
      } else if (checkedRows <= 0 || work.mark() != checkedAt) {
        checkAhead();
      }
      List<Object> row = ahead.isEmpty() ? rows.next() : ahead.poll();
      checkedRows--;
      if (row == null || !mayBeChanged || !changed.contains(encode(keyOf(row)))) {
        return row;
      }
    }
  }

  @Override
  public void close() {
    rows.close();
  }

  /** A job that writes after each fetch would waste a long look, so that grows from one row. */
  private void checkAhead() {
    nextCheckRows = work.mark() == checkedAt ? Math.clamp(4L * nextCheckRows, 1, mostRowsAhead) : 1;
    long bytes = ahead.stream().mapToLong(RowSizes::of).sum();
    while (ahead.size() < nextCheckRows && bytes < MOST_BYTES_AHEAD) {
      List<Object> row = rows.next();
      if (row == null) {
        break;
      }
      ahead.add(row);
      bytes += RowSizes.of(row);
    }
    checkedRows = Math.min(ahead.size(), nextCheckRows);
    changed.clear();
    ShardStep.byShard(execution, table, ahead.stream().limit(checkedRows).map(this::keyOf).toList())
        .forEach(this::findChanged);
    checkedAt = work.mark();
  }

  /** It is planned anew, since a swap that keeps the keys may have come since the query began. */
  private void findChanged(int shard, List<Bytes> keys) {
    while (true) {
      Schema schema = Exchange.of(execution).session().database().schema();
      Table now = schema.findTable(table.id()).orElseThrow(StatementRequests::transactionLost);
      ShardStep step =
          ShardStep.of(
              schema,
              now,
              _ ->
                  new Operation.Select(
                      new Operation.Source(now.id(), null, false, null),
                      now.keyColumns().stream().<Expr>map(Column::reference).toList(),
                      List.of(),
                      Operation.Locking.WAIT,
                      LockMode.KEY_SHARE));
      var arguments = step.arguments(execution).withKeys(keys).begun(new Begun.LockedBy(lockedAt));
      try (Result result = work.execute(step.plan(), Map.of(shard, arguments), null)) {
        KeyCodec codec = KeyCodec.forKey(now.layout());
        RowSource found = result.streams().getFirst()::next;
        found.drain(key -> changed.add(codec.encode(key)));
        return;
      } catch (StaleSchemaException _) {
        execution.checkCancelled();
      }
    }
  }

  private Bytes encode(List<Object> key) {
    return KeyCodec.forKey(table.layout()).encode(key);
  }

  private List<Object> keyOf(List<Object> row) {
    return keyPositions.stream().map(row::get).toList();
  }
}
