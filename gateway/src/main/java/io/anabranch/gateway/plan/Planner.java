package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.session.Setting;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the statements that read or write rows. */
public final class Planner {
  private Planner() {}

  /**
   * Plans a query, a write, SHOW or EXPLAIN. A null parameter type is to be inferred.
   *
   * @param arrayCapacities by array parameter, how many elements the plan must take, if more than
   *     one
   * @param newTables finds the tables that the open transaction creates
   */
  public static Planned plan(
      Statement statement,
      List<@Nullable Type> declaredParameters,
      Map<Integer, Integer> arrayCapacities,
      Schema schema,
      Function<RelationName, Optional<Table>> newTables,
      int shardCount) {
    Planning planning =
        new Planning(schema, newTables, shardCount, declaredParameters, arrayCapacities);
    return switch (statement) {
      case Query query ->
          reading(
              statement,
              planning,
              "SELECT",
              Outcome.ROWS_SENT,
              QueryPlanner.plan(query, new Names(planning), List.of()));
      case Write write -> writing(statement, planning, write(planning, write));
      case SessionStatement.Show show ->
          reading(statement, planning, "SHOW", Outcome.NO_COUNT, show(show.name()));
      case SessionStatement.Explain explain ->
          reading(
              statement,
              planning,
              "EXPLAIN",
              Outcome.NO_COUNT,
              explain(explain.statement(), planning));
      default ->
          throw SqlException.unsupported(
              "EXPLAIN of anything but SELECT, INSERT, UPDATE and DELETE");
    };
  }

  /** Returns the user's table with this name, or fails as PostgreSQL does. */
  public static Table table(Schema schema, RelationName name) {
    return schema
        .findTable(name.name())
        .filter(name::standsFor)
        .orElseThrow(() ->
            "pg_catalog".equals(name.schema())
                    || "information_schema".equals(name.schema())
                    || (name.schema() == null && name.name().startsWith("pg_"))
                ? SqlException.unsupported("this use of the system catalog " + name)
                : new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  private static Planned reading(
      Statement statement, Planning planning, String command, long count, QueryPlan plan) {
    return new Planned(
        planning.schema.version(),
        planning.parameters.types(),
        planning.parameterUses(statement),
        planning.arrays.used(),
        planning.slots,
        plan.columns(),
        planning.positions,
        planning.atOneInstant(
            execution -> new Outcome(command, count, plan.rows().open(execution))),
        planning.locks ? Planned.Effect.LOCKS : Planned.Effect.READS,
        "SELECT FOR UPDATE",
        planning.tableReads > 0,
        planning.tables(),
        planning.namesEnums,
        planning.heapBytes(plan.columns()));
  }

  private static Planned writing(Statement statement, Planning planning, WritePlan plan) {
    return new Planned(
        planning.schema.version(),
        planning.parameters.types(),
        planning.parameterUses(statement),
        planning.arrays.used(),
        planning.slots,
        plan.returning().isEmpty() ? null : plan.returning(),
        planning.positions,
        planning.atOneInstant(plan.command()),
        plan.atOnce() && !planning.locks ? Planned.Effect.WRITES_AT_ONCE : Planned.Effect.WRITES,
        plan.verb(),
        true,
        planning.tables(),
        planning.namesEnums,
        planning.heapBytes(plan.returning()));
  }

  static WritePlan write(Planning planning, Write write) {
    return switch (write) {
      case Write.Insert insert ->
          NewTablePlanner.of(planning, insert.table())
              .map(planner -> planner.insert(insert))
              .orElseGet(() -> new InsertPlanner(planning, insert).plan());
      case Write.Update update ->
          NewTablePlanner.of(planning, update.table())
              .map(planner -> planner.update(update))
              .orElseGet(() -> WritePlanner.update(planning, update));
      case Write.Delete delete ->
          NewTablePlanner.of(planning, delete.table())
              .map(planner -> planner.delete(delete))
              .orElseGet(() -> WritePlanner.delete(planning, delete));
      case Write.Truncate truncate -> WritePlanner.truncate(planning, truncate);
    };
  }

  private static QueryPlan show(@Nullable String name) {
    if (name == null) {
      return new QueryPlan(
          List.of(new ResultColumn("name", Type.TEXT), new ResultColumn("setting", Type.TEXT)),
          execution ->
              RowSource.of(
                  Stream.of(Setting.values())
                      .map(setting ->
                          List.<Object>of(
                              setting.label(), execution.session().settings().get(setting)))
                      .toList()));
    }
    Setting setting = Setting.named(name);
    return new QueryPlan(
        List.of(new ResultColumn(setting.label(), Type.TEXT)),
        execution -> RowSource.of(List.of(List.of(execution.session().settings().get(setting)))));
  }

  private static QueryPlan explain(Statement statement, Planning planning) {
    switch (statement) {
      case Query query -> QueryPlanner.plan(query, new Names(planning), List.of());
      case Write write -> write(planning, write);
      default ->
          throw SqlException.unsupported(
              "EXPLAIN of anything but SELECT, INSERT, UPDATE and DELETE");
    }
    planning.locks = false;
    planning.plainReads.clear();
    planning.lockingReads.clear();
    List<List<Object>> lines =
        (planning.steps.isEmpty() ? Stream.of("Result") : planning.steps.stream())
            .map(List::<Object>of)
            .toList();
    return new QueryPlan(
        List.of(new ResultColumn("QUERY PLAN", Type.TEXT)), _ -> RowSource.of(lines));
  }
}
