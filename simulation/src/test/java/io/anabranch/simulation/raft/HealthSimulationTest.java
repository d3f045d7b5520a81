package io.anabranch.simulation.raft;

import io.anabranch.raft.RaftStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What a replica says of itself, from which its node answers a health check. */
class HealthSimulationTest {
  @Test
  void aHandoverShowsNobodyAsDownAndAnOutageDoes() {
    Group.run(
        3,
        group -> {
          group.members.forEach(member -> member.process.stallWithChance(0));
          group.converges();
          group.director.sleep(Duration.ofSeconds(15));
          Member old = group.leader();
          old.machine.group().handOver();
          boolean changed = false;
          for (int look = 0; look < 300; look++) {
            group.director.sleep(Duration.ofMillis(1));
            changed |= !old.leads();
            group.world.check(
                group.members.stream().allMatch(HealthSimulationTest::isUp), "all stay up");
          }
          if (changed) {
            group.world.count("a handover");
          }

          group.network.cut((from, to) -> true, Duration.ofHours(1));
          group.director.sleep(Duration.ofSeconds(3));
          group.world.check(!isUp(old), "a replica without a leader is down");
        },
        "a handover");
  }

  private static boolean isUp(Member member) {
    RaftStatus status = member.machine.group().status();
    return status.caughtUp() || status.changingLeader();
  }
}
