package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.session.Setting;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.query.bind.BoundQuery;
import io.anabranch.query.bind.Database;
import io.anabranch.query.bind.Listing;
import io.anabranch.query.bind.Names;
import io.anabranch.query.bind.NaturalMatch;
import io.anabranch.query.bind.QueryBinder;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.bind.WithClause;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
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
   * @param views finds the views, as that transaction leaves them
   */
  public static Planned plan(
      Statement statement,
      List<@Nullable Type> declaredParameters,
      Map<Integer, Integer> arrayCapacities,
      Schema schema,
      Function<RelationName, Optional<Table>> newTables,
      Function<Table, Map<String, Term>> pendingValues,
      Function<RelationName, Optional<ViewSource>> views,
      int shardCount) {
    Planning planning =
        new Planning(
            schema,
            newTables,
            pendingValues,
            views,
            shardCount,
            declaredParameters,
            arrayCapacities);
    return plan(statement, planning);
  }

  /**
   * A plan that is only looked at.
   *
   * @param writes those in the statement, in their order
   * @param widths how many values each INSERT has in a row
   */
  public record Survey(
      Planned plan,
      List<Write.OfTable> writes,
      ToIntFunction<Write.Insert> widths,
      List<NaturalMatch> matches) {
    public int widthOf(Write.Insert insert) {
      return widths.applyAsInt(insert);
    }
  }

  /** Plans a statement outside any session. */
  public static Survey survey(
      Statement statement, List<@Nullable Type> declaredParameters, Schema schema, int shardCount) {
    var planning =
        new Planning(
            schema,
            _ -> Optional.empty(),
            _ -> Map.of(),
            name -> ViewSource.find(schema, name),
            shardCount,
            declaredParameters,
            Map.of());
    return planning.survey(plan(statement, planning));
  }

  private static Planned plan(Statement statement, Planning planning) {
    return switch (statement) {
      case Query query -> query(query, planning);
      case Write write -> writing(write, planning);
      case SessionStatement.Show show -> {
        Listing shown = show(show.name());
        yield planning.finish(
            show,
            shown.columns(),
            execution -> new Outcome("SHOW", Outcome.NO_COUNT, shown.rows().open(execution)),
            Planned.Effect.READS,
            "SHOW");
      }
      case SessionStatement.Explain explain -> explain(explain, planning);
      default ->
          throw SqlException.unsupported(
              "EXPLAIN of anything but SELECT, INSERT, UPDATE and DELETE");
    };
  }

  /** Returns the user's table with this name, or fails as PostgreSQL does. */
  public static Table table(Schema schema, RelationName name) {
    return Database.table(schema, name);
  }

  private static Planned query(Query query, Planning planning) {
    planning.noteQuery();
    BoundQuery bound = QueryBinder.bind(query, new Names(planning.binding()), List.of());
    Step rows = planning.placer().planOutermost(bound.node());
    planning.placer().planRemaining();
    return planning.finish(
        query,
        bound.columns(),
        planning.whole(execution ->
            new Outcome(
                "SELECT",
                Outcome.ROWS_SENT,
                Exchange.of(execution).startsAtFetch()
                    ? RowSource.concat(List.of(() -> rows.open(execution)))
                    : rows.open(execution))),
        effectOfQuery(planning),
        planning.writesInWith() ? "SELECT" : "SELECT FOR UPDATE");
  }

  private static Planned.Effect effectOfQuery(Planning planning) {
    return planning.writesInWith()
        ? Planned.Effect.WRITES
        : planning.binding().locks() ? Planned.Effect.LOCKS : Planned.Effect.READS;
  }

  private static Planned writing(Write write, Planning planning) {
    WritePlan plan = write(planning, write, new Names(planning.binding()));
    planning.placer().planRemaining();
    return planning.finish(
        write,
        plan.returning().isEmpty() ? null : plan.returning(),
        planning.whole(plan.command()),
        plan.atOnce() && effectOfQuery(planning) == Planned.Effect.READS
            ? Planned.Effect.WRITES_AT_ONCE
            : Planned.Effect.WRITES,
        plan.verb());
  }

  static WritePlan write(Planning planning, Write write, Names names) {
    planning.noteWrite(write);
    return switch (write) {
      case Write.With with ->
          new WithClause(with, names).around(() -> write(planning, with.write(), names));
      case Write.Truncate truncate -> WritePlanner.truncate(planning, truncate);
      case Write.OfTable one ->
          planning
              .findNewTable(one.table().name())
              .map(table -> new NewTablePlanner(planning, table, one, names).plan())
              .orElseGet(() -> WritePlanner.plan(planning, one, names));
    };
  }

  private static Listing show(@Nullable String name) {
    if (name == null) {
      return new Listing(
          List.of(new ResultColumn("name", Type.TEXT), new ResultColumn("setting", Type.TEXT)),
          execution ->
              RowSource.of(
                  Stream.of(Setting.values())
                      .map(setting ->
                          List.<Object>of(
                              setting.label(),
                              Exchange.of(execution).session().settings().get(setting)))
                      .toList()));
    }
    Setting setting = Setting.named(name);
    return new Listing(
        List.of(new ResultColumn(setting.label(), Type.TEXT)),
        execution ->
            RowSource.of(
                List.of(List.of(Exchange.of(execution).session().settings().get(setting)))));
  }

  private static Planned explain(SessionStatement.Explain explain, Planning planning) {
    var names = new Names(planning.binding());
    if (explain.statement() instanceof Query) {
      planning.noteQuery();
    }
    Step main =
        switch (explain.statement()) {
          case Query query ->
              planning.placer().plan(QueryBinder.bind(query, names, List.of()).node());
          case Write write -> write(planning, write, names).step();
          default ->
              throw SqlException.unsupported(
                  "EXPLAIN of anything but SELECT, INSERT, UPDATE and DELETE");
        };
    Step tree = main.with(planning.firstSteps()).with(planning.placer().planRemaining());
    boolean linked = planning.linked().isPresent();
    Planned.Command lines =
        execution ->
            new Outcome(
                "EXPLAIN",
                Outcome.NO_COUNT,
                RowSource.of(
                    Stream.concat(
                            tree.explain(execution).stream(),
                            linked ? Stream.of(noteOnLinkedReads(execution)) : Stream.empty())
                        .map(List::<Object>of)
                        .toList()));
    List<ResultColumn> columns = List.of(new ResultColumn("QUERY PLAN", Type.TEXT));
    if (!explain.analyze()) {
      return planning.finish(explain, columns, lines, Planned.Effect.READS, "EXPLAIN");
    }
    if (explain.statement().writes()) {
      throw SqlException.unsupported("EXPLAIN ANALYZE of a write");
    }
    return planning.finish(
        explain,
        columns,
        planning.whole(execution -> {
          execution.measure();
          tree.open(execution).drain(_ -> execution.checkCancelled());
          return lines.run(execution);
        }),
        effectOfQuery(planning),
        "SELECT FOR UPDATE");
  }

  private static String noteOnLinkedReads(Execution execution) {
    if (!execution.isMeasured()) {
      return "All reads go in one request, if they are small and on one shard";
    }
    return Exchange.of(execution).isLinked()
        ? "All reads went in one request"
        : "The reads went one by one";
  }
}
