package io.anabranch.simulation.raft;

import io.anabranch.raft.RaftGroup;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * A leader that is slow but alive is replaced, and the lead does not wander when that is no use.
 */
class SlowLeaderSimulationTest {
  private static final Duration PROMISE = Duration.ofSeconds(5);
  private static final Duration WATCH = Duration.ofSeconds(30);
  private static final Duration DELAY = Duration.ofMillis(30);
  private static final Duration QUOTA_PERIOD = Duration.ofMillis(100);
  private static final Duration QUOTA_PAUSE = Duration.ofMillis(40);

  private static final List<BiConsumer<Group, Predicate<Member>>> AILMENTS =
      List.of(
          SlowLeaderSimulationTest::throttle,
          SlowLeaderSimulationTest::slowDisk,
          SlowLeaderSimulationTest::slowNetwork);

  @Test
  void aSlowLeaderIsReplacedAndStaysReplaced() {
    Group.run(
        3,
        group -> {
          Member slow = group.calmLeader();
          group.world.pick(AILMENTS).accept(group, member -> member == slow);
          group.director.sleep(PROMISE);
          group.world.check(group.others(slow).stream().anyMatch(Member::leads), "it is replaced");
          changesAtMost(group, 0, WATCH);
        });
  }

  @Test
  void aSlowLeaderIsReplacedThoughItsQueueOutlastsAHandover() {
    Group.run(
        3,
        group -> {
          Member slow = group.calmLeader();
          slowDisk(group, member -> member == slow);
          group.director.sleep(Duration.ofSeconds(2));
          slow.process.backlog(Duration.ofMillis(250));
          // Batches here hold an entry or two, so the queue takes seconds to work off.
          group.director.sleep(PROMISE.multipliedBy(2));
          group.world.check(group.others(slow).stream().anyMatch(Member::leads), "it is replaced");
        });
  }

  @Test
  void aLeaderIsReplacedForVerySlowReadsButNotForThoseOfASoundDisk() {
    Group.run(
        3,
        group -> {
          Member slow = group.calmLeader();
          slow.readDelay = DELAY;
          changesAtMost(group, 0, PROMISE);
          slow.readDelay = Duration.ofMillis(200);
          group.director.sleep(Duration.ofMillis(1500));
          group.world.check(group.others(slow).stream().anyMatch(Member::leads), "it is replaced");
        });
  }

  @Test
  void aQuietLeaderIsReplacedIfAReadHangs() {
    Group.run(
        3,
        group -> {
          Member hung = group.calmLeader();
          group.members.forEach(member -> member.writing = false);
          group.director.sleep(PROMISE);
          hung.readDelay = Duration.ofSeconds(2);
          group.director.sleep(Duration.ofSeconds(1));
          group.world.check(group.others(hung).stream().anyMatch(Member::leads), "it is replaced");
        });
  }

  @Test
  void aLeaderThatStallsEverySecondIsReplaced() {
    Group.run(
        3,
        group -> {
          Member slow = group.calmLeader();
          for (int stall = 0; stall < 8; stall++) {
            slow.process.pause(Duration.ofMillis(200));
            group.director.sleep(Duration.ofSeconds(1));
          }
          group.world.check(group.others(slow).stream().anyMatch(Member::leads), "it is replaced");
        });
  }

  /** It gets one tick in five, and is never silent for long enough to lose an election. */
  @Test
  void aLeaderThatHardlyRunsIsReplacedSoon() {
    Group.run(
        3,
        group -> {
          Member starved = group.calmLeader();
          for (int stall = 0; stall < 10; stall++) {
            starved.process.pause(Duration.ofMillis(200));
            group.director.sleep(Duration.ofMillis(230));
          }
          group.world.check(
              group.others(starved).stream().anyMatch(Member::leads), "it is replaced");
        });
  }

