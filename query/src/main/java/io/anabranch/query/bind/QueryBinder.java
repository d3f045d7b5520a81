package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowOrder;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one query. */
public final class QueryBinder {
  private final Query query;
  private final Names names;
  private final ParameterSlots slots;
  private final FromClause from;
  private final Optional<Grouping> grouping;
  private final SelectScope scope;
  private final Binder binder;
  private List<Expr> having = List.of();

  private QueryBinder(Query query, Names names) {
    this.query = query;
    this.names = names;
    this.slots = names.slots();
    this.from = new FromClause(query.from(), names);
    boolean grouped =
        !query.groupBy().isEmpty()
            || query.having() != null
            || query.resultTerms().anyMatch(term -> term.contains(Aggregates::isAggregate));
    this.grouping = grouped ? Optional.of(new Grouping(query.groupBy(), names)) : Optional.empty();
    this.scope = new SelectScope(query, names, grouped ? grouping.orElseThrow() : names);
    this.binder = names.binding().binder(scope);
    if (scope.multipliesRows() && (grouped || !query.distinctOn().isEmpty())) {
      throw SqlException.unsupported("a set-returning function beside aggregates or DISTINCT ON");
    }
  }

  /**
   * Binds a query in a scope of its own, where bare literals of the select list take the hinted
   * types.
   */
  public static BoundQuery bind(Query query, Names names, List<Type> hints) {
    return bind(query, names, hints, false);
  }

  /**
   * Binds the query of EXISTS. As in PostgreSQL, its select list and order are checked, but not
   * computed.
   */
  static Node bindForExistence(Query query, Names names) {
    names.noteLimit();
    return bind(query, names.inner(), List.of(), true).node();
  }

  private static BoundQuery bind(
      Query written, Names names, List<Type> hints, boolean forExistence) {
    Query query = written.withoutParentheses();
    if (query.limit() != null) {
      names.noteLimit();
    }
    return new WithClause(query.with(), names, false)
        .aroundQuery(() ->
            query.unions().isEmpty()
                ? new QueryBinder(query, names).select(hints, forExistence)
                : SetOperations.bind(query, names));
  }

  /** Returns whether a query only computes some expressions once. */
  public static boolean isOneRowOfValues(Query query) {
    return query.from() == null
        && query.with().isEmpty()
        && query.unions().isEmpty()
        && query
            .resultTerms()
            .noneMatch(term ->
                term.contains(
                    part -> Aggregates.isAggregate(part) || SetFunctions.returnsRows(part)));
  }

  static Paging paging(Query query, Names names) {
    return new Paging(count(query.limit(), "LIMIT", names), count(query.offset(), "OFFSET", names));
  }

