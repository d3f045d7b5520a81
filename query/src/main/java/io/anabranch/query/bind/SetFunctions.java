package io.anabranch.query.bind;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one source of rows that the gateway computes: VALUES, or functions that return rows. */
final class SetFunctions {
  /** The fields of what _pg_expandarray returns, which is held as an array of the two. */
  static final List<String> EXPANDED_FIELDS = List.of("x", "n");

  static final Set<String> NAMES =
      Set.of(
          "generate_series",
          "unnest",
          "generate_subscripts",
          "_pg_expandarray",
          "pg_get_keywords",
          "pg_partition_ancestors",
          "pg_available_extensions",
          "pg_options_to_table",
          "anabranch_positions",
          "anabranch_last_commit");

  private static final CharMatcher QUOTED_IN_RECORD = CharMatcher.anyOf("\"\\(), \t\n\r\f\013");

  private final Names names;

  /** All that the rows are computed from. */
  private final List<Expr> inputs = new ArrayList<>();

  SetFunctions(Names names) {
    this.names = names;
  }

  static boolean returnsRows(Term term) {
    return term instanceof Term.Call call
        && (NAMES.contains(bareName(call)) || JsonRows.NAMES.contains(call.name()));
  }

  BoundQuery bind(Query.FromFunction function) {
    Term.Call call = function.call();
    if (call.name().startsWith("pg_")) {
      names.binding().noteCatalog();
    }
    Listing rows = plan(call, function.alias());
    return (function.ordinality() ? numbered(rows) : rows)
        .bound("Function " + call.name(), inputs, names.slots())
        .renamed(function.columnAliases(), names.binding().positions());
  }

  BoundQuery values(List<List<Term>> rows) {
    return rowsOf(rows).bound("Values", inputs, names.slots());
  }

  /** Binds the calls of a select list, which give their rows side by side. */
  Node bindAsValues(List<Term.Call> calls) {
    return sideBySide(calls.stream().map(this::planAsValue).toList())
        .bound("Functions of the select list", inputs, names.slots())
        .node();
  }

