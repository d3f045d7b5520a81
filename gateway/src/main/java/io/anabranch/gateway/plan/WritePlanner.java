package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.bind.Names;
import io.anabranch.query.bind.Outputs;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.bind.Assignments;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plans UPDATE, DELETE and TRUNCATE, and what INSERT shares with them. */
final class WritePlanner {
  private WritePlanner() {}

  static WritePlan plan(Planning planning, Write.OfTable write, Names names) {
    planning.requireUnwritten(write);
    WritePlan plan =
        switch (write) {
          case Write.Insert insert -> new InsertPlanner(planning, insert, names).plan();
          case Write.Update update ->
              update(planning, update, new WriteTarget(planning, update, update.from(), names));
          case Write.Delete delete -> delete(planning, delete, names, null);
        };
    planning.shards().noteWrite(planning.table(write.table().name()).id());
    planning.noteChildren(write);
    return KeyActions.besideDdl(plan, write, planning.schema());
  }

  static String label(String verb, Table table) {
    return verb.charAt(0) + verb.substring(1).toLowerCase(Locale.ROOT) + " on " + table.name();
  }

  private static WritePlan update(Planning planning, Write.Update update, WriteTarget target) {
    Table table = target.row().table();
    target.from().where(update.where());
    List<Operation.Assignment> bound = new ArrayList<>();
    Outputs returning =
        target.returning(
            update.returning(),
            () -> bound.addAll(assignments(table, update.assignments(), target.names())));
    if (!target.isForShards(
        Node.concat(
            returning.values(), bound.stream().map(Operation.Assignment::value).toList()))) {
      return new JoinedWrite(planning, target, bound, returning.values()).plan(returning.columns());
    }
    Access access = target.access();
    List<Operation.Assignment> assignments = mapped(bound, target::onShard);
    ShardStep step =
        ShardStep.of(
            planning.schema(),
            table,
            renumber ->
                new Operation.Update(
                    access.source(renumber),
                    mapped(assignments, renumber),
                    returning.values().stream().map(target::onShard).map(renumber).toList()));
    Mover mover = Mover.of(planning.schema(), table, assignments);
    return new WritePlan(
        "UPDATE",
        returning.columns(),
        mover == null,
        "Update by " + access.describe(),
        List.of(),
        execution -> {
          Map<Integer, Arguments> routed = access.route(execution, step.arguments(execution));
          Result result = KeylessUpdates.run(step, execution, routed, table, access, assignments);
          RowSource rows = ShardStep.rows(execution, result, RowOrder.NONE);
          if (mover != null) {
            mover.move(execution, result.moved());
          }
          return new Outcome("UPDATE", result.count(), rows);
        });
  }

  private static WritePlan delete(
      Planning planning, Write.Delete delete, Names names, @Nullable List<TableId> emptied) {
    var target = new WriteTarget(planning, delete, delete.using(), names);
    target.from().where(delete.where());
    Outputs returning = target.returning(delete.returning(), () -> {});
    if (!target.isForShards(returning.values())) {
      return new JoinedWrite(planning, target, List.of(), returning.values())
          .plan(returning.columns());
    }
    Access access = target.access();
    ShardStep step =
        ShardStep.of(
            planning.schema(),
            target.row().table(),
            renumber ->
                new Operation.Delete(
                    access.source(renumber),
                    returning.values().stream().map(target::onShard).map(renumber).toList(),
                    emptied));
    return new WritePlan(
        "DELETE",
        returning.columns(),
        true,
        "Delete by " + access.describe(),
        List.of(),
        execution -> {
          Result result = step.run(execution, access.route(execution, step.arguments(execution)));
          return new Outcome(
              "DELETE", result.count(), ShardStep.rows(execution, result, RowOrder.NONE));
        });
  }

  /** Deletes row by row, so that branches and merges see it in the log like any other write. */
  static WritePlan truncate(Planning planning, Write.Truncate truncate) {
    List<RelationName> tables = KeyActions.truncatedBy(truncate, planning);
    List<String> named =
        truncate.tables().stream()
            .map(name -> planning.findNewTable(name).orElseGet(() -> planning.table(name)).name())
            .toList();
    List<WritePlan> deletes = new ArrayList<>();
    List<Reference> references = Reference.allOf(planning.schema());
    Set<TableId> emptied = new HashSet<>();
    for (RelationName name : tables) {
      var delete = new Write.Delete(new Query.FromTable(name, name.name()), null, null, List.of());
      var names = new Names(planning.binding());
      if (planning.findNewTable(name).isPresent()) {
        deletes.add(Planner.write(planning, delete, names));
      } else {
        TableId table = planning.table(name).id();
        List<TableId> children =
            references.stream()
                .filter(key -> key.parent().id().equals(table))
                .map(key -> key.child().id())
                .filter(emptied::contains)
                .toList();
        deletes.add(
            KeyActions.besideDdl(
                delete(planning, delete, names, children), delete, planning.schema()));
        planning.shards().noteWrite(table);
        emptied.add(table);
      }
    }
    return new WritePlan(
        Planned.TRUNCATE,
        List.of(),
        false,
        "Truncate",
        List.of(),
        execution -> {
          Work work = Exchange.of(execution).session().work();
          KeyActions.requireAllChildren(tables, work);
          deletes.forEach(delete -> delete.command().run(execution).rows().close());
          // A run that fails here may start again, and must have said nothing.
          work.transaction().endWrite();
          tables.stream()
              .filter(table -> !named.contains(table.name()))
              .map(table -> SqlNotice.plain("truncate cascades to table \"" + table.name() + "\""))
              .forEach(Exchange.of(execution).session()::notice);
          return Outcome.done(Planned.TRUNCATE);
        });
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
                    .map(assignment -> Assignments.settable(table.column(assignment.column())))
                    .toList())
            .iterator();
    List<Operation.Assignment> assignments = new ArrayList<>();
    for (Write.Assignment assignment : written) {
      Column column = table.column(assignment.column());
      if (!assigned.add(column.name())) {
        throw Assignments.repeated(column);
      }
      Expr value = assignment.value() instanceof Term.Default ? defaultOf(column) : values.next();

      assignments.add(new Operation.Assignment(column.id(), value));
    }
    return assignments;
  }

  static List<Operation.Assignment> mapped(
      List<Operation.Assignment> assignments, UnaryOperator<Expr> change) {
    return assignments.stream()
        .map(assignment ->
            new Operation.Assignment(assignment.column(), change.apply(assignment.value())))
        .toList();
  }

  private static Expr defaultOf(Column column) {
    if (column.isCounted()) {
      throw SqlException.unsupported("setting a serial or identity column to DEFAULT in an update");
    }
    return Defaults.stored(column);
  }
}
