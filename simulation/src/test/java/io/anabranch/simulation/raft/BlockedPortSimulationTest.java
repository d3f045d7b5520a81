package io.anabranch.simulation.raft;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** No gateway can reach a leader whose port is blocked, though its own connections still work. */
class BlockedPortSimulationTest {
  @Test
  void anotherReplicaLeadsWithinASecond() {
    Group.run(
        3,
        group -> {
          group.members.forEach(member -> member.process.stallWithChance(0));
          group.converges();
          group.director.sleep(Duration.ofSeconds(15));
          Member blocked = group.leader();
          group.members.forEach(member -> member.writing = group.world.chance(0.5));
          group.network.blockPort(blocked.id, Duration.ofHours(1));
          group.director.sleep(Duration.ofSeconds(1));
          group.world.check(
              group.others(blocked).stream().anyMatch(Member::leads), "the leader is replaced");
          group.director.sleep(Duration.ofSeconds(15));
          group.world.check(!blocked.leads(), "the lead does not return to it");
        });
  }
}
