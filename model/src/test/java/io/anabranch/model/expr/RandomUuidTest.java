package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomUuidTest {
  /**
   * A fast generator only scrambles a counter. Run backwards, its numbers give counters that lie a
   * fixed step apart, from which all later ones follow.
   */
  @Test
  void valuesDoNotComeFromACounter() {
    Expr call = Typing.function("gen_random_uuid", List.of());
    List<List<Long>> counters =
        LongStream.range(0, 3)
            .mapToObj(_ -> (UUID) Evaluator.constant(call, List.of(), Environment.DEFAULT))
            // The version takes four bits, so each of their values is tried.
            .map(uuid ->
                LongStream.range(0, 16)
                    .mapToObj(lost ->
                        unscramble((uuid.getMostSignificantBits() & ~0xF000L) | (lost << 12)))
                    .toList())
            .toList();
    for (long first : counters.get(0)) {
      for (long second : counters.get(1)) {
        assertThat(counters.get(2)).doesNotContain(second + (second - first));
      }
    }
  }

  /** Undoes the last step of MurmurHash3, which ThreadLocalRandom applies to its state. */
  private static long unscramble(long number) {
    long state = (number ^ (number >>> 33)) * 0x9cb4b2f8129337dbL;
    state = (state ^ (state >>> 33)) * 0x4f74430c22a54005L;
    return state ^ (state >>> 33);
  }
}
