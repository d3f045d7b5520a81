package io.anabranch.base.budget;

import static io.anabranch.base.budget.Priority.AWAITED;
import static io.anabranch.base.budget.Priority.BEHIND;
import static io.anabranch.base.budget.Priority.HOUSEKEEPING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.anabranch.base.Caching;
import io.anabranch.base.DirectFile;
import io.anabranch.base.QuietDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs budgets on a model of a machine of eight processors, whose writes feel its builders. */
class BudgetTest {
  private static final int PROCESSORS = 8;
  private static final Duration MILLISECOND = Duration.ofMillis(1);

  /** What a client waits beside the commit. */
  private static final long CLIENT_NANOS = 4_000_000;

  private static final long MIB = 1 << 20;

  private final VirtualTime time = new VirtualTime();
  private final Budget budget = startBudget();
  private final List<Budget> replicas = new ArrayList<>(List.of(budget));
  private final List<Long> latencies = new ArrayList<>();

  /**
   * The chance that a write waits 10 ms more. The p99 is at its limit at about three processors.
   */
  private DoubleUnaryOperator chanceOfWaiting = used -> Math.pow(used / 3, 4) / 200;

  private double slowdownElsewhere = 1;
  private double slowdownHere = 1;

  /** With more processors of work than this, writes come faster than they are done. */
  private double bearable = Double.MAX_VALUE;

  private double queueMillis;
  private boolean writing;
  private int stallMillis;
  private int busy;
  private int othersBusy;
  private double recentlyBusy;

  /** Threads that each work for a millisecond at a time, and rest as they are told. */
  private final class Work {
    private long workedMillis;
    private boolean stopped;

    Work(Budget payer, Priority priority, int threads) {
      for (int i = 0; i < threads; i++) {
        work(payer, priority);
      }
    }

    private void work(Budget payer, Priority priority) {
      if (stopped) {
        return;
      }
      busy++;
      time.after(MILLISECOND)
          .thenCompose(_ -> {
            busy--;
            workedMillis++;
            return time.after(payer.spendTime(priority, MILLISECOND.toNanos()));
          })
          .thenRun(() -> work(payer, priority));
    }

    double processorsOver(int seconds) {
      long before = workedMillis;
      run(seconds);
      return (workedMillis - before) / (seconds * 1000.0);
    }
  }

  @Test
  void withoutWritesAwaitedWorkRunsFlatOut() {
    assertThat(new Work(budget, AWAITED, 9).processorsOver(2)).isCloseTo(9, within(0.01));
    assertThat(budget.spend(AWAITED, Cost.COPY, 64 * MIB)).isZero();
  }

  @Test
  void lowerPrioritiesGiveWayDownToTheirFloorsAndComeBack() {
    var behind = new Work(budget, BEHIND, 4);
    assertThat(behind.processorsOver(1)).isCloseTo(4, within(0.01));
    var awaited = new Work(budget, AWAITED, 8);
    var housekeeping = new Work(budget, HOUSEKEEPING, 1);
    run(1);
    assertThat(awaited.processorsOver(2)).isCloseTo(8, within(0.01));
    assertThat(behind.processorsOver(2)).isCloseTo(0.02, within(0.01));
    run(120);
    assertThat(behind.processorsOver(2)).isCloseTo(0.1, within(0.01));
    assertThat(housekeeping.processorsOver(2)).isCloseTo(0.1, within(0.01));
    awaited.stopped = true;
    run(1);
    assertThat(behind.processorsOver(1)).isCloseTo(4, within(0.01));
  }

  @Test
  void askedToGiveWayAllWorkRestsForASecond() {
    var awaited = new Work(budget, AWAITED, 8);
    budget.giveWay();
    time.run(Duration.ofMillis(500));
    budget.giveWay();
    assertThat(awaited.processorsOver(1)).isBetween(0.005, 0.05);
    run(1);
    assertThat(awaited.processorsOver(1)).isCloseTo(8, within(0.01));
  }

  @Test
  void aQueueOfRequestsIsRememberedForASecond() {
    assertThat(budget.hasQueue()).isFalse();
    budget.requestsQueue();
    time.run(Duration.ofMillis(900));
    assertThat(budget.hasQueue()).isTrue();
    time.run(Duration.ofMillis(200));
    assertThat(budget.hasQueue()).isFalse();
  }

