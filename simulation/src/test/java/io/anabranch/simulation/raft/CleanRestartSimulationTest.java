package io.anabranch.simulation.raft;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A peer is lost while a replica is stopped. */
class CleanRestartSimulationTest {
  private static final Duration CUT = Duration.ofSeconds(8);

  @Test
  void eitherPeerMayBeLostAndANotaryToo() {
    Group.run(
        3,
        group -> {
          var notaries = new Notaries(group.world, group.network, group.members);
          Member stopped = stopOne(group);
          Member lost = group.world.pick(group.others(stopped));
          lost.retired = true;
          lost.process.crash();
          notaries.crashOne();

          stopped.retired = false;
          group.until("it starts", () -> stopped.process.alive());

          group.takesWrites();
        });
  }

  /** The second peer sees just what it would if the first had died before any start. */
  @Test
  void aDiskFromBeforeTheLastStartGetsNoVoteFromThePeerThatMissedIt() {
    Group.run(
        3,
        group -> {
          var _ = new Notaries(group.world, group.network, group.members);
          Member stopped = stopOne(group);
          Runnable putBack = stopped.copyDisk();
          Member first = group.others(stopped).get(0);
          Member second = group.others(stopped).get(1);
          cutOff(group, second);
          long acknowledged = group.history.acknowledged();
          stopped.retired = false;
          group.director.sleep(CUT.minusMillis(1));
          group.world.check(group.history.acknowledged() > acknowledged, "the other two commit");

          stopped.whileDown = putBack;
          stopped.process.crash();
          cutOff(group, first);
          group.director.sleep(CUT.minusMillis(1));

          group.world.check(
              !stopped.leads() && !second.leads(), "those that lack commits elect nobody");

          group.takesWrites();
        });
  }

  private static void cutOff(Group group, Member member) {
    group.network.cut((from, to) -> from.equals(member.id) != to.equals(member.id), CUT);
  }

  private static Member stopOne(Group group) {
    group.calmLeader();
    group.converges();
    Member stopped = group.world.pick(group.members);
    stopped.retired = true;
    stopped.stopCleanly();
    group.until("it stops", () -> stopped.stoppedCleanly);
    group.members.forEach(member -> member.writing = true);
    return stopped;
  }
}
