package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.RandomValues;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Gives every function and cast all combinations of the arguments that multiply each other, and the
 * largest that there are. No call may make a value past the limits, or much of one before it stops.
 * {@link LongArgumentsTest} looks at their time.
 */
class LargestArgumentsTest {
  /** Garbage counts too. A product of two long arguments would take ten times as much. */
  private static final long MOST_ALLOCATED = 1L << 30;

  private static final int LENGTH = 100_000;
  private static final int LARGEST_TEXT = 16_000_000;
  private static final Layout NO_ROW = new Layout(List.of(), List.of());
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Value(String name, Type type, Object value) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final List<Value> AMPLIFYING =
      List.of(
          new Value("a letter", Type.TEXT, "a"),
          new Value("a long text", Type.TEXT, "a".repeat(LENGTH)),
          new Value("the flag for all matches", Type.TEXT, "g"),
          new Value("many mentions", Type.TEXT, "%1$s\\&".repeat(LENGTH / 6)),
          new Value("a wide field", Type.TEXT, "%2000000000s"),
          new Value("a million", Type.INTEGER, 1_000_000L),
          new Value("the largest integer", Type.INTEGER, (long) Integer.MAX_VALUE),
          read("a long number", Type.NUMERIC, "1e131071"),
          read("long numbers in JSON", Type.JSON, "[" + "1e131071,".repeat(LENGTH / 9) + "1]"),
          read(
              "deep JSON",
              Type.JSONB,
              "[".repeat(190) + "1,".repeat(LENGTH) + "1" + "]".repeat(190)),
          read("many letters", Type.TEXT.array(), "{" + "a,".repeat(LENGTH) + "NULL}"));

  private static final List<Value> LARGEST =
      List.of(
          new Value("the largest text", Type.TEXT, "a".repeat(LARGEST_TEXT)),
          new Value("the most escapes", Type.TEXT, "\1".repeat(LARGEST_TEXT)),
          read("the largest bytea", Type.BYTEA, "\1".repeat(LARGEST_TEXT)),
          read("the largest jsonb", Type.JSONB, "\"" + "a".repeat(LARGEST_TEXT) + "\""),
          new Value(
              "the largest array",
              Type.TEXT.array(),
              ArrayValue.of(Collections.nCopies(ArrayValue.MAX_ELEMENTS, "\"".repeat(60)))));

  private final RandomValues random = new RandomValues(1);
  private final List<String> faults = new ArrayList<>();

  @Test
  void functions() {
    for (Signature signature : Functions.all()) {
      List<Type.Kind> kinds = signature.parameters();
      List<List<Value>> choices = kinds.stream().map(this::amplifying).toList();
      List<List<Value>> calls = new ArrayList<>(Lists.cartesianProduct(choices));
      for (int place = 0; place < kinds.size(); place++) {
        for (Value largest : fitting(LARGEST, kinds.get(place))) {
          List<Value> call = new ArrayList<>(Lists.transform(choices, List::getFirst));
          call.set(place, largest);
          calls.add(call);
        }
      }
      for (List<Value> call : calls) {
        run(signature.name(), call, arguments -> Typing.function(signature.name(), arguments));
      }
    }
    assertThat(faults).isEmpty();
  }

  @Test
  void casts() {
    for (Type to :
        Stream.concat(RandomValues.TYPES.stream(), LongArgumentsTest.PADDED.stream())
            .flatMap(type -> Stream.of(type.scalar(), type.scalar().array()))
            .distinct()
            .toList()) {
      for (Value value : Stream.concat(AMPLIFYING.stream(), LARGEST.stream()).toList()) {
        run("to " + to, List.of(value), arguments -> Typing.cast(arguments.getFirst(), to));
      }
    }
    assertThat(faults).isEmpty();
  }

  private List<Value> amplifying(Type.Kind kind) {
    List<Value> fitting = fitting(AMPLIFYING, kind);
    if (!fitting.isEmpty()) {
      return fitting;
    }
    Type type = Type.of(kind);
    return List.of(new Value("any", type, type.isInteger() ? (Object) 2L : random.value(type)));
  }

  private static List<Value> fitting(List<Value> values, Type.Kind kind) {
    return values.stream()
        .filter(value -> kind == Library.ANY || value.type().kind() == kind)
        .toList();
  }

  private void run(String what, List<Value> values, Function<List<Expr>, Expr> call) {
    List<Expr> parameters =
        IntStream.range(0, values.size())
            .<Expr>mapToObj(i -> new Expr.Parameter(values.get(i).type(), i))
            .toList();
    long start = THREADS.getCurrentThreadAllocatedBytes();
    Steps steps = Steps.boundedForEachRow(() -> cancelIfDue(start), _ -> {});
    Frame frame =
        new Frame(NO_ROW, Lists.transform(values, Value::value), Environment.DEFAULT)
            .counting(steps);
    try {
      Object result = Evaluator.compile(call.apply(parameters), NO_ROW).evaluate(frame);
      if (Steps.of(result) > Math.max(LENGTH, steps.effort())
          && values.stream().noneMatch(given -> given.value().equals(result))) {
        faults.add("%s%s does not pay for its result".formatted(what, values));
      }
      // A jsonb is refused only when it is printed.
      if (!(result instanceof Json) && Values.weight(result) > RowLimits.COMPUTED_BYTES) {
        faults.add("%s%s gives %d MB".formatted(what, values, Values.weight(result) >> 20));
      }
    } catch (SqlException e) {
      assertThat(e.state().code()).as(what + values).matches("(0A|22|42|53|54|57)...");
    }
    long allocated = THREADS.getCurrentThreadAllocatedBytes() - start;
    if (allocated > MOST_ALLOCATED) {
      faults.add("%s%s takes %d MB".formatted(what, values, allocated >> 20));
    }
  }

  /** A call that keeps counting can be stopped, so it need not be run to its end. */
  private static void cancelIfDue(long start) {
    if (THREADS.getCurrentThreadAllocatedBytes() - start > MOST_ALLOCATED / 64) {
      throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    }
  }

  private static Value read(String name, Type type, String text) {
    return new Value(name, type, TextFormat.parse(type, text, Zone.UTC));
  }
}
