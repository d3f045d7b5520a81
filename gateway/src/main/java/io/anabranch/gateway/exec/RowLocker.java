package io.anabranch.gateway.exec;

import com.google.common.collect.Lists;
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
      Table table, ShardStep step, List<Integer> key, List<Integer> values, RowOrder keyOrder) {}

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
    var select =
        new Operation.Select(
            new Operation.Source(table.id(), null, false, null),
            fetched.stream().map(row::stored).toList(),
            List.of(),
            locking,
            strength);
    return new Target(
        table,
        ShardStep.of(schema, table, _ -> select),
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
      Set<List<Object>> changed = new TreeSet<>(target.keyOrder());
      for (Versions row : rows) {
        List<Object> key = pick(row.found(), target.key());
        List<Object> values = Objects.requireNonNull(locked.get(key));
        if (!pick(row.found(), target.values()).equals(values)) {
          changed.add(key);
        }
        for (int i = 0; i < values.size(); i++) {
          row.newest().set(target.values().get(i), values.get(i));
        }
      }
      if (batch.size() > 1) {
        requireOwnKeys(execution, target, List.copyOf(changed));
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

  /**
   * Fails unless each of these keys still names the row that was found under it. Shards follow a
   * row to its new key, which may be one that another row of the batch had. So the keys are
   * numbered, and asked for again once for each bit: that parts any two of them at least once.
   */
  private static void requireOwnKeys(Execution execution, Target target, List<List<Object>> keys) {
    for (int bit = 1; bit <= keys.size(); bit <<= 1) {
      List<List<Object>> some = new ArrayList<>();
      for (int number = 1; number <= keys.size(); number++) {
        if ((number & bit) != 0) {
          some.add(keys.get(number - 1));
        }
      }
      if (lockKeys(execution, target, some).size() != some.size()) {
        throw StatementRequests.joinedRowChanged();
      }
    }
  }

  private boolean stillQualifies(Execution execution, List<Object> found, List<Object> newest) {
    if (!pick(found, fixed).equals(pick(newest, fixed))) {
      throw StatementRequests.joinedRowChanged();
    }
    execution.load(input.columns(), newest);
    return Formula.allHold(recheck, execution);
  }

  /** Returns the newest values by key, without the rows that are gone or skipped. */
  private static Map<List<Object>, List<Object>> lockKeys(
      Execution execution, Target target, List<List<Object>> keys) {
    Set<List<Object>> asked = new TreeSet<>(target.keyOrder());
    asked.addAll(keys);
    Map<List<Object>, List<Object>> locked = new TreeMap<>(target.keyOrder());
    ShardStep.byShard(execution, target.table(), keys)
        .forEach((shard, its) ->
            target
                .step()
                .runOnFound(execution, shard, its)
                .drain(row -> {
                  if (!asked.contains(row)) {
                    throw StatementRequests.joinedRowChanged();
                  }
                  locked.put(row, row);
                }));
    return locked;
  }

  private static List<Object> pick(List<Object> row, List<Integer> positions) {
    return Lists.transform(positions, row::get);
  }
}
