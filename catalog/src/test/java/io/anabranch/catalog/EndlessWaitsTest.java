package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem.Kind;
import io.anabranch.base.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Commands that wait for a moment that never comes, or for a cluster that is down. */
class EndlessWaitsTest extends CatalogFixture {
  @Test
  void aStarvedMergeIsBlockedKeepsWhatItBuiltAndCarriesOnWhenAppliedAgain() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.production.draining = true;

    MergeStatus merge = asTimePasses(() -> catalog.merge("b", false));

    assertThat(merge.state()).isEqualTo(State.BLOCKED);
    assertThat(merge.problem().message()).contains("shard 2 was committing a large transaction");
    assertThat(catalog.production.hasShadows()).isTrue();
    catalog.production.draining = false;
    assertThat(catalog.merge("b", false).state()).isEqualTo(State.MERGED);
  }

  @Test
  void aMergeWhoseSearchForOrphansKeepsStartingAgainIsBlocked() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.production.searchingAnew = true;

    MergeStatus merge = asTimePasses(() -> catalog.merge("b", false));

    assertThat(merge.state()).isEqualTo(State.BLOCKED);
    assertThat(merge.problem().message()).contains("shard 2", "no index");
    catalog.production.searchingAnew = false;
    assertThat(catalog.merge("b", false).state()).isEqualTo(State.MERGED);
  }

  @Test
  void aMergeWhoseAttemptsAreAllAbortedIsBlocked() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.production.armsToRefuse.set(Integer.MAX_VALUE);

    MergeStatus merge = asTimePasses(() -> catalog.merge("b", false));

    assertThat(merge.state()).isEqualTo(State.BLOCKED);
    assertThat(merge.problem().message()).contains("no moment for the swap", "shard 0");
    assertThat(catalog.production.askedToMakeWay).as("with no large commit").hasValue(0);
  }

  @Test
  void aPostponedMergeAsksNobodyToMakeWay() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.merge("b", true);
    catalog.production.draining = true;
    for (int look = 0; look < 2; look++) {
      catalog.clockError = catalog.clockError.plusMinutes(11);
      catalog.scheduler.sleep(Duration.ofSeconds(1));
    }

    assertThat(admin.mergeStatus("b").state()).isEqualTo(State.READY);
    assertThat(catalog.production.askedToMakeWay).hasValue(0);
  }

  @Test
  void starvedDdlFailsAndChangesNothing() {
    catalog.createBranch(admin, "b");
    catalog.branches.draining = true;

    asTimePasses(() -> {
      assertSqlError(
          SqlState.LOCK_NOT_AVAILABLE,
          "shard 2",
          () -> catalog.ddl("b", "ALTER TABLE t ADD a int"));
      return true;
    });

    assertThat(catalog.columns("b")).containsExactly("id", "v");
  }

  @Test
  void aBranchThatFindsNoCutNamesTheShardAndFreesItsName() {
    catalog.production.draining = true;

    asTimePasses(() ->
        assertProblem(Kind.FAILED, "shard 2 was busy", () -> catalog.createBranch(admin, "b")));

    catalog.await(() -> catalog.branches.branches().isEmpty() && !catalog.branches.hasMirror());
    catalog.await(() -> admin.branches().branches().isEmpty());
    catalog.production.draining = false;
    catalog.createBranch(admin, "b");
  }

  @Test
  void aPauseThatFindsNoCutLeavesTheBranchLive() {
    catalog.createBranch(admin, "b");
    catalog.production.draining = true;

    asTimePasses(() ->
        assertProblem(
            Kind.FAILED, "shard 2 was busy", () -> admin.await(admin.pauseBranch("b"), _ -> {})));

    assertThat(admin.waitForBranch("b")).isNotNull();
  }

  @Test
  void applyEndsOnceProductionIsMergedThoughTheBranchClusterIsDown() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.merge("b", true);
    catalog.branches.silent = true;

    MergeStatus merge = catalog.merge("b", false);

    assertThat(merge.state()).isEqualTo(State.MERGED);
    assertThat(merge.settled()).isFalse();
    assertThat(merge.stalled()).isNotNull();
    catalog.branches.silent = false;
    catalog.await(() -> admin.mergeStatus("b").settled());
  }

  /** Runs a command, and moves the clock on each time that it has missed its moment. */
  private <T> T asTimePasses(Supplier<T> command) {
    CompletableFuture<T> result = catalog.scheduler.spawn("command", command);
    for (int minutes = 0; !result.isDone(); minutes += 4) {
      assertThat(minutes).as("the minutes that it has tried for").isLessThan(400);
      long before = misses();
      catalog.await(() -> result.isDone() || misses() > before + FakeShards.COUNT);
      catalog.clockError = catalog.clockError.plusMinutes(4);
    }
    return result.join();
  }

  private long misses() {
    return catalog.production.askedToMakeWay.longValue()
        + catalog.branches.askedToMakeWay.get()
        + catalog.production.newSearches.get()
        - catalog.production.armsToRefuse.get();
  }
}