  @Test
  void workThatHarmsNothingSoonGetsMostOfTheMachine() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    var work = new Work(budget, AWAITED, 8);
    run(8);
    assertThat(work.processorsOver(5)).isBetween(6.5, 7.0);
  }

  @Test
  void aBuildOfSecondsGetsIdleProcessorsWithinOne() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    var work = new Work(budget, AWAITED, 8);
    run(1);
    assertThat(work.processorsOver(1)).isBetween(5.5, 7.0);
  }

  @Test
  void aFewSlowWritesAtItsStartDoNotHoldABuildBack() {
    usualP99();
    chanceOfWaiting = _ -> 0.015;
    var work = new Work(budget, AWAITED, 8);
    run(1);
    chanceOfWaiting = _ -> 0;
    assertThat(work.processorsOver(1)).isGreaterThan(2);
    assertThat(work.processorsOver(1)).isGreaterThan(5);
  }

  @Test
  void otherWorkDoesNotKeepWhatAwaitedWorkEarnedFromANeighbor() {
    Budget neighbor = startBudget();
    budget.onWrites(neighbor::wrote);
    chanceOfWaiting = _ -> 0;
    usualP99();
    var alter = new Work(neighbor, AWAITED, 8);
    run(10);
    alter.stopped = true;
    new Work(neighbor, HOUSEKEEPING, 8);
    var merge = new Work(budget, AWAITED, 8);
    run(1);
    assertThat(merge.processorsOver(1)).isGreaterThan(4.5);
  }

  @Test
  void workThatNobodyAwaitsLeavesMoreOfItIdle() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    var work = new Work(budget, BEHIND, 8);
    run(10);
    assertThat(work.processorsOver(5)).isBetween(4.5, 5.0);
  }

  @Test
  void aMachineThatOthersFillLeavesWorkItsFloor() {
    usualP99();
    othersBusy = PROCESSORS;
    var work = new Work(budget, AWAITED, 8);
    run(5);
    assertThat(work.processorsOver(60)).isCloseTo(0.8, within(0.02));
    work.stopped = true;
    var behind = new Work(budget, BEHIND, 8);
    run(10);
    assertThat(behind.processorsOver(10)).isCloseTo(0.1, within(0.02));
  }

  @Test
  void nodesOnAFullMachineHaveOneFloorAmongThemFromTheStart() {
    replicas.addAll(List.of(startBudget(), startBudget()));
    replicas.forEach(node -> node.shareMachineAmong(3));
    othersBusy = 6;
    usualP99();
    List<Work> nodes = replicas.stream().map(node -> new Work(node, AWAITED, 8)).toList();
    run(1);
    assertThat(nodes).allSatisfy(work -> assertThat(work.workedMillis).isBetween(200L, 350L));
    othersBusy = PROCESSORS;
    assertThat(nodes.getFirst().processorsOver(10)).isCloseTo(0.8 / 3, within(0.02));
  }

  @Test
  void aNodeWithoutWritesGivesWayToThoseOfItsNeighbor() {
    Budget neighbor = startBudget();
    budget.onWrites(neighbor::wrote);
    chanceOfWaiting = busy -> busy > 7.5 ? 1 : 0;
    double usual = usualP99();
    assertThat(new Work(neighbor, AWAITED, 9).processorsOver(30)).isBetween(5.0, 7.0);
    assertThat(p99() / usual).isLessThan(1.25);
  }

  @Test
  void itSettlesWhereTheTailIsAtItsLimit() {
    double usual = usualP99();
    double used = new Work(budget, AWAITED, 8).processorsOver(60);
    assertThat(p99() / usual).isLessThan(1.25);
    assertThat(used).isBetween(2.5, 3.5);
  }

  @Test
  void manyShardsTakeNoMoreThanOne() {
    double usual = usualP99();
    var shards = new ArrayList<Work>();
    for (int shard = 0; shard < 48; shard++) {
      shards.add(new Work(budget, AWAITED, 1));
    }
    run(30);
    assertThat(p99() / usual).isLessThan(1.25);
    assertThat(shards).allSatisfy(work -> assertThat(work.workedMillis).isBetween(1400L, 2200L));
  }

  @Test
  void nodesThatShareAMachineShareWhatItCanSpare() {
    replicas.addAll(List.of(startBudget(), startBudget()));
    double usual = usualP99();
    List<Work> nodes = replicas.stream().map(node -> new Work(node, AWAITED, 8)).toList();
    run(60);
    assertThat(p99() / usual).isLessThan(1.25);
    assertThat(nodes).allSatisfy(work -> assertThat(work.workedMillis).isBetween(30_000L, 90_000L));
  }

  @Test
  void writesThatAreSlowOnAnotherMachineHoldWorkBackOnlyForAWhile() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    slowdownElsewhere = 5;
    var work = new Work(budget, AWAITED, 8);
    run(8);
    assertThat(work.processorsOver(5)).isCloseTo(0.8, within(0.05));
    run(4);
    assertThat(work.processorsOver(5)).isGreaterThan(6);
  }

  @Test
  void harmThatRestingDoesNotMendHoldsWorkAtItsFloorOnlyForAWhile() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    slowdownHere = 3;
    var work = new Work(budget, AWAITED, 8);
    run(1);
    assertThat(work.processorsOver(1)).isBetween(0.02, 0.8);
    assertThat(work.processorsOver(120)).isGreaterThan(4);
  }

  @Test
  void workThatRestsInVainHasItsFloorAgainAfterTenSeconds() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    slowdownHere = 3;
    var work = new Work(budget, AWAITED, 8);
    run(10);
    assertThat(work.processorsOver(1)).isCloseTo(0.8, within(0.05));
  }

  /** Of the writes that a stopped process holds, only the one under way is timed. */
  @Test
  void itFindsAQuotaThatItWasNotToldOf() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    var work = new Work(budget, AWAITED, 8);
    long quotaMillis = 200;
    long stoppedMillis = 0;
    for (int period = 0; period < 600; period++) {
      long before = work.workedMillis;
      int left = 100;
      for (; left > 0 && work.workedMillis - before < quotaMillis; left--) {
        time.run(MILLISECOND);
      }
      time.standStill(Duration.ofMillis(left));
      stoppedMillis += left;
      stallMillis = left;
    }
    assertThat(stoppedMillis / 60_000.0).isLessThan(0.03);
    assertThat(work.workedMillis / 60_000.0).isBetween(1.5, 2.0);
  }

  @Test
  void aLargeGrantDoesNotOutlastTheWorkThatEarnedIt() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    long unearned = budget.meter(AWAITED, Cost.COPY, 0);
    var work = new Work(budget, AWAITED, 8);
    run(15);
    assertThat(budget.meter(AWAITED, Cost.COPY, 0)).isGreaterThan(2 * unearned);
    work.stopped = true;
    run(30);
    assertThat(budget.meter(AWAITED, Cost.COPY, 0))
        .isCloseTo(unearned, within(MIB))
        .isBetween(128 * MIB, 320 * MIB);
  }

  @Test
  void workThatOverloadsAShardEvenAtItsFloorStopsBeforeAWriteIsHeldAndStillGoesOn() {
    usualP99();
    bearable = 0.2;
    double used = new Work(budget, AWAITED, 8).processorsOver(60);
    assertThat(Duration.ofNanos(Collections.max(latencies))).isLessThan(Duration.ofMillis(300));
    assertThat(used).isGreaterThan(0.1);
  }

  @Test
  void aLeaderBrakesBeforeItsFollowersAndOneStallBrakesNobody() {
    Budget follower = startBudget();
    replicas.add(follower);
    usualP99();
    stallMillis = 5000;
    time.run(Duration.ofMillis(300));
    assertThat(budget.pace()).isOne();
    slowdownHere = 5;
    run(1);
    assertThat(budget.pace()).isLessThan(0.1);
    assertThat(follower.pace()).isOne();
    slowdownHere = 100;
    time.run(Duration.ofMillis(400));
    assertThat(follower.pace()).isLessThan(0.1);
  }

  @Test
  void workEndsHoweverSlowCommitsStay() {
    usualP99();
    slowdownElsewhere = 400;
    assertThat(new Work(budget, AWAITED, 8).processorsOver(60)).isBetween(0.1, 0.5);
  }

  @Test
  void aCopyGoesOnWhenCommitsAreSlowForLackOfTheNearReplica() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    var copy = new Work(budget, AWAITED, 8);
    slowdownElsewhere = 70;
    run(25);
    assertThat(copy.processorsOver(30)).isGreaterThan(6);
  }

  @Test
  void slownessThatHasPassedIsNoLongerUsualThoughWorkNeverPauses() {
    chanceOfWaiting = _ -> 0;
    usualP99();
    var work = new Work(budget, AWAITED, 8);
    slowdownElsewhere = 120;
    run(25);
    slowdownElsewhere = 1;
    assertThat(work.processorsOver(30)).isGreaterThan(6);
    slowdownHere = 100;
    run(1);
    assertThat(budget.pace()).isLessThan(0.1);
  }

  @Test
  void whatIsPaidDuringAShortRestDoesNotHoldWorkLongAfterIt() {
    budget.giveWay();
    time.run(Duration.ofMillis(200));
    assertThat(budget.spend(AWAITED, Cost.CHECK, 128 * MIB)).isLessThan(Duration.ofSeconds(2));
    for (int piece = 0; piece < 96; piece++) {
      assertThat(budget.spend(AWAITED, Cost.LEND, MIB)).isLessThan(Duration.ofSeconds(3));
    }
  }

  @Test
  void commitsThatHaveAlwaysBeenSlowHoldNothingBack() {
    slowdownElsewhere = 100;
    usualP99();
    assertThat(new Work(budget, AWAITED, 8).processorsOver(30)).isGreaterThan(6);
  }

  @Test
  void whenWritesEndTheMachineIsFreeAgain() {
    usualP99();
    var work = new Work(budget, AWAITED, 8);
    run(5);
    writing = false;
    run(4);
    assertThat(work.processorsOver(1)).isCloseTo(8, within(0.01));
  }

  @Test
  void filesGoWholeInSmallRequestsWhileClientsReadFromTheDisk(@TempDir Path folder)
      throws IOException {
    Path path = Files.write(folder.resolve("file"), new byte[1]);
    assumeTrue(Caching.of(0, path) != Caching.CACHED);
    var bytes = new byte[QuietDisk.PIECE_BYTES];
    new Random(1).nextBytes(bytes);
    budget.readsFromDisk();
    run(1);
    try (var out = DirectFile.open(path, StandardOpenOption.WRITE);
        var in = DirectFile.open(path, StandardOpenOption.READ)) {
      QuietDisk.write(out, ByteBuffer.wrap(bytes), 0);
      int small = in.read(ByteBuffer.allocate(bytes.length), 100);
      run(3);
      assertThat(small).isBetween(1, 128 << 10);
      assertThat(in.read(ByteBuffer.allocate(bytes.length), 0)).isEqualTo(bytes.length);
    }
    assertThat(path).hasBinaryContent(bytes);
  }

  private Budget startBudget() {
    return Budget.start(
        time,
        PROCESSORS,
        () -> new Unused(Math.max(0, 1 - (recentlyBusy + othersBusy) / PROCESSORS), 0));
  }

  /** Starts a thousand writes a second, and returns their p99 with nothing beside them. */
  private double usualP99() {
    writing = true;
    write();
    run(20);
    return p99();
  }

  private void write() {
    if (!writing) {
      return;
    }
    recentlyBusy += (busy - recentlyBusy) / 20;
    boolean waits = time.random().nextDouble() < chanceOfWaiting.applyAsDouble(recentlyBusy);
    double here = (usualMillis() + (waits ? 10 : 0)) * slowdownHere;
    queueMillis = Math.max(0, queueMillis + Math.min(1, recentlyBusy / bearable - 1) / 2);
    long nanos =
        (long) ((here + stallMillis + queueMillis + usualMillis() * slowdownElsewhere) * 1e6);
    stallMillis = 0;
    latencies.add(nanos + CLIENT_NANOS);
    for (Budget replica : replicas) {
      replica.wrote(new Commits(1, nanos, nanos, true, replica == budget));
    }
    time.after(Duration.ofNanos(time.random().nextLong(2_000_000))).thenRun(this::write);
  }

  private double usualMillis() {
    return Math.exp(time.random().nextGaussian(0, 0.4));
  }

  /** Returns the p99 since the last call. */
  private double p99() {
    Collections.sort(latencies);
    long p99 = latencies.get(latencies.size() * 99 / 100);
    latencies.clear();
    return (double) p99;
  }

  private void run(int seconds) {
    time.run(Duration.ofSeconds(seconds));
  }
}
