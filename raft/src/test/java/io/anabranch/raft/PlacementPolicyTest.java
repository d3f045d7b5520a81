package io.anabranch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.NodeId;
import io.anabranch.raft.PlacementPolicy.Follower;
import io.anabranch.raft.PlacementPolicy.Leader;
import io.anabranch.raft.PlacementPolicy.Reason;
import io.anabranch.raft.PlacementPolicy.View;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PlacementPolicyTest {
  private static final NodeId PREFERRED = new NodeId("preferred");
  private static final NodeId OTHER = new NodeId("other");
  private static final long INDEX = 50_000;
  private static final int FOR_EVER = 120 * Ticks.SECOND;

  private record Move(Reason reason, NodeId to, int ticks) {}

  /** A replica's state, which starts as that of a sound one. */
  private static final class State {
    Fitness fitness = Fitness.READY;
    boolean cold;
    boolean starved;
    boolean canShedWork;
    int work;
    int delayMillis = 2;
    int ledWithMillis;
    long applied = INDEX;

    Condition condition() {
      return new Condition(
          fitness,
          cold,
          work,
          1000 * Math.max(delayMillis, ledWithMillis),
          starved,
          ledWithMillis > delayMillis ? 1000 * delayMillis : null);
    }

    Follower as(NodeId id, long match) {
      return new Follower(id, condition(), match, applied);
    }
  }

  private boolean serving = true;
  private boolean onlyBuilds;
  private boolean pilesUp;
  private long commit = INDEX;
  private int commitsPerTick;
  private final State leader = new State();
  private final State preferred = new State();
  private final State other = new State();
  private PlacementPolicy policy = new PlacementPolicy(PREFERRED, false, 0);

  @Test
  void returnsToThePreferredReplicaOnceItHasBeenSteady() {
    assertThat(nextMove()).hasValue(new Move(Reason.BALANCE, PREFERRED, Ticks.PREFERRED_STEADY));
  }

  @Test
  void movesWithinAFewTicksToLessWork() {
    leader.work = 2;
    preferred.work = 1;
    assertThat(nextMove()).hasValue(new Move(Reason.UNFINISHED_WORK, OTHER, 4));
  }

  @Test
  void aLeaderThatBuildsLeavesSoonAfterTheFirstFollowerHasBuilt() {
    onlyBuilds = true;
    leader.work = 1;
    preferred.work = 1;
    other.work = 1;
    other.ledWithMillis = 25;
    assertThat(nextMove()).isEmpty();
    other.work = 0;
    assertThat(nextMove()).hasValue(new Move(Reason.LATE_BUILD, OTHER, Ticks.LATE_BUILD_STEADY));
  }

  @Test
  void aSlowerFollowerGetsTheLeadOnlyIfThatEndsTheWaitAndItIsNotSick() {
    onlyBuilds = true;
    leader.work = 1;
    preferred.work = 1;
    preferred.delayMillis = 60;
    other.delayMillis = 25;
    assertThat(nextMove()).isEmpty();
    preferred.work = 0;
    assertThat(nextMove()).hasValue(new Move(Reason.LATE_BUILD, OTHER, Ticks.LATE_BUILD_STEADY));
    other.delayMillis = 60;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void oneSlowTickOfAFollowerDoesNotRestartTheWaitForABuild() {
    onlyBuilds = true;
    leader.work = 1;
    preferred.work = 1;
    List<Reason> due = new ArrayList<>();
    for (int tick = 0; tick < 2 * Ticks.LATE_BUILD_STEADY; tick++) {
      other.delayMillis = tick % Ticks.SECOND == 0 ? 20 : 2;
      policy.tick(view()).ifPresent(due::add);
    }
    assertThat(due).contains(Reason.LATE_BUILD);
  }

  @Test
  void theBusierItIsTheLongerItsBuildIsWaitedFor() {
    onlyBuilds = true;
    leader.work = 1;
    List<Long> seconds = new ArrayList<>();
    for (int rate : new int[] {900, 4_000, 100_000}) {
      policy = new PlacementPolicy(null, false, 0);
      commitsPerTick = rate / Ticks.SECOND;
      seconds.add(Math.round((double) nextMove().orElseThrow().ticks() / Ticks.SECOND));
    }
    assertThat(seconds).containsExactly(3L, 12L, 30L);
  }

  @Test
  void itWaitsForNoFollowerThatIsUnsoundNorForAnyWhereOneBuildIsEnough() {
    onlyBuilds = true;
    leader.work = 1;
    preferred.work = 1;
    preferred.fitness = Fitness.SHORT_OF_DISK;
    other.delayMillis = 25;
    assertThat(nextMove()).hasValue(new Move(Reason.LATE_BUILD, OTHER, Ticks.LATE_BUILD_STEADY));
    preferred.fitness = Fitness.READY;
    policy = new PlacementPolicy(null, true, 0);
    assertThat(nextMove()).hasValue(new Move(Reason.LATE_BUILD, OTHER, Ticks.LATE_BUILD_STEADY));
  }

  @Test
  void staysWhileThePreferredReplicaHasMoreWorkOrAsMuch() {
    preferred.work = 1;
    other.work = 1;
    assertThat(nextMove()).isEmpty();
    leader.work = 1;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void aFollowerThatHasNotHeardOfTheWorkHasNotFinishedIt() {
    leader.work = 1;
    preferred.work = 1;
    other.applied = INDEX - 1;
    assertThat(nextMove()).isEmpty();
    other.applied = INDEX;
    assertThat(nextMove().map(Move::to)).hasValue(OTHER);
  }

  @Test
  void lessWorkDoesNotMakeUpForBeingUnfitOrCold() {
    leader.work = 1;
    preferred.fitness = Fitness.SHORT_OF_DISK;
    other.cold = true;
    assertThat(nextMove()).isEmpty();
    leader.cold = true;
    assertThat(nextMove().map(Move::to)).hasValue(OTHER);
  }

  @Test
  void aStalledLeaderLeavesForAnyPeerThatIsFurther() {
    leader.fitness = Fitness.STALLED;
    leader.applied = INDEX - 1;
    preferred.fitness = Fitness.STALLED;
    other.cold = true;
    other.work = 3;
    assertThat(nextMove()).hasValue(new Move(Reason.CANNOT_WORK, OTHER, Ticks.STALL));
  }

  @Test
  void aNewLeaderThatAwaitsItsFirstCommitDoesNotReturnToMoreWork() {
    serving = false;
    preferred.applied = INDEX + 1;
    preferred.work = 1;
    assertThat(nextMove()).isEmpty();
    preferred.work = 0;
    assertThat(nextMove().map(Move::reason)).hasValue(Reason.CANNOT_WORK);
  }

  @Test
  void aLateLeaderKeepsWorkThatIsNeededToServeUnlessItStaysLateOrAPeerHasLess() {
    leader.fitness = Fitness.BLOCKED;
    leader.work = 1;
    preferred.work = 4;
    other.work = 4;
    policy = new PlacementPolicy(PREFERRED, true, 0);
    assertThat(nextMove()).hasValue(new Move(Reason.CANNOT_WORK, PREFERRED, Ticks.STALL_AT_WORK));
    other.work = 0;
    policy = new PlacementPolicy(PREFERRED, true, 0);
    assertThat(nextMove()).hasValue(new Move(Reason.CANNOT_WORK, OTHER, Ticks.STALL));
  }

  @Test
  void aFailedHandoverDelaysOnlyTheMovesThatCanWait() {
    leader.work = 1;
    policy.failed();
    assertThat(nextMove().map(Move::ticks)).hasValue(Ticks.AFTER_FAILED_HANDOVER);
    policy.failed();
    assertThat(nextMove().map(Move::ticks)).hasValue(2 * Ticks.AFTER_FAILED_HANDOVER);
    policy.failed();
    leader.fitness = Fitness.SHORT_OF_DISK;
    assertThat(nextMove()).hasValue(new Move(Reason.BAD_DISK, PREFERRED, 4));
  }

  @Test
  void aRequestPassesOverThePreferredReplicaForLessWork() {
    assertThat(policy.successor(Reason.REQUEST, view())).hasValue(PREFERRED);
    preferred.work = 1;
    assertThat(policy.successor(Reason.REQUEST, view())).hasValue(OTHER);
  }

  @Test
  void equalFollowersBothStandAtOnce() {
    preferred.work = 1;
    assertThat(policy.outranked(preferred.as(PREFERRED, commit), view())).isTrue();
    assertThat(policy.outranked(other.as(OTHER, commit), view())).isFalse();
    other.work = 1;
    assertThat(policy.outranked(preferred.as(PREFERRED, commit), view())).isFalse();
  }

  @Test
  void aSlowLeaderLeavesForAQuickPeerEvenIfAnotherIsPreferred() {
    leader.delayMillis = 90;
    preferred.delayMillis = 30;
    assertThat(nextMove()).hasValue(new Move(Reason.SLOWNESS, OTHER, Ticks.SLOW_STEADY));
  }

  @Test
  void staysWhenAllAreSlowOrThePreferredReplicaIs() {
    leader.delayMillis = 60;
    other.delayMillis = 30;
    preferred.delayMillis = 200;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void onlyALeaderWhoseRequestsPileUpTriesOneThatHasLedSlowly() {
    leader.delayMillis = 40;
    preferred.ledWithMillis = 150;
    other.ledWithMillis = 40;
    assertThat(nextMove()).isEmpty();
    pilesUp = true;
    assertThat(nextMove()).hasValue(new Move(Reason.SLOWNESS, OTHER, Ticks.SLOW_STEADY));
  }

  @Test
  void aPileThatFollowsTheLeadIsNotChased() {
    policy = new PlacementPolicy(null, false, 40_000);
    pilesUp = true;
    leader.delayMillis = 40;
    preferred.ledWithMillis = 40;
    other.ledWithMillis = 40;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void aFollowerThatHasNoSamplesIsNotQuick() {
    policy = new PlacementPolicy(null, false, 0);
    leader.delayMillis = 20;
    preferred.delayMillis = 18;
    other.delayMillis = 0;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void onlyAVerySlowLeaderLeavesForAColdSuccessor() {
    preferred.cold = true;
    other.cold = true;
    leader.delayMillis = 200;
    assertThat(nextMove()).isEmpty();
    leader.delayMillis = 500;
    assertThat(nextMove().map(Move::reason)).hasValue(Reason.SLOWNESS);
  }

  @Test
  void aLeaderShedsItsWorkBeforeItLeavesUnlessItIsSick() {
    policy = new PlacementPolicy(null, false, 0);
    leader.canShedWork = true;
    leader.delayMillis = 40;
    assertThat(nextMove()).isEmpty();
    leader.delayMillis = 60;
    assertThat(nextMove()).hasValue(new Move(Reason.SLOWNESS, PREFERRED, Ticks.SLOW_STEADY));
    leader.canShedWork = false;
    leader.delayMillis = 40;
    assertThat(nextMove().map(Move::reason)).hasValue(Reason.SLOWNESS);
  }

  @Test
  void onlyASickLeaderLeavesForAStarvedReplica() {
    preferred.starved = true;
    other.starved = true;
    leader.work = 1;
    leader.delayMillis = 40;
    assertThat(nextMove()).isEmpty();
    leader.work = 0;
    assertThat(nextMove()).isEmpty();
    leader.delayMillis = 60;
    assertThat(nextMove().map(Move::to)).hasValue(PREFERRED);
    other.starved = false;
    assertThat(nextMove().map(Move::to)).hasValue(OTHER);
  }

  @Test
  void aReplicaThatStayedSoundThroughItsWarmUpLeadsOnceItIsQuick() {
    preferred.cold = true;
    preferred.delayMillis = 30;
    assertThat(nextMove()).isEmpty();
    preferred.cold = false;
    assertThat(nextMove()).isEmpty();
    preferred.delayMillis = 2;
    assertThat(nextMove())
        .hasValue(new Move(Reason.BALANCE, PREFERRED, Ticks.PREFERRED_STEADY_ONCE_WARM));
  }

  @Test
  void briefTroubleMovesNothing() {
    preferred.cold = true;
    for (int tick = 0; tick < FOR_EVER; tick++) {
      leader.delayMillis = tick % (3 * Ticks.SECOND) < Ticks.SLOW_STEADY - 1 ? 50 : 2;
      assertThat(policy.tick(view())).isEmpty();
    }
  }

  @Test
  void aLeaderThatIsAsSlowAsItsPredecessorStaysUntilItHasBeenQuick() {
    policy = new PlacementPolicy(null, false, 40_000);
    leader.delayMillis = 50;
    assertThat(nextMove()).isEmpty();
    leader.delayMillis = 2;
    assertThat(nextMove()).isEmpty();
    leader.delayMillis = 50;
    assertThat(nextMove().map(Move::reason)).hasValue(Reason.SLOWNESS);
  }

  @Test
  void aLeaderThatIsFarSlowerThanItsPredecessorLeaves() {
    policy = new PlacementPolicy(null, false, 40_000);
    leader.delayMillis = 100;
    assertThat(nextMove().map(Move::reason)).hasValue(Reason.SLOWNESS);
  }

  @Test
  void aSlowReplicaWithTheLeastWorkNeitherGetsTheLeadNorLosesIt() {
    leader.work = 1;
    preferred.work = 1;
    other.delayMillis = 50;
    assertThat(nextMove()).isEmpty();
    leader.work = 0;
    leader.delayMillis = 50;
    assertThat(nextMove()).isEmpty();
    preferred.work = 0;
    assertThat(nextMove()).hasValue(new Move(Reason.SLOWNESS, PREFERRED, Ticks.SLOW_STEADY));
  }

  @Test
  void workThatIsNeededToServeOutweighsDelays() {
    policy = new PlacementPolicy(PREFERRED, true, 0);
    leader.work = 1;
    preferred.work = 2;
    other.work = 1;
    leader.delayMillis = 50;
    assertThat(nextMove()).isEmpty();
    preferred.work = 1;
    assertThat(nextMove()).isEmpty();
    other.work = 0;
    other.delayMillis = 500;
    assertThat(nextMove()).hasValue(new Move(Reason.UNFINISHED_WORK, OTHER, 4));
  }

  @Test
  void aNewLeaderReturnsWorkThatIsNeededToServeBeforeItIsAhead() {
    policy = new PlacementPolicy(PREFERRED, true, 0);
    leader.work = 4;
    preferred.work = 4;
    other.work = 4;
    assertThat(nextMove())
        .hasValue(new Move(Reason.BALANCE_OF_WORK, PREFERRED, Ticks.PREFERRED_STEADY_AT_WORK));
  }

  @Test
  void itKeepsThatWorkOnceItIsAheadOrHasLedForLong() {
    policy = new PlacementPolicy(PREFERRED, true, 0);
    leader.work = 3;
    preferred.work = 4;
    other.work = 4;
    assertThat(nextMove()).isEmpty();
    preferred.work = 3;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void itDoesNotReturnToAReplicaThatIsSlowerEvenAsAFollower() {
    leader.delayMillis = 20;
    other.delayMillis = 20;
    preferred.delayMillis = 40;
    assertThat(nextMove()).isEmpty();
  }

  @Test
  void itDoesNotReturnThatWorkToASlowReplica() {
    policy = new PlacementPolicy(PREFERRED, true, 0);
    leader.work = 4;
    preferred.work = 4;
    other.work = 4;
    preferred.delayMillis = 50;
    assertThat(nextMove()).isEmpty();
  }

  private Optional<Move> nextMove() {
    for (int ticks = 1; ticks <= FOR_EVER; ticks++) {
      commit += commitsPerTick;
      Optional<Reason> reason = policy.tick(view());
      if (reason.isPresent()) {
        policy.asked();
        return Optional.of(
            new Move(reason.get(), policy.successor(reason.get(), view()).orElseThrow(), ticks));
      }
    }
    return Optional.empty();
  }

  private View view() {
    return new View(
        new Leader(
            leader.condition(),
            serving,
            leader.applied,
            leader.applied,
            commit,
            commit,
            false,
            onlyBuilds,
            leader.canShedWork,
            1,
            pilesUp),
        List.of(preferred.as(PREFERRED, commit), other.as(OTHER, commit)));
  }
}
