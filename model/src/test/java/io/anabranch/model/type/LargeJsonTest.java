package io.anabranch.model.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeJsonTest {
  private static final List<String> SCALARS =
      List.of(
          "1",
          "-2.50",
          "1e3",
          "true",
          "null",
          "\"a,:]}\"",
          "\"\\\"\\\\\"",
          "\"\\u00e9\"",
          "[ ]",
          "{\n}");

  private static String document(RandomGenerator random, int size) {
    if (size <= 1) {
      return SCALARS.get(random.nextInt(SCALARS.size()));
    }
    boolean array = random.nextBoolean();
    var parts = new StringJoiner(" ,", array ? " [" : "{ ", array ? "] " : "}");
    for (int left = size - 1; left > 0; ) {
      int part = random.nextInt(40) == 0 ? random.nextInt(left) + 1 : 1;
      left -= part;
      parts.add((array ? "" : "\"k:" + random.nextInt(300) + "\" : ") + document(random, part));
    }
    return parts.toString();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aViewOfTheTextIsTheSameValueAsATree(int seed) {
    String text = document(new Random(seed), 40_000);
    Json tree = JsonText.parseWhole(text);

    for (Json view : List.of(Json.parse(text), Json.parse(tree.toString()))) {
      assertThat(view.toString()).isEqualTo(tree.toString());
      assertThat(view.sortKey()).isEqualTo(tree.sortKey());
      assertThat(view.equals(tree) && tree.equals(view)).isTrue();
      assertThat(view.hashCode()).isEqualTo(tree.hashCode());
    }
  }

  @Test
  void aLargeArrayHoldsNoElements() {
    var array = (Json.Array) Json.parse("[" + "{\"a\":1},".repeat(100_000) + "{}]");

    assertThat(array.elements().getFirst())
        .isEqualTo(array.elements().get(1))
        .isNotSameAs(array.elements().getFirst());
  }

  @Test
  void aLargeTextIsCheckedWholeAndMayBeEmpty() {
    String space = " ".repeat(100_000);

    assertThat(Json.parse("[" + space + "]")).hasToString("[]");
    assertThat(Json.parse("{" + space + "}")).hasToString("{}");
    assertThatThrownBy(() -> Json.parse("[1," + space + "x]")).isInstanceOf(SqlException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-0",
        "-0.00",
        "0e5",
        "0e-3",
        "100",
        "-1.50",
        "0.00120",
        "12.5E+3",
        "12.500e1",
        "-120e-7",
        "1e131071",
        "1e-16383"
      })
  void aNumberReadsSortsAndCountsAsItsNumeric(String text) {
    BigDecimal numeric = Numerics.checked(new BigDecimal(text));
    var number = (Json.Decimal) Json.parse(text);
    assertThat(number).hasToString(numeric.toPlainString()).isEqualTo(Json.Decimal.of(numeric));
    assertThat(number.value()).isEqualTo(numeric);
    assertThat(number.sortKey().array()).endsWith(Numerics.sortKey(numeric));
    assertThat(number.heapBytes()).isEqualTo(64L + numeric.precision() + numeric.scale());
  }

  @Test
  void longNumbersCostNoMoreThanTheirText() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    String stored = Json.parse("[" + "1e131071,".repeat(55) + "1]").toString();
    assertThat(Json.parse(stored).toString().equals(stored)).isTrue();
    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - before))
        .isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void shortNumbersCannotMakeAHugeValue() {
    assertThatThrownBy(() -> Json.parse("[" + "1e100000,".repeat(400) + "1]"))
        .hasMessageContaining("more than 32 MB");
  }
}
