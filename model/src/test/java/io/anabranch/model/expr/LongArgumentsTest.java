package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.RandomValues;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Gives every function and cast long values, of the shapes that make a careless search or
 * conversion quadratic, or its result far longer. Each must end soon, or count its steps so that a
 * cancel reaches it.
 */
class LongArgumentsTest {
  private static final int LENGTH = 100_000;
  private static final int MOST_CALLS = 100;

  /** Linear work takes milliseconds of a thread's own processor time, and quadratic far more. */
  private static final Duration MOST_TIME = Duration.ofSeconds(5);

  private static final Layout NO_ROW = new Layout(List.of(), List.of());
  private static final List<Expr.Constant> LONG =
      List.of(
          Exprs.constant(Type.TEXT, "a".repeat(2 * LENGTH)),
          Exprs.constant(Type.TEXT, "a".repeat(LENGTH) + "b"),
          Exprs.constant(Type.TEXT, "1" + "0".repeat(LENGTH)),
          Exprs.constant(Type.TEXT, " ".repeat(LENGTH) + "-"),
          read(Type.BYTEA, "a".repeat(LENGTH)),
          read(Type.NUMERIC, "1e131071"),
          read(Type.NUMERIC, "1e-16383"),
          read(Type.JSONB, "[" + "1e131071,".repeat(5) + "1]"),
          read(Type.JSONB, "[" + "\"a\",".repeat(LENGTH / 4) + "1]"),
          read(Type.JSON, "[" + "\"a\",".repeat(LENGTH / 4) + "1]"),
          read(Type.TEXT.array(), "{" + "a,".repeat(LENGTH / 4) + "a}"),
          read(Type.TEXT.array(), "{" + "b,".repeat(LENGTH / 4) + "b}"),
          Exprs.constant(Type.TEXT, "{" + "1e131071,".repeat(LENGTH / 4) + "1}"),
          Exprs.constant(Type.TEXT, "[" + "1e-16383,".repeat(LENGTH) + "1]"),
          read(Type.JSON, "[" + "1e131071,".repeat(LENGTH / 4) + "1]"),
          read(Type.TEXT.array(), "{" + "1e131071,".repeat(LENGTH / 4) + "1}"),
          Exprs.constant(
              Type.NUMERIC.array(),
              ArrayValue.of(
                  Collections.nCopies(ArrayValue.MAX_ELEMENTS, new BigDecimal("1e-16383")))),
          read(Type.JSONB.array(), "{" + "1e-16383,".repeat(1000) + "1}"),
          Exprs.constant(Type.INTEGER, 2L),
          Exprs.constant(Type.INTEGER, (long) Integer.MAX_VALUE),
          Exprs.constant(Type.INTEGER, (long) Integer.MIN_VALUE));

  static final List<Type> PADDED =
      List.of(Type.named("bpchar", List.of(10_000_000)), Type.named("numeric", List.of(1000, 999)));

  /** A cancel that came at once would stop most calls while their arguments are counted. */
  private static final Duration CANCEL_AFTER = Duration.ofMillis(2);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final RandomValues random = new RandomValues(1);
  private final IdentityHashMap<Expr.Constant, Object> read = new IdentityHashMap<>();
  private final Map<String, Duration> slow = new TreeMap<>();

  @Test
  void functions() {
    for (Signature signature : Functions.all()) {
      List<List<Expr.Constant>> calls =
          Lists.cartesianProduct(Lists.transform(signature.parameters(), this::valuesOf));
      for (int i = 0; i < calls.size(); i += Math.ceilDiv(calls.size(), MOST_CALLS)) {
        time(
            signature.name() + signature.parameters() + i,
            calls.get(i),
            arguments -> Typing.function(signature.name(), arguments));
      }
    }
    assertThat(slow).isEmpty();
  }

  @Test
  void casts() {
    for (Type to :
        Stream.concat(RandomValues.TYPES.stream(), PADDED.stream())
            .flatMap(type -> Stream.of(type.scalar(), type.scalar().array()))
            .distinct()
            .toList()) {
      for (Expr.Constant value : LONG) {
        time(
            "value " + LONG.indexOf(value) + " to " + to,
            List.of(value),
            arguments -> Typing.cast(arguments.getFirst(), to));
      }
    }
    assertThat(slow).isEmpty();
  }

  @Test
  void aggregates() {
    for (Aggregate.Function function : Aggregate.Function.values()) {
      for (Expr.Constant value : LONG) {
        long before = THREADS.getCurrentThreadCpuTime();
        try {
          List<Expr> arguments =
              function == Aggregate.Function.STRING_AGG ? List.of(value, value) : List.of(value);
          Accumulator state =
              Aggregate.resolve(function.name().toLowerCase(Locale.ROOT), arguments, false)
                  .newAccumulator();
          state.add(read.computeIfAbsent(value, Exprs::value));
          state.merge(state.state());
          var _ = state.result();
        } catch (SqlException _) {
          // Most take only some of these types.
        }
        if (since(before).compareTo(MOST_TIME) > 0) {
          slow.put(function + " of value " + LONG.indexOf(value), since(before));
        }
      }
    }
    assertThat(slow).isEmpty();
  }

  private List<Expr.Constant> valuesOf(Type.Kind kind) {
    List<Expr.Constant> fitting =
        LONG.stream().filter(value -> kind == Library.ANY || value.type().kind() == kind).toList();
    if (!fitting.isEmpty()) {
      return fitting;
    }
    Type type = Type.of(kind);
    return List.of(Exprs.constant(type, type.isInteger() ? (Object) 2L : random.value(type)));
  }

  private void time(String what, List<Expr.Constant> values, Function<List<Expr>, Expr> call) {

    List<Expr> parameters =
        IntStream.range(0, values.size())
            .<Expr>mapToObj(i -> new Expr.Parameter(values.get(i).type(), i))
            .toList();
    List<Object> decoded =
        values.stream().map(value -> read.computeIfAbsent(value, Exprs::value)).toList();
    long before = THREADS.getCurrentThreadCpuTime();
    Frame cancelled =
        new Frame(NO_ROW, decoded, Environment.DEFAULT)
            .counting(Steps.checkedBy(() -> cancelIfDue(before), _ -> {}));

    try {
      Evaluator.compile(call.apply(parameters), NO_ROW).evaluate(cancelled);
    } catch (SqlException _) {
      // A quick error is as good as a result.
    }
    Duration taken = since(before);

    if (taken.compareTo(MOST_TIME) > 0) {
      slow.put(what + Lists.transform(values, LONG::indexOf), taken);
    }
  }

  private static Expr.Constant read(Type type, String text) {
    return Exprs.constant(type, TextFormat.parse(type, text, Zone.UTC));
  }

  private static Duration since(long start) {
    return Duration.ofNanos(THREADS.getCurrentThreadCpuTime() - start);
  }

  private static void cancelIfDue(long start) {
    if (since(start).compareTo(CANCEL_AFTER) > 0) {
      throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    }
  }
}
