package io.anabranch.gateway.plan;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.session.NewTables;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans statements on a table that the open transaction creates, whose rows are on the gateway. The
 * shards check its constraints at the commit.
 */
final class NewTablePlanner {
  /** Records a statement's changes, and reports each row once it is in the registers. */
  private interface Changer {
    void run(Execution execution, NewTables.Change change, Runnable changed);
  }

  private final Table table;
  private final Names names;
  private final List<Expr.Parameter> registers;

  /** A row's values with its generated columns computed, over the registers. */
  private final List<Formula> completed;

  private NewTablePlanner(Planning planning, Table table, String alias) {
    this.table = table;
    this.names = new Names(planning);
    this.registers = names.add(alias, columns(table), Set.of());
    Map<ColumnId, Expr> values = new HashMap<>();
    for (int i = 0; i < registers.size(); i++) {
      values.put(table.columns().get(i).id(), registers.get(i));
    }
    this.completed =
        table.columns().stream()
            .map(column -> column.generated() == null ? column.reference() : column.generated())
            .map(value -> new Formula(Exprs.substitute(value, values)))
            .toList();
  }

  /** Returns a planner if the target is a new table. */
  static Optional<NewTablePlanner> of(Planning planning, Query.FromTable target) {
    return planning
        .newTables
        .apply(target.name())
        .map(table -> new NewTablePlanner(planning, table, target.alias()));
  }

  static QueryPlan scan(Planning planning, Table table) {
    planning.tableReads++;
    return new QueryPlan(
        columns(table),
        execution ->
            RowSource.of(Lists.transform(held(execution).rows(table), NewTables.Row::values)));
  }

  WritePlan insert(Write.Insert insert) {
    if (insert.onConflict() != null) {
      throw SqlException.unsupported("ON CONFLICT on a table that its transaction creates");
    }
    Relation rows = new InsertPlanner(names.planning, insert, table, this::defaultOf).rows();
    return plan(
        "INSERT",
        InsertPlanner.TAG,
        insert.returning(),
        (execution, change, changed) ->
            rows.open(execution)
                .drain(row -> {
                  change.add(complete(row, execution));
                  changed.run();
                }));
  }

  WritePlan update(Write.Update update) {
    Formula condition = condition(update.where());
    List<Expr> values = new ArrayList<>(registers);
    WritePlanner.assignments(table, update.assignments(), names)
        .forEach(set -> values.set(table.position(set.column()), set.value()));
    List<Formula> assigned = Formula.all(values);
    return plan(
        "UPDATE",
        "UPDATE",
        update.returning(),
        (execution, change, changed) ->
            removeWhere(
                condition,
                execution,
                change,
                () -> {
                  change.add(complete(Formula.evaluate(assigned, execution), execution));
                  changed.run();
                }));
  }

  WritePlan delete(Write.Delete delete) {
    Formula condition = condition(delete.where());
    return plan(
        "DELETE",
        "DELETE",
        delete.returning(),
        (execution, change, changed) -> removeWhere(condition, execution, change, changed));
  }

  private WritePlan plan(String verb, String tag, List<Query.Output> outputs, Changer changer) {
    Outputs returning = new Outputs(outputs, names, names.binder(), List.of());
    List<Formula> formulas = Formula.all(returning.values);
    return new WritePlan(
        verb,
        returning.columns,
        false,
        execution -> {
          NewTables.Change change = held(execution).change(table);
          List<List<Object>> returned = new ArrayList<>();
          changer.run(
              execution,
              change,
              () -> {
                execution.checkCancelled();
                returned.add(Formula.evaluate(formulas, execution));
                execution.hold(returned.getLast(), "RETURNING");
              });
          change.apply();
          return new Outcome(
              tag, returned.size(), outputs.isEmpty() ? RowSource.EMPTY : RowSource.of(returned));
        });
  }

  private void removeWhere(
      Formula condition, Execution execution, NewTables.Change change, Runnable removed) {
    for (NewTables.Row row : held(execution).rows(table)) {
      execution.load(registers, row.values());
      if (condition.holds(execution)) {
        change.remove(row);
        removed.run();
      }
    }
  }

  /** Computes a row's generated columns, and leaves the whole row in the registers. */
  private List<Object> complete(List<Object> row, Execution execution) {
    execution.load(registers, row);
    List<Object> whole = Formula.evaluate(completed, execution);
    execution.load(registers, whole);
    return whole;
  }

  private Formula condition(@Nullable Term where) {
    return new Formula(where == null ? Exprs.TRUE : names.binder().condition(where, "WHERE"));
  }

  private Expr defaultOf(Column column) {
    return column.identity() == null
        ? Defaults.of(column, names.planning.slots)
        : names.planning.slots.computed(
            column.type(), execution -> held(execution).next(table, column));
  }

  private static List<ResultColumn> columns(Table table) {
    return table.columns().stream()
        .map(column -> new ResultColumn(column.name(), column.type()))
        .toList();
  }

  private static NewTables held(Execution execution) {
    return execution.session().work().newTables();
  }
}
