package io.anabranch.gateway.plan;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.session.NewTables;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.Violation;
import io.anabranch.query.bind.Listing;
import io.anabranch.query.bind.Names;
import io.anabranch.query.bind.Outputs;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans statements on a table that the open transaction creates, whose rows are on the gateway. The
 * shards check its constraints at the commit.
 */
final class NewTablePlanner {
  /** More than a table has columns. */
  private static final int POSITIONS = 2048;

  /** Records a statement's changes, and reports each row once it is in the registers. */
  private interface Changer {
    void run(Execution execution, NewTables.Change change, Runnable changed);
  }

  private final Planning planning;
  private final Write.OfTable write;
  private final Names outer;
  private final Table table;
  private final Names names;
  private final List<Expr.Parameter> registers;

  /** A row's values with its generated columns computed, over the registers. */
  private final List<Formula> completed;

  /** What breaks each NOT VALID check. The commit cannot tell which rows came after one. */
  private final Map<Check, Formula> violations = new LinkedHashMap<>();

  NewTablePlanner(Planning planning, Table table, Write.OfTable write, Names outer) {
    this.planning = planning;
    this.write = write;
    this.outer = outer;
    this.table = table;
    this.names = outer.inner();
    this.registers = names.addRow(write.table().alias(), asFirstItem(columns(table)), table);
    Map<ColumnId, Expr> values = new HashMap<>();
    for (int i = 0; i < registers.size(); i++) {
      values.put(table.columns().get(i).id(), registers.get(i));
    }
    this.completed =
        table.columns().stream()
            .map(column -> column.generated() == null ? column.reference() : column.generated())
            .map(value -> new Formula(Exprs.substitute(value, values)))
            .toList();
    for (Check check : table.checks()) {
      if (!check.isValid()) {
        violations.put(
            check, new Formula(new Expr.Not(Exprs.substitute(check.condition(), values))));
      }
    }
  }

  WritePlan plan() {
    return switch (write) {
      case Write.Insert insert -> insert(insert);
      case Write.Update update when update.from() == null -> update(update);
      case Write.Delete delete when delete.using() == null -> delete(delete);
      default ->
          throw SqlException.unsupported("a joined write to a table that its transaction creates");
    };
  }

  static Listing scan(Table table) {
    return new Listing(
        columns(table),
        execution ->
            RowSource.of(Lists.transform(held(execution).rows(table), NewTables.Row::values)));
  }

  private WritePlan insert(Write.Insert insert) {
    if (insert.onConflict() != null) {
      throw SqlException.unsupported("ON CONFLICT on a table that its transaction creates");
    }
    Relation rows = new InsertPlanner(planning, insert, outer, table, this::defaultOf).rows();
    return changing(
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

  private WritePlan update(Write.Update update) {
    Formula condition = condition(update.where());
    List<Expr> values = new ArrayList<>(registers);
    WritePlanner.assignments(table, update.assignments(), names)
        .forEach(set -> values.set(table.position(set.column()), set.value()));
    List<Formula> assigned = Formula.all(values);
    return changing(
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

  private WritePlan delete(Write.Delete delete) {
    Formula condition = condition(delete.where());
    return changing(
        "DELETE",
        "DELETE",
        delete.returning(),
        (execution, change, changed) -> removeWhere(condition, execution, change, changed));
  }

  private WritePlan changing(String verb, String tag, List<Query.Output> outputs, Changer changer) {
    Outputs returning = new Outputs(outputs, names, names.binder(), List.of());
    List<Formula> formulas = Formula.all(returning.values());
    return new WritePlan(
        verb,
        returning.columns(),
        false,
        WritePlanner.label(verb, table),
        List.of(),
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
          if (!returned.isEmpty()) {
            KeyActions.requireNoneOnNewTable(write, Exchange.of(execution).session().work());
          }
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
    violations.forEach((check, violation) -> {
      if (violation.holds(execution)) {
        throw Violation.byNewRow(table, check).error(null);
      }
    });
    return whole;
  }

  private Formula condition(@Nullable Term where) {
    return new Formula(where == null ? Exprs.TRUE : names.binder().condition(where, "WHERE"));
  }

  private Expr defaultOf(Column column) {
    return column.identity() == null
        ? Defaults.of(column, planning.schema(), names.binding().slots())
        : names
            .binding()
            .slots()
            .computed(column.type(), execution -> held(execution).next(table, column));
  }

  /**
   * Their places go by name as well as position. A table of the same name may come after a
   * rollback, and a prepared statement must not take its columns for these.
   */
  static List<ResultColumn> columns(Table table) {
    return IntStream.range(0, table.columns().size())
        .mapToObj(position -> {
          Column column = table.columns().get(position);
          return new ResultColumn(column.name(), column.type())
              .placedAt(column.name().hashCode() * POSITIONS + position);
        })
        .toList();
  }

  /** A prepared statement must find them where a stored table's will be. */
  private static List<ResultColumn> asFirstItem(List<ResultColumn> columns) {
    return columns.stream().map(column -> column.within(0)).toList();
  }

  private static NewTables held(Execution execution) {
    return Exchange.of(execution).session().work().newTables();
  }
}
