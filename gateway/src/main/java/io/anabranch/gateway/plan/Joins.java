package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.JoinStep;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.introspect.SystemTable;
import io.anabranch.gateway.introspect.SystemTables;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a FROM clause that the gateway evaluates itself: system catalogs, functions, VALUES and
 * subqueries. Items are joined from left to right, each condition is tested as soon as its columns
 * are there, and an equality with earlier items is looked up. Each step leaves its row in
 * registers.
 */
final class Joins {
  /** One FROM item. A lateral one reads the items before it. */
  private record Item(
      Relation rows,
      List<Expr.Parameter> registers,
      boolean lateral,
      boolean optional,
      List<Expr> conditions,
      List<Expr> conditionsAfter) {}

  private final Names names;
  private final List<Item> items = new ArrayList<>();

  /** Whether the last item stands for the select list's functions, which come after WHERE. */
  private boolean multiplied;

  Joins(Names names) {
    this.names = names;
    add(
        new QueryPlan(List.of(), _ -> RowSource.of(List.of(List.of()))),
        "",
        false,
        false,
        List.of());
  }

  static SqlException refused(String what) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "JOIN with " + what + " is not supported",
        "Only the system catalogs can be joined.",
        "Read one table, and pass its keys to a query of the other with = ANY($1).");
  }

  void from(Query.Source source) {
    from(source, false, List.of());
  }

  /** Makes the functions in the select list multiply the rows, as ones in FROM would. */
  void multiplyBy(List<Term.Call> calls) {
    multiplied = true;
    add(SetFunctions.planAsValues(calls, names), "", true, false, List.of());
    for (int i = 0; i < calls.size(); i++) {
      names.supply(calls.get(i), items.getLast().registers().get(i));
    }
  }

  void where(Term condition, String clause) {
    for (Term conjunct : conjuncts(condition)) {
      names.rangesRead.clear();
      Expr bound = names.binder().condition(conjunct, clause);
      // A condition that may give another answer each time is tested once for each whole row.
      Item last =
          names.planning.slots.isVolatile(bound)
              ? items.get(items.size() - (multiplied ? 2 : 1))
              : items.get(Math.max(0, names.rangesRead.length() - 1));
      (last.optional() ? last.conditionsAfter() : last.conditions()).add(bound);
    }
  }

  List<Expr.Parameter> registers() {
    return items.stream().flatMap(item -> item.registers().stream()).toList();
  }

  /**
   * Returns a relation that loads the registers for each joined row. The rows that it returns mean
   * nothing.
   */
  Relation plan() {
    Relation joined = _ -> RowSource.of(List.of(List.of()));
    Set<Expr> earlier = new HashSet<>();
    for (Item item : items) {
      JoinStep step =
          new JoinStep(
              item.rows(),
              item.registers(),
              item.lateral() || items.indexOf(item) <= 1,
              item.optional(),
              lookup(item, earlier),
              Formula.all(item.conditions()),
              Formula.all(item.conditionsAfter()));
      Relation left = joined;
      joined = execution -> step.join(execution, left.open(execution));
      earlier.addAll(item.registers());
    }
    return joined;
  }

  private static JoinStep.@Nullable Lookup lookup(Item item, Set<Expr> earlier) {
    for (Expr condition : item.conditions()) {
      if (condition instanceof Expr.Compare(Expr.Comparison comparison, Expr left, Expr right)
          && comparison == Expr.Comparison.EQUAL) {
        for (List<Expr> sides : List.of(List.of(left, right), List.of(right, left))) {
          int column = item.registers().indexOf(Constraints.uncast(sides.getFirst()));
          if (column >= 0 && earlier.contains(Constraints.uncast(sides.getLast()))) {
            return new JoinStep.Lookup(column, new Formula(sides.getLast()));
          }
        }
      }
    }
    return null;
  }

  private void from(Query.Source source, boolean optional, List<String> using) {
    switch (source) {
      case Query.Join join -> join(join, optional || !using.isEmpty());
      case Query.FromTable table -> {
        QueryPlan plan = table(table.name());
        add(plan, table.alias(), false, optional, using);
        if (plan.rows() instanceof SystemTable) {
          names.noteCatalog();
        }
      }
      case Query.FromQuery query -> {
        Names inner = names.inner();
        QueryPlan plan = subquery(query, inner);
        add(plan, query.alias(), query.lateral() && inner.isCorrelated(), optional, using);
      }

      case Query.FromValues values ->
          add(values(values.rows(), names.binder()), "*VALUES*", false, optional, using);
      case Query.FromFunction function -> {
        names.planning.readsCatalogs |= function.call().name().startsWith("pg_");
        add(SetFunctions.plan(function, names), function.alias(), true, optional, using);
      }
    }
  }

  private void join(Query.Join join, boolean nested) {
    if (nested) {
      throw SqlException.unsupported("a join in parentheses on the right of a LEFT JOIN or USING");
    }
    from(join.left());
    int leftRanges = names.ranges().size();
    from(join.right(), join.leftOuter(), join.using());
    Item right = items.getLast();
    for (String column : join.using()) {
      Term other = new Term.Name(names.ranges().get(leftRanges).alias(), column);
      right
          .conditions()
          .add(
              names
                  .binder()
                  .condition(
                      new Term.Operator("=", List.of(new Term.Name(null, column), other)),
                      "JOIN/USING"));
    }
    if (join.on() != null && join.leftOuter()) {
      conjuncts(join.on())
          .forEach(
              conjunct -> right.conditions().add(names.binder().condition(conjunct, "JOIN/ON")));
    } else if (join.on() != null) {
      where(join.on(), "JOIN/ON");
    }
  }

  private QueryPlan table(RelationName name) {
    names.planning.readsCatalogs |= SystemTables.find(name).isPresent();
    return names
        .common(name)
        .map(common -> common.mentionedIn(names))
        .or(() -> SystemTables.find(name).map(table -> new QueryPlan(table.columns(), table)))
        .or(() -> names.planning.newTables.apply(name).map(this::newTable))
        .orElseThrow(() -> refused("table \"" + names.planning.table(name).name() + "\""));
  }

  private QueryPlan newTable(Table table) {

    return NewTablePlanner.scan(names.planning, table);
  }

  private QueryPlan subquery(Query.FromQuery source, Names inner) {
    names.rangesRead.clear();
    QueryPlan plan = QueryPlanner.plan(source.query(), inner, List.of());
    if (!source.lateral() && !names.rangesRead.isEmpty()) {
      throw SqlException.unsupported("reading an earlier item of FROM without LATERAL");
    }
    return plan.renamed(source.columnAliases(), names.planning.positions);
  }

  static QueryPlan values(List<List<Term>> rows, Binder binder) {
    // Binding a term twice would double the work at each level of nested VALUES.
    List<List<Expr>> bound =
        rows.stream().map(row -> row.stream().map(binder::bindOpen).toList()).toList();
    List<ResultColumn> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(i ->
                new ResultColumn(
                    "column" + (i + 1),
                    Typing.commonType(bound.stream().map(row -> row.get(i)).toList(), "VALUES")))
            .toList();
    List<List<Formula>> formulas =
        bound.stream()
            .map(row ->
                IntStream.range(0, row.size())
                    .mapToObj(i ->
                        new Formula(binder.convert(row.get(i), columns.get(i).type(), "VALUES")))
                    .toList())
            .toList();
    return new QueryPlan(
        columns,
        execution ->
            RowSource.of(
                com.google.common.collect.Lists.transform(
                    formulas, row -> Formula.evaluate(row, execution))));
  }

  private void add(
      QueryPlan plan, String alias, boolean lateral, boolean optional, List<String> using) {
    items.add(
        new Item(
            plan.rows(),
            names.add(alias, plan.columns(), Set.copyOf(using)),
            lateral,
            optional,
            new ArrayList<>(),
            new ArrayList<>()));
  }

  static List<Term> conjuncts(Term condition) {
    return condition instanceof Term.Form form && form.kind() == Term.Form.Kind.AND
        ? form.operands().stream().flatMap(operand -> conjuncts(operand).stream()).toList()
        : List.of(condition);
  }
}
