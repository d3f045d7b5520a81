package io.anabranch.gateway.plan;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.introspect.SystemTables;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one query. What reads a user's table goes to the shards; the rest runs on the gateway. */
final class QueryPlanner {
  private final Query query;
  private final Names names;
  private final List<Type> hints;
  private @Nullable Expr filter;
  private @Nullable Expr having;

  private QueryPlanner(Query query, Names names, List<Type> hints) {
    this.query = query;
    this.names = names;
    this.hints = hints;
  }

  /**
   * Plans a query in a scope of its own, where bare literals of the select list take the hinted
   * types.
   */
  static QueryPlan plan(Query written, Names names, List<Type> hints) {
    Query query = written.withoutParentheses();
    if (query.limit() != null) {
      names.noteLimit();
    }
    List<CommonQuery> commons = query.with().stream().map(common -> define(common, names)).toList();
    QueryPlan plan =
        query.unions().isEmpty()
            ? new QueryPlanner(query, names, hints).select()
            : Unions.plan(query, names);
    if (commons.isEmpty()) {
      return plan;
    }
    return new QueryPlan(
        plan.columns(),
        execution -> {
          commons.forEach(common -> common.restart(execution));
          return plan.rows().open(execution);
        });
  }

  private static CommonQuery define(Query.Common common, Names names) {
    Names inner = names.inner();
    QueryPlan plan =
        plan(common.query(), inner, List.of()).renamed(common.columns(), names.planning.positions);
    var defined = new CommonQuery(plan, inner.isCorrelated());
    names.define(common.name(), defined);
    return defined;
  }

  private QueryPlan select() {
    Table table = userTable();
    Joins joins = table == null ? joins() : null;
    Supplier<Relation> input =
        joins == null ? () -> _ -> RowSource.EMPTY : RowNumbers.plan(windows(), names, joins);
    boolean grouped = isGrouped();

    if (query.locking() != null
        && (grouped
            || query.distinct()
            || !query.distinctOn().isEmpty()
            || (table == null && query.from() != null && !readsNewTable()))) {
      throw SqlException.unsupported(
          "FOR UPDATE with aggregates, GROUP BY, DISTINCT or anything but a table");
    }
    Grouping grouping = new Grouping(names);
    query.groupBy().forEach(this::bindOnce);
    Binder binder = grouped ? names.planning.binder(grouping) : names.binder();
    Outputs outputs =
        new Outputs(query.outputs(), names, binder, hints, () -> bindConditions(joins, binder));
    DistinctOn distinctOn =
        query.distinctOn().isEmpty() ? null : new DistinctOn(query.distinctOn(), outputs);
    RowOrder written = outputs.order(query.orderBy());
    RowOrder order = distinctOn == null ? written : distinctOn.extend(written);
    if (query.distinct() && outputs.values.size() > outputs.columns.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    if (query.distinct()) {
      names.planning.positions.notePicked(distinguishing(outputs, table), outputs.columns);
    }
    Paging asked = Paging.of(query, names);
    Paging paging = distinctOn == null ? asked : new Paging(null, null);
    // As in PostgreSQL, the select list and the order are checked, but not computed.
    if (names.isInExists()
        && !grouped
        && query.offset() == null
        && query.locking() == null
        && windows().isEmpty()
        && within(SetFunctions::returnsRows).isEmpty()) {
      List<Expr> one = List.of(Exprs.TRUE);
      return new QueryPlan(
          List.of(new ResultColumn("exists", Type.BOOLEAN)),
          table != null
              ? RowValues.plan(names, table, filter, one, RowOrder.NONE, asked, null)
              : Relations.finish(
                  Relations.project(input.get(), null, one),
                  false,
                  List.of(Type.BOOLEAN),
                  RowOrder.NONE,
                  asked));
    }
    Function<Relation, QueryPlan> result =
        rows -> visible(outputs, distinctOn == null ? rows : distinctOn.firstOfEach(rows, asked));
    if (table != null && !grouped && !query.distinct()) {
      OuterCondition outer = names.outerCondition();
      Expr narrowed =
          outer != null
                  && query.locking() != null
                  && query.limit() == null
                  && query.offset() == null
              ? outer.narrow(filter, outputs, names.planning)
              : filter;
      return result.apply(
          RowValues.plan(names, table, narrowed, outputs.values, order, paging, query.locking()));
    }
    // Shards find distinct rows as groups, where two equal calls would be one key.
    if (table != null
        && !grouped
        && outputs.values.stream().anyMatch(names.planning.slots::isVolatile)) {
      Relation all =
          RowValues.plan(
              names, table, filter, outputs.values, RowOrder.NONE, new Paging(null, null), null);
      return result.apply(Relations.finish(all, true, outputs.types(), order, paging));
    }

    if (!grouped && joins != null) {
      names.planning.locks |= query.locking() != null && readsNewTable();
      Relation rows = Relations.project(input.get(), null, outputs.values);
      return result.apply(Relations.finish(rows, query.distinct(), outputs.types(), order, paging));
    }
    (grouped
            ? query.groupBy().stream().map(term -> groupKey(term, outputs, binder)).toList()
            : outputs.values)
        .forEach(grouping::groupBy);
    Expr ofGroups = having == null ? null : grouping.overGroups(having, table);
    List<Expr> values =
        outputs.values.stream().map(value -> grouping.overGroups(value, table)).toList();
    Relation groups =
        table == null ? grouping.over(input.get()) : grouping.overShards(table, filter);
    return result.apply(
        Relations.finish(
            Relations.project(groups, ofGroups, values),
            grouped && query.distinct(),
            outputs.types(),
            order,
            paging));
  }

  /** Returns the outputs that tell rows apart, for which a table's whole key is enough. */
  private static List<ResultColumn> distinguishing(Outputs outputs, @Nullable Table table) {
    List<Integer> key =
        table == null
            ? List.of()
            : table.keyColumns().stream()
                .map(column -> outputs.values.indexOf(column.reference()))
                .toList();
    return key.isEmpty() || key.contains(-1)
        ? outputs.columns
        : key.stream().map(outputs.columns::get).toList();
  }

  private void bindConditions(@Nullable Joins joins, Binder ofGroups) {
    Term where = query.where();
    if (where != null) {
      names.withoutSupplied(() -> {
        if (joins == null) {
          filter = names.binder().condition(where, "WHERE");
        } else {
          joins.where(where, "WHERE");
        }
      });
    }
    if (query.having() != null) {
      having = ofGroups.condition(query.having(), "HAVING");
    }
  }

  private boolean isGrouped() {
    return !query.groupBy().isEmpty()
        || query.having() != null
        || resultTerms().anyMatch(term -> term.contains(Grouping::isAggregate));
  }

  private @Nullable Table userTable() {
    if (query.from() instanceof Query.FromTable from
        && !readsNewTable()
        && names.common(from.name()).isEmpty()
        && SystemTables.find(from.name()).isEmpty()) {
      Table table = names.planning.table(from.name());
      if (!within(SetFunctions::returnsRows).isEmpty()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a set-returning function in the select list of a table is not supported",
            null,
            "Read the table in a subquery: FROM (SELECT ... FROM t) s.");
      }
      names.add(table, from.alias());
      return table;
    }
    return null;
  }

