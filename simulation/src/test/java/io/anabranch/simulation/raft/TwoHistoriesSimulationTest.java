package io.anabranch.simulation.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.Canvass;
import io.anabranch.raft.RaftStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A replica whose disk tells another story than its group's never passes for a sound one. */
class TwoHistoriesSimulationTest {
  private static final Duration NEVER = Duration.ofHours(1);

  @Test
  void aCleanStopDoesNotVouchForALogThatHasSinceLostEntries() {
    Group.run(
        3,
        group -> {
          group.converges();
          group.members.forEach(member -> member.writing = true);
          Member leader = group.leader();
          Member stopped = group.others(leader).getFirst();
          Member lagging = group.others(leader).getLast();
          cutOff(group).add(lagging.id);
          group.takesWrites();
          stopped.whileDown =
              () -> {
                stopped.disk.loseFiles(".segment");
                // Only the leader answers its probe, and the leader takes no part in what follows.
                group.network.makeLate((from, to, message) -> {
                  boolean lost =
                      Canvass.of(message) == Canvass.OTHER
                          ? from.equals(lagging.id)
                          : from.equals(leader.id) || to.equals(leader.id);
                  return lost ? NEVER : Duration.ZERO;
                });
              };
          stopped.stopCleanly();
          group.director.sleep(Duration.ofSeconds(8));
          cutOff(group);
          group.takesWrites();
          group.converges();
        },
        "clean stop");
  }

  @Test
  void aReplicaThatReturnsAfterAnOverrideGivesWay() {
    Group.run(
        3,
        group -> {
          Set<NodeId> away = cutOff(group);
          Member stale = group.world.pick(group.members);
          Member missing = group.world.pick(group.others(stale));
          Member emptied =
              group.others(stale).stream()
                  .filter(other -> other != missing)
                  .findAny()
                  .orElseThrow();
          group.until("all have something", () -> stale.machine.state().count() > 0);
          away.add(stale.id);
          for (int i = group.world.random().nextInt(4); i >= 0; i--) {
            group.takesWrites();
            group.director.sleep(group.world.between(Duration.ofMillis(1), Duration.ofSeconds(4)));
            group.members.forEach(member -> member.machine.group().handOver());
          }
          away.add(missing.id);
          group.director.sleep(Duration.ofSeconds(2));
          emptied.crashAndWipe();
          stale.process.crash();
          if (group.world.chance(0.5)) {
            missing.process.crash();
          }
          group.until(
              "all run again",
              () -> group.members.stream().allMatch(member -> member.process.alive()));
          group.history.loseAllAfter(stale.machine.state().count());
          group.world.expectErrors("went on without commands");
          away.remove(stale.id);
          List.of(stale, emptied).forEach(member -> member.machine.group().overrideGate());
          group.takesWrites();
          group.director.sleep(group.world.between(Duration.ofMillis(1), Duration.ofSeconds(6)));
          away.clear();
          group.director.sleep(Duration.ofSeconds(3));
          away.add(group.world.pick(List.of(stale, emptied)).id);
          group.takesWrites();
          away.clear();
          group.converges();
        },
        "snapshot");
  }

  @Test
  void aDiskOfAnotherClusterTakesNoPartEvenWithAnOverride() {
    Group.run(
        3,
        group -> {
          group.converges();
          Member misled = group.world.pick(group.members);
          Runnable attachOtherDisk = misled.copyDisk();
          group.members.forEach(Member::crashAndWipe);
          group.history.startOver();
          group.members.forEach(member -> member.writing = true);
          group.takesWrites();
          group.takesWrites();
          group.converges();
          group.members.forEach(member -> member.writing = true);

          misled.whileDown = attachOtherDisk;
          misled.process.crash();
          group.until("it runs again", () -> misled.process.alive());
          long applied = misled.machine.state().applied();
          if (group.world.chance(0.5)) {
            misled.machine.group().overrideGate();
          }
          group.director.sleep(Duration.ofSeconds(4));
          group.takesWrites();
          RaftStatus status = misled.machine.group().status();
          group.world.check(
              String.valueOf(status.waiting()).contains("another cluster")
                  && misled.machine.state().applied() == applied,
              "it stands still, and says why",
              status);

          misled.crashAndWipe();
          group.until("an empty disk is filled", misled::whole);
          group.converges();
        });
  }

  /** Earlier releases kept no id, and their logs have the same terms in every cluster. */
  @Test
  void aDiskThatNamesNoGroupIsReplacedThoughItsLogFits() {
    Group.run(
        3,
        group -> {
          writeFor(group, Duration.ZERO);
          Member misled = group.world.pick(group.members);
          misled.whileDown =
              () -> {
                History.State own = misled.durable;
                misled.durable = new History.State(own.applied(), own.count(), own.hash() + 1);
                misled.disk.loseFiles("ballot");
              };
          misled.process.crash();
          group.until("it runs again", () -> misled.process.alive());
          writeFor(group, Duration.ZERO);
        },
        "snapshot");
  }

  /** The copy is of running machines or of stopped ones, and so is the group that gets its disk. */
  @Test
  void aDiskOfACopyThatWentItsOwnWayTakesNoPart() {
    Group.run(
        3,
        group -> {
          group.converges();
          long shared = group.history.length();
          List<Runnable> restores = group.members.stream().map(Member::copyDisk).toList();
          restartAll(group, restores);
          writeFor(group, Duration.ofSeconds(group.world.random().nextInt(3)));
          Member misled = group.world.pick(group.members);
          Runnable attachCopysDisk = misled.copyDisk();

          restartAll(group, restores);
          group.history.goBackTo(shared);
          writeFor(group, Duration.ofSeconds(group.world.random().nextInt(3)));
          misled.whileDown = attachCopysDisk;
          boolean cold = group.world.chance(0.5);
          (cold ? group.members : List.of(misled)).forEach(member -> member.process.crash());
          group.until(
              "all run again",
              () -> group.members.stream().allMatch(member -> member.process.alive()));
          long applied = misled.machine.state().applied();
          if (group.world.chance(0.5)) {
            misled.machine.group().overrideGate();
          }
          group.members.forEach(member -> member.writing = true);
          group.director.sleep(Duration.ofSeconds(4));
          if (!cold) {
            group.takesWrites();
          }
          RaftStatus status = misled.machine.group().status();
          group.world.check(
              String.valueOf(status.waiting()).contains("another history")
                  && misled.machine.state().applied() == applied,
              "it stands still, and says why",
              status);

          misled.crashAndWipe();
          group.until("an empty disk is filled", misled::whole);
          group.converges();
        });
  }

  private static void restartAll(Group group, List<Runnable> restores) {
    for (int i = 0; i < restores.size(); i++) {
      group.members.get(i).whileDown = restores.get(i);
      group.members.get(i).process.crash();
    }
  }

  private static void writeFor(Group group, Duration time) {
    group.members.forEach(member -> member.writing = true);
    group.takesWrites();
    group.director.sleep(time);
    group.converges();
    group.director.sleep(Duration.ofSeconds(1));
  }

  /** Heals the network, and returns a set whose members are cut off from all others. */
  private static Set<NodeId> cutOff(Group group) {
    var away = new HashSet<NodeId>();
    group.network.makeLate(
        (from, to, _) -> away.contains(from) || away.contains(to) ? NEVER : Duration.ZERO);
    return away;
  }
}
