package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.gateway.exec.Slots;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plans UPDATE, DELETE and TRUNCATE, and what INSERT shares with them. */
final class WritePlanner {
  private WritePlanner() {}

  static WritePlan update(Planning planning, Write.Update update) {
    Table table = planning.table(update.table().name());
    Names names = scope(planning, table, update.table());
    Access access = access(names, table, update.where());
    List<Operation.Assignment> assignments = new ArrayList<>();
    Outputs returning =
        returning(
            update.returning(),
            names,
            () -> assignments.addAll(assignments(table, update.assignments(), names)));
    ShardStep step =
        ShardStep.of(
            planning.schema,
            table,
            renumber ->
                new Operation.Update(
                    access.source(renumber),
                    renumbered(assignments, renumber),
                    returning.values.stream().map(renumber).toList()));
    Mover mover = Mover.of(planning.schema, table, assignments);

    return new WritePlan(
        "UPDATE",
        returning.columns,
        mover == null,
        execution -> {
          Map<Integer, Arguments> routed = access.route(execution, step.arguments(execution));
          Result result =
              KeylessUpdates.run(
                  step,
                  execution,
                  routed,
                  () -> KeylessUpdates.describe(table, access, assignments, execution));
          RowSource rows = ShardStep.rows(execution, result, RowOrder.NONE);
          if (mover != null) {
            mover.move(execution, result.moved());
          }
          return new Outcome("UPDATE", result.count(), rows);
        });
  }

  static WritePlan delete(Planning planning, Write.Delete delete) {
    Table table = planning.table(delete.table().name());
    Names names = scope(planning, table, delete.table());
    Access access = access(names, table, delete.where());
    Outputs returning = returning(delete.returning(), names);
    ShardStep step =
        ShardStep.of(
            planning.schema,
            table,
            renumber ->
                new Operation.Delete(
                    access.source(renumber), returning.values.stream().map(renumber).toList()));
    return new WritePlan(
        "DELETE",
        returning.columns,
        true,
        execution -> {
          Result result = step.run(execution, access.route(execution, step.arguments(execution)));
          return new Outcome(
              "DELETE", result.count(), ShardStep.rows(execution, result, RowOrder.NONE));
        });
  }

  /** Deletes row by row, so that branches and merges see it in the log like any other write. */
  static WritePlan truncate(Planning planning, Write.Truncate truncate) {
    List<WritePlan> deletes =
        truncate.tables().stream()
            .map(name ->
                Planner.write(
                    planning,
                    new Write.Delete(new Query.FromTable(name, name.name()), null, List.of())))
            .toList();
    return new WritePlan(
        "TRUNCATE TABLE",
        List.of(),
        false,
        execution -> {
          deletes.forEach(delete -> delete.command().run(execution).rows().close());
          return Outcome.done("TRUNCATE TABLE");
        });
  }

  static Names scope(Planning planning, Table table, Query.FromTable target) {
    Names names = new Names(planning);
    names.add(table, target.alias());
    return names;
  }

  static Outputs returning(List<Query.Output> written, Names names) {
    return returning(written, names, () -> {});
  }

  private static Outputs returning(List<Query.Output> written, Names names, Runnable laterClauses) {
    Outputs outputs = new Outputs(written, names, names.binder(), List.of(), laterClauses);
    outputs.values.forEach(names.planning.slots::requireNoEffect);
    return outputs;
  }

  static List<Operation.Assignment> assignments(
      Table table, List<Write.Assignment> written, Names names) {
    Set<String> assigned = new HashSet<>();
    List<Write.Assignment> given =
        written.stream()
            .filter(assignment -> !(assignment.value() instanceof Term.Default))
            .toList();
    Iterator<Expr> values =
        names
            .binder()
            .assignAll(
                given.stream().map(Write.Assignment::value).toList(),
                given.stream()
                    .map(assignment -> settable(table.column(assignment.column())))
                    .toList())
            .iterator();
    List<Operation.Assignment> assignments = new ArrayList<>();
    for (Write.Assignment assignment : written) {
      Column column = table.column(assignment.column());
      if (!assigned.add(column.name())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + column.name() + "\"");
      }
      Expr value = assignment.value() instanceof Term.Default ? defaultOf(column) : values.next();
      names.planning.slots.requireNoEffect(value);
      assignments.add(new Operation.Assignment(column.id(), value));
    }
    return assignments;
  }

  static List<Operation.Assignment> renumbered(
      List<Operation.Assignment> assignments, UnaryOperator<Expr> renumber) {
    return assignments.stream()
        .map(assignment ->
            new Operation.Assignment(assignment.column(), renumber.apply(assignment.value())))
        .toList();
  }

  static boolean isAlwaysGenerated(Column column) {
    return column.generated() != null
        || (column.identity() != null && column.identity().kind() == Column.Identity.Kind.ALWAYS);
  }

  private static Expr defaultOf(Column column) {
    if (column.identity() != null) {
      throw SqlException.unsupported("setting a serial or identity column to DEFAULT in an update");
    }
    return Defaults.of(column, new Slots(0));
  }

  private static Column settable(Column column) {
    if (isAlwaysGenerated(column)) {
      throw new SqlException(
          SqlState.GENERATED_ALWAYS,
          "column \"" + column.name() + "\" can only be updated to DEFAULT");
    }
    return column;
  }

  private static Access access(Names names, Table table, @Nullable Term where) {
    Access access =
        AccessChooser.choose(
            names.planning,
            table,
            where == null ? null : names.binder().condition(where, "WHERE"),
            List.of(),
            false);
    names.planning.lockingReads.add(access);
    return access;
  }
}
