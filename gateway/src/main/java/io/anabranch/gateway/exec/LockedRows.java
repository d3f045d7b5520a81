package io.anabranch.gateway.exec;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.StatementRequests;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a FOR UPDATE, which are all locked before the first is sent. As in PostgreSQL, a
 * cursor skips those that its own transaction has changed before they are fetched.
 */
public final class LockedRows implements RowSource {
  private static final int MOST_ROWS_AHEAD = 512;
  private static final int MOST_BYTES_AHEAD = 1 << 20;

  /** Passes the primary key of each result from the plan, whose rows hold only what was asked. */
  public static final class LatestKey {
    private @Nullable Table table;
    private List<Object> values = List.of();

    public static LatestKey of(Execution execution) {
      return execution.once(LatestKey.class, LatestKey.class, LatestKey::new);
    }

    public void set(Table of, List<Object> key) {
      table = of;
      values = key;
    }
  }

  private final Execution execution;
  private final Work work;
  private final Table table;
  private final int width;
  private final int lockedAt;

  /** Each row ends in its key. */
  private final RowSource rows;

  private final Deque<List<Object>> ahead = new ArrayDeque<>();
  private final Set<Bytes> unchanged = new HashSet<>();
  private int checkedRows;
  private int checkedAt;
  private int nextCheckRows;

  private LockedRows(Execution execution, Table table, int width, RowSource rows) {
    this.execution = execution;
    this.work = execution.session().work();
    this.table = table;
    this.width = width;
    this.rows = rows;
    this.lockedAt = work.mark();
    this.checkedAt = lockedAt;
  }

  /** Reads all the rows, the first of which has been computed, and so takes all their locks. */
  public static RowSource take(Execution execution, RowSource rows, List<Type> types) {
    LatestKey key = LatestKey.of(execution);
    Table table = key.table;
    if (table == null) {
      return Sorter.sort(execution, rows, types, RowOrder.NONE, Long.MAX_VALUE);
    }
    RowSource withKeys =
        Sorter.sort(
            execution,
            rows.map(row -> Stream.concat(row.stream(), key.values.stream()).toList()),
            Stream.concat(types.stream(), table.keyColumns().stream().map(Column::type)).toList(),
            RowOrder.NONE,
            Long.MAX_VALUE);
    return new LockedRows(execution, table, types.size(), withKeys);
  }

  @Override
  public @Nullable List<Object> next() {
    while (true) {
      if (work.mark() == lockedAt || !work.hasWritten(table.id())) {
        checkedRows = 0;
        List<Object> row = ahead.isEmpty() ? rows.next() : ahead.poll();
        return row == null ? null : row.subList(0, width);
      }
      if (checkedRows == 0 || work.mark() != checkedAt) {
        checkAhead();
      }
      List<Object> row = ahead.poll();
      if (row == null) {
        return null;
      }
      checkedRows--;
      if (unchanged.contains(KeyCodec.forKey(table.layout()).encode(keyOf(row)))) {
        return row.subList(0, width);
      }
    }
  }

  @Override
  public void close() {
    rows.close();
  }

  /** A job that writes after each fetch would waste a long look, so that grows from one row. */
  private void checkAhead() {
    nextCheckRows = work.mark() == checkedAt ? Math.min(4 * nextCheckRows, MOST_ROWS_AHEAD) : 1;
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
    KeyCodec codec = KeyCodec.forKey(table.layout());
    Map<Integer, SortedSet<Bytes>> keys = new TreeMap<>();
    for (List<Object> row : Iterables.limit(ahead, checkedRows)) {
      List<Object> key = keyOf(row);
      keys.computeIfAbsent(ShardStep.shardOfKey(execution, table, key), _ -> new TreeSet<>())
          .add(codec.encode(key));
    }
    unchanged.clear();
    keys.forEach((shard, some) -> findUnchanged(shard, List.copyOf(some)));
    checkedAt = work.mark();
  }

  /** It is planned anew, since a swap that keeps the keys may have come since the query began. */
  private void findUnchanged(int shard, List<Bytes> keys) {
    while (true) {
      Schema schema = execution.session().database().schema();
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
                      Operation.Locking.WAIT));
      var arguments = step.arguments(execution).withKeys(keys).begun(new Begun.LockedBy(lockedAt));
      try (Result result = work.execute(step.plan(), Map.of(shard, arguments), null)) {
        KeyCodec codec = KeyCodec.forKey(now.layout());
        RowSource found = result.streams().getFirst()::next;
        found.drain(key -> unchanged.add(codec.encode(key)));
        return;
      } catch (StaleSchemaException _) {
        execution.checkCancelled();
      }
    }
  }

  private List<Object> keyOf(List<Object> row) {
    return row.subList(width, row.size());
  }
}
