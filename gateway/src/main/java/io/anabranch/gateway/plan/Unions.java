package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.CatalogType;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a UNION, whose columns take the common types of its parts. */
final class Unions {
  /**
   * One query of the union.
   *
   * @param untyped by column, the bare literals and parameters, for which the plan gives NULL
   */
  private record Part(QueryPlan plan, Map<Integer, Term> untyped) {}

  private final Names names;

  private Unions(Names names) {
    this.names = names;
  }

  static QueryPlan plan(Query query, Names names) {
    // A later part may begin to read after the first rows have gone to the client.
    names.planning.readsAgainOrLate = true;
    QueryPlan united = new Unions(names).unite(query);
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
        Relations.finish(united.rows(), false, united.types(), order, Paging.of(query, names)));
  }

  private QueryPlan unite(Query query) {
    List<Part> parts =
        Stream.concat(Stream.of(query.firstPart()), query.unions().stream().map(Query.Union::query))
            .map(part -> part(part.withoutParentheses()))
            .toList();
    if (parts.stream().map(part -> part.plan().columns().size()).distinct().count() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each UNION query must have the same number of columns");
    }
    QueryPlan united = typed(parts.getFirst(), column -> firstType(parts, column));
    for (int i = 1; i < parts.size(); i++) {
      united =
          unite(united, typed(parts.get(i), united.types()::get), query.unions().get(i - 1).all());
    }
    return united;
  }

  private Part part(Query query) {
    Map<ResultColumn.Place, Term> byPlace = new HashMap<>();
    List<Query.Output> outputs = new ArrayList<>(query.outputs());
    for (int item = 0; item < outputs.size() && query.unions().isEmpty(); item++) {
      Query.Output output = outputs.get(item);
      if (names.binder().isUntyped(output.value())) {
        byPlace.put(ResultColumn.Place.of(item), output.value());
        outputs.set(item, new Query.Output(new Term.Null(), output.name()));
      }
    }
    QueryPlan plan = QueryPlanner.plan(query.withOutputs(outputs), names.inner(), List.of());
    Map<Integer, Term> untyped = new HashMap<>();
    for (int column = 0; column < plan.columns().size(); column++) {
      Term term = byPlace.get(plan.columns().get(column).place());
      if (term != null) {
        untyped.put(column, term);
      }
    }
    return new Part(plan, untyped);
  }

  private static Type firstType(List<Part> parts, int column) {
    // PostgreSQL makes text of two literals that come first.
    return parts.stream()
        .limit(2)
        .filter(part -> !part.untyped().containsKey(column))
        .map(part -> part.plan().columns().get(column).type())
        .findFirst()
        .orElse(Type.TEXT);
  }

  /** Gives the part's untyped outputs their values. */
  private QueryPlan typed(Part part, IntFunction<Type> types) {
    if (part.untyped().isEmpty()) {
      return part.plan();
    }
    List<Expr.Parameter> registers = names.planning.slots.registers(part.plan().types());
    List<Expr> values = new ArrayList<>(registers);
    List<ResultColumn> columns = new ArrayList<>(part.plan().columns());
    part.untyped()
        .forEach((column, term) -> {
          // A parameter that another mention has typed meanwhile keeps that type.
          Expr value =
              names.binder().isUntyped(term)
                  ? names.binder().bindAs(term, types.apply(column).unlimited(), "UNION")
                  : names.binder().bind(term);
          values.set(column, value);
          columns.set(column, retyped(columns.get(column), value.type(), null));
        });
    return new QueryPlan(
        columns, Relations.project(Relations.loading(part.plan().rows(), registers), null, values));
  }

  private QueryPlan unite(QueryPlan left, QueryPlan right, boolean all) {
    List<ResultColumn> columns =
        IntStream.range(0, left.columns().size())
            .mapToObj(i -> common(left.columns().get(i), right.columns().get(i)))
            .toList();
    names.planning.positions.notePaired(left.columns(), right.columns());
    if (!all) {
      names.planning.positions.notePicked(columns, columns);
    }
    List<Type> types = ResultColumn.types(columns);
    List<Relation> parts = Stream.of(left, right).map(part -> converted(part, types)).toList();
    Relation both =
        execution ->
            RowSource.concat(
                parts.stream()
                    .<Supplier<RowSource>>map(part -> () -> part.open(execution))
                    .toList());
    return new QueryPlan(
        columns, Relations.finish(both, !all, types, RowOrder.NONE, new Paging(null, null)));
  }

  private static ResultColumn common(ResultColumn left, ResultColumn right) {
    return retyped(
        left,
        Typing.commonType(
            List.of(new Expr.Constant(left.type(), null), new Expr.Constant(right.type(), null)),
            "UNION"),
        Objects.equals(left.catalogType(), right.catalogType()) ? left.catalogType() : null);
  }

  private static ResultColumn retyped(ResultColumn column, Type type, @Nullable CatalogType shown) {
    return new ResultColumn(column.name(), type, null, shown, column.place());
  }

  private Relation converted(QueryPlan plan, List<Type> types) {
    if (plan.types().equals(types)) {
      return plan.rows();
    }
    List<Expr.Parameter> registers = names.planning.slots.registers(plan.types());
    return Relations.project(
        Relations.loading(plan.rows(), registers),
        null,
        IntStream.range(0, types.size())
            .mapToObj(i -> Typing.cast(registers.get(i), types.get(i)))
            .toList());
  }
}
