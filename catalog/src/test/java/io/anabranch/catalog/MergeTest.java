package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Json;
import io.anabranch.api.MergeHistory;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.MergeStatus.Work;
import io.anabranch.api.Problem.Kind;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The life of a merge: approval, the queue, misfits, postponing and cancelling. */
class MergeTest extends CatalogFixture {
  @Test
  void queuedMergeShowsWhomItWaitsForAndIsDiffedAgainAtItsTurn() {
    catalog.approved("first", "ALTER TABLE t ADD a int; CREATE INDEX held ON t (v)");
    catalog.approved("clashing", "ALTER TABLE t ADD a text");
    catalog.approved("unrelated", "ALTER TABLE t ADD b int");
    assertThat(catalog.merge("first", true).state()).isEqualTo(State.READY);
    admin.applyMerge("clashing", false);
    assertThat(admin.applyMerge("unrelated", false).waitingFor())
        .containsExactly("first", "clashing");
    assertSqlError(
        SqlState.OBJECT_IN_USE,
        "merge of branch first",
        () -> catalog.ddl("production", "CREATE TABLE u (id int CONSTRAINT held PRIMARY KEY)"));
    assertSqlError(
        SqlState.OBJECT_IN_USE,
        "is being merged",
        () -> catalog.ddl("unrelated", "ALTER TABLE t ADD c int"));
    assertProblem(Kind.REFUSED, "is being merged", () -> admin.dropBranch("first"));

    admin.swapMerge("first");
    assertThat(catalog.settle("clashing").problem().conflicts()).hasSize(1);
    assertThat(catalog.settle("unrelated").shards())
        .extracting(MergeStatus.Shard::swapPosition)
        .containsExactly(100L, 101L, 102L);
    assertThat(admin.merges().merges())
        .extracting(MergeHistory.Entry::state)
        .containsExactly(State.MERGED, State.REFUSED, State.MERGED);
    assertThat(catalog.columns("production")).containsExactly("id", "v", "a", "b");
    assertThat(catalog.columns("unrelated")).containsExactly("id", "v", "a", "b");
    assertThat(admin.diff("unrelated").changes()).isEmpty();
    assertThat(catalog.columns("first")).containsExactly("id", "v", "a");
    assertProblem(
        Kind.REFUSED, "conflicts", () -> admin.await(admin.rebaseBranch("clashing"), _ -> {}));
  }

  @Test
  void anEditVoidsAnApprovalAndARebaseDoesNot() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    long reviewed = admin.diff("b").revision();
    catalog.ddl("b", "ALTER TABLE t DROP v");
    assertProblem(Kind.REFUSED, "voids any approval", () -> admin.applyMerge("b", false));
    admin.requestMerge("b");
    assertProblem(Kind.REFUSED, "not approved", () -> admin.applyMerge("b", false));
    assertProblem(
        Kind.REFUSED, "since the diff that you saw", () -> admin.approveMerge("b", reviewed));

