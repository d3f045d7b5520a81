package io.anabranch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.NodeId;
import org.junit.jupiter.api.Test;

class DelaysTest {
  private static final NodeId NEAR = new NodeId("near");
  private static final NodeId FAR = new NodeId("far");
  private static final long MILLISECOND = 1_000_000;

  private final Delays delays = new Delays(1);

  @Test
  void takesTheWorstOfProcessorDiskAndTheNearestMajority() {
    for (int i = 0; i < 32; i++) {
      delays.wokeLate(i % 4 == 0 ? 5 * MILLISECOND : 0);
      delays.synced(3 * MILLISECOND);
      delays.roundTrip(NEAR, MILLISECOND);
      delays.roundTrip(FAR, 70 * MILLISECOND);
      delays.tick();
    }
    assertThat(delays.leaderMicros()).isEqualTo(20_000);
    for (int i = 0; i < 3 * Ticks.SECOND; i++) {
      delays.roundTrip(FAR, 70 * MILLISECOND);
      delays.tick();
    }
    assertThat(delays.leaderMicros()).as("once the near peer is silent").isEqualTo(70_000);
  }

  @Test
  void onePauseIsNotSlowness() {
    delays.wokeLate(900 * MILLISECOND);
    delays.synced(900 * MILLISECOND);
    delays.roundTrip(NEAR, 900 * MILLISECOND);
    delays.tick();
    assertThat(delays.leaderMicros()).isZero();
  }

  @Test
  void eachRelapseIsRememberedLongerUpToALimit() {
    for (int minutes : new int[] {1, 4, 16, 16}) {
      leadSlowly();
      int ticks = 0;
      for (; delays.followerMicros() > 0; ticks++) {
        delays.wokeLate(0);
        delays.tick();
      }
      assertThat(ticks).isEqualTo(minutes * 60 * Ticks.SECOND);
    }
  }

  @Test
  void anIdleReplicaHasNoDelay() {
    leadSlowly();
    delays.clear();
    assertThat(delays.followerMicros()).isZero();
  }

  private void leadSlowly() {
    for (int i = 0; i < 8; i++) {
      delays.wokeLate(30 * MILLISECOND);
    }
    delays.tick();
    delays.ledSlowly();
  }
}
