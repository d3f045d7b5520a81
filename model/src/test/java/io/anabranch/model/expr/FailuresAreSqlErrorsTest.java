package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.model.RandomValues;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Every replica evaluates expressions while it applies commits. There a SqlException makes a
 * misfit, but any other exception would stop all of them. So no input may cause one.
 */
class FailuresAreSqlErrorsTest {
  private static final Environment SESSION = new Environment(0, "Australia/Lord_Howe");
  private static final List<String> FRAGMENTS =
      List.of(
          "0",
          "1",
          "12",
          "59",
          "99",
          "2024",
          "9999999",
          "99999999999999999999",
          "2024-02-29",
          "23:59:60",
          "-",
          "+",
          ":",
          ".",
          "/",
          " ",
          "e",
          "T",
          "P",
          "bc",
          "pm",
          "jan",
          "UTC",
          "year",
          "days",
          "epoch",
          "week",
          "YYYY",
          "MM",
          "DD",
          "HH24",
          "SS",
          "FM",
          "Month",
          "%",
          "%s",
          "1$",
          "_",
          "\\",
          "\\x",
          "\\w",
          "\\u",
          "(",
          ")",
          "[",
          "]",
          "{",
          "}",
          "*",
          "?",
          "|",
          "^",
          "\"",
          ",",
          "a",
          "g",
          "hex",
          "base64",
          "é",
          "😀");
  private static final List<Long> FAR_TIMES =
      List.of(
          Long.MAX_VALUE, Long.MIN_VALUE, 9_223_371_331_199_999_999L, -211_813_488_000_000_000L);
  private static final List<Long> FAR_DATES =
      List.of(Long.MAX_VALUE, Long.MIN_VALUE, 2_145_031_948L, -2_451_545L);

  private final RandomValues random = new RandomValues(1);
  private final Map<String, String> crashes = new TreeMap<>();

  @Test
  void functions() {
    for (Signature signature : Functions.all()) {
      boolean anyTextOrTime =
          signature.parameters().stream()
              .anyMatch(kind ->
                  kind == Kind.ARRAY || (!Type.of(kind).isInteger() && kind != Kind.NUMERIC));
      for (int i = 0; i < (anyTextOrTime ? 400 : 100); i++) {
        Type any = random.oneOf(RandomValues.TYPES);
        List<Expr> arguments =
            signature.parameters().stream()
                .map(kind ->
                    constant(
                        kind == Library.ANY
                            ? any
                            : kind == Kind.ARRAY ? any.scalar().array() : Type.of(kind)))
                .toList();
        attempt(
            signature.name() + signature.parameters(),
            arguments,
            () -> evaluate(Typing.function(signature.name(), arguments)));
      }
    }
    assertThat(crashes).isEmpty();
  }

  @Test
  void castsAndInputFunctions() {
    for (Type to : RandomValues.TYPES) {
      for (int i = 0; i < 5000; i++) {
        Expr value = constant(i % 2 == 0 ? Type.TEXT : random.oneOf(RandomValues.TYPES));
        attempt(value.type() + " to " + to, List.of(value), () -> evaluate(Typing.cast(value, to)));
        byte[] bytes = BinaryFormat.format(to, random.value(to)).clone();
        if (bytes.length > 0 && i % 10 == 0) {
          bytes[random.below(bytes.length)] = (byte) random.below(256);
          attempt(
              "binary " + to,
              List.of(),
              () ->
                  TextFormat.format(
                      to,
                      BinaryFormat.parse(to, Arrays.copyOf(bytes, bytes.length - random.below(2))),
                      SESSION.zone()));
        }
      }
    }
    assertThat(crashes).isEmpty();
  }

  /** A result must also survive being stored and printed. */
  private static void evaluate(Expr expr) {
    Object value = Evaluator.constant(expr, List.of(), SESSION);
    if (value != null) {
      TextFormat.format(
          expr.type(), Values.decode(expr.type(), Values.encode(expr.type(), value)), Zone.UTC);
    }
  }

  private void attempt(String what, List<Expr> arguments, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      if (!(e instanceof SqlException)) {
        crashes.putIfAbsent(
            what,
            e
                + " on "
                + arguments.stream()
                    .map(argument -> Exprs.value((Expr.Constant) argument))
                    .toList());
      }
    }
  }

  private Expr constant(Type type) {
    Object value =
        random.below(2) == 0
            ? random.valueOrNull(type)
            : switch (type.kind()) {
              case TEXT ->
                  IntStream.rangeClosed(0, random.below(2) * random.below(7))
                      .mapToObj(_ -> random.oneOf(FRAGMENTS))
                      .collect(Collectors.joining());
              case TIMESTAMP, TIMESTAMPTZ -> random.oneOf(FAR_TIMES);
              case DATE -> random.oneOf(FAR_DATES);
              case SMALLINT, INTEGER, BIGINT ->
                  (-1L << (type.size() * Byte.SIZE - 1)) ^ -random.below(2);
              case INTERVAL ->
                  new Interval(
                      Integer.MIN_VALUE - random.below(2),
                      Integer.MIN_VALUE - random.below(2),
                      Long.MIN_VALUE - random.below(2));
              default -> random.value(type);
            };
    return Exprs.constant(type, value);
  }
}
