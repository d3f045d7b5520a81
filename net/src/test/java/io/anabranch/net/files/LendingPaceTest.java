package io.anabranch.net.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class LendingPaceTest {
  private static final long MIB = 1 << 20;
  private static final Duration MOMENT = Duration.ofMillis(200);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final LendingPace pace = new LendingPace(13 * MIB, 0);
  private long now;

  @Test
  void aBusyMachineSendsSlowlyFromTheFirstPiece() {
    assertThat(mibPerSecond(MOMENT, -0.1)).isBetween(12.0, 18.0);
    assertThat(mibPerSecond(Duration.ofSeconds(10), -0.6)).isBetween(12.9, 13.1);
  }

  @Test
  void aLargeIdleMachineSendsFastFromTheFirstPiece() {
    assertThat(mibPerSecond(MOMENT, 11)).isGreaterThan(300);
  }

  @Test
  void slowsWithinASecondHoweverLongItHadRoom() {
    mibPerSecond(Duration.ofMinutes(1), 11);
    mibPerSecond(SECOND, -0.1);
    assertThat(mibPerSecond(SECOND, -0.1)).isLessThan(14);
  }

  @Test
  void aLaterCopyDoesNotInheritTheSpeedOfAnEarlierOne() {
    mibPerSecond(SECOND, 11);
    now += Duration.ofMinutes(1).toNanos();
    assertThat(mibPerSecond(MOMENT, 0.1)).isLessThan(18);
  }

  @Test
  void settlesAtWhatTheMachineCanSpare() {
    // A quarter of a processor is spare, and a whole one sends 200 MiB a second.
    DoubleUnaryOperator spare = sent -> 0.25 - sent / 200;
    double sent = 0;
    for (int step = 0; step < 100; step++) {
      sent = mibPerSecond(MOMENT, spare.applyAsDouble(sent));
      assertThat(sent).isLessThan(60);
      assertThat(sent).isGreaterThan(step < 10 ? 12 : 20);
    }
  }

  private double mibPerSecond(Duration time, double spareProcessors) {
    long start = now;
    long bytes = 0;
    while (now - start < time.toNanos()) {
      now += Math.max(100_000, pace.reserve(Chunks.BYTES, now, spareProcessors).toNanos());
      bytes += Chunks.BYTES;
    }
    return bytes * 1e9 / (double) (now - start) / MIB;
  }
}
