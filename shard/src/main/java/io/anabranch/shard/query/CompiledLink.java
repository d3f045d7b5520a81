package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Link;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link Link} whose expressions are compiled. Any thread may use it. */
public final class CompiledLink {
  private static final Layout NO_ROW = new Layout(List.of(), List.of());

  private record Edge(Evaluator value, boolean inclusive) {
    static @Nullable Edge of(Link.@Nullable Edge edge) {
      return edge == null
          ? null
          : new Edge(Evaluator.compile(edge.value(), NO_ROW), edge.inclusive());
    }

    KeyCodec.@Nullable Bound bound(Frame frame) {
      Object found = value.evaluate(frame);
      return found == null ? null : new KeyCodec.Bound(found, inclusive);
    }
  }

  private final Compiler.OnTable read;
  private final int parent;
  private final List<Type> parameterTypes;
  private final List<Evaluator> parameters;
  private final List<List<Evaluator>> prefixes;
  private final @Nullable Edge lower;
  private final @Nullable Edge upper;
  private final Evaluator limit;
  private final KeyCodec codec;
  private final boolean byFullKey;

  CompiledLink(Link link, Compiler.OnTable read) {
    this.read = read;
    parent = link.parent();
    parameterTypes = link.parameters().stream().map(Expr::type).toList();
    parameters = compile(link.parameters());
    prefixes = link.prefixes().stream().map(CompiledLink::compile).toList();
    lower = Edge.of(link.lower());
    upper = Edge.of(link.upper());
    limit = Evaluator.compile(link.limit(), NO_ROW);
    Table table = read.rules().table();
    IndexId index = read.plan().source().index();
    codec =
        index == null
            ? read.plan().codec().keyCodec()
            : KeyCodec.forIndex(
                table.indexes().stream()
                    .filter(each -> each.id().equals(index))
                    .findFirst()
                    .orElseThrow()
                    .parts());
    byFullKey = index == null && prefixes.getFirst().size() == table.primaryKey().columns().size();
  }

  public Compiler.OnTable read() {
    return read;
  }

  int parent() {
    return parent;
  }

  /**
   * Returns the arguments of each run.
   *
   * @param inputs for each row of the parent, the statement's parameters and then that row
   * @param spend is told the bytes of each key and list of parameters, and may throw
   */
  List<Arguments> runs(
      List<List<@Nullable Object>> inputs, Arguments statement, Steps steps, IntConsumer spend) {
    Map<Tuple, SortedMap<Bytes, KeyRange>> runs = new LinkedHashMap<>();
    for (List<@Nullable Object> input : inputs) {
      Frame frame = new Frame(NO_ROW, input, statement.environment()).counting(steps);
      Tuple values = Tuple.of(parameterTypes, evaluate(parameters, frame));
      spend.accept(values.row().length());
      SortedMap<Bytes, KeyRange> ranges = runs.computeIfAbsent(values, _ -> new TreeMap<>());
      for (List<Evaluator> prefix : prefixes) {
        KeyRange range = range(evaluate(prefix, frame), frame);
        if (range != null && ranges.put(range.from(), range) == null) {
          spend.accept(range.from().length());
        }
      }
    }
    long most = limit.evaluateLong(new Frame(NO_ROW, inputs.getFirst(), statement.environment()));
    List<Arguments> all = new ArrayList<>(runs.size());
    runs.forEach((values, ranges) ->
        all.add(
            new Arguments(
                values,
                statement.environment(),
                byFullKey ? List.copyOf(ranges.keySet()) : List.of(),
                byFullKey ? List.of() : List.copyOf(ranges.values()),
                List.of(),
                most,
                null,
                statement.pageBytes())));
    return all;
  }

  /** Returns null if nothing can be in it, as when a value is NULL. */
  private @Nullable KeyRange range(List<@Nullable Object> prefix, Frame frame) {
    KeyCodec.Bound from = lower == null ? null : lower.bound(frame);
    KeyCodec.Bound to = upper == null ? null : upper.bound(frame);
    if (prefix.contains(null) || (lower != null && from == null) || (upper != null && to == null)) {
      return null;
    }
    return from == null && to == null ? codec.prefix(prefix) : codec.range(prefix, from, to);
  }

  private static List<Evaluator> compile(List<Expr> values) {
    return values.stream().map(value -> Evaluator.compile(value, NO_ROW)).toList();
  }

  private static List<@Nullable Object> evaluate(List<Evaluator> evaluators, Frame frame) {
    List<@Nullable Object> values = new ArrayList<>(evaluators.size());
    for (Evaluator each : evaluators) {
      values.add(each.evaluate(frame));
    }
    return values;
  }
}
