package io.anabranch.gateway.exec;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.run.Batches;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Input;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowLists;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Locks the table rows that a query's rows were made from. As in PostgreSQL, a row that another
 * transaction has changed meanwhile is tested again with its new values, beside the same rows of
 * the other tables. Where that cannot tell, the statement starts again.
 */
public final class RowLocker implements Relation {
  private static final int BATCH_ROWS = 256;

  /** One table to lock, with the places in a row of its key and of all that the step gives. */
  private record Target(
      Table table, BatchLocks locks, List<Integer> key, List<Integer> values, RowOrder keyOrder) {}

  private final Input input;
  private final List<Target> targets;
  private final List<Formula> recheck;
  private final List<Integer> fixed;
  private final int batchRows;

  public RowLocker(Schema schema, Node.Lock lock, Input input, Operation.Locking locking) {
    this.input = input;
    this.recheck = Formula.all(lock.recheck());
    this.fixed = positions(lock.fixed());
    this.batchRows = lock.locking().inTurn() ? 1 : BATCH_ROWS;
    this.targets =
        lock.rows().stream()
            .map(row -> target(schema, row, locking, lock.locking().mode().strength()))
            .toList();
  }

  @Override
  public RowSource open(Execution execution) {
    return Batches.flatMap(
        execution,
        input.rows().open(execution),
        batchRows,
        batchRows,
        batch -> lock(execution, batch));
  }

  private Target target(
      Schema schema, StoredRow row, Operation.Locking locking, LockMode strength) {
    Table table = row.table();
    List<Expr.Parameter> fetched =
        Stream.concat(
                row.key().stream(), row.variables().stream().filter(input.columns()::contains))
            .distinct()
            .toList();
    Function<Operation.Locking, ShardStep> select =
        patience ->
            ShardStep.of(
                schema,
                table,
                _ ->
                    new Operation.Select(
                        new Operation.Source(table.id(), null, false, null),
                        fetched.stream().map(row::stored).toList(),
                        List.of(),
                        patience,
                        strength));
    return new Target(
        table,
        new BatchLocks(
            select.apply(locking),
            locking == Operation.Locking.WAIT ? select.apply(Operation.Locking.NOWAIT) : null),
        positions(row.key()),
        positions(fetched),
        RowOrder.ofAll(RowLists.types(row.key())));
  }

  private List<Integer> positions(List<Expr.Parameter> variables) {
    return variables.stream().map(input.columns()::indexOf).toList();
  }

  private RowSource lock(Execution execution, List<List<Object>> batch) {
    record Versions(List<Object> found, List<Object> newest) {}
    List<Versions> rows =
        new ArrayList<>(Lists.transform(batch, row -> new Versions(row, new ArrayList<>(row))));
    for (Target target : targets) {
      Map<List<Object>, List<Object>> locked =
          lockKeys(
              execution, target, Lists.transform(rows, row -> pick(row.found(), target.key())));
      rows.removeIf(row -> !locked.containsKey(pick(row.found(), target.key())));
      for (Versions row : rows) {
        List<Object> values = Objects.requireNonNull(locked.get(pick(row.found(), target.key())));
        for (int i = 0; i < values.size(); i++) {
          row.newest().set(target.values().get(i), values.get(i));
        }
      }
    }
    return RowSource.of(
        rows.stream()
            .filter(row ->
                row.found().equals(row.newest())
                    || stillQualifies(execution, row.found(), row.newest()))
            .map(Versions::newest)
            .toList());
  }

  private boolean stillQualifies(Execution execution, List<Object> found, List<Object> newest) {
    if (!pick(found, fixed).equals(pick(newest, fixed))) {
      throw StatementRequests.joinedRowChanged();
    }
    execution.load(input.columns(), newest);
    return Formula.allHold(recheck, execution);
  }

  /**
   * Returns the newest values by key, without the rows that are gone or skipped. A shard follows a
   * row to a new key, and itself refuses one that it was asked for too.
   */
  private static Map<List<Object>, List<Object>> lockKeys(
      Execution execution, Target target, List<List<Object>> keys) {
    Set<List<Object>> asked = new TreeSet<>(target.keyOrder());
    asked.addAll(keys);
    Map<List<Object>, List<Object>> locked = new TreeMap<>(target.keyOrder());
    Map<Integer, List<Bytes>> byShard = ShardStep.byShard(execution, target.table(), keys);
    for (List<Object> row : target.locks().take(execution, byShard)) {
      if (!asked.contains(row)) {
        throw StatementRequests.joinedRowChanged();
      }
      locked.put(row, row);
    }
    return locked;
  }

  private static List<Object> pick(List<Object> row, List<Integer> positions) {
    return Lists.transform(positions, row::get);
  }
}
