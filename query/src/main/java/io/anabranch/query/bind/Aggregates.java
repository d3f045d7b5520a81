package io.anabranch.query.bind;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Accumulator;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.AggregateCall;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Fold;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowLists;
import io.anabranch.query.run.RowOrder;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds calls of aggregates. Shards can compute the plain ones in parts, and the gateway the rest
 * from all of a group's values.
 */
record Aggregates(Names names, Binder binder) {
  static final Set<String> OF_ALL_VALUES =
      Set.of(
          "array_agg",
          "json_agg",
          "json_object_agg",
          "jsonb_agg",
          "jsonb_object_agg",
          "percentile_cont",
          "percentile_disc",
          "mode");

  static boolean isAggregate(Term term) {
    return term instanceof Term.Call call
        && (Aggregate.isAggregate(call.name())
            || OF_ALL_VALUES.contains(call.name())
            || call.name().equals("grouping"));
  }

  /** It would belong to the outer query, and make one group of that query's rows. */
  static SqlException ofOuterQuery() {
    return SqlException.unsupported("an aggregate of nothing but an outer query's columns");
  }

  AggregateCall bind(Term.Call call) {
    if (Term.Call.WITHIN_GROUP.contains(call.name())) {
      return withinGroup(call);
    }
    List<Expr> arguments = call.arguments().stream().map(binder::bind).toList();
    ParameterSlots slots = names.slots();
    if (!OF_ALL_VALUES.contains(call.name())) {
      return plain(call, Aggregate.resolve(call.name(), arguments, call.distinct()));
    }
    if (arguments.size() != (call.name().endsWith("_object_agg") ? 2 : 1)) {
      throw SetFunctions.wrongArgumentCount(call);
    }
    Expr value = arguments.getLast();
    if (call.name().equals("array_agg")) {
      return ofAll(
          call,
          arguments,
          slots.register(value.type().unlimited().array()),
          (rows, _) -> ArrayValue.of(Lists.transform(rows, List::getFirst)));
    }
    if (call.name().startsWith("json_")) {
      return writtenJson(call, arguments);
    }
    Expr.Parameter each = slots.register(value.type());
    var asJson = new Formula(Typing.function("to_jsonb", List.of(each)));
    int position = arguments.size() - 1;
    BiFunction<List<Object>, Execution, Json> json =
        (row, execution) -> {
          execution.load(List.of(each), row.subList(position, position + 1));
          return asJson.evaluate(execution) instanceof Json made ? made : new Json.Null();
        };
    return position == 0
        ? ofAll(
            call,
            arguments,
            slots.register(Type.JSONB),
            (rows, execution) ->
                Json.arrayOf(Lists.transform(rows, row -> json.apply(row, execution))))
        : ofAll(
            call,
            List.of(keyOf(arguments.getFirst()), value),
            slots.register(Type.JSONB),
            (rows, execution) -> object(rows, row -> json.apply(row, execution)));
  }

  /** Each row is built as an array or an object of its own, and those are joined as text. */
  private AggregateCall writtenJson(Term.Call call, List<Expr> arguments) {
    boolean keyed = arguments.size() == 2;
    List<Expr.Parameter> each =
        arguments.stream().map(argument -> names.slots().register(argument.type())).toList();
    var alone =
        new Formula(
            Typing.function(keyed ? "json_build_object" : "json_build_array", List.copyOf(each)));
    return ofAll(
        call,
        arguments,
        names.slots().register(Type.JSON),
        (rows, execution) -> {
          var whole = keyed ? new StringJoiner(", ", "{ ", " }") : new StringJoiner(", ", "[", "]");
          String beforeArray = "";
          for (List<Object> row : rows) {
            execution.load(each, row.subList(0, each.size()));
            String built = String.valueOf(alone.evaluate(execution));
            whole.add(
                (row.getFirst() instanceof ArrayValue ? beforeArray : "")
                    + built.substring(1, built.length() - 1));
            Json.checkLength(whole.length());
            beforeArray = "\n ";
          }
          return whole.toString();
        });
  }

  private AggregateCall plain(Term.Call call, Aggregate aggregate) {
    Expr.Parameter result = names.slots().register(aggregate.type());
    Expr value = Objects.requireNonNullElse(aggregate.argument(), Exprs.TRUE);
    if (!call.orderBy().isEmpty()) {
      return gathered(
          call,
          List.of(value),
          result,
          (rows, execution) -> {
            // The rows are distinct already, and an accumulator that made them so would sort them.
            Accumulator accumulator = aggregate.ofAllValues().newAccumulator();
            for (List<Object> row : rows) {
              execution.checkCancelled();
              accumulator.add(row.getFirst());
            }
            return accumulator.result();
          });
    }
    Expr filter = filter(call);
    return new AggregateCall(
        result,
        Fold.ofValues(aggregate),
        filter,
        List.of(value),
        Optional.of(
            call.filter() == null
                ? aggregate
                : aggregate.withArgument(
                    new Expr.Case(
                        value.type(),
                        List.of(new Expr.When(filter, value)),
                        new Expr.Constant(value.type(), null)))));
  }