  static SqlException wrongArgumentCount(Term.Call call) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "function %s with %d arguments does not exist"
            .formatted(call.name(), call.arguments().size()));
  }

  /** Plans a call. A single column takes the given name. */
  private Listing plan(Term.Call call, String name) {
    Binder binder = names.binder();
    int count = call.arguments().size();
    Optional<Listing> ofSession = names.binding().database().tableFunction(call.name());
    if (ofSession.isPresent() && count == 0) {
      return ofSession.get();
    }
    return switch (bareName(call)) {
      case String function when function.equals("generate_series") && (count == 2 || count == 3) ->
          series(call, name, binder);
      case String function when function.equals("_pg_expandarray") && count == 1 ->
          expanded(
              input(binder.bindAs(call.arguments().getFirst(), Type.INTEGER.array(), function)),
              name);
      case String function when function.equals("unnest") && count > 0 ->
          sideBySide(
              call.arguments().stream()
                  .map(array -> unnest(array, count == 1 ? name : function))
                  .toList());
      case String function when function.equals("generate_subscripts") && count == 2 ->
          subscripts(call, name);
      case String function when JsonRows.NAMES.contains(function) && count == 1 -> {
        var rows = new JsonRows(function);
        yield rows.of(
            input(binder.bindAs(call.arguments().getFirst(), rows.argumentType(), function)), name);
      }
      case String function when function.equals("pg_options_to_table") && count == 1 ->
          options(input(binder.bindAs(call.arguments().getFirst(), Type.TEXT.array(), function)));
      // There are no partitions and no extensions.
      case String function when function.equals("pg_partition_ancestors") && count == 1 -> {
        var _ = binder.bind(call.arguments().getFirst());
        yield new Listing(List.of(new ResultColumn(name, Type.BIGINT)), _ -> RowSource.EMPTY);
      }
      case String function when function.equals("pg_available_extensions") && count == 0 ->
          new Listing(
              Stream.of("name", "default_version", "comment")
                  .map(column -> new ResultColumn(column, Type.TEXT))
                  .toList(),
              _ -> RowSource.EMPTY);
      case "pg_get_keywords" ->
          new Listing(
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
        Formula value = input(binder.bind(call));
        yield new Listing(
            List.of(new ResultColumn(name, value.type())),
            execution -> RowSource.of(List.of(Formula.evaluate(List.of(value), execution))));
      }
    };
  }

  /** Plans a call in a select list, where several columns show as one record. */
  private Listing planAsValue(Term.Call call) {
    if (call.arguments().stream()
        .anyMatch(argument -> argument.contains(SetFunctions::returnsRows))) {
      throw SqlException.unsupported("a set-returning function inside another");
    }
    if (bareName(call).equals("unnest") && call.arguments().size() > 1) {
      throw wrongArgumentCount(call);
    }
    Listing plan = plan(call, "");
    if (plan.columns().size() == 1) {
      return plan;
    }
    return new Listing(
        List.of(new ResultColumn("", Type.TEXT)),
        execution ->
            plan.rows()
                .open(execution)
                .map(row ->
                    List.of(
                        row.stream()
                            .map(field -> fieldOfRecord(field, execution))
                            .collect(Collectors.joining(",", "(", ")")))));
  }

  private static String fieldOfRecord(@Nullable Object value, Execution execution) {
    String text = Objects.toString(value, "");
    return value != null && (text.isEmpty() || QUOTED_IN_RECORD.matchesAnyOf(text))
        ? Texts.quote("\"", text, "\\\"", "\"", execution::makeRoomForRow)
        : text;
  }

  private Listing series(Term.Call call, String name, Binder binder) {
    var given = new IdentityHashMap<Term, Expr>();
    call.arguments().stream()
        .filter(term -> !binder.isUntyped(term))
        .forEach(term -> given.put(term, binder.bind(term)));
    if (!given.values().stream().allMatch(bound -> bound.type().isInteger())) {
      return Series.of(
          call.arguments().stream()
              .map(term -> given.containsKey(term) ? given.get(term) : binder.bindOpen(term))
              .toList(),
          name,
          names,
          this::input);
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
    List<Formula> arguments = bounds.stream().map(this::input).toList();
    return new Listing(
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
  private static Listing sideBySide(List<Listing> plans) {
    if (plans.size() == 1) {
      return plans.getFirst();
    }
    return new Listing(
        plans.stream().flatMap(plan -> plan.columns().stream()).toList(),
        execution -> {
          List<RowSource> sources =
              plans.stream().map(plan -> plan.rows().open(execution)).toList();
          RowSource paired =
              () -> {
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
          return paired.onClose(() -> sources.forEach(RowSource::close));
        });
  }

  private static Listing numbered(Listing plan) {
    return new Listing(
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

  private Listing unnest(Term term, String name) {
    Formula array = array(term, "unnest");
    return elements(
        array,
        new ResultColumn(name, array.type().scalar().unlimited()),
        (found, _) -> Arrays.asList(found.elements().toArray()));
  }

  private Listing subscripts(Term.Call call, String name) {
    Formula array = array(call.arguments().getFirst(), call.name());
    Formula dimension =
        input(names.binder().bindAs(call.arguments().getLast(), Type.INTEGER, call.name()));
    return elements(
        array,
        new ResultColumn(name, Type.INTEGER),
        (found, execution) ->
            LongStream.range(
                    0,
                    Objects.equals(dimension.evaluate(execution), 1L) ? found.elements().size() : 0)
                .<Object>mapToObj(i -> i + found.first())
                .toList());
  }

  private static Listing expanded(Formula array, String name) {
    return elements(
        array,
        new ResultColumn(name, Type.INTEGER.array()),
        (found, _) ->
            IntStream.range(0, found.elements().size())
                .<Object>mapToObj(
                    i -> ArrayValue.of(Arrays.asList(found.elements().get(i), i + 1L)))
                .toList());
  }

  /** Plans a row for each text of the form name=value. */
  private static Listing options(Formula array) {
    return sideBySide(
        List.of(optionPart(array, "option_name", 0), optionPart(array, "option_value", 1)));
  }

  private static Listing optionPart(Formula array, String name, int part) {
    Splitter halves = Splitter.on('=').limit(2);
    return elements(
        array,
        new ResultColumn(name, Type.TEXT),
        (found, _) ->
            Arrays.asList(
                found.elements().stream()
                    .filter(Objects::nonNull)
                    .map(option -> Iterables.get(halves.split(String.valueOf(option)), part, null))
                    .toArray()));
  }

  private Formula array(Term term, String function) {
    Expr array = names.binder().bindOpen(term);
    if (!array.type().isArray()) {
      throw Typing.noFunction(function, List.of(array), array.type().equals(Type.UNKNOWN));
    }
    return input(array);
  }

  /** Plans a row for each of the values that are made from an array. */
  private static Listing elements(
      Formula array, ResultColumn column, BiFunction<ArrayValue, Execution, List<Object>> values) {
    return new Listing(
        List.of(column),
        execution -> {
          if (!(array.evaluate(execution) instanceof ArrayValue found)) {
            return RowSource.EMPTY;
          }
          List<Object> each = values.apply(found, execution);
          return execution.holding(
              each, RowSource.of(Lists.transform(each, Collections::singletonList)));
        });
  }

  private static String bareName(Term.Call call) {
    return call.name().replace("information_schema.", "");
  }

  private Listing rowsOf(List<List<Term>> rows) {
    Binder binder = names.binder();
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
                Streams.zip(
                        row.stream(),
                        columns.stream(),
                        (value, column) -> input(binder.convert(value, column.type(), "VALUES")))
                    .toList())
            .toList();
    return new Listing(
        columns,
        execution ->
            RowSource.of(Lists.transform(formulas, row -> Formula.evaluate(row, execution))));
  }

  private Formula input(Expr value) {
    inputs.add(value);
    return new Formula(value);
  }
}
