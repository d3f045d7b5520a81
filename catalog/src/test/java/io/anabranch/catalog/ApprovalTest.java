package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ApiClient;
import io.anabranch.api.AuditLog;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An approval covers what was shown, and nothing more. */
class ApprovalTest extends CatalogFixture {
  @Test
  void aRevisionDoesNotPassForOneOfALaterBranchOfThatName() {
    requested("b", "ALTER TABLE t ADD a int");
    long read = admin.diff("b").revision();
    admin.await(admin.dropBranch("b"), _ -> {});
    requested("b", "ALTER TABLE t DROP v");

    assertProblem(Kind.REFUSED, "since the diff that you saw", () -> admin.approveMerge("b", read));
    assertThat(admin.approveMerge("b", admin.diff("b").revision()).state())
        .isEqualTo(State.APPROVED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t DROP v                            | ALTER TABLE t ADD a int
          ALTER TABLE t ALTER v SET NOT NULL              | ALTER TABLE t ALTER v SET DEFAULT 'x'
          ALTER TABLE t ALTER v TYPE text USING lower(v)  | ALTER TABLE t RENAME v TO w
          DROP TABLE t                                    | CREATE TABLE u (id int PRIMARY KEY)
          CREATE TYPE mood AS ENUM ('sad')                | ALTER TYPE mood ADD VALUE 'glad'
          ALTER TABLE c DROP CONSTRAINT k                 | ALTER TABLE c ADD a int
          ALTER TABLE c VALIDATE CONSTRAINT k             | ALTER TABLE c ADD a int
          ALTER TABLE c RENAME CONSTRAINT k TO l          | ALTER TABLE c ADD a int
          ALTER TABLE c ALTER CONSTRAINT k DEFERRABLE     | ALTER TABLE c ADD a int
          ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES c | ALTER TABLE c ADD a int
          ALTER TABLE c ALTER n TYPE whole                | ALTER TABLE c ADD a int
          """)
  void aDiffThatGrowsAfterARevertNeedsANewApproval(String shared, String own) {
    catalog.ddl(
        "production",
        "CREATE DOMAIN whole AS int",
        "CREATE TABLE c (id int PRIMARY KEY, n int)",
        "ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (id) REFERENCES c NOT VALID");
    requested("second", shared + ";" + own);
    merged("first", shared);
    long read = admin.diff("second").revision();
    admin.approveMerge("second", read);
    admin.await(admin.revertMerge("first", Messages.Revert.PLAIN), _ -> {});

    assertProblem(Kind.REFUSED, "Its diff has grown", () -> admin.applyMerge("second", false));
    assertProblem(Kind.REFUSED, "Its diff has grown", () -> admin.approveMerge("second", read));
    assertProblem(Kind.REFUSED, "Its diff has grown", () -> admin.approveMerge("second", null));
    MergeStatus shown = admin.mergeStatus("second");
    assertThat(shown.state()).isEqualTo(State.REQUESTED);
    assertThat(shown.changes()).isEqualTo(admin.diff("second").changes());

    admin.approveMerge("second", shown.revision());
    assertThat(catalog.merge("second", false).state()).isEqualTo(State.MERGED);
  }

  @Test
  void aDiffThatGrowsInTheQueueIsRefusedAtItsTurn() {
    catalog.createBranch(admin, "second");
    catalog.ddl("second", "ALTER TABLE t DROP v, ADD a int");
    merged("first", "ALTER TABLE t DROP v");
    admin.requestMerge("second");
    admin.approveMerge("second", null);
    catalog.production.building = true;
    var revert = admin.revertMerge("first", Messages.Revert.PLAIN);
    catalog.await(catalog.production::hasShadows);
    assertThat(admin.applyMerge("second", false).state()).isEqualTo(State.QUEUED);
    catalog.production.building = false;
    admin.await(revert, _ -> {});

    assertThat(catalog.settle("second").problem().message()).contains("DROP COLUMN v");
    assertThat(admin.schema("production").sql()).contains("v text");
  }

  @Test
  void anApprovalOutlivesRenamesWideningsAndSharedEdits() {
    catalog.ddl("production", "CREATE TABLE u (id int PRIMARY KEY, n int, m int)");
    catalog.approved(
        "mine",
        "ALTER TABLE u ADD a int, ALTER m TYPE int USING m + n, ALTER n SET DEFAULT 1; CREATE INDEX ON u (n, a)");
    merged(
        "theirs",
        "ALTER TABLE u ADD a int, ALTER n TYPE bigint; ALTER TABLE u RENAME n TO k; ALTER TABLE u RENAME TO w");

    assertThat(catalog.merge("mine", false).state()).isEqualTo(State.MERGED);
  }

  @Test
  void aMergeDestroysKeptValuesOnlyIfItsApproverWasTold() {
    catalog.approved("index", "CREATE INDEX ON t (id)");
    catalog.approved("drop", "ALTER TABLE t DROP v");
    catalog.approved("told", "ALTER TABLE t ADD a int");
    assertThat(admin.mergeStatus("told").warnings()).anyMatch(line -> line.contains("of drop"));
    catalog.merge("drop", false);

    assertProblem(Kind.REFUSED, "revert the merge of drop", () -> admin.applyMerge("index", false));
    assertThat(admin.mergeStatus("index").warnings())
        .anyMatch(line -> line.contains("ends the chance to revert the merge of drop"));
    assertThat(admin.diff("index").warnings()).isEqualTo(admin.mergeStatus("index").warnings());
    assertThat(admin.requestMerge("index").state()).isEqualTo(State.REQUESTED);
    assertThat(catalog.merge("told", false).state()).isEqualTo(State.MERGED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE SEQUENCE fresh | ALTER SEQUENCE fresh RESTART WITH 9                              | true
          CREATE DOMAIN e AS int | DROP DOMAIN e                                                   | true
          ALTER TABLE c DROP CONSTRAINT k | DROP TABLE parent                                                | true
          ALTER TABLE c DROP n  | DROP SEQUENCE s                                                  | true
          DROP TABLE c          | DROP DOMAIN whole                                                | true
          DROP TABLE c          | ALTER TABLE parent ADD a int                                     | false
          CREATE SEQUENCE fresh | CREATE TABLE u (id bigint PRIMARY KEY DEFAULT nextval('fresh'))  | false
          """)
  void aChangeOfWhatARevertNeedsIsToldOf(String edit, String later, boolean ends) {
    finishUpgrade();
    catalog.ddl(
        "production",
        "CREATE DOMAIN whole AS int",
        "CREATE SEQUENCE s",
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "CREATE TABLE c (id int PRIMARY KEY CONSTRAINT k REFERENCES parent, n bigint DEFAULT nextval('s'), d whole)");
    merged("drop", "ALTER TABLE t DROP v; " + edit);
    requested("later", later);
    assertThat(admin.diff("later").warnings())
        .filteredOn(line -> line.contains("ends the chance to revert the merge of drop"))
        .hasSize(ends ? 1 : 0);

    admin.approveMerge("later", null);
    admin.applyMerge("later", false);
    admin.awaitMerge("later", _ -> {});
    assertThat(admin.mergeStatus("drop").revertibleUntil() == null).isEqualTo(ends);
  }

  @Test
  void aChangeOfAnEnumThatARevertNeedsCountsAsEndingIt() {
    catalog.ddl(
        "production",
        "CREATE TYPE mood AS ENUM ('sad')",
        "CREATE TABLE u (id int PRIMARY KEY, m mood)");
    catalog.approved("value", "ALTER TYPE mood ADD VALUE 'glad'");
    merged("drop", "DROP TABLE u");

    assertProblem(Kind.REFUSED, "revert the merge of drop", () -> admin.applyMerge("value", false));
    assertThat(admin.diff("value").warnings()).anyMatch(line -> line.contains("ends the chance"));
  }

  @Test
  void aWaiverThatIsAddedLaterNeedsANewApprovalAndIsAudited() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    assertThat(admin.requestMerge("b").state()).isEqualTo(State.APPROVED);

    assertThat(admin.requestMerge("b", new Messages.RequestMerge(true, false)).state())
        .isEqualTo(State.REQUESTED);
    AuditLog.Entry last = admin.audit().entries().getFirst();
    assertThat(last.action()).isEqualTo("merge.request");
    assertThat(last.detail()).contains("without_rows");
  }

