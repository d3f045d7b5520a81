package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.AuditLog;
import io.anabranch.api.MergeHistory;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void theMirrorGoesWithItsLastBranchThoughARevertCouldChangeKeys() {
    merge("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, v)", null);
    admin.await(admin.dropBranch("b"), _ -> {});
    assertThat(catalog.branches.hasMirror()).isFalse();
  }

  @Test
  void neitherAMergeNorARevertEndsACounterBelowItsValues() {
    catalog.ddl(
        "production", "CREATE SEQUENCE s", "CREATE TABLE u (id int PRIMARY KEY, n smallserial)");
    catalog.createBranch(admin, "low");
    catalog.ddl("low", "ALTER SEQUENCE s MAXVALUE 1000");
    assertProblem(Kind.REFUSED, "would end at 1000", () -> admin.requestMerge("low"));
    merge("wide", "ALTER TABLE u ALTER n TYPE bigint", null);
    assertProblem(Kind.REFUSED, "would end at 32767", () -> revert("wide"));
  }

  @Test
  void noIdentityIsAddedToAColumnWhoseCountHasPassedItsType() {
    catalog.production.rowsPerTable = 0;
    String add = "ALTER TABLE u ALTER n TYPE smallint, ALTER n ADD GENERATED ALWAYS AS IDENTITY";
    catalog.ddl(
        "production",
        "CREATE TABLE u (id int PRIMARY KEY, n bigint GENERATED ALWAYS AS IDENTITY)",
        "ALTER TABLE u ALTER n DROP IDENTITY");
    assertThatThrownBy(() -> catalog.ddl("production", add)).hasMessageContaining("would end at");
    approve("b", add);
    admin.applyMerge("b", false, null);
    assertThat(admin.awaitMerge("b", _ -> {}).problem().message()).contains("would end at");
  }

  @Test
  void aViewKeepsItsMeaningThroughMergesAndReverts() {
    approve("b", "ALTER TABLE t ALTER v TYPE text USING lower(v)");
    catalog.ddl("production", "CREATE VIEW w AS SELECT id FROM t WHERE v = 'A'");
    assertThat(admin.diff("b").conflicts())
        .singleElement()
        .asString()
        .contains("would be converted");
    catalog.ddl("production", "DROP VIEW w");
    catalog.merge("b", false);
    catalog.ddl("production", "CREATE VIEW w AS SELECT id FROM t WHERE v = 'a'");
    assertProblem(Kind.REFUSED, "would be converted", () -> revert("b"));
  }

  @Test
  void aRevertMovesNoLaterColumnToAnotherSequence() {
    catalog.ddl("production", "CREATE SEQUENCE s");
    merge("b", "ALTER SEQUENCE s RENAME TO old; CREATE SEQUENCE s", null);
    catalog.ddl("production", "CREATE TABLE u (id bigint PRIMARY KEY DEFAULT nextval('s'))");
    assertProblem(Kind.REFUSED, "whose name another would have", () -> revert("b"));
  }

  @Test
  void whoeverAppliedAMergeMayRevertItWithoutItsBranch() {
    var owner = catalog.user("owner", Role.DEVELOPER);
    catalog.createBranch(owner, "b");
    catalog.ddl("b", "ALTER TABLE t DROP v");
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    owner.applyMerge("b", true);
    owner.awaitMerge("b", _ -> {});
    owner.applyMerge("b", false, Duration.ofHours(1));
    owner.awaitMerge("b", _ -> {});

    owner.await(owner.dropBranch("b"), _ -> {});
    owner.await(owner.revertMerge("b", Messages.Revert.PLAIN), _ -> {});
    assertThat(admin.audit().entries())
        .extracting(entry -> entry.action())
        .contains("merge.keep", "merge.reverted");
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

  @Test
  void anEmptyMergeDoesNotHideTheOneBeforeIt() {
    merge("b", "ALTER TABLE t DROP v", null);
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    assertThat(catalog.merge("b", false).changes()).isEmpty();

    revert("b");
    assertThat(admin.schema("production").sql()).contains("v text");
  }

  @Test
  void onlyItsIdReachesAnEarlierMerge() {
    merge("b", "ALTER TABLE t DROP v", null);
    long first = admin.mergeStatus("b").id();
    catalog.ddl("b", "CREATE TABLE u (id int PRIMARY KEY)");
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    catalog.merge("b", true);
    assertProblem(Kind.REFUSED, "has not ended", () -> revert("b"));
    catalog.merge("b", false);

    revert("b");
    revert("b");
    admin.await(admin.finishMerge("b"), _ -> {});
    assertThat(admin.schema("production").sql()).doesNotContain("v text", "TABLE u");
    assertThat(admin.merges().merges())
        .filteredOn(merge -> merge.revertibleUntil() != null)
        .extracting(MergeHistory.Entry::id)
        .containsExactly(first);

    var byId = new Messages.Revert(null, false, first);
    assertProblem(Kind.NOT_FOUND, "has no merge", () -> admin.revertMerge("other", byId));
    assertThat(admin.await(admin.revertMerge("b", byId), _ -> {}).mergeId()).isEqualTo(first);
    assertThat(admin.schema("production").sql()).contains("v text");
  }

  @Test
  void directDdlWarnsOfTheChanceThatItEnds() {
    merge("b", "ALTER TABLE t DROP v", null);
    catalog.production.rowsPerTable = 0;
    var ddl = catalog.request("production", "admin", "ALTER TABLE t ADD a int");

    assertThat(catalog.finish(catalog.productionGateway, ddl).notices())
        .anyMatch(notice -> notice.message().contains("ends the chance to revert the merge of b"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE t DROP v | ALTER TABLE t ADD v text",
        "DROP TABLE t | CREATE TABLE t (id bigint PRIMARY KEY, v text)"
      })
  void whatARevertBringsBackIsNotWhatABranchAddedInItsPlace(String drop, String add) {
    merge("first", drop, null);
    catalog.createBranch(admin, "second");
    catalog.ddl("second", add);
    revert("first");

    assertThat(admin.diff("second").conflicts())
        .singleElement()
        .satisfies(conflict -> assertThat(conflict.reason()).contains("a revert has brought"));
  }

  @Test
  void aRevertLeavesACommentThatWasWrittenSince() {
    catalog.ddl("production", "COMMENT ON TABLE t IS 'first'");
    merge("b", "COMMENT ON TABLE t IS 'second'; COMMENT ON COLUMN t.v IS 'merged'", null);
    catalog.ddl("production", "COMMENT ON TABLE t IS 'third'");
    revert("b");

    assertThat(admin.schema("production").sql()).contains("third").doesNotContain("merged");
  }

  @Test
  void applyingAgainChangesHowLongAMergeIsKeptOrIsRefused() {
    merge("b", "ALTER TABLE t DROP v", null);
    Instant first = Instant.parse(admin.mergeStatus("b").revertibleUntil());

    assertThat(
            Instant.parse(admin.applyMerge("b", false, Duration.ofMinutes(90)).revertibleUntil()))
        .isEqualTo(first.plus(Duration.ofHours(1)));
    admin.await(admin.finishMerge("b"), _ -> {});
    assertProblem(Kind.REFUSED, "too late", () -> admin.applyMerge("b", false, Duration.ofDays(7)));
  }

  @Test
  void onlyARevertThatHappensIsAudited() {
    merge("b", "ALTER TABLE t DROP v", null);
    catalog.production.hasMisfit = true;
    assertProblem(Kind.REFUSED, "blocked", () -> revert("b"));
    assertThat(admin.audit().entries()).noneMatch(entry -> entry.action().contains("revert"));

    catalog.production.hasMisfit = false;
    revert("b");
    assertThat(admin.audit().entries())
        .extracting(AuditLog.Entry::action)
        .containsOnlyOnce("merge.revert");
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
