package io.anabranch.shard.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Feeds it latencies with a long tail, whose true ratio to the usual ones is known. */
class LatencyTailTest {
  private static final int WINDOWS = 1000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LatencyTail tail = new LatencyTail();

  @BeforeEach
  void learnTheUsual() {
    for (int i = 0; i < 50; i++) {
      fillWindow(1);
      tail.learn();
    }
  }

  @Test
  void chanceAloneRarelyLooksLikePressure() {
    assertThat(alarms(1)).isLessThan(WINDOWS / 50);
  }

  @Test
  void aDoubledLatencyNearlyAlwaysDoes() {
    assertThat(alarms(2)).isGreaterThan(WINDOWS * 9 / 10);
  }

  private long alarms(double slowdown) {
    long alarms = 0;
    for (int i = 0; i < WINDOWS; i++) {
      fillWindow(slowdown);
      alarms += tail.compare() > 1.2 ? 1 : 0;
    }
    return alarms;
  }

  private void fillWindow(double slowdown) {
    for (int i = 0; i < 200; i++) {
      tail.record((long) (slowdown * 2e6 * Math.exp(0.8 * random.nextGaussian())));
    }
  }
}
