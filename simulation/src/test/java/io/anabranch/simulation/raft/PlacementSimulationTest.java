package io.anabranch.simulation.raft;

import io.anabranch.raft.Canvass;
import io.anabranch.raft.RaftStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Where the lead goes when replicas differ, and what a crash on the way costs. */
class PlacementSimulationTest {
  @Test
  void theLeadGoesToTheFirstToFinishAndStaysThere() {
    Group.run(
        3,
        group -> {
          Member first = group.world.pick(group.others(busyLeader(group)));
          first.unfinishedWork = 0;
          within(group, Duration.ofMillis(500), first);
          keepsLeading(group, first, Duration.ofSeconds(15));
          group.members.forEach(member -> member.unfinishedWork = 0);
          for (Member preferred : group.members.stream().filter(Member::preferred).toList()) {
            within(group, Duration.ofSeconds(11), preferred);
          }
          group.converges();
        });
  }

  @Test
  void theFollowerWithLessWorkReplacesALostLeader() {
    Group.run(
        3,
        group -> {
          Member lost = busyLeader(group);
          List<Member> followers = group.others(lost);
          lost.unfinishedWork = 0;
          followers.getLast().unfinishedWork = 0;
          group.members.forEach(member -> member.writing = false);
          group.director.sleep(Duration.ofMillis(500));
          lost.process.pause(Duration.ofSeconds(2));
          group.until("another leads", () -> followers.stream().anyMatch(Member::leads));
          group.world.check(followers.getLast().leads(), "the one with less work is elected");
        });
  }

  @Test
  void aLeaderWhoseProcessHasEndedIsReplacedBeforeAnElectionWouldBeDue() {
    Group.run(
        3,
        group -> {
          group.network.alwaysResetConnections();
          Member killed = group.calmLeader();
          killed.retired = true;
          killed.process.crash();
          group.director.sleep(Duration.ofMillis(290));
          group.world.check(group.others(killed).stream().anyMatch(Member::leads), "another leads");
        });
  }

  @Test
  void followersWithoutACopyOutwaitAPauseOfTheirLeaderButNotItsLoss() {
    Group.run(
        3,
        group -> {
          Member copying = busyLeader(group);
          group.members.forEach(member -> member.awaitsFirstCopy = true);
          copying.process.pause(
              group.world.between(Duration.ofMillis(500), Duration.ofMillis(1800)));
          keepsLeading(group, copying, Duration.ofSeconds(5));
          copying.process.pause(Duration.ofSeconds(4));
          group.director.sleep(Duration.ofMillis(3500));
          group.world.check(
              group.others(copying).stream().anyMatch(Member::leads), "another leads");
          group.converges();
        });
  }

  @Test
  void aLeaderThatHandsOverAsItIsElectedServesNobodyUnwarned() {
    Group.run(
        3,
        group -> {
          Member old = group.leader();
          var _ = old.machine.group().handOver();
          for (int look = 0; look < 10_000; look++) {
            group.director.sleep(Duration.ofNanos(50_000));
            for (Member next : group.others(old)) {
              if (next.machine.group().status().role() == RaftStatus.Role.LEADER) {
                long term = next.machine.group().status().term();
                boolean before = next.machine.ledUnwarned();
                group.director.await(next.machine.group().handOver());
                if (!before && next.machine.group().status().term() == term + 1) {
                  group.world.count("handover at once");
                  group.world.check(!next.machine.ledUnwarned(), "a leader is warned first");
                }
                group.takesWrites();
                return;
              }
            }
          }
        },
        "handover at once");
  }

  @Test
  void aCrashInMidHandoverCostsOnlyTime() {
    Group.run(
        3,
        group -> {
          Member old = busyLeader(group);
          Member successor = group.world.pick(group.others(old));
          Member victim = group.world.pick(List.of(old, old, successor));
          Canvass step =
              group.world.pick(List.of(Canvass.TAKE_OVER, Canvass.VOTE_REQUEST, Canvass.VOTE));
          var struck = new AtomicBoolean();
          group.network.makeLate((_, _, message) -> {
            if (Canvass.of(message) == step && !struck.getAndSet(true)) {
              group.world.count("crash at " + step);
              if (group.world.chance(0.5)) {
                victim.process.crash();
              } else {
                group.world.after(
                    group.world.between(Duration.ofNanos(1000), Duration.ofMillis(5)),
                    victim.process::crash);
              }
            }
            return Duration.ZERO;
          });
          successor.unfinishedWork = 0;
          group.until("the handover starts", struck::get);
          group.takesWrites();
          group.until("the lead still arrives", successor::leads);
          group.converges();
        },
        "crash at TAKE_OVER",
        "crash at VOTE_REQUEST",
        "crash at VOTE");
  }

  /** Gives every replica one piece of work, and returns the leader once the group is calm. */
  private static Member busyLeader(Group group) {
    for (Member member : group.members) {
      member.process.stallWithChance(0);
      member.unfinishedWork = 1;
    }
    group.director.sleep(Duration.ofSeconds(3));
    return group.leader();
  }

  private static void within(Group group, Duration limit, Member member) {
    long start = group.world.nanos();
    group.until("the lead moves", member::leads);
    Duration taken = Duration.ofNanos(group.world.nanos() - start);
    group.world.check(taken.compareTo(limit) <= 0, "the lead moves in time", member.id, taken);
  }

  private static void keepsLeading(Group group, Member member, Duration time) {
    long term = member.machine.group().status().term();
    group.director.sleep(time);
    group.world.check(
        member.leads() && member.machine.group().status().term() == term,
        "the lead stays",
        member.machine.group().status());
  }
}
