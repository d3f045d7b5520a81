package io.anabranch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalTest {
  private final Versions versions = new Versions();
  private final Arrival arrival = versions.arrival();
  private int voters = 3;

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

  @Test
  void itReplacesAnOnlyReplicaOnceTheReadHasEnded() {
    voters = 1;
    arrival.filledAt(10);

    assertThat(unfinishedAfter(1000, 9, false)).isOne();
    assertThat(arrival.missesARead()).isTrue();
    assertThat(unfinishedAfter(3, 10, false)).isZero();
    assertThat(arrival.missesARead()).isFalse();
  }

  private int unfinishedAfter(int ticks, long stampInUse, boolean votes) {
    for (int tick = 0; tick < ticks; tick++) {
      versions.keep(stampInUse);
      arrival.tick(votes, voters);
    }
    return arrival.unfinishedWork();
  }
}
