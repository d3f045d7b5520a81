package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.api.BranchState;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.base.Failpoints;
import io.anabranch.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/**
 * Freezes the leader's driver at each step until a successor has finished its work, then lets it go
 * on.
 */
class FailoverTest extends CatalogFixture {
  @Test
  void aMergeIsAppliedOnceWhereverItsLeaderIsLost() {
    List<String> columns = new ArrayList<>(List.of("id", "v"));
    for (String step :
        List.of("planned", "begun", "built", "opened", "armed", "decided", "finished")) {
      catalog.approved(step, "ALTER TABLE t ADD " + step + " int");
      loseLeaderAt(
          "catalog.switch." + step,
          () -> assertThat(catalog.merge(step, false).state()).isEqualTo(State.MERGED));
      columns.add(step);
      assertThat(catalog.columns("production")).isEqualTo(columns);
      assertThat(catalog.columns(step)).isEqualTo(columns);
    }
  }

  @Test
  void aCancelAndADropAreCarriedThrough() {
    for (String step : List.of("cancelling", "cancelled")) {
      catalog.approved(step, "ALTER TABLE t ADD a int");
      catalog.merge(step, true);
      loseLeaderAt(
          "catalog.switch." + step,
          () -> {
            admin.cancelMerge(step);
            assertThat(catalog.settle(step).state()).isEqualTo(State.CANCELLED);
          });
      assertThat(catalog.production.hasShadows()).isFalse();
      loseLeaderAt("catalog.branch.dropped", () -> admin.await(admin.dropBranch(step), _ -> {}));
      assertThat(catalog.branches.hasMirror()).isFalse();
    }
  }

  @Test
  void aBranchStartsAtOneCutWhereverItsLeaderIsLost() {
    for (String step :
        List.of("branch.seeded", "cut.announced", "cut.held", "cut.marked", "branch.started")) {
      String name = step.replace('.', '-');
      loseLeaderAt("catalog." + step, () -> catalog.createBranch(admin, name));
      assertThat(admin.branchStatus(name).state()).isEqualTo(BranchState.LIVE);
      assertThat(catalog.columns(name)).containsExactly("id", "v");
    }
  }

  @Test
  void aCutThatWasGivenUpIsNotTakenForEditsThatTheCatalogHasForgotten() {
    loseLeaderAt(
        "catalog.cut.marked",
        catalog.branches::startBranchesLate,
        () -> catalog.createBranch(admin, "late"));
    catalog.ddl("late", "ALTER TABLE t ADD a int");
    assertThat(catalog.columns("late")).containsExactly("id", "v", "a");
  }

  @Test
  void aCommandOutlivesAReplicaThatClosesUnderItsQuestion() {
    catalog.createBranch(admin, "asked");
    catalog.branches.listingsToCutShort.set(1);
    assertThat(admin.misfits("asked").misfits()).isEmpty();
    assertThat(catalog.branches.listingsToCutShort.get()).isNegative();
  }

  @Test
  void noCutFallsInsideASwap() {
    catalog.approved("merging", "ALTER TABLE t ADD a int");
    var armed = new CountDownLatch(1);
    var announced = new CountDownLatch(2);
    Failpoints.listen(point -> {
      if (point.equals("catalog.cut.announced")) {
        announced.countDown();
      }
      if (point.equals("catalog.switch.armed")) {
        armed.countDown();
        Uninterruptibles.awaitUninterruptibly(announced);
      }
    });
    admin.applyMerge("merging", false);
    Uninterruptibles.awaitUninterruptibly(armed);
    catalog.createBranch(admin, "during");
    assertThat(catalog.columns("during")).containsExactly("id", "v", "a");
  }

  @Test
  void aReadyMergeOutlivesARestartOfEveryReplica() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.merge("b", true);
    catalog.restartAll();
    assertThat(admin.mergeStatus("b").state()).isEqualTo(State.READY);
    admin.swapMerge("b");
    assertThat(catalog.settle("b").state()).isEqualTo(State.MERGED);
  }

  private void loseLeaderAt(String failpoint, Runnable work) {
    loseLeaderAt(failpoint, () -> {}, work);
  }

  private void loseLeaderAt(String failpoint, Runnable meanwhile, Runnable work) {
    var lost = new AtomicReference<NodeId>();
    var thaw = new CountDownLatch(1);
    Failpoints.listen(point -> {
      if (point.equals(failpoint) && lost.get() == null) {
        NodeId leader = catalog.leader().orElseThrow();
        lost.set(leader);
        meanwhile.run();
        catalog.network.lose((from, to) ->
            catalog.ids.contains(from)
                && catalog.ids.contains(to)
                && from.equals(leader) != to.equals(leader));
        Uninterruptibles.awaitUninterruptibly(thaw);
      }
    });
    work.run();
    assertThat(lost.get()).as("the leader at " + failpoint).isNotNull();
    thaw.countDown();
    catalog.network.lose((_, _) -> false);
    catalog.await(() -> catalog.isCaughtUp(lost.get()));
  }
}
