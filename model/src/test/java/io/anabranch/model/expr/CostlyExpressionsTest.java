package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The time limit only ends a test whose work has become quadratic, and so would take hours. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CostlyExpressionsTest {
  private static final Layout NO_ROW = new Layout(List.of(), List.of());
  private static final String LONG = "a".repeat(8_000_000);

  @Test
  void searchesOfLongTextsEnd() {
    String almost = "a".repeat(4_000_000) + "b";
    assertThat(value(call("btrim", LONG, "b".repeat(8_000_000) + "a"))).isEqualTo("");
    assertThat(value(call("strpos", LONG + "b", almost))).isEqualTo(4_000_001L);
    assertThat(LONG.equals(value(call("replace", LONG, almost, "")))).isTrue();
    assertThat(value(call("split_part", LONG + "bc", almost, 2))).isEqualTo("c");
  }

  @Test
  void searchesFindWhatThePlainOnesDo() {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      String part = letters(random, random.nextBoolean() ? 2 : 40);
      String text =
          Stream.generate(() -> random.nextBoolean() ? part : letters(random, random.nextInt(50)))
              .limit(random.nextInt(5))
              .collect(Collectors.joining());
      assertThat(value(call("strpos", text, part))).isEqualTo(text.indexOf(part) + 1L);
      assertThat(value(call("replace", text, part, "-"))).isEqualTo(text.replace(part, "-"));
      List<String> pieces = List.of(text.split(Pattern.quote(part), -1));
      for (int n = 1; n <= pieces.size() + 1; n++) {
        boolean exists = n <= pieces.size();
        assertThat(value(call("split_part", text, part, n)))
            .isEqualTo(exists ? pieces.get(n - 1) : "");
        assertThat(value(call("split_part", text, part, -n)))
            .isEqualTo(exists ? pieces.get(pieces.size() - n) : "");
      }
    }
  }

  @Test
  void printingJsonIsPricedLikeParsingIt() {
    Expr text = new Expr.ColumnRef(Type.TEXT, new ColumnId(1));
    Expr json = new Expr.ColumnRef(Type.JSONB, new ColumnId(2));
    assertThat(CostlyExpressions.nanosPerStep(List.of(Typing.cast(json, Type.TEXT))))
        .isEqualTo(CostlyExpressions.nanosPerStep(List.of(Typing.cast(text, Type.JSONB))))
        .isGreaterThan(CostlyExpressions.nanosPerStep(List.of(text, json)));
  }

  @Test
  void logarithmsOfTinyNumbersEnd() {
    for (int i = 1; i <= 20; i++) {
      assertThat((BigDecimal) value(call("ln", new BigDecimal(i + "e-16383"))))
          .isBetween(new BigDecimal("-37724"), new BigDecimal("-37720"));
    }
    assertThatThrownBy(() ->
            value(call("power", new BigDecimal("1e-16383"), new BigDecimal(Integer.MIN_VALUE))))
        .hasMessageContaining("overflows");
  }

  /** Stored index entries and generated columns were computed with the library. */
  @Test
  void logarithmsHaveTheLibrarysDigits() {
    var random = new Random(1);
    for (int round = 0; round < 3000; round++) {
      var digits = new BigInteger(1 + random.nextInt(100), random).add(BigInteger.ONE);
      var excess = new BigDecimal(digits, new BigDecimal(digits).precision() + random.nextInt(3));
      BigDecimal number =
          switch (round % 3) {
            case 0 -> new BigDecimal(digits, random.nextInt(40));
            case 1 -> BigDecimal.ONE.add(excess);
            default -> BigDecimal.ONE.subtract(excess);
          };
      var context = new MathContext(16 + random.nextInt(60));
      BigDecimal ours = Logarithms.natural(number, context);
      assertThat(ours)
          .as("ln(%s)", number)
          .isEqualByComparingTo(BigDecimalMath.log(number, context));
    }
  }

  @Test
  void aRowsStepsAreBounded() {
    Expr length = call("length", call("repeat", "a", 16_000_000));
    Expr many = new Expr.In(Exprs.number("0"), Collections.nCopies(100, length));
    assertThatThrownBy(() -> value(many, Steps.boundedForEachRow()))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    assertThat(value(many)).as("a stored expression").isEqualTo(false);
  }

  @Test
  void valuesThatAreKeptWhileOthersAreComputedHaveALimitAndTakeRoom() {
    Expr megabyte = call("repeat", "a", 1_000_000);
    var room = new AtomicLong();
    var most = new AtomicLong();
    Steps steps =
        Steps.checkedBy(() -> {}, bytes -> most.accumulateAndGet(room.addAndGet(bytes), Math::max));
    assertThat(value(call("length", greatest(39, megabyte)), steps)).isEqualTo(1_000_000L);
    assertThat(most.get()).isGreaterThan(39_000_000);

    Expr nested = megabyte;
    for (int depth = 0; depth < 50; depth++) {
      nested =
          new Expr.Cast(Type.TEXT, Typing.compare(Expr.Comparison.EQUAL, megabyte, nested), true);
    }
    for (Expr tooMany : List.of(greatest(41, megabyte), nested)) {
      assertThatThrownBy(() -> value(tooMany, steps)).hasMessageContaining("40 MB");
    }
    assertThat(room.get()).isZero();
  }

  @Test
  void aCostlyStoredExpressionGetsABoundAndOneFromAnEarlierReleaseKeepsItsResult() {
    Expr simple = call("lower", call("repeat", "a", 2));
    assertThat(CostlyExpressions.bound(simple)).isEqualTo(simple);

    Expr wide = call("length", greatest(41, call("repeat", "a", 1_000_000)));
    Expr slow = greatest(100, call("length", call("repeat", "a", 16_000_000)));
    for (Expr costly : List.of(wide, slow)) {
      assertThat(value(costly)).isNotNull();
      assertThatThrownBy(() -> value(CostlyExpressions.bound(costly)))
          .isInstanceOf(SqlException.class);
      var old = new EntryEncoder(NO_ROW, List.of(new Index.Part(costly, false, false)), null);
      var fresh =
          new EntryEncoder(NO_ROW, List.of(new Index.Part(costly, false, false, 1000)), null);
      Bytes row = new RowCodec(NO_ROW).encode(List.of());
      assertThat(old.encode(Bytes.EMPTY, row)).isNotNull();
      assertThatThrownBy(() -> fresh.encode(Bytes.EMPTY, row)).isInstanceOf(SqlException.class);
    }
  }

  private static Expr greatest(int times, Expr operand) {
    return Typing.function("greatest", Collections.nCopies(times, operand));
  }

  @Test
  void aCheckStopsOneLongCallOnShortArguments() {
    String text = "a".repeat(20_000);
    for (Expr slow :
        List.of(
            call("~~", text, "%" + "a".repeat(2000) + "b"),
            call("~", text, "(a?){255}a{255}b"),
            call("~*", text, "b(a?){200}a{200}"),
            call("@>", objects(", \"b\": 0"), objects("")))) {
      Steps cancelled =
          Steps.checkedBy(
              () -> {
                throw new CancellationException();
              },
              _ -> {});
      assertThatThrownBy(() -> value(slow, cancelled), "%s", ((Expr.Call) slow).function())
          .isInstanceOf(CancellationException.class);
    }
  }

  private static Json objects(String rest) {
    return Json.parse(
        IntStream.range(0, 1000)
            .mapToObj(n -> "{\"a\": " + n + rest + "}")
            .collect(Collectors.joining(",", "[", "]")));
  }

  private static String letters(Random random, int length) {
    return Stream.generate(() -> random.nextInt(8) == 0 ? "b" : "a")
        .limit(length)
        .collect(Collectors.joining());
  }

  private static Expr call(String function, Object... arguments) {
    return Typing.function(
        function,
        Stream.of(arguments)
            .map(argument ->
                switch (argument) {
                  case Expr expr -> expr;
                  case Integer number -> Exprs.constant(Type.INTEGER, (long) number);
                  case BigDecimal number -> Exprs.constant(Type.NUMERIC, number);
                  case Json json -> Exprs.constant(Type.JSONB, json);
                  default -> Exprs.constant(Type.TEXT, argument);
                })
            .toList());
  }

  private static @Nullable Object value(Expr expr) {
    return Evaluator.constant(expr, List.of(), Environment.DEFAULT);
  }

  private static @Nullable Object value(Expr expr, Steps steps) {
    return Evaluator.compile(expr, NO_ROW).evaluate(new Frame(NO_ROW).counting(steps));
  }
}