    admin.approveMerge("b", admin.diff("b").revision());
    catalog.ddl("production", "CREATE TABLE u (id int PRIMARY KEY)");
    admin.await(admin.rebaseBranch("b"), _ -> {});
    assertThat(admin.schema("b").sql()).contains("CREATE TABLE u");
    assertThat(catalog.merge("b", false).state()).isEqualTo(State.MERGED);
    assertThat(admin.applyMerge("b", false).state()).isEqualTo(State.MERGED);
    catalog.ddl("b", "ALTER TABLE t ADD later int");
    assertProblem(Kind.REFUSED, "no open merge", () -> admin.applyMerge("b", false));
  }

  @Test
  void aMergeQueuesBehindAnAutomaticRebaseOfItsBranch() {
    catalog.approved("b", "CREATE TABLE u (id int PRIMARY KEY)");
    catalog.branches.building = true;
    catalog.production.rowsPerTable = 0;
    catalog.ddl("production", "ALTER TABLE t ALTER v TYPE text USING lower(v)");
    catalog.await(catalog.branches::hasShadows);

    assertThat(admin.applyMerge("b", false).state()).isEqualTo(State.QUEUED);
    catalog.branches.building = false;
    MergeStatus merged = catalog.settle("b");
    assertThat(merged.state()).isEqualTo(State.MERGED);
    assertThat(merged.warnings()).isEmpty();
    assertThat(admin.schema("b").sql()).isEqualTo(admin.schema("production").sql());
  }

  @Test
  void aMergedBranchDoesNotExpireForAnHour() {
    Duration lifetime = Duration.ofSeconds(12);
    admin.await(admin.createBranch("merged", false, lifetime), _ -> {});
    admin.requestMerge("merged");
    admin.approveMerge("merged", null);
    catalog.merge("merged", false);
    admin.await(admin.createBranch("younger", false, lifetime), _ -> {});

    catalog.await(() ->
        admin.branches().branches().stream().noneMatch(branch -> branch.name().equals("younger")));
    assertThat(admin.mergeStatus("merged").state()).isEqualTo(State.MERGED);
    catalog.clockError = Duration.ofHours(1);
    catalog.await(() -> admin.branches().branches().isEmpty());
  }

  @Test
  void misfitsBlockAMergeUntilItIsAppliedAgainAndAbortedSwapsAreRetried() {
    catalog.approved("b", "ALTER TABLE t ALTER v SET NOT NULL");
    catalog.production.hasMisfit = true;
    MergeStatus blocked = catalog.merge("b", false);
    assertThat(blocked.state()).isEqualTo(State.BLOCKED);
    assertThat(Json.write(blocked.problem().misfits())).contains("\"shard\":1,\"key\":{\"id\":7}");
    assertThat(catalog.merge("b", false).state()).isEqualTo(State.BLOCKED);
    assertThat(catalog.production.hasShadows()).isTrue();

    catalog.production.hasMisfit = false;
    catalog.production.armsToRefuse.set(FakeShards.COUNT + 1);
    MergeStatus merged = catalog.merge("b", false);
    assertThat(merged.state()).isEqualTo(State.MERGED);
    assertThat(merged.swapAttempts()).isEqualTo(3);
  }

  @Test
  void cancelLeavesNothingInEachStateBeforeTheDecision() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    cancelIn(State.APPROVED, () -> {});
    cancelIn(State.BUILDING, () -> catalog.production.building = true);
    cancelIn(State.BLOCKED, () -> catalog.production.hasMisfit = true);
    cancelIn(State.READY, () -> {});
    cancelIn(State.SWAPPING, () -> catalog.production.armsToRefuse.set(Integer.MAX_VALUE));
    catalog.approved("ahead", "ALTER TABLE t ADD z int");
    cancelIn(State.QUEUED, () -> catalog.merge("ahead", true));
    assertThat(admin.mergeStatus("ahead").state()).isEqualTo(State.READY);
  }

  private void cancelIn(State state, Runnable holdThere) {
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    holdThere.run();
    if (state != State.APPROVED) {
      admin.applyMerge("b", state == State.READY);
    }
    catalog.await(() -> admin.mergeStatus("b").state() == state);
    admin.cancelMerge("b");
    assertThat(catalog.settle("b").state()).isEqualTo(State.CANCELLED);
    assertThat(catalog.columns("production")).containsExactly("id", "v");
    assertThat(catalog.production.hasShadows()).isEqualTo(state == State.QUEUED);
    catalog.production.building = false;
    catalog.production.hasMisfit = false;
    catalog.production.armsToRefuse.set(0);
  }

  @Test
  void statusNamesTheSlowestShardOnlyWhileItIsAwaited() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.production.building = true;
    admin.applyMerge("b", false);
    catalog.await(() -> admin.mergeStatus("b").slowestShard() != null);
    assertThat(admin.mergeStatus("b").slowestShard())
        .isEqualTo(new MergeStatus.SlowestShard(1, 0.25, "a replica"));
    catalog.production.building = false;
    assertThat(catalog.settle("b").slowestShard()).isNull();
  }

  @Test
  void aRequestEstimatesItsCostAndIsRefusedWithoutRoom() {
    catalog.approved("b", "ALTER TABLE t ALTER v TYPE int USING length(v)");
    assertThat(admin.mergeStatus("b").estimate().rebuiltTables())
        .containsExactly(new MergeStatus.Rebuild("t", 3_000, 450_000));
    catalog.production.freeDiskBytes = 100_000;
    assertThat(catalog.merge("b", false).problem().message()).contains("of disk");
    assertProblem(Kind.REFUSED, "of disk", () -> admin.requestMerge("b"));
    assertThat(catalog.production.hasShadows()).isFalse();
  }

  @Test
  void aRequestSaysWhetherItCopiesScansOrDoesNeither() {
    catalog.production.rowsPerTable = 10_000_000;
    MergeStatus.Estimate neither =
        estimateOf("neither", "ALTER TABLE t ADD a int DEFAULT 7, DROP v");
    MergeStatus.Estimate check = estimateOf("check", "ALTER TABLE t ALTER v SET NOT NULL");
    MergeStatus.Estimate index = estimateOf("index", "CREATE INDEX ON t (v)");
    MergeStatus.Estimate copy =
        estimateOf("copy", "ALTER TABLE t ALTER v TYPE int USING length(v); CREATE INDEX ON t (v)");

    List<MergeStatus.Estimate> all = List.of(neither, check, index, copy);
    assertThat(all)
        .extracting(MergeStatus.Estimate::work)
        .containsExactly(Work.NONE, Work.SCAN, Work.SCAN, Work.COPY);
    assertThat(all)
        .extracting(MergeStatus.Estimate::expectedSeconds)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(all)
        .extracting(estimate -> estimate.diskBytes() > 0)
        .containsExactly(false, false, true, true);
    assertThat(neither.rows()).isZero();
    assertThat(index.scannedTables()).containsExactly("t");
  }

  @Test
  void aNarrowerNumberIsOnlyScannedUnlessItIsAKeyOrItsTableLosesAColumn() {
    catalog.ddl(
        "production",
        "CREATE TABLE u (id int, part bigint, n bigint, v text, PRIMARY KEY (id, part))");

    assertThat(estimateOf("early", "ALTER TABLE u ALTER n TYPE int").work()).isEqualTo(Work.COPY);
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(7), _ -> {}).install();
    try {
      assertThat(estimateOf("alone", "ALTER TABLE u ALTER n TYPE int").work()).isEqualTo(Work.SCAN);
      assertThat(estimateOf("key", "ALTER TABLE u ALTER part TYPE int").work())
          .isEqualTo(Work.COPY);
      assertThat(estimateOf("drop", "ALTER TABLE u ALTER n TYPE int, DROP v").work())
          .isEqualTo(Work.COPY);
    } finally {
      VersionGate.unsaved(Release.VERSIONS).install();
    }
  }

  @Test
  void anEstimateCountsTheCopyThatOnlyARevertNeeds() {
    catalog.approved("first", "ALTER TABLE t ADD g int GENERATED ALWAYS AS (length(v)) STORED");
    catalog.merge("first", false);

    assertThat(estimateOf("plain", "ALTER TABLE t ALTER g DROP EXPRESSION").work())
        .isEqualTo(Work.COPY);
    admin.applyMerge("plain", false, Duration.ZERO);
    assertThat(catalog.settle("plain").estimate().work()).isEqualTo(Work.NONE);
  }

  @Test
  void anEstimateLearnsFromTheLastBuilds() {
    catalog.production.rowsPerTable = 10_000_000_000L;
    double first = estimateOf("first", "CREATE INDEX ON t (v)").expectedSeconds();
    catalog.merge("first", false);

    // The fake shards build at once, where the forecast was hours.
    assertThat(estimateOf("second", "CREATE INDEX ON t (v, id)").expectedSeconds())
        .isLessThan(first / 10);
  }

  @Test
  void anEstimateLearnsHowLongASwitchTakesButNotFromAMergeThatWaited() {
    double first = estimateOf("waited", "ALTER TABLE t ADD a int").expectedSeconds();
    catalog.merge("waited", true);
    catalog.clockError = Duration.ofMinutes(1);
    catalog.merge("waited", false);
    assertThat(estimateOf("slow", "ALTER TABLE t ADD b int").expectedSeconds()).isEqualTo(first);

    catalog.merge("slow", true);
    catalog.clockError = catalog.clockError.plusSeconds(1);
    catalog.merge("slow", false);

    assertThat(estimateOf("next", "ALTER TABLE t ADD c int").expectedSeconds()).isGreaterThan(1);
  }

  private MergeStatus.Estimate estimateOf(String branch, String edit) {
    catalog.approved(branch, edit);
    return admin.mergeStatus(branch).estimate();
  }

  @Test
  void productionMergesWhileTheBranchClusterIsDown() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.network.lose((_, to) -> to.name().startsWith("BRANCH_SHARD"));
    admin.applyMerge("b", false);
    catalog.await(() -> admin.mergeStatus("b").state() == State.MERGED);
    catalog.ddl("production", "CREATE TABLE u (id int PRIMARY KEY)");
    assertThat(admin.mergeStatus("b").settled()).isFalse();

    catalog.network.lose((_, _) -> false);
    catalog.settle("b");
    assertThat(catalog.columns("b")).containsExactly("id", "v", "a");
  }
}
