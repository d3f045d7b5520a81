package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.CatalogType;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.introspect.ArrayText;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Expansions;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
          "generate_subscripts",
          "_pg_expandarray",
          "pg_get_keywords",
          "pg_partition_ancestors",
          "pg_available_extensions",
          "anabranch_positions",
          "anabranch_last_commit");
  private static final List<ResultColumn> POSITIONS =
      List.of(new ResultColumn("shard", Type.INTEGER), new ResultColumn("position", Type.BIGINT));

  private SetFunctions() {}

  static boolean returnsRows(Term term) {
    return term instanceof Term.Call call && NAMES.contains(bareName(call));
  }

  static QueryPlan plan(Query.FromFunction function, Names names) {
    QueryPlan plan = plan(function.call(), function.alias(), names);
    return (function.ordinality() ? numbered(plan) : plan).renamed(function.columnAliases());
  }

  /** Plans the calls of a select list, which give their rows side by side. */
  static QueryPlan planAsValues(List<Term.Call> calls, Names names) {
    return sideBySide(calls.stream().map(call -> planAsValue(call, names)).toList());
  }

  static SqlException wrongArgumentCount(Term.Call call) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "function %s with %d arguments does not exist"
            .formatted(call.name(), call.arguments().size()));
  }

  /** Plans a call. A single column takes the given name. */
  private static QueryPlan plan(Term.Call call, String name, Names names) {
    Binder binder = names.binder();
    int count = call.arguments().size();
    return switch (bareName(call)) {
      case String function when function.equals("anabranch_positions") && count == 0 ->
          new QueryPlan(
              POSITIONS,
              execution -> {
                List<Long> positions = execution.session().positions();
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
          expanded(
              new Formula(binder.bindAs(call.arguments().getFirst(), Type.TEXT, function)), name);
      case String function when function.equals("unnest") && count > 0 ->
          sideBySide(
              call.arguments().stream()
                  .map(array -> unnest(array, count == 1 ? name : function, names))
                  .toList());
      case String function when function.equals("generate_subscripts") && count == 2 ->
          subscripts(call, name, names);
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
          throw wrongArgumentCount(call);
        }
        Formula value = new Formula(binder.bind(call));
        yield new QueryPlan(
            List.of(new ResultColumn(name, value.type())),
            execution -> RowSource.of(List.of(Formula.evaluate(List.of(value), execution))));
      }
    };
  }

  /** Plans a call in a select list, where several columns show as one record. */
  private static QueryPlan planAsValue(Term.Call call, Names names) {
    if (call.arguments().stream()
        .anyMatch(argument -> argument.contains(SetFunctions::returnsRows))) {
      throw SqlException.unsupported("a set-returning function inside another");
    }
    if (bareName(call).equals("unnest") && call.arguments().size() > 1) {
      throw wrongArgumentCount(call);
    }
    QueryPlan plan = plan(call, "", names);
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
    var given = new IdentityHashMap<Term, Expr>();
    call.arguments().stream()
        .filter(term -> !binder.isUntyped(term))
        .forEach(term -> given.put(term, binder.bind(term)));
    if (!given.values().stream().allMatch(bound -> bound.type().isInteger())) {
      throw SqlException.unsupported("generate_series over anything but integers");
    }
    Type type =
        given.values().stream().anyMatch(bound -> bound.type().equals(Type.BIGINT))
            ? Type.BIGINT
            : Type.INTEGER;
    List<Expr> bounds =
        call.arguments().stream()
            .map(term ->
                given.containsKey(term)
                    ? given.get(term)
                    : binder.bindAs(term, type, "generate_series"))
            .toList();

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

  /** Pairs the rows of several plans by their place. Those that end early give NULLs. */
  private static QueryPlan sideBySide(List<QueryPlan> plans) {
    if (plans.size() == 1) {
      return plans.getFirst();
    }
    return new QueryPlan(
        plans.stream().flatMap(plan -> plan.columns().stream()).toList(),
        execution -> {
          List<RowSource> sources =
              plans.stream().map(plan -> plan.rows().open(execution)).toList();
          return () -> {
            List<Object> whole = new ArrayList<>();
            boolean any = false;
            for (int i = 0; i < sources.size(); i++) {
              List<Object> row = sources.get(i).next();
              any |= row != null;
              whole.addAll(
                  row == null ? Collections.nCopies(plans.get(i).columns().size(), null) : row);
            }
            return any ? whole : null;
          };
        });
  }

  private static QueryPlan numbered(QueryPlan plan) {
    return new QueryPlan(
        Stream.concat(
                plan.columns().stream(), Stream.of(new ResultColumn("ordinality", Type.BIGINT)))
            .toList(),
        execution -> {
          var count = new AtomicLong();
          return plan.rows()
              .open(execution)
              .map(row -> {
                List<Object> longer = new ArrayList<>(row);
                longer.add(count.incrementAndGet());
                return longer;
              });
        });
  }

  private static QueryPlan unnest(Term term, String name, Names names) {
    if (GatewayTerms.isWrittenOut(term)) {
      return unnestWrittenOut(term, names.binder()).renamed(List.of(name));
    }
    Expr array = catalogArray(term, "unnest", names);
    ResultColumn column =
        names.planning.slots.catalogType(array) instanceof CatalogType.Array type
            ? new ResultColumn(name, type.element(), null, type.elementCatalogType())
            : new ResultColumn(name, Type.TEXT);
    return elements(
        new Formula(array),
        column,
        (found, execution) -> found.values(column.type(), execution.session().settings().zone()));
  }

  private static QueryPlan unnestWrittenOut(Term array, Binder binder) {
    List<Term> elements = Expansions.elements(array);
    if (!elements.isEmpty()) {
      return Joins.values(elements.stream().map(List::of).toList(), binder);
    }
    if (!(array instanceof Term.Cast(_, TypeName type))) {
      throw SqlException.unsupported("unnest of an empty array with no type");
    }
    Term none = new Term.Cast(new Term.Null(), new TypeName(type.name(), type.modifiers(), false));
    return new QueryPlan(
        List.of(new ResultColumn("", binder.bind(none).type())), _ -> RowSource.EMPTY);
  }

  private static QueryPlan subscripts(Term.Call call, String name, Names names) {
    Formula array = new Formula(catalogArray(call.arguments().getFirst(), call.name(), names));
    Formula dimension =
        new Formula(names.binder().bindAs(call.arguments().getLast(), Type.INTEGER, call.name()));
    return elements(
        array,
        new ResultColumn(name, Type.INTEGER),
        (found, execution) ->
            LongStream.range(
                    0,
                    Objects.equals(dimension.evaluate(execution), 1L) ? found.elements().size() : 0)
                .<Object>mapToObj(i -> i + found.firstIndex())
                .toList());
  }

  private static QueryPlan expanded(Formula array, String name) {
    return elements(
        array,
        new ResultColumn(name, Type.TEXT),
        (found, _) ->
            IntStream.range(0, found.elements().size())
                .<Object>mapToObj(
                    i -> ArrayText.format(Arrays.asList(found.elements().get(i), i + 1)))
                .toList());
  }

  private static Expr catalogArray(Term term, String function, Names names) {
    if (!names.planning.readsCatalogs && !(term instanceof Term.Name)) {
      throw SqlException.unsupported(function + " of such an array, outside the system catalogs,");
    }
    return names.binder().bindAs(term, Type.TEXT, function);
  }

  /** Plans a row for each of the values that are made from an array. */
  private static QueryPlan elements(
      Formula array, ResultColumn column, BiFunction<ArrayText, Execution, List<Object>> values) {
    return new QueryPlan(
        List.of(column),
        execution ->
            array.evaluate(execution) instanceof String text
                ? RowSource.of(
                    values.apply(ArrayText.parse(text), execution).stream()
                        .map(Collections::singletonList)
                        .toList())
                : RowSource.EMPTY);
  }

  private static String bareName(Term.Call call) {
    return call.name().replace("information_schema.", "");
  }
}