  @Test
  void aRevisionDoesNotCoverAWaiverThatCameAfterIt() {
    merged("first", "ALTER TABLE t ALTER v TYPE text USING v || '!'");
    requested("b", "ALTER TABLE t ADD a int");
    long read = admin.diff("b").revision();
    long waived = admin.requestMerge("b", new Messages.RequestMerge(true, false)).revision();

    assertProblem(Kind.REFUSED, "since the diff that you saw", () -> admin.approveMerge("b", read));
    assertThat(admin.diff("b").revision()).isEqualTo(waived);
    assertThat(admin.approveMerge("b", waived).state()).isEqualTo(State.APPROVED);

    catalog.createBranch(admin, "again");
    catalog.ddl("again", "ALTER TABLE t ALTER v TYPE text USING v || '!'");
    List<String> warned =
        admin.requestMerge("again", new Messages.RequestMerge(false, true)).warnings();
    assertThat(admin.diff("again").warnings()).isNotEmpty().isEqualTo(warned);
  }

  @Test
  void whoeverSetsACheckAsideCannotApproveTheMerge() {
    ApiClient lead = catalog.user("lead", Role.DEVELOPER, Role.APPROVER);
    requested("b", "ALTER TABLE t ADD a int");
    assertThat(lead.requestMerge("b").authors()).doesNotContain("lead");
    lead.requestMerge("b", new Messages.RequestMerge(true, false));
    admin.requestMerge("b");

    assertProblem(Kind.FORBIDDEN, "cannot approve", () -> lead.approveMerge("b", null));
  }

  private void requested(String branch, String ddl) {
    catalog.createBranch(admin, branch);
    catalog.ddl(branch, ddl.split(";"));
    admin.requestMerge(branch);
  }

  private void merged(String branch, String ddl) {
    catalog.approved(branch, ddl);
    assertThat(catalog.merge(branch, false).state()).isEqualTo(State.MERGED);
  }
}
