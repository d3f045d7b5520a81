package io.anabranch.simulation.raft;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Followers read all the time, while any replica falls behind, is cut off, pauses or restarts. */
class SharedReadsSimulationTest {
  private static final int FAULTS = 12;

  @Test
  void aFollowerShowsAllThatWasAcknowledgedAndNothingThatItsLeaderLacks() {
    Group.run(
        3,
        group -> {
          group.members.forEach(member -> member.burst = 8);
          group.members.forEach(member -> keepReading(group, member));
          for (int i = 0; i < FAULTS; i++) {
            strike(group, group.world.pick(group.members));
            group.director.sleep(group.world.between(Duration.ofMillis(50), Duration.ofSeconds(1)));
          }
          group.takesWrites();
        },
        "read on a follower");
  }

  @Test
  void aLeaderWithIdleProcessorsSharesManyReadsOnlyIfTheyGoToItsDisk() {
    Group.runWithRoom(
        3,
        64,
        group -> {
          Member leader = group.calmLeader();
          group.world.check(!sharesUnderLoad(group, leader), "a warm leader keeps its reads");
          leader.machine.cold = true;
          group.world.check(sharesUnderLoad(group, leader), "a cold leader shares its reads");
        });
  }

  private static boolean sharesUnderLoad(Group group, Member leader) {
    for (int i = 0; i < 20; i++) {
      leader.process.launch(
          "reads", () -> IntStream.range(0, 100).forEach(_ -> leader.machine.read()));
      group.director.sleep(Duration.ofMillis(20));
    }
    return !leader.machine.group().readers().isEmpty();
  }

  private static void keepReading(Group group, Member member) {
    if (member.process.alive()) {
      member.process.launch("read", () -> read(group, member.machine));
    }
    Duration pause = group.world.between(Duration.ofNanos(1), Duration.ofMillis(40));
    group.world.after(pause, () -> keepReading(group, member));
  }

  private static void read(Group group, HashMachine follower) {
    long acknowledged = group.history.acknowledged();
    follower
        .group()
        .followerBarrier()
        .thenAccept(mark -> {
          if (follower.appliedIndex() <= mark.index()) {
            group.world.count("read on a follower");
            group.history.read(acknowledged, follower.state());
            requireOnLeader(group, mark.term(), follower.appliedIndex());
          }
        });
  }

  private static void requireOnLeader(Group group, long term, long shown) {
    for (Member member : group.members) {
      if (member.leads() && member.machine.group().status().term() == term) {
        long applied = member.machine.appliedIndex();
        group.world.check(applied >= shown, "the leader has what a follower shows", applied, shown);
      }
    }
  }

  private static void strike(Group group, Member victim) {
    Duration length = group.world.between(Duration.ofMillis(20), Duration.ofSeconds(2));
    if (!victim.process.alive()) {
      return;
    }
    switch (group.world.random().nextInt(6)) {
      case 0 -> group.network.cut((from, to) -> from.equals(victim.id), length);
      case 1 -> group.network.delay((from, to) -> to.equals(victim.id), length);
      case 2 -> victim.process.pause(length);
      case 3 -> victim.process.crash();
      default -> victim.process.launch("stall", () -> victim.machine.stall(length));
    }
  }
}