  /** Only a move for slowness can show that slowness follows the lead. */
  @Test
  void aSlowSuccessorIsReplacedThoughItsPredecessorWasSlowToo() {
    Group.run(
        3,
        group -> {
          Member first = group.calmLeader();
          var sick = new HashSet<>(group.members);
          throttle(group, sick::contains);
          group.director.sleep(PROMISE);
          group.until(
              "it hands over",
              () -> {
                group.director.await(first.machine.group().handOver());
                return !first.leads();
              });
          Member second = group.leader();
          sick.retainAll(List.of(first, second));
          group.director.sleep(PROMISE.multipliedBy(2));
          group.world.check(!sick.contains(group.leader()), "the only quick replica leads");
        });
  }

  @Test
  void aSlowLeaderThatOnlyServesReadsIsReplaced() {
    Group.run(
        3,
        group -> {
          Member slow = group.calmLeader();
          group.members.forEach(member -> member.writing = false);
          group.director.sleep(PROMISE);
          throttle(group, member -> member == slow);
          RaftGroup<Long> reader = slow.machine.group();
          for (int read = 0; read < 600; read++) {
            reader.readBarrier(reader.status().term());
            group.director.sleep(Duration.ofMillis(10));
          }
          group.world.check(group.others(slow).stream().anyMatch(Member::leads), "it is replaced");
        });
  }

  @Test
  void aLeaderIsReplacedForItsOwnLostPacketsButNotForAFollowers() {
    Group.run(
        3,
        group -> {
          Member lossy = group.calmLeader();
          Member follower = group.world.pick(group.others(lossy));
          group.network.resendWithChance(follower.id, 0.03);
          changesAtMost(group, 0, PROMISE);
          group.network.resendWithChance(follower.id, 0);
          group.network.resendWithChance(lossy.id, 0.1);
          group.director.sleep(PROMISE.multipliedBy(2));
          group.world.check(group.others(lossy).stream().anyMatch(Member::leads), "it is replaced");
          changesAtMost(group, 0, WATCH);
        });
  }

  @Test
  void aSlowFollowerIsPassedOver() {
    Group.run(
        3,
        group -> {
          Member leader = group.calmLeader();
          Member quick = group.world.pick(group.others(leader));
          group.world.pick(AILMENTS.subList(0, 2)).accept(group, member -> member != quick);
          group.director.sleep(PROMISE.multipliedBy(2));
          group.world.check(quick.leads(), "the only quick replica leads");
        });
  }

  @Test
  void nothingMovesWhenAllAreSlow() {
    Group.run(
        3,
        group -> {
          group.calmLeader();
          group.world.pick(AILMENTS).accept(group, _ -> true);
          changesAtMost(group, 0, WATCH);
        });
  }

  /** One move shows that the load is the cause, and one more brings the lead home. */
  @Test
  void slownessThatFollowsTheLeadIsNotChased() {
    Group.run(
        3,
        group -> {
          group.calmLeader();
          throttle(group, Member::leads);
          changesAtMost(group, 2, Duration.ofSeconds(100));
        });
  }

  private static void changesAtMost(Group group, int changes, Duration time) {
    long term = group.leader().machine.group().status().term();
    group.director.sleep(time);
    long changed = group.leader().machine.group().status().term() - term;
    group.world.check(changed <= changes, "the lead does not wander", changed);
  }

  private static void throttle(Group group, Predicate<Member> sick) {
    for (Member member : group.members) {
      group.world.after(
          QUOTA_PERIOD.dividedBy(100).multipliedBy(group.world.random().nextInt(100)),
          () -> throttle(group, member, sick));
    }
  }

  private static void throttle(Group group, Member member, Predicate<Member> sick) {
    if (sick.test(member)) {
      member.process.pause(QUOTA_PAUSE);
    }
    group.world.after(QUOTA_PERIOD, () -> throttle(group, member, sick));
  }

  private static void slowDisk(Group group, Predicate<Member> sick) {
    group.members.stream().filter(sick).forEach(member -> member.process.slowDisk(DELAY));
  }

  private static void slowNetwork(Group group, Predicate<Member> sick) {
    var ids = group.members.stream().filter(sick).map(member -> member.id).toList();
    group.network.makeLate((from, _, _) -> ids.contains(from) ? DELAY : Duration.ZERO);
  }
}
