package io.anabranch.branching.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LendingPaceTest {
  private static final long PIECE_NANOS = Duration.ofMillis(1).toNanos();

  private final LendingPace pace = new LendingPace(0);
  private long now;

  @Test
  void aSeedSlowsOnABusyMachineButNeverStopsAndThenRecovers() {
    assertThat(piecesInASecondAfterSettling(0.5)).isEqualTo(1000);
    assertThat(piecesInASecondAfterSettling(1)).isBetween(24, 26);
    assertThat(piecesInASecondAfterSettling(0.5)).isEqualTo(1000);
  }

  private int piecesInASecondAfterSettling(double load) {
    send(Duration.ofSeconds(10), load);
    return send(Duration.ofSeconds(1), load);
  }

  private int send(Duration time, double load) {
    int pieces = 0;
    for (long end = now + time.toNanos(); now < end; pieces++) {
      now += pace.reserve(now, load) + PIECE_NANOS;
    }
    return pieces;
  }
}
