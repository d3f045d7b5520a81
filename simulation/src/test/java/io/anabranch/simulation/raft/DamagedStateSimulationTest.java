package io.anabranch.simulation.raft;

import io.anabranch.raft.StateMachine.Room;
import io.anabranch.simulation.raft.Member.Damage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that no work has run into, in the files of a replica that is asked to lend them. */
class DamagedStateSimulationTest {
  @Test
  void aDamagedLeaderAndAnEmptyFollowerAreBothFilledByTheThird() {
    Group.run(
        3,
        group -> {
          Member leader = group.leader();
          damage(group, leader);
          int before = leader.checkpoints;
          Member emptied = group.world.pick(group.others(leader));
          // Enough writes that the log no longer starts at the beginning.
          group.director.sleep(Duration.ofSeconds(8));
          group.network.loseWithChance(group.world.pick(List.of(0.0, 0.01)));
          emptied.wipe();
          group.until("the empty replica is filled", emptied::whole);
          group.network.loseWithChance(0);
          group.takesWrites();
          group.converges();
          if (leader.checkpoints > before) {
            group.world.check(leader.damage == Damage.NONE, "a lender of damage is repaired");
            group.world.count("repaired lender");
          }
        },
        "damaged checkpoint",
        "repaired lender");
  }

  @Test
  void damageThatNothingReadsIsFoundAndRepairedInTime() {
    Group.runInspectingEvery(
        Duration.ofSeconds(5),
        group -> {
          Member damaged = group.world.pick(group.members);
          damaged.damage = Damage.BAD_BLOCK;
          group.until("it is repaired", () -> damaged.damage == Damage.NONE);
          group.converges();
        });
  }

  @Test
  void aLostDiskUncoversDamageInTheReplicaThatLentNothing() {
    Group.run(
        3,
        group -> {
          // Enough writes that the log no longer starts at the beginning.
          for (long end = group.history.length() + 400; group.history.length() < end; ) {
            group.takesWrites();
          }
          group.converges();
          group.director.sleep(Duration.ofSeconds(5));
          List<Member> followers = group.others(group.leader());
          damage(group, followers.getFirst());
          followers.getLast().wipe();
          group.until("the damage is repaired", () -> followers.getFirst().damage == Damage.NONE);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anUnreadableBallotStopsNoReplica(int size) {
    Group.run(
        size,
        group -> {
          Member damaged = group.world.pick(group.members);
          long term = group.leader().machine.group().status().term();
          damaged.whileDown = () -> damaged.disk.makeUnreadable("ballot");
          damaged.process.crash();
          group.until("it runs again", () -> damaged.process.alive());
          group.members.forEach(member -> member.writing = true);
          group.takesWrites();
          group.converges();
          group.world.check(damaged.machine.group().status().term() >= term, "terms never fall");
        });
  }

  /** Alone in doubt, it is replaced. If all are, the one that leads is believed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aDoubtedStateWithSoundFilesServesOnlyForLackOfAnother(int doubted) {
    Group.run(
        3,
        group -> {
          group.takesWrites();
          List<Member> members = group.members.subList(0, doubted);
          var doubts =
              members.stream().map(each -> each.machine.group().doubt("outvoted")).toList();
          group.until("the doubts end", () -> doubts.stream().allMatch(CompletableFuture::isDone));
          group.takesWrites();
          group.converges();
        },
        "snapshot");
  }

  @Test
  void anInspectionRepairsADamagedReplicaAndLeavesTheOthersAlone() {
    Group.run(
        3,
        group -> {
          Member damaged = group.world.pick(group.members);
          damage(group, damaged);
          group.members.forEach(member -> member.machine.group().inspect());
          group.until("the damage is repaired", () -> damaged.damage == Damage.NONE);
          group.takesWrites();
          group.converges();
        },
        "snapshot");
  }

  @Test
  void aGroupWithNoSoundReplicaWorksOnAndSaysSo() {
    for (int size : List.of(1, 3)) {
      Group.run(
          size,
          group -> {
            group.members.forEach(member -> damage(group, member));
            group.world.pick(group.members).machine.group().inspect();
            group.director.sleep(Duration.ofSeconds(15));
            group.takesWrites();
            group.until(
                "the leader names the damage",
                () ->
                    String.valueOf(group.leader().machine.group().status().waiting())
                        .contains("a bad"));
          });
    }
  }

  @Test
  void damageThatWorkMeetsCostsNoStateUntilAPeerOffersOne() {
    for (int size : List.of(1, 3)) {
      Group.run(
          size,
          group -> {
            group.members.forEach(member -> member.machine.group().damaged("a bad block"));
            group.director.sleep(Duration.ofSeconds(5));
            group.takesWrites();
          });
    }
  }

  @Test
  void aReplicaMakesRoomForASnapshotOrSaysThatThereIsNone() {
    Group.run(
        3,
        group -> {
          group.takesWrites();
          Member cramped = group.world.pick(group.members);
          cramped.room = Room.NONE;
          cramped.damage = Damage.BAD_BLOCK;
          cramped.machine.group().damaged("a bad block");
          group.until(
              "it names the disk",
              () -> String.valueOf(cramped.machine.group().status().waiting()).contains("no room"));
          cramped.room = Room.IN_PLACE_OF_THE_STATE;
          if (group.world.chance(0.3)) {
            group.until(
                "it makes room",
                () -> cramped.durable.count() == 0 || cramped.damage == Damage.NONE);
            cramped.process.crash();
          } else {
            group.until("the damage is repaired", () -> cramped.damage == Damage.NONE);
          }
          group.takesWrites();
          group.until("it runs", () -> cramped.process.alive());
          group.converges();
        },
        "cleared state");
  }

  @Test
  void aReadErrorThatHasPassedIsForgotten() {
    for (int size : List.of(1, 3)) {
      Group.run(
          size,
          group -> {
            group.members.forEach(member -> member.machine.group().damaged("a failed read"));
            group.director.sleep(Duration.ofSeconds(1));
            group.converges();
          });
    }
  }

  private static void damage(Group group, Member member) {
    member.damage = group.world.pick(List.of(Damage.BAD_BLOCK, Damage.NO_CHECKPOINT));
  }
}
