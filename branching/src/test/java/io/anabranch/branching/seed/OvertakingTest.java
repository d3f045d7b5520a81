package io.anabranch.branching.seed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Unused;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.branching.seed.SeedRequests.Holding;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A seed has 1,000 bytes, and this follower's node copies its own in 10 s. */
class OvertakingTest {
  private static final NodeId LEADER = new NodeId("b1");
  private static final NodeId OTHER = new NodeId("b2");

  private long nanos;
  private long own;
  private long leaders;
  private long others;
  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (_, method, _) ->
              switch (method.getName()) {
                case "nanos" -> nanos;
                case "budget" -> this.budget;
                default -> new CompletableFuture<Void>();
              });
  private final Budget budget = Budget.start(scheduler, 2, () -> Unused.ALL_IDLE);
  private final Overtaking overtaking = new Overtaking(scheduler, 1000, () -> own);

  private Map<NodeId, Answer> aSecondLater(long leadersPace) {
    nanos += Duration.ofSeconds(1).toNanos();
    leaders += leadersPace;
    return Map.of(
        LEADER,
        new Answer(Holding.SOME_TABLES, leaders),
        OTHER,
        new Answer(Holding.NOTHING, others));
  }

  private boolean beginsAfterOwnCopy(long leadersPace) {
    for (int second = 0; second < 10; second++) {
      assertThat(overtaking.begins(aSecondLater(leadersPace))).isFalse();
    }
    budget.copies().came(1000, 0, nanos);
    return overtaking.begins(aSecondLater(leadersPace));
  }

  @Test
  void aLeaderThatIsOnlySomewhatSlowerIsLeftToFinish() {
    assertThat(beginsAfterOwnCopy(70)).isFalse();
  }

  @Test
  void aNodeWithAnotherCopyUnderWayDoesNotBegin() {
    budget.copies().note("another shard's", true);
    assertThat(beginsAfterOwnCopy(40)).isFalse();
  }

  @Test
  void aCopyThatIsNoFasterThanTheLeadersEndsForGood() {
    assertThat(beginsAfterOwnCopy(40)).isTrue();
    for (int second = 1; second <= 4; second++) {
      own += 20;
      assertThat(overtaking.hinders(aSecondLater(20), List.of(LEADER))).isEqualTo(second == 4);
    }
    overtaking.end();
    assertThat(overtaking.begins(aSecondLater(20))).isFalse();
  }

  @Test
  void ofTwoFollowersThatBeginTogetherTheLaterInTurnGivesWay() {
    assertThat(beginsAfterOwnCopy(40)).isTrue();
    own += 100;
    assertThat(overtaking.hinders(aSecondLater(40), List.of(LEADER, OTHER))).isFalse();
    others += 100;
    assertThat(overtaking.hinders(aSecondLater(40), List.of(LEADER))).isFalse();
    assertThat(overtaking.hinders(aSecondLater(40), List.of(LEADER, OTHER))).isTrue();
  }
}
