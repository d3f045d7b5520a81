package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallMeterTest {
  private static final long MILLI = 1_000_000;
  private static final long NAP = 20 * MILLI;

  private final StallMeter meter = new StallMeter();

  @Test
  void waitsBehindOtherThreadsCostNothing() {
    assertThat(meter.slept(NAP, NAP + 8 * MILLI)).isFalse();
    assertThat(meter.share()).isEqualTo(1);
  }

  @Test
  void aSpentQuotaCutsTheShareWithinASecondButNeverToNothing() {
    for (int period = 0; period < 10; period++) {
      assertThat(meter.slept(NAP, NAP + 35 * MILLI)).isTrue();
      calm(40);
    }
    assertThat(meter.share()).isBetween(0.1, 0.15);
    calm(10_000);
    assertThat(meter.share()).isEqualTo(1);
  }

  @Test
  void oneLongPauseCountsOnceAndIsSoonForgotten() {
    meter.slept(NAP, 5000 * MILLI);
    assertThat(meter.share()).isBetween(0.5, 0.7);
    calm(5000);
    assertThat(meter.share()).isEqualTo(1);
  }

  private void calm(long millis) {
    for (long slept = 0; slept < millis * MILLI; slept += NAP) {
      meter.slept(NAP, NAP);
    }
  }
}
