package io.anabranch.gateway.plan;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.CatalogType;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.exec.Sorter;
import io.anabranch.gateway.introspect.SystemTables;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one query. What reads a user's table goes to the shards; the rest runs on the gateway. */
final class QueryPlanner {
  private final Query query;
  private final Names names;
  private final List<Type> hints;

  private QueryPlanner(Query query, Names names, List<Type> hints) {
    this.query = query;
    this.names = names;
    this.hints = hints;
  }

  /**
   * Plans a query in a scope of its own, where bare literals of the select list take the hinted
   * types.
   */
  static QueryPlan plan(Query query, Names names, List<Type> hints) {
    for (Query.Common common : query.with()) {
      names.define(
          common.name(), plan(common.query(), names.inner(), List.of()).renamed(common.columns()));
    }
    QueryPlanner planner = new QueryPlanner(query, names, hints);
    return query.unions().isEmpty() ? planner.select() : planner.union();
  }

  private QueryPlan select() {
    Table table = userTable();
    Joins joins = table == null ? joins() : null;
    Expr filter =
        table == null || query.where() == null
            ? null
            : names.binder().condition(query.where(), "WHERE");
    Relation input =
        joins == null ? _ -> RowSource.EMPTY : RowNumbers.plan(windows(), names, joins);
    boolean grouped =
        !query.groupBy().isEmpty()
            || query.having() != null
            || resultTerms().anyMatch(term -> term.contains(Grouping::isAggregate));
    if (query.locking() != null
        && (grouped
            || query.distinct()
            || !query.distinctOn().isEmpty()
            || (table == null && query.from() != null && !readsNewTable()))) {
      throw SqlException.unsupported(
          "FOR UPDATE with aggregates, GROUP BY, DISTINCT or anything but a table");
    }
    Grouping grouping = new Grouping(names);
    Binder binder = grouped ? names.planning.binder(grouping) : names.binder();
    Outputs outputs = new Outputs(query.outputs(), names, binder, hints);
    DistinctOn distinctOn =
        query.distinctOn().isEmpty() ? null : new DistinctOn(query.distinctOn(), outputs);
    RowOrder written = outputs.order(query.orderBy());
    RowOrder order = distinctOn == null ? written : distinctOn.extend(written);
    if (query.distinct() && outputs.values.size() > outputs.columns.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    Paging asked = Paging.of(query, names);
    Paging paging = distinctOn == null ? asked : new Paging(null, null);
    Function<Relation, QueryPlan> result =
        rows -> visible(outputs, distinctOn == null ? rows : distinctOn.firstOfEach(rows, asked));
    if (table != null && !grouped && !query.distinct()) {
      return result.apply(
          TableSelect.plan(
              names.planning, table, filter, outputs.values, order, paging, query.locking()));
    }
    if (!grouped && table == null) {
      return result.apply(
          finish(
              project(input, null, outputs.values),
              query.distinct(),
              outputs.types(),
              order,
              paging));
    }
    (grouped
            ? query.groupBy().stream().map(term -> groupKey(term, outputs, binder)).toList()
            : outputs.values)
        .forEach(grouping::groupBy);
    Expr having =
        query.having() == null
            ? null
            : grouping.overGroups(binder.condition(query.having(), "HAVING"), table);
    List<Expr> values =
        outputs.values.stream().map(value -> grouping.overGroups(value, table)).toList();
    Relation groups = table == null ? grouping.over(input) : grouping.overShards(table, filter);
    return result.apply(
        finish(
            project(groups, having, values),
            grouped && query.distinct(),
            outputs.types(),
            order,
            paging));
  }

  private @Nullable Table userTable() {
    if (query.from() instanceof Query.FromTable from
        && !readsNewTable()
        && names.common(from.name()).isEmpty()
        && SystemTables.find(from.name()).isEmpty()) {
      Table table = names.planning.table(from.name());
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
      joins.from(query.from());
    }
    if (query.from() instanceof Query.Join && names.planning.tableReads > readsBefore) {
      throw Joins.refused("a user's table");
    }
    if (query.where() != null) {
      joins.where(query.where(), "WHERE");
    }
    List<Term> calls = within(SetFunctions::returnsRows);
    if (!calls.isEmpty()) {
      if (!query.groupBy().isEmpty() || !within(Grouping::isAggregate).isEmpty()) {
        throw SqlException.unsupported("a set-returning function beside aggregates");
      }
      joins.multiplyBy(calls.stream().map(Term.Call.class::cast).toList());
    }
    return joins;
  }

  private List<Term.Window> windows() {
    List<Term> windows = within(Term.Window.class::isInstance);
    if (!windows.isEmpty() && !query.groupBy().isEmpty()) {
      throw SqlException.unsupported("a window function with GROUP BY");
    }
    return windows.stream().map(Term.Window.class::cast).toList();
  }

  private Expr groupKey(Term term, Outputs outputs, Binder binder) {
    boolean inputColumn = term instanceof Term.Name name && names.find(name).isPresent();
    var output = inputColumn ? java.util.OptionalInt.empty() : outputs.find(term, "GROUP BY");
    return output.isPresent() ? outputs.values.get(output.getAsInt()) : binder.bind(term);
  }

  private QueryPlan union() {
    Query first =
        new Query(
            List.of(),
            query.distinct(),
            query.distinctOn(),
            query.outputs(),
            query.from(),
            query.where(),
            query.groupBy(),
            query.having(),
            List.of(),
            List.of(),
            null,
            null,
            query.locking());
    // A later part may begin to read after the first rows have gone to the client.
    names.planning.readsAgainOrLate = true;
    QueryPlan united = plan(first, names.inner(), hints);
    Set<Integer> untyped = untypedOutputs(first);
    for (Query.Union union : query.unions()) {
      QueryPlan right = plan(union.query(), names.inner(), united.types());
      united = unite(united, untyped, right, union.all());
      untyped = Set.of();
    }
    names.add("*UNION*", united.columns(), Set.of());
    Outputs outputs =
        new Outputs(
            List.of(new Query.Output(new Term.Star(null), "*")), names, names.binder(), List.of());
    RowOrder order = outputs.order(query.orderBy());
    if (outputs.values.size() > outputs.columns.size()) {
      throw SqlException.unsupported("ordering a UNION by anything but its columns");
    }
    return new QueryPlan(
        united.columns(),
        finish(united.rows(), false, united.types(), order, Paging.of(query, names)));
  }

  /** Returns the places of the bare literals, which take their types from the other side. */
  private static Set<Integer> untypedOutputs(Query query) {
    return IntStream.range(0, query.outputs().size())
        .takeWhile(i -> !(query.outputs().get(i).value() instanceof Term.Star))
        .filter(i -> Outputs.isUntyped(query.outputs().get(i).value()))
        .boxed()
        .collect(Collectors.toSet());
  }

  private QueryPlan unite(QueryPlan left, Set<Integer> untyped, QueryPlan right, boolean all) {
    if (left.columns().size() != right.columns().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each UNION query must have the same number of columns");
    }
    List<ResultColumn> columns =
        IntStream.range(0, left.columns().size())
            .mapToObj(i ->
                new ResultColumn(
                    left.columns().get(i).name(),
                    Typing.commonType(
                        List.of(
                            untyped.contains(i)
                                ? Exprs.NULL
                                : new Expr.Constant(left.types().get(i), null),
                            new Expr.Constant(right.types().get(i), null)),
                        "UNION"),
                    null,
                    commonCatalogType(left.columns().get(i), right.columns().get(i))))
            .toList();
    List<Relation> parts =
        Stream.of(left, right).map(part -> converted(part, ResultColumn.types(columns))).toList();
    Relation both =
        execution ->
            RowSource.concat(
                parts.stream()
                    .<Supplier<RowSource>>map(part -> () -> part.open(execution))
                    .toList());
    return new QueryPlan(
        columns,
        finish(both, !all, ResultColumn.types(columns), RowOrder.NONE, new Paging(null, null)));
  }

  private static @Nullable CatalogType commonCatalogType(ResultColumn left, ResultColumn right) {
    return Objects.equals(left.catalogType(), right.catalogType()) ? left.catalogType() : null;
  }

  private Relation converted(QueryPlan plan, List<Type> types) {
    if (plan.types().equals(types)) {
      return plan.rows();
    }
    List<Expr.Parameter> registers = names.planning.slots.registers(plan.types());
    return project(
        execution ->
            plan.rows()
                .open(execution)
                .map(row -> {
                  execution.load(registers, row);
                  return row;
                }),
        null,
        IntStream.range(0, types.size())
            .mapToObj(i -> Typing.cast(registers.get(i), types.get(i)))
            .toList());
  }

  private static Relation project(Relation input, @Nullable Expr condition, List<Expr> values) {
    Formula test = new Formula(Objects.requireNonNullElse(condition, Exprs.TRUE));
    List<Formula> formulas = Formula.all(values);
    return execution ->
        input
            .open(execution)
            .filter(_ -> test.holds(execution))
            .map(_ -> Formula.evaluate(formulas, execution));
  }

  private static Relation finish(
      Relation input, boolean distinct, List<Type> types, RowOrder order, Paging paging) {
    return execution -> {
      Paging.Page page = paging.page(execution);
      RowSource rows = input.open(execution);
      if (distinct) {
        Set<List<Object>> seen = new TreeSet<>(RowOrder.ofAll(types));
        rows =
            rows.filter(seen::add)
                .map(row -> {
                  execution.hold(row, "DISTINCT");
                  return row;
                });
      }
      return page.of(
          order.keys().isEmpty() ? rows : Sorter.sort(execution, rows, types, order, page.end()));
    };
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
