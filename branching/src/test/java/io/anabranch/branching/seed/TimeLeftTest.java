package io.anabranch.branching.seed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeLeftTest {
  private long nanos;
  private long bytesLeft = 1100;
  private final TimeLeft timeLeft = new TimeLeft(() -> nanos, () -> bytesLeft);

  @Test
  void aCopyThatSlowsDownPromisesNoEarlyEnd() {
    copy(10, 100);
    assertThat(timeLeft.seconds()).isEqualTo(2);
    copy(2, 5);
    assertThat(timeLeft.seconds()).isEqualTo(19);
    copy(2, 0);
    assertThat(timeLeft.seconds()).isNull();
  }

  @Test
  void nothingIsPromisedOnceAllBytesHaveCome() {
    copy(11, 100);
    assertThat(timeLeft.seconds()).isNull();
  }

  private void copy(int seconds, long bytesPerSecond) {
    for (int second = 0; second < seconds; second++) {
      timeLeft.look();
      nanos += 1_000_000_000;
      bytesLeft -= bytesPerSecond;
    }
  }
}
