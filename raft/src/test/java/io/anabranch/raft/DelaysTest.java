package io.anabranch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.NodeId;
import io.anabranch.net.Packets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelaysTest {
  private static final NodeId NEAR = new NodeId("near");
  private static final NodeId FAR = new NodeId("far");
  private static final long MILLISECOND = 1_000_000;

  private final Delays delays = new Delays(1);

  @Test
  void threePercentOfLostPacketsMakeALeaderSlowAndAFewDoNot() {
    List<Integer> millis = new ArrayList<>();
    long sent = 0;
    long lost = 0;
    for (int lostInATick : new int[] {0, 3, 0}) {
      lost += 4;
      for (int tick = 0; tick < 2 * Ticks.SECOND; tick++) {
        sent += 100;
        lost += lostInATick;
        delays.sentAsLeader(new Packets(sent, lost));
        delays.tick();
      }
      millis.add(delays.leaderMicros() / 1000);
    }
    assertThat(millis).containsExactly(0, 115, 0);
  }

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
