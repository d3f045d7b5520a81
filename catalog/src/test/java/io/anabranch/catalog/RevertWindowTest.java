package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When a merge can be reverted, and by whom. */
class RevertWindowTest extends CatalogFixture {
  @Test
  void aClockThatJumpsEndsOnlyAChanceThatHasHadItsTime() {
    catalog.ddl("production", "CREATE TABLE u (id bigint PRIMARY KEY, v text)");
    merge("long", "ALTER TABLE t DROP v", null);
    merge("brief", "ALTER TABLE u DROP v", Duration.ofSeconds(3));
    catalog.clockError = Duration.ofDays(8);
    catalog.await(() -> admin.mergeStatus("brief").revertibleUntil() == null);
    assertProblem(Kind.REFUSED, "can no longer be reverted", () -> revert("brief"));
    revert("long");
    assertThat(admin.mergeStatus("long").state()).isEqualTo(State.REVERTED);
  }

  @Test
  void aLaterMergeEndsTheChanceOnlyByItsSwap() {
    merge("first", "ALTER TABLE t DROP v", null);
    approve("second", "ALTER TABLE t ADD w int");
    admin.applyMerge("second", true);
    admin.awaitMerge("second", _ -> {});
    assertProblem(Kind.REFUSED, "merge cancel second", () -> revert("first"));
    admin.cancelMerge("second");
    admin.awaitMerge("second", _ -> {});
    revert("first");
    assertThat(admin.schema("production").sql()).contains("v text");
  }

  @Test
  void aNameThatWasTakenMeanwhileMustBeFreedFirst() {
    merge("b", "DROP TABLE t", null);
    catalog.ddl("production", "CREATE TABLE t (other int PRIMARY KEY)");
    assertProblem(Kind.REFUSED, "is named \"t\"", () -> revert("b"));
    catalog.production.rowsPerTable = 0;
    catalog.ddl("production", "DROP TABLE t");
    revert("b");
    assertThat(admin.schema("production").sql()).contains("v text");
  }

  @Test
  void theMirrorOutlivesItsBranchesWhileARevertCouldChangeKeys() {
    merge("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, v)", null);
    admin.await(admin.dropBranch("b"), _ -> {});
    assertThat(catalog.branches.hasMirror()).isTrue();
    admin.await(admin.finishMerge("b"), _ -> {});
    catalog.await(() -> !catalog.branches.hasMirror());
  }

  @Test
  void keepingNothingLeavesNoChance() {
    merge("b", "ALTER TABLE t DROP v", Duration.ZERO);
    assertThat(admin.mergeStatus("b").revertibleUntil()).isNull();
    assertProblem(Kind.REFUSED, "can no longer be reverted", () -> revert("b"));
  }

  @Test
  void onlyWhoeverMayApplyMayRevertOrFinish() {
    merge("b", "ALTER TABLE t DROP v", null);
    var stranger = catalog.user("stranger", Role.DEVELOPER);
    assertProblem(
        Kind.FORBIDDEN, "may revert", () -> stranger.revertMerge("b", Messages.Revert.PLAIN));
    assertProblem(Kind.FORBIDDEN, "may finish", () -> stranger.finishMerge("b"));
  }

  private void approve(String branch, String ddl) {
    catalog.createBranch(admin, branch);
    catalog.ddl(branch, ddl);
    admin.requestMerge(branch);
    admin.approveMerge(branch, null);
  }

  private void merge(String branch, String ddl, Duration keep) {
    approve(branch, ddl);
    admin.applyMerge(branch, false, keep);
    assertThat(admin.awaitMerge(branch, _ -> {}).state()).isEqualTo(State.MERGED);
  }

  private void revert(String branch) {
    admin.await(admin.revertMerge(branch, Messages.Revert.PLAIN), _ -> {});
  }
}
