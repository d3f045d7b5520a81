package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SystemScheduler;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace(new SystemScheduler());

  @Test
  void stallsSlowTheBuilderAtOnceButOnlyIfThereAreWrites() {
    assertThat(pace.restNanos(1000, 0.125)).isZero();
    pace.report(1);
    assertThat(pace.restNanos(1000, 0.125)).isEqualTo(7000);
    assertThat(pace.restNanos(1000, 1)).isZero();
  }

  @Test
  void noiseAroundTheUsualLatencyCostsLittleTime() {
    RandomGenerator random = new SplittableRandom(1);
    long rest = 0;
    for (int i = 0; i < 1000; i++) {
      pace.report(Math.exp(random.nextGaussian(0, 0.5)));
      rest += pace.restNanos(1000, 1);
    }
    assertThat(rest).isLessThan(1000 * 1000 / 10);
  }

  @Test
  void lastingPressureSlowsTheBuilderButNeverStopsIt() {
    for (int i = 0; i < 20; i++) {
      pace.report(100);
    }
    assertThat(pace.restNanos(1000, 1)).isBetween(1500L, 2000L);
    for (int i = 0; i < 40; i++) {
      pace.report(1);
    }
    assertThat(pace.restNanos(1000, 1)).isZero();
  }
}