  private AggregateCall withinGroup(Term.Call call) {
    boolean mode = call.name().equals("mode");
    boolean continuous = call.name().equals("percentile_cont");
    if (call.orderBy().size() != 1 || call.arguments().size() != (mode ? 0 : 1)) {
      throw SetFunctions.wrongArgumentCount(call);
    }
    Expr written = mode ? Exprs.NULL : binder.bindOpen(call.arguments().getFirst());
    if (written.type().isArray()) {
      throw SqlException.unsupported("an array of percentiles");
    }
    var fraction = new Formula(binder.convert(written, Type.DOUBLE, call.name()));
    if (!names.slots().reads(List.of(fraction.expr())).isEmpty()) {
      throw SqlException.unsupported("a percentile that depends on a column");
    }
    Query.SortKey key = call.orderBy().getFirst();
    Expr given = binder.bind(key.value());
    if (continuous && !Casts.allowed(given.type(), Type.DOUBLE, Casts.Context.IMPLICIT)) {
      throw SqlException.unsupported("percentile_cont of anything but numbers");
    }
    Expr value = continuous ? Typing.cast(given, Type.DOUBLE) : given;
    var order =
        new RowOrder(
            List.of(
                new RowOrder.Key(
                    0, Typing.requireComparable(value.type()), key.descending(), false)));
    Fold fold =
        Fold.ofAll(
            order,
            false,
            (all, execution) -> {
              List<List<Object>> rows = all.stream().filter(row -> row.getFirst() != null).toList();
              return mode
                  ? mostFrequent(rows, order)
                  : fraction.evaluate(execution) instanceof Double part
                      ? percentile(rows, part, continuous)
                      : null;
            });
    return new AggregateCall(
        names.slots().register(value.type().unlimited()),
        fold,
        filter(call),
        List.of(value),
        Optional.empty());
  }

  /** Binds an aggregate that is NULL for no rows. */
  private AggregateCall ofAll(
      Term.Call call,
      List<Expr> arguments,
      Expr.Parameter result,
      BiFunction<List<List<Object>>, Execution, Object> finish) {
    return gathered(
        call,
        arguments,
        result,
        (rows, execution) -> rows.isEmpty() ? null : finish.apply(rows, execution));
  }

  private AggregateCall gathered(
      Term.Call call,
      List<Expr> arguments,
      Expr.Parameter result,
      BiFunction<List<List<Object>>, Execution, @Nullable Object> finish) {
    List<Expr> inputs = new ArrayList<>(arguments);
    List<RowOrder.Key> order = new ArrayList<>();
    for (Query.SortKey key : call.orderBy()) {
      Expr bound = binder.bind(key.value());
      int position =
          call.arguments().contains(key.value())
              ? call.arguments().indexOf(key.value())
              : Lists.transform(arguments, Aggregates::asWritten).indexOf(bound);
      if (call.distinct() && position < 0) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      if (position < 0
          || position >= arguments.size()
          || !arguments.get(position).type().equals(bound.type())) {
        position = inputs.size();
        inputs.add(bound);
      }
      order.add(
          new RowOrder.Key(
              position,
              Typing.requireComparable(bound.type()),
              key.descending(),
              key.nullsFirst()));
    }
    if (call.distinct()) {
      RowLists.types(arguments).forEach(Typing::requireComparable);
      order.addAll(RowOrder.ofAll(RowLists.types(arguments)).keys());
    }
    return new AggregateCall(
        result,
        Fold.ofAll(new RowOrder(order), call.distinct(), finish),
        filter(call),
        inputs,
        Optional.empty());
  }

  private static Expr asWritten(Expr argument) {
    return argument instanceof Expr.Cast cast && !cast.explicit() ? cast.operand() : argument;
  }

  private Expr filter(Term.Call call) {
    return call.filter() == null ? Exprs.TRUE : binder.condition(call.filter(), "FILTER");
  }

  /** A key is written as jsonb writes that value, which for a time is not its plain text. */
  private static Expr keyOf(Expr key) {
    if (key.type().isJson() || key.type().isArray()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "key value must be scalar, not array, composite, or json");
    }
    if (key.type().equals(Type.REAL) || key.type().equals(Type.DOUBLE)) {
      return Typing.cast(key, Type.TEXT);
    }
    return Typing.operator(
        "#>>", List.of(Typing.function("to_jsonb", List.of(key)), Exprs.literal("{}")));
  }

  private static Json object(List<List<Object>> rows, Function<List<Object>, Json> value) {
    Map<String, Json> members = new HashMap<>();
    for (List<Object> row : rows) {
      if (!(row.getFirst() instanceof String key)) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field name must not be null");
      }
      members.put(key, value.apply(row));
    }
    return new Json.Members(members);
  }

  private static @Nullable Object percentile(
      List<List<Object>> rows, double fraction, boolean continuous) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
    if (rows.isEmpty()) {
      return null;
    }
    if (!continuous) {
      return rows.get(Math.max(0, (int) Math.ceil(fraction * rows.size()) - 1)).getFirst();
    }
    double place = fraction * (rows.size() - 1);
    int below = (int) place;
    double low = (Double) rows.get(below).getFirst();
    return place == below
        ? low
        : low + (place - below) * ((Double) rows.get(below + 1).getFirst() - low);
  }

  private static @Nullable Object mostFrequent(List<List<Object>> rows, RowOrder order) {
    Object best = null;
    int longest = 0;
    for (int start = 0, end = 0; start < rows.size(); start = end) {
      while (end < rows.size() && order.compare(rows.get(start), rows.get(end)) == 0) {
        end++;
      }
      if (end - start > longest) {
        longest = end - start;
        best = rows.get(start).getFirst();
      }
    }
    return best;
  }
}