  /** Binds a number of rows, which must be the same for all rows of its query. */
  static @Nullable Formula count(@Nullable Term term, String clause, Names names) {
    if (term == null) {
      return null;
    }
    Expr count = names.binder().bindAs(term, Type.BIGINT, clause);
    Set<Expr.Parameter> read = names.slots().reads(List.of(count));
    if (!read.isEmpty()
        && names.ranges().stream()
            .flatMap(range -> range.attributes().stream())
            .anyMatch(each -> read.contains(each.value()))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + clause + " must not contain variables");
    }
    return new Formula(count);
  }

  static Node paged(Node node, Paging paging) {
    return paging.equals(Paging.NONE) ? node : new Node.Limit(node, paging);
  }

  /** Sorts by the variables that stand for some outputs. */
  static Node sorted(Node node, RowOrder order, IntFunction<Expr.Parameter> variables) {
    return order.keys().isEmpty()
        ? node
        : new Node.Sort(
            node,
            order.keys().stream()
                .map(key ->
                    new Node.SortKey(
                        variables.apply(key.column()), key.descending(), key.nullsFirst()))
                .toList());
  }

  private BoundQuery select(List<Type> hints, boolean forExistence) {
    var outputs = new Outputs(query.outputs(), names, binder, hints, this::bindConditions);
    RowOrder distinctOn =
        outputs.order(
            query.distinctOn().stream()
                .map(term -> new Query.SortKey(term, false, false))
                .toList());
    RowOrder order = extended(outputs.order(query.orderBy()), distinctOn);
    if (query.distinct()) {
      checkDistinct(outputs);
    }
    grouping.ifPresent(groups -> groups.bindKeys(outputs));
    Paging paging = paging(query, names);
    if (query.locking() != null) {
      return new BoundQuery(outputs.columns(), locked(query.locking(), outputs, order, paging));
    }
    if (forExistence && grouping.isEmpty() && query.offset() == null && scope.isPlain()) {
      boolean limitIsMoot =
          query.limit() instanceof Term.Numeral(String digits) && digits.matches("[1-9]\\d*");
      return new BoundQuery(
          List.of(),
          paged(new Node.Project(from.rows(), List.of()), limitIsMoot ? Paging.NONE : paging));
    }
    UnaryOperator<Expr> overGroups =
        value -> grouping.map(groups -> groups.overGroups(value)).orElse(value);
    List<Expr> values = outputs.values().stream().map(overGroups).toList();
    List<Expr> ofGroups = having.stream().map(overGroups).toList();
    if (paging.limit() != null && sortsBeforeEffects(order, values)) {
      Node found =
          from.rowsThrough(rows -> sorted(rows, order, key -> (Expr.Parameter) values.get(key)));
      List<Expr> shown = values.subList(0, outputs.columns().size());
      return new BoundQuery(outputs.columns(), paged(found.projected(shown, slots), paging));
    }
    UnaryOperator<Node> laterSteps = scope.steps(overGroups);
    Node rows =
        laterSteps.apply(
            grouping
                .map(groups -> groups.over(from.rows()))
                .orElseGet(from::rows)
                .filtered(ofGroups));
    if (query.distinct()) {
      Node distinct = new Node.Distinct(rows.projected(values, slots));
      return new BoundQuery(
          outputs.columns(), paged(sorted(distinct, order, distinct.columns()::get), paging));
    }
    var stages = new Stages(rows, values, order);
    Node chosen =
        distinctOn.keys().isEmpty()
            ? stages.sorted
            : new Node.FirstOfEach(
                stages.sorted,
                distinctOn.keys().stream().map(key -> stages.variable(key.column())).toList());
    List<Expr> results = stages.results.subList(0, outputs.columns().size());
    // The rows that OFFSET passes over have their effects too.
    return new BoundQuery(
        outputs.columns(),
        paging.offset() != null && results.stream().anyMatch(slots::hasEffect)
            ? paged(finished(chosen, results), paging)
            : finished(paged(chosen, paging), results));
  }

  /** A queue that locks its next job in WHERE must not lock those that its LIMIT leaves out. */
  private boolean sortsBeforeEffects(RowOrder order, List<Expr> values) {
    return !order.keys().isEmpty()
        && from.hasEffectForEachRow()
        && grouping.isEmpty()
        && scope.isPlain()
        && !query.distinct()
        && query.distinctOn().isEmpty()
        && order.keys().stream()
            .allMatch(key ->
                values.get(key.column()) instanceof Expr.Parameter column
                    && from.rows().columns().contains(column));
  }

  private Node locked(Query.LockClause clause, Outputs outputs, RowOrder order, Paging paging) {
    if (grouping.isPresent()
        || query.distinct()
        || !query.distinctOn().isEmpty()
        || !scope.isPlain()) {
      throw SqlException.unsupported(
          "FOR UPDATE with aggregates, GROUP BY, DISTINCT, or window or set-returning functions");
    }
    List<StoredRow> tables = from.lockable(clause.tables());
    if (query.from() != null) {
      names.binding().noteLocks();
    }
    List<Expr> values = outputs.values();
    int shown = outputs.columns().size();
    if (from.isForShards(order.keys().stream().map(key -> values.get(key.column())).toList())
        && order.keys().stream().noneMatch(key -> slots.hasEffect(values.get(key.column())))) {
      Node rows = from.lockedByShards(new Node.Locking(clause.mode(), names.isUnderLimit()));
      var stages = new Stages(rows, values, order);
      return finished(paged(stages.sorted, paging), stages.results.subList(0, shown));
    }
    var keys = new Extension(from.rows(), slots);
    Map<Integer, Expr.Parameter> variables = new HashMap<>();
    order
        .keys()
        .forEach(key -> variables.put(key.column(), keys.variableFor(values.get(key.column()))));
    Node sorted = sorted(keys.node(), order, variables::get);
    List<Expr> results =
        IntStream.range(0, shown)
            .mapToObj(i ->
                variables.containsKey(i) && slots.isVolatile(values.get(i))
                    ? variables.get(i)
                    : values.get(i))
            .toList();
    var locking = new Node.Locking(clause.mode(), names.isUnderLimit() || paging.limit() != null);
    return paged(tables.isEmpty() ? sorted : from.lock(sorted, tables, locking), paging)
        .projected(results, slots);
  }

  /** A query's columns are variables of its own, since an outer join may set them to NULL. */
  private Node finished(Node node, List<Expr> results) {
    return results.equals(node.columns()) ? node : node.projected(results, slots);
  }

  /**
   * Computes some values before the sort, and leaves those that are costly, and no sort key, for
   * the rows that remain.
   */
  private final class Stages {
    final List<Expr> results = new ArrayList<>();
    final Node sorted;

    Stages(Node rows, List<Expr> values, RowOrder order) {
      // One function may show the effect of another, so they keep their order.
      boolean effects = values.stream().anyMatch(slots::hasEffect);
      Predicate<Expr> isCostly =
          value ->
              effects
                  ? slots.slotsIn(List.of(value)).stream().anyMatch(slots::isComputed)
                  : !slots.isPortable(value, rows.columns());
      Set<Integer> keys =
          order.keys().stream().map(RowOrder.Key::column).collect(Collectors.toSet());
      List<Definition> early = new ArrayList<>();
      for (int i = 0; i < values.size(); i++) {
        Expr value = values.get(i);
        if (keys.contains(i) || !isCostly.test(value)) {
          early.add(new Definition(slots.register(value.type()), value));
          results.add(early.getLast().variable());
        } else {
          results.add(value);
        }
      }
      Set<Expr.Parameter> readLater = slots.reads(results);
      rows.columns().stream()
          .filter(readLater::contains)
          .forEach(column -> early.add(new Definition(column, column)));
      sorted = sorted(new Node.Project(rows, early), order, this::variable);
    }

    Expr.Parameter variable(int output) {
      return (Expr.Parameter) results.get(output);
    }
  }

  private void bindConditions() {
    from.where(query.where());
    if (query.having() != null) {
      having =
          Exprs.conjuncts(
              names.binding().binder(grouping.orElseThrow()).condition(query.having(), "HAVING"));
    }
  }

  private void checkDistinct(Outputs outputs) {
    outputs.types().forEach(Typing::requireComparable);
    if (outputs.values().size() > outputs.columns().size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    // The whole key of each table is enough to tell rows apart.
    List<Integer> key =
        names.ranges().stream()
            .flatMap(range ->
                range.key().isEmpty()
                    ? Stream.of(-1)
                    : range.key().stream().map(outputs.values()::indexOf))
            .toList();
    names
        .binding()
        .positions()
        .notePicked(
            key.isEmpty() || key.contains(-1)
                ? outputs.columns()
                : key.stream().map(outputs.columns()::get).toList(),
            outputs.columns());
  }

  /** Returns the written order, followed by the keys of DISTINCT ON that it lacks. */
  private static RowOrder extended(RowOrder written, RowOrder distinctOn) {
    List<RowOrder.Key> missing = new ArrayList<>(distinctOn.keys());
    for (RowOrder.Key key : written.keys()) {
      if (!missing.isEmpty()
          && distinctOn.keys().stream().noneMatch(own -> own.column() == key.column())) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
      missing.removeIf(own -> own.column() == key.column());
    }
    return new RowOrder(Node.concat(written.keys(), missing));
  }
}
