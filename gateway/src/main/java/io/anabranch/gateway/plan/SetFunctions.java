package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.introspect.ArrayText;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Term;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that return rows. */
final class SetFunctions {
  /** The fields of what _pg_expandarray returns, which is held as an array of the two. */
  static final List<String> EXPANDED_FIELDS = List.of("x", "n");

  private static final Set<String> NAMES =
      Set.of(
          "generate_series",
          "unnest",
          "_pg_expandarray",
          "pg_get_keywords",
          "pg_partition_ancestors",
          "pg_available_extensions",
          "anabranch_positions",
          "anabranch_last_commit");
  private static final List<ResultColumn> POSITIONS =
      List.of(new ResultColumn("shard", Type.INTEGER), new ResultColumn("position", Type.BIGINT));

  private SetFunctions() {}

  static boolean returnsRows(Term.Call call) {
    return NAMES.contains(bareName(call));
  }

  /** Plans a call in FROM. A single column takes the given name. */
  static QueryPlan plan(Term.Call call, String name, Binder binder) {
    int count = call.arguments().size();
    return switch (bareName(call)) {
      case String function when function.equals("anabranch_positions") && count == 0 ->
          new QueryPlan(
              POSITIONS,
              execution -> {
                List<Long> positions = execution.session().database().positions();
                return RowSource.of(
                    IntStream.range(0, positions.size())
                        .mapToObj(shard -> List.<Object>of((long) shard, positions.get(shard)))
                        .toList());
              });
      case String function when function.equals("anabranch_last_commit") && count == 0 ->
          new QueryPlan(
              POSITIONS,
              execution ->
                  RowSource.of(
                      execution.session().work().lastCommit().entrySet().stream()
                          .map(entry -> List.<Object>of((long) entry.getKey(), entry.getValue()))
                          .toList()));
      case String function when function.equals("generate_series") && (count == 2 || count == 3) ->
          series(call, name, binder);
      case String function when function.equals("_pg_expandarray") && count == 1 ->
          elements(
              call,
              name,
              binder,
              (element, number) -> ArrayText.format(Arrays.asList(element, number)));
      case String function
          when function.equals("unnest")
              && count == 1
              && call.arguments().getFirst() instanceof Term.Name ->
          elements(call, name, binder, (element, _) -> element);
      case "unnest" -> throw SqlException.unsupported("unnest, outside the system catalogs,");
      // There are no partitions and no extensions.
      case String function when function.equals("pg_partition_ancestors") && count == 1 -> {
        var _ = binder.bind(call.arguments().getFirst());
        yield new QueryPlan(List.of(new ResultColumn(name, Type.BIGINT)), _ -> RowSource.EMPTY);
      }
      case String function when function.equals("pg_available_extensions") && count == 0 ->
          new QueryPlan(
              Stream.of("name", "default_version", "comment")
                  .map(column -> new ResultColumn(column, Type.TEXT))
                  .toList(),
              _ -> RowSource.EMPTY);
      case "pg_get_keywords" ->
          new QueryPlan(
              List.of(new ResultColumn("word", Type.TEXT)),
              _ ->
                  RowSource.of(
                      io.anabranch.sql.parse.Names.reserved().stream()
                          .sorted()
                          .map(List::<Object>of)
                          .toList()));

      default -> {
        if (returnsRows(call)) {
          throw new SqlException(
              SqlState.UNDEFINED_FUNCTION,
              "function " + call.name() + " with " + count + " arguments does not exist");
        }
        Formula value = new Formula(binder.bind(call));
        yield new QueryPlan(
            List.of(new ResultColumn(name, value.type())),
            execution -> RowSource.of(List.of(Formula.evaluate(List.of(value), execution))));
      }
    };
  }

  /** Plans a call in a select list, where several columns show as one record. */
  static QueryPlan planAsValue(Term.Call call, Binder binder) {
    QueryPlan plan = plan(call, "", binder);
    if (plan.columns().size() == 1) {
      return plan;
    }
    return new QueryPlan(
        List.of(new ResultColumn("", Type.TEXT)),
        execution ->
            plan.rows()
                .open(execution)
                .map(row ->
                    List.of(
                        row.stream()
                            .map(String::valueOf)
                            .collect(Collectors.joining(",", "(", ")")))));
  }

  private static QueryPlan series(Term.Call call, String name, Binder binder) {
    List<Term> given =
        call.arguments().stream()
            .filter(term -> !(term instanceof Term.Parameter || term instanceof Term.Text))
            .toList();
    Type type = given.isEmpty() ? Type.INTEGER : binder.bind(given.getFirst()).type();
    if (!type.isInteger()) {
      throw SqlException.unsupported("generate_series over " + type.sqlName());
    }
    List<Expr> bounds =
        call.arguments().stream()
            .map(term ->
                given.contains(term)
                    ? binder.bind(term)
                    : binder.bindAs(term, type, "generate_series"))
            .toList();
    if (!bounds.stream().allMatch(bound -> bound.type().isInteger())) {
      throw SqlException.unsupported("generate_series over anything but integers");
    }
    Type result =
        bounds.stream().anyMatch(bound -> bound.type().equals(Type.BIGINT))
            ? Type.BIGINT
            : Type.INTEGER;
    List<Formula> arguments = Formula.all(bounds);
    return new QueryPlan(
        List.of(new ResultColumn(name, result)),
        execution -> {
          List<Object> values = Formula.evaluate(arguments, execution);
          return values.contains(null)
              ? RowSource.EMPTY
              : series(
                  (Long) values.get(0),
                  (Long) values.get(1),
                  values.size() == 3 ? (Long) values.get(2) : 1);
        });
  }

  private static RowSource series(long first, long last, long step) {
    if (step == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    return new RowSource() {
      private long value = first;
      private boolean overflowed;

      @Override
      public @Nullable List<Object> next() {
        if (overflowed || (step > 0 ? value > last : value < last)) {
          return null;
        }
        long current = value;
        value += step;
        overflowed = (value > current) != (step > 0);
        return List.of(current);
      }
    };
  }

  /** Plans a row for each element of an array, made from the element and its number. */
  private static QueryPlan elements(
      Term.Call call,
      String name,
      Binder binder,
      BiFunction<@Nullable String, Integer, @Nullable Object> value) {
    Formula array = new Formula(binder.bindAs(call.arguments().getFirst(), Type.TEXT, call.name()));
    return new QueryPlan(
        List.of(new ResultColumn(name, Type.TEXT)),
        execution -> {
          List<@Nullable String> elements =
              array.evaluate(execution) instanceof String text
                  ? ArrayText.parse(text).elements()
                  : List.of();
          return RowSource.of(
              IntStream.range(0, elements.size())
                  .mapToObj(
                      i -> Collections.<Object>singletonList(value.apply(elements.get(i), i + 1)))
                  .toList());
        });
  }

  private static String bareName(Term.Call call) {
    return call.name().replace("information_schema.", "");
  }
}
