package io.anabranch.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.NodeId;
import io.anabranch.raft.StateMachine.Room;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
  private static final long SHORT = DiskWatch.RESERVE_BYTES - 1;
  private static final NodeId PEER = new NodeId("peer");

  private final DiskWatch disks = new DiskWatch(3);

  @Test
  void onlyAMajorityThatIsShortStopsWritesAndNotDeletes() {
    disks.look(SHORT);
    assertThat(disks.isShort()).isTrue();
    assertThat(disks.admits(100, false)).isTrue();

    disks.peerIsShort(PEER, SHORT);
    assertThat(disks.admits(100, false)).isFalse();
    assertThat(disks.admits(100, true)).isTrue();
  }

  @Test
  void aDiskThatFilledWithThePeersIsShortBeforeItsNextLook() {
    disks.look(DiskWatch.RESERVE_BYTES);
    disks.peerIsShort(PEER, SHORT);

    assertThat(disks.isShort()).isTrue();
  }

  @Test
  void writesResumeWhenAPeerStopsReporting() {
    disks.peerIsShort(PEER, SHORT);
    for (int look = 0; look < 5; look++) {
      disks.look(SHORT);
    }

    assertThat(disks.admits(100, false)).isTrue();
  }

  @Test
  void aFullLeaderLeavesCommitsToItsSuccessorUntilItIsClearThatThereIsNone() {
    disks.look(0);
    assertThat(disks.admits(100, false)).isFalse();
    assertThat(disks.successorAdmits(false)).isTrue();

    for (int look = 0; look < 4; look++) {
      disks.look(0);
    }
    assertThat(disks.successorAdmits(false)).isFalse();
  }

  @Test
  void noSuccessorTakesWritesWhileAMajorityIsShort() {
    disks.look(0);
    disks.peerIsShort(PEER, 0);

    assertThat(disks.successorAdmits(false)).isFalse();
    assertThat(disks.successorAdmits(true)).isTrue();
  }

  @Test
  void nothingMayTakeTheLeaderBelowItsFloor() {
    disks.look(DiskWatch.FLOOR_BYTES + 1000);

    assertThat(disks.admits(100, true)).isTrue();
    assertThat(disks.admits(1000, true)).isFalse();
  }

  @Test
  void aSnapshotTakesTheStatesPlaceOnlyIfItMustAndThenFits() {
    long gigabyte = 1L << 30;
    assertThat(DiskWatch.roomFor(100 * gigabyte, 250 * gigabyte, 100 * gigabyte))
        .isEqualTo(Room.BESIDE_THE_STATE);
    assertThat(DiskWatch.roomFor(206 * gigabyte, 144 * gigabyte, 206 * gigabyte))
        .isEqualTo(Room.IN_PLACE_OF_THE_STATE);
    assertThat(DiskWatch.roomFor(350 * gigabyte, 144 * gigabyte, 206 * gigabyte))
        .isEqualTo(Room.NONE);
    assertThat(DiskWatch.roomFor(1 << 20, SHORT, 0)).isEqualTo(Room.BESIDE_THE_STATE);
  }
}