  private boolean readsNewTable() {
    return query.from() instanceof Query.FromTable from
        && names.planning.newTables.apply(from.name()).isPresent();
  }

  private Joins joins() {
    Joins joins = new Joins(names);
    int readsBefore = names.planning.tableReads;
    if (query.from() != null) {
      if (query.from() instanceof Query.FromQuery source && query.where() != null) {
        names.offered = new OuterCondition(source, query.where());
      }
      joins.from(query.from());
      names.offered = null;
    }
    if (query.from() instanceof Query.Join && names.planning.tableReads > readsBefore) {
      throw Joins.refused("a user's table");
    }
    List<Term> calls = within(SetFunctions::returnsRows);
    if (!calls.isEmpty()) {
      if (isGrouped() || !query.distinctOn().isEmpty()) {
        throw SqlException.unsupported("a set-returning function beside aggregates or DISTINCT ON");
      }
      joins.multiplyBy(calls.stream().map(Term.Call.class::cast).toList());
    }
    return joins;
  }

  private List<Term.Window> windows() {
    List<Term> windows = within(Term.Window.class::isInstance);
    if (!windows.isEmpty() && (isGrouped() || !within(SetFunctions::returnsRows).isEmpty())) {
      throw SqlException.unsupported(
          "a window function beside aggregates or a set-returning function");
    }
    return windows.stream().map(Term.Window.class::cast).toList();
  }

  /** Each binding of a subquery gives another slot, in which a grouping would not know its key. */
  private void bindOnce(Term key) {
    if (!key.contains(Grouping::isAggregate)
        && (key instanceof Term.Subquery
            || !key.children().isEmpty()
            || key instanceof Term.Call)) {
      names.bindOnce(key);
    }
  }

  private Expr groupKey(Term term, Outputs outputs, Binder binder) {
    boolean inputColumn = term instanceof Term.Name name && names.find(name).isPresent();
    var output = inputColumn ? java.util.OptionalInt.empty() : outputs.find(term, "GROUP BY");
    return output.isPresent() ? outputs.values.get(output.getAsInt()) : binder.bind(term);
  }

  /** Cuts off the sort keys that are not results. */
  private static QueryPlan visible(Outputs outputs, Relation rows) {
    int count = outputs.columns.size();
    return new QueryPlan(
        outputs.columns,
        count == outputs.values.size()
            ? rows
            : execution -> rows.open(execution).map(row -> row.subList(0, count)));
  }

  private Stream<Term> resultTerms() {
    return Streams.concat(
        query.distinctOn().stream(),
        query.outputs().stream().map(Query.Output::value),
        query.orderBy().stream().map(Query.SortKey::value));
  }

  private List<Term> within(Predicate<Term> test) {
    return resultTerms().flatMap(QueryPlanner::subterms).filter(test).distinct().toList();
  }

  private static Stream<Term> subterms(Term term) {
    return Stream.concat(Stream.of(term), term.children().stream().flatMap(QueryPlanner::subterms));
  }
}
