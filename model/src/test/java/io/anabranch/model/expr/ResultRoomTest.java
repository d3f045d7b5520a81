package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A text that is far longer than what it is made of takes its room, and gives it back. */
class ResultRoomTest {
  private static final int LENGTH = 200_000;
  private static final Layout NO_ROW = new Layout(List.of(), List.of());

  private long taken;
  private long most;

  static Stream<Integer> places() {
    return Stream.iterate(0, i -> i < calls().size(), i -> i + 1);
  }

  private static List<Expr> calls() {
    String controls = "\u0001".repeat(LENGTH);
    Expr many = text("a".repeat(1_000));
    Expr words = text("b".repeat(1_000));
    Expr quotes = Exprs.constant(Type.TEXT.array(), ArrayValue.of(List.of("\"".repeat(LENGTH))));
    return List.of(
        Typing.function("replace", List.of(many, text("a"), words)),
        Typing.function("regexp_replace", List.of(many, text("a"), words, text("g"))),
        Typing.function("format", List.of(text("%1$s".repeat(1_000)), words)),
        Typing.function("quote_literal", List.of(text("'".repeat(LENGTH)))),
        Typing.function("to_json", List.of(text(controls))),
        Typing.function("concat", List.of(quotes)),
        new Expr.Cast(Type.TEXT, quotes, true),
        new Expr.Cast(Type.TEXT, Exprs.constant(Type.JSONB, new Json.Text(controls)), true));
  }

  @ParameterizedTest
  @MethodSource("places")
  void roomIsTaken(int place) {
    Frame frame = new Frame(NO_ROW).counting(Steps.checkedBy(() -> {}, this::take));
    String result = String.valueOf(Evaluator.compile(calls().get(place), NO_ROW).evaluate(frame));

    assertThat(result.length()).isGreaterThanOrEqualTo(2 * LENGTH);
    assertThat(most).isGreaterThanOrEqualTo(2L * result.length());
    assertThat(taken).isZero();
  }

  private void take(long bytes) {
    taken += bytes;
    most = Math.max(most, taken);
  }

  private static Expr text(String value) {
    return Exprs.constant(Type.TEXT, value);
  }
}
