package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BorrowedTimeTest {
  private static final long MILLISECOND = 1_000_000;

  private final BorrowedTime borrowed = new BorrowedTime(0);

  @Test
  void endlessWorkGetsTwoThirdsOfTheTime() {
    int allowed = 0;
    for (long now = 0; now < 3000 * MILLISECOND; now += MILLISECOND) {
      if (borrowed.allows(now)) {
        allowed++;
        borrowed.charge(now, now + MILLISECOND);
      }
    }
    assertThat(allowed).isBetween(1980, 2020);
  }

  @Test
  void aStallEndsBorrowingForAHundredTimesWhatItTookBeyondTenMilliseconds() {
    borrowed.charge(0, 50 * MILLISECOND);
    assertThat(borrowed.allows(4000 * MILLISECOND)).isFalse();
    assertThat(borrowed.allows(4100 * MILLISECOND)).isTrue();
  }

  @Test
  void aLongerStallEndsItForLonger() {
    borrowed.charge(0, 60 * MILLISECOND);
    assertThat(borrowed.allows(5000 * MILLISECOND)).isFalse();
    assertThat(borrowed.allows(5100 * MILLISECOND)).isTrue();
  }

  @Test
  void aLostTurnOnTheProcessorIsNoStall() {
    borrowed.charge(0, 11 * MILLISECOND);
    assertThat(borrowed.allows(100 * MILLISECOND)).isTrue();
  }
}
