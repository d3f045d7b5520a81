package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large merges are built during their review. The fake shards note any switches that overlap. */
class HeadStartTest extends CatalogFixture {
  @BeforeEach
  void grow() {
    catalog.ddl("production", "CREATE TABLE u (id bigint PRIMARY KEY, v text)");
    catalog.production.rowsPerTable = 1_000_000;
  }

  @Test
  void anAppliedMergeSwapsWhatWasBuiltEvenAfterARestartAndCanBeReverted() {
    requestAndAwaitBuild(
        "b", "ALTER TABLE t DROP v, ADD n bigint GENERATED ALWAYS AS (id / 5) STORED");
    assertThat(admin.mergeStatus("b").state()).isEqualTo(State.REQUESTED);
    long switches = catalog.production.switchCount();
    catalog.restartAll();

    admin.approveMerge("b", null);
    assertThat(catalog.columns("production")).containsExactly("id", "v");
    assertThat(catalog.merge("b", false).state()).isEqualTo(State.MERGED);
    assertThat(catalog.production.switchCount()).isEqualTo(switches);
    assertThat(admin.schema("production").sql()).contains("n bigint").containsOnlyOnce("v text");

    requestAndAwaitBuild("next", "CREATE INDEX ON t (n)");
    admin.await(admin.revertMerge("b", new Messages.Revert(null, false, null)), _ -> {});
    assertThat(catalog.columns("production")).containsExactly("id", "v");
  }

  @Test
  void itGivesWayToAnotherMergeAndToDdlAndThenStartsAgain() {
    requestAndAwaitBuild("slow", "CREATE INDEX wanted ON t (v)");
    catalog.approved("quick", "ALTER TABLE t ADD a int");
    assertThat(catalog.merge("quick", false).state()).isEqualTo(State.MERGED);
    awaitBuild("slow");

    catalog.ddl("production", "CREATE TABLE wanted (id int PRIMARY KEY)");
    assertThat(catalog.production.hasShadows()).isFalse();
    assertThat(admin.mergeStatus("slow").state()).isEqualTo(State.REQUESTED);
  }

  @Test
  void anEditACancelOrADropDiscardsIt() {
    requestAndAwaitBuild("b", "CREATE INDEX ON t (v)");
    for (Runnable end :
        List.<Runnable>of(
            () -> catalog.ddl("b", "ALTER TABLE t ADD a int"),
            () -> admin.cancelMerge("b"),
            () -> admin.dropBranch("b"))) {
      admin.requestMerge("b");
      awaitBuild("b");
      end.run();
      catalog.await(() -> !catalog.production.hasShadows());
    }
  }

  @Test
  void aCostlyExpressionReachesProductionOnlyOnceItIsApproved() {
    assertWaitsForApproval("CREATE INDEX ON t (md5(repeat(v, 100000)))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(CASE WHEN id > 0 THEN '1e99999' END)::numeric > 0",
        "(CASE WHEN id > 0 THEN '[1e99999]' END)::jsonb::text <> v",
        "(CASE WHEN id > 0 THEN 1e9999 END)::text <> v",
        "v::char(1000000)[] <> '{}'"
      })
  void soDoesAShortTextThatStandsForALongValue(String condition) {
    assertWaitsForApproval("ALTER TABLE t ADD CHECK (" + condition + ")");
  }

  @Test
  void soDoesAColumnThatIsReadManyTimes() {
    assertWaitsForApproval("ALTER TABLE t ADD CHECK (lower(v) IN (v" + ", v".repeat(999) + "))");
  }

  @Test
  void itPausesWhileARevertBuilds() {
    catalog.approved("bad", "ALTER TABLE t ADD a int");
    catalog.merge("bad", false);
    requestAndAwaitBuild("other", "CREATE INDEX ON u (v)");

    catalog.production.building = true;
    var revert = admin.revertMerge("bad", new Messages.Revert(null, false, null));
    catalog.await(() -> catalog.production.pausedShards() > 0);
    catalog.production.building = false;
    admin.await(revert, _ -> {});
    catalog.await(() -> catalog.production.pausedShards() == 0);
  }

  private void assertWaitsForApproval(String ddl) {
    request("costly", ddl);
    requestAndAwaitBuild("cheap", "CREATE INDEX ON u (lower(v))");
    assertThat(admin.mergeStatus("costly").buildingAhead()).isFalse();

    admin.approveMerge("costly", null);
    awaitBuild("costly");
  }

  private void request(String name, String ddl) {
    catalog.createBranch(admin, name);
    catalog.ddl(name, ddl);
    admin.requestMerge(name);
  }

  private void requestAndAwaitBuild(String name, String ddl) {
    request(name, ddl);
    awaitBuild(name);
  }

  private void awaitBuild(String name) {
    catalog.await(() -> admin.mergeStatus(name).buildingAhead() && catalog.production.hasShadows());
  }
}
