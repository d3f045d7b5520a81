package io.anabranch.simulation.raft;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What it costs a group that one replica is away. */
class AbsenceSimulationTest {
  /** Several times the most log that a group keeps while all are there. */
  private static final int MISSED_COMMANDS = 400;

  @Test
  void aFollowerReturnsByTheLogEvenToANewLeader() {
    Group.run(
        3,
        group ->
            group.world.check(snapshotsAfterAbsence(group, 1 << 20) == 0, "it needs no snapshot"));
  }

  @Test
  void theLogThatIsKeptForItIsBounded() {
    Group.run(
        3,
        group ->
            group.world.check(snapshotsAfterAbsence(group, 1 << 10) > 0, "it needs a snapshot"));
  }

  private static int snapshotsAfterAbsence(Group group, long keptBytes) {
    group.members.forEach(member -> member.logBytesForAbsentPeer = keptBytes);
    group.converges();
    Member away = group.others(group.leader()).getFirst();
    away.retired = true;
    away.process.crash();
    // For its first half minute, a silent follower still counts as one that lags.
    group.director.sleep(Duration.ofSeconds(35));
    for (Member member : group.members) {
      member.checkpoints = 0;
      member.writing = true;
    }
    for (long end = group.history.length() + MISSED_COMMANDS; group.history.length() < end; ) {
      group.takesWrites();
    }
    group.leader().machine.group().handOver();
    group.takesWrites();
    away.retired = false;
    group.converges();
    return group.members.stream().mapToInt(member -> member.checkpoints).sum();
  }
}
