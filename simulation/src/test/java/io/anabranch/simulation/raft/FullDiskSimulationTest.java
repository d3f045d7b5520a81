package io.anabranch.simulation.raft;

import io.anabranch.raft.Canvass;
import io.anabranch.raft.RaftStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that is short of disk leads only when no other can. */
class FullDiskSimulationTest {
  private static final Duration WATCH = Duration.ofSeconds(12);

  /** Longer than a new leader may take to start serving. */
  private static final Duration SLOW_SYNC = Duration.ofMillis(130);

  @Test
  void aSuccessorThatIsSlowToStartDoesNotGiveTheLeadBack() {
    Group.run(
        3,
        group -> {
          group.members.forEach(member -> member.process.stallWithChance(0));
          group.director.sleep(Duration.ofSeconds(2));
          Member full = group.leader();
          full.shortOfDisk = true;
          group.network.makeLate((_, _, message) -> {
            if (Canvass.of(message) == Canvass.VOTE_REQUEST) {
              group.others(full).forEach(member -> member.process.slowDisk(SLOW_SYNC));
            }
            return Duration.ZERO;
          });
          group.until("a leader that is short of disk hands over", () -> !full.leads());
          neverLeads(group, full);
          group.takesWrites();
        });
  }

  @Test
  void aPreferredLeaderThatIsShortOfDiskGetsNoHeadStart() {
    Group.run(
        3,
        group -> {
          List<Member> preferred = group.members.stream().filter(Member::preferred).toList();
          if (!preferred.isEmpty()) {
            preferred.getFirst().shortOfDisk = true;
            group.members.forEach(member -> member.writing = false);
            group.converges();
            group.director.sleep(Duration.ofSeconds(2));
            group.members.forEach(member -> member.process.crash());
            group.world.count("restart");
            neverLeads(group, preferred.getFirst());
            group.leader();
          }
        },
        "restart");
  }

  @Test
  void aReplicaWhoseDiskHangsSaysSoAndDoesNotLead() {
    Group.run(
        3,
        group -> {
          group.converges();
          // No earlier write may pass for the one that meets the hung disk.
          group.director.sleep(Duration.ofSeconds(2));
          Member hung = group.world.pick(group.members);
          hung.process.slowDisk(Duration.ofHours(1));
          // One write is too few for the lead to move for slowness.
          group.members.forEach(member -> member.writing = true);
          long before = group.history.length();
          group.until("there is a write", () -> group.history.length() > before);
          group.members.forEach(member -> member.writing = false);
          group.director.sleep(Duration.ofSeconds(8));
          RaftStatus status = hung.machine.group().status();
          group.world.check(
              !hung.leads() && String.valueOf(status.waiting()).contains("its disk"),
              "it has handed over, and names its disk",
              status);
        });
  }

  private static void neverLeads(Group group, Member member) {
    for (long end = group.world.nanos() + WATCH.toNanos(); group.world.nanos() < end; ) {
      group.director.sleep(Duration.ofMillis(5));
      group.world.check(
          !member.leads(), "a replica that is short of disk does not lead", member.id);
    }
  }
}
