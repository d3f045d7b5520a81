package io.anabranch.simulation.raft;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftGroup;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

  /** The group is idle, so only its members tell the removed replica from a worthy candidate. */
  @Test
  void aReplicaThatMissedItsRemovalWinsNoElection() {
    Group.runWithSpares(
        3,
        1,
        group -> {
          group.members.forEach(member -> member.writing = false);
          group.director.sleep(Duration.ofSeconds(1));
          Member leader = group.leader();
          NodeId removed = group.others(leader).get(0).id;
          NodeId voter = group.others(leader).get(1).id;
          Set<NodeId> apart = new HashSet<>(Set.of(removed));
          group.network.cut(
              (from, to) -> apart.contains(from) != apart.contains(to), Duration.ofMinutes(5));
          moveTo(group, List.of(leader.id, voter, group.members.getLast().id));

          apart.add(voter);
          group.director.sleep(Duration.ofSeconds(3));
          group.world.check(
              group.members.stream()
                  .filter(Member::leads)
                  .noneMatch(member -> apart.contains(member.id)),
              "two of the old members elect nobody");
          group.members.forEach(member -> member.writing = true);
          group.takesWrites();
        });
  }

  @Test
  void aLearnerThatAppliesNothingGetsNoVote() {
    Group.runWithSpares(
        1,
        1,
        group -> {
          group.members.forEach(member -> member.writing = false);
          Member learner = group.members.getLast();
          learner.machine.lacksData = true;
          RaftGroup<Long> only = group.leader().machine.group();
          only.reconfigure(1, List.of(learner.id));
          group.director.sleep(Duration.ofSeconds(2));
          group.world.check(
              learner.machine.state().count() > 0
                  || !only.membership().voters().contains(learner.id),
              "an empty replica does not vote");
        });
  }

  @Test
  void theLastVoterThatLacksNothingStaysUntilAnotherDoes() {
    Group.runWithSpares(
        3,
        1,
        group -> {
          group.members.forEach(member -> member.process.stallWithChance(0));
          Member last = group.members.getFirst();
          List<Member> lacking = group.members.subList(1, 3);
          lacking.forEach(member -> member.unfinishedWork = 1);
          group.director.sleep(Duration.ofSeconds(3));
          group.until("the one that lacks nothing leads", last::leads);
          List<NodeId> others = group.members.stream().skip(1).map(member -> member.id).toList();
          keepAsking(group, others);
          group.director.sleep(Duration.ofSeconds(5));
          group.world.check(last.leads(), "it keeps the lead");

          lacking.getFirst().unfinishedWork = 0;
          moveTo(group, others);
        });
  }

  @Test
  void aNewLeadersStampOnTheSameVotersKeepsAStopToken() {
    Group.runWithSpares(
        3,
        1,
        group -> {
          group.members.forEach(member -> member.writing = false);
          group.members.forEach(member -> member.process.stallWithChance(0));
          Member joiner = group.members.getLast();
          joiner.retired = true;
          joiner.process.crash();
          group.director.sleep(Duration.ofSeconds(12));
          Member leader = group.leader();
          Member peer = group.others(leader).get(0);
          Member dead = group.others(leader).get(1);
          dead.retired = true;
          dead.process.crash();
          keepAsking(group, List.of(leader.id, peer.id, joiner.id));
          group.director.sleep(Duration.ofSeconds(2));
          leader.stopCleanly();
          group.until("it stops", () -> !leader.leads());
          peer.writing = true;
          leader.writing = true;
          group.director.sleep(Duration.ofSeconds(2));
          group.takesWrites();
        });
  }

  private static void keepAsking(Group group, List<NodeId> voters) {
    group.members.stream()
        .filter(Member::leads)
        .forEach(member -> member.machine.group().reconfigure(1, voters));
    group.world.after(Duration.ofMillis(5), () -> keepAsking(group, voters));
  }

  private static void moveTo(Group group, List<NodeId> voters) {
    var settled = new CompletableFuture<Membership>();
    group.until(
        "the move ends",
        () -> {
          group
              .leader()
              .machine
              .group()
              .reconfigure(1, voters)
              .thenAccept(reached -> reached.ifPresent(settled::complete));
          return settled.isDone();
        });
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
