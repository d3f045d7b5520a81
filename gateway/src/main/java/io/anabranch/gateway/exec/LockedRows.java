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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a FOR UPDATE, which are all locked before the first is sent. As in PostgreSQL, a
 * cursor skips those that its own transaction has changed before they are fetched, and under a
 * LIMIT takes others in their place.
 */
public final class LockedRows implements RowSource {
  private static final int MOST_ROWS_AHEAD = 512;
  private static final int MOST_BYTES_AHEAD = 1 << 20;

  private final Execution execution;
  private final Work work;
  private final LockTrail trail;
  private final Table table;
  private final int width;
  private final int lockedAt;

  /**
   * Each row ends in its step of the trail, and in whether it is a result. The others only took up
   * a place under a LIMIT.
   */
  private final RowSource rows;

  private final Supplier<RowSource> planAgain;
  private @Nullable RowSource further;
  private boolean wantsFurther;

  private final Deque<List<Object>> ahead = new ArrayDeque<>();
  private final Set<Bytes> unchanged = new HashSet<>();
  private int checkedRows;
  private int checkedAt;
  private int nextCheckRows;

  private LockedRows(
      Execution execution, Table table, int width, RowSource rows, Supplier<RowSource> planAgain) {
    this.execution = execution;
    this.work = execution.session().work();
    this.trail = LockTrail.of(execution);
    this.table = table;
    this.width = width;
    this.rows = rows;
    this.planAgain = planAgain;
    this.lockedAt = work.mark();
    this.checkedAt = lockedAt;
  }

  /**
   * Reads all the rows, the first of which has been computed, and so takes all their locks.
   *
   * @param planAgain opens the plan once more, for rows in the place of those that were skipped
   */
  public static RowSource take(
      Execution execution, RowSource rows, List<Type> types, Supplier<RowSource> planAgain) {
    LockTrail trail = LockTrail.of(execution);
    Table table = trail.table();
    if (table == null) {
      return Sorter.sort(execution, rows, types, RowOrder.NONE, Long.MAX_VALUE);
    }
    List<Type> stored = new ArrayList<>(types);
    table.keyColumns().forEach(column -> stored.add(column.type()));
    stored.addAll(List.of(Type.BIGINT, Type.BOOLEAN));
    var all = new Sorter(execution, stored, RowOrder.NONE, Long.MAX_VALUE);
    trail.whenDropped(step -> all.add(store(Collections.nCopies(types.size(), null), step, false)));
    rows.drain(row -> all.add(store(row, trail.takeResult(), true)));
    return new LockedRows(execution, table, types.size(), all.finish(), planAgain);
  }

  private static List<Object> store(List<Object> values, LockTrail.Step step, boolean result) {
    return Stream.of(values, step.key(), List.<Object>of((long) step.level(), result))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public @Nullable List<Object> next() {
    while (further == null) {
      boolean mayBeChanged = work.mark() != lockedAt && work.hasWritten(table.id());
      if (!mayBeChanged) {
        checkedRows = 0;
      } else if (checkedRows <= 0 || work.mark() != checkedAt) {
        checkAhead();
      }
      List<Object> row = ahead.isEmpty() ? rows.next() : ahead.poll();
      if (row == null && !wantsFurther) {
        return null;
      } else if (row == null) {
        trail.whenDropped(this::skips);
        execution.resumeFrom(lockedAt);
        further = planAgain.get();
      } else {
        checkedRows--;
        LockTrail.Step step = stepOf(row);
        if (mayBeChanged && !unchanged.contains(encode(step.key()))) {
          wantsFurther |= trail.giveBack(step);
        } else if ((Boolean) row.getLast()) {
          return row.subList(0, width);
        }
      }
    }
    // These are locked only as they are fetched, since a rollback to a savepoint would free them.
    List<Object> row = further.next();
    while (row != null && skips(trail.takeResult())) {
      row = further.next();
    }
    return row;
  }

  @Override
  public void close() {
    rows.close();
    if (further != null) {
      further.close();
    }
  }

  private boolean skips(LockTrail.Step step) {
    execution.checkCancelled();
    unchanged.clear();
    findUnchanged(ShardStep.shardOfKey(execution, table, step.key()), List.of(encode(step.key())));
    if (unchanged.isEmpty()) {
      trail.giveBack(step);
    }
    return unchanged.isEmpty();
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
    Map<Integer, SortedSet<Bytes>> keys = new TreeMap<>();
    for (List<Object> row : Iterables.limit(ahead, checkedRows)) {
      List<Object> key = stepOf(row).key();
      keys.computeIfAbsent(ShardStep.shardOfKey(execution, table, key), _ -> new TreeSet<>())
          .add(encode(key));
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

  private Bytes encode(List<Object> key) {
    return KeyCodec.forKey(table.layout()).encode(key);
  }

  private LockTrail.Step stepOf(List<Object> row) {
    int level = row.size() - 2;
    return new LockTrail.Step(row.subList(width, level), ((Long) row.get(level)).intValue());
  }
}
