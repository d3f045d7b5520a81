package io.anabranch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalTest {
  private final Versions versions = new Versions();
  private final Arrival arrival = versions.arrival();

  @Test
  void itWaitsOnlyForReadsFromBeforeItsSnapshot() {
    arrival.filledAt(10);

    assertThat(unfinishedAfter(30, 9, false)).isOne();
    assertThat(unfinishedAfter(3, 10, false)).isZero();
  }

  @Test
  void aReadThatLastsDelaysItsVoteForAMinuteAndItsLeadForGood() {
    arrival.filledAt(10);

    assertThat(unfinishedAfter(61, 9, false)).isZero();
    assertThat(unfinishedAfter(1000, 9, true)).isOne();
  }

  private int unfinishedAfter(int ticks, long stampInUse, boolean votes) {
    for (int tick = 0; tick < ticks; tick++) {
      versions.keep(stampInUse);
      arrival.tick(votes);
    }
    return arrival.unfinishedWork();
  }
}
