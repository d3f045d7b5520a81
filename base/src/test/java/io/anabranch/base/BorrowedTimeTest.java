package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BorrowedTimeTest {
  private static final long MILLISECOND = 1_000_000;

  private final BorrowedTime borrowed = new BorrowedTime(0);

  @Test
  void endlessWorkGetsAThirdOfTheTime() {
    int allowed = 0;
    for (long now = 0; now < 3000 * MILLISECOND; now += MILLISECOND) {
      if (borrowed.allows(now)) {
        allowed++;
        borrowed.charge(now, now + MILLISECOND);
      }
    }
    assertThat(allowed).isBetween(1000, 1020);
  }

  @Test
  void aStallEndsBorrowingForAHundredTimesAsLong() {
    borrowed.charge(0, 50 * MILLISECOND);
    assertThat(borrowed.allows(4900 * MILLISECOND)).isFalse();
    assertThat(borrowed.allows(5000 * MILLISECOND)).isTrue();
  }
}
