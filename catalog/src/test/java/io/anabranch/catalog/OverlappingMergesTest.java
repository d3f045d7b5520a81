package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem.Kind;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.control.DdlRequests;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Merges and DDL that overlap in time. The fake shards note any two that should not. */
class OverlappingMergesTest extends CatalogFixture {

  @Test
  void aPostponedMergeHoldsOnlyItsOwnTablesAndNames() {
    create("u", "w");
    catalog.approved("held", "ALTER TABLE t ADD a int; CREATE TABLE fresh (id int PRIMARY KEY)");
    catalog.approved("both", "ALTER TABLE t ADD b int; ALTER TABLE u ADD b int");
    catalog.approved("after", "ALTER TABLE u ADD c int");
    catalog.approved("name", "CREATE INDEX fresh ON w (id)");
    catalog.approved("free", "CREATE TABLE other (id int PRIMARY KEY)");
    catalog.merge("held", true);

    assertThat(admin.applyMerge("both", false).waitingFor()).containsExactly("held");
    assertThat(admin.applyMerge("after", false).waitingFor()).containsExactly("both");
    assertThat(admin.applyMerge("name", false).waitingFor()).containsExactly("held");
    assertThat(catalog.merge("free", false).state()).isEqualTo(State.MERGED);
    create("direct");
    assertSqlError(SqlState.OBJECT_IN_USE, "merge of branch held", () -> create("fresh"));

    admin.swapMerge("held");
    assertThat(catalog.settle("after").state()).isEqualTo(State.MERGED);
    assertThat(catalog.settle("name").problem().conflicts()).hasSize(1);
    // Later merges took their tables, so the catalog would finish these at any moment.
    admin.await(admin.finishMerge("held"), _ -> {});
    admin.await(admin.finishMerge("both"), _ -> {});
    assertThat(catalog.columns("production")).containsExactly("id", "v", "a", "b");
    catalog.settle("held");
    assertThat(admin.schema("held").sql()).contains("other", "direct", "fresh");
  }

  @Test
  void aMergeHoldsATableWhoseEditsProductionHasAlready() {
    create("u");
    catalog.approved("first", "ALTER TABLE u ADD a int");
    catalog.approved("second", "ALTER TABLE u ADD a int; ALTER TABLE t ADD a int");
    catalog.merge("first", false);
    catalog.approved("undo", "ALTER TABLE u DROP a");
    catalog.merge("second", true);

    assertThat(admin.applyMerge("undo", false).waitingFor()).containsExactly("second");
    admin.swapMerge("second");
    assertThat(catalog.settle("undo").state()).isEqualTo(State.MERGED);
  }

  @Test
  void ddlWaitsForAWorkingMergeOfItsNameAndRunsOnWhatThatLeaves() {
    catalog.approved("b", "CREATE TABLE fresh (id int PRIMARY KEY)");
    catalog.production.building = true;
    admin.applyMerge("b", false);
    catalog.await(() -> admin.mergeStatus("b").state() == State.BUILDING);
    DdlRequests.RunDdl ddl =
        catalog.request("production", "admin", "CREATE TABLE fresh (id int PRIMARY KEY)");
    assertThat(catalog.send(catalog.productionGateway, ddl).finished()).isFalse();

    catalog.production.building = false;
    assertSqlError(
        SqlState.DUPLICATE_TABLE, "fresh", () -> catalog.finish(catalog.productionGateway, ddl));
  }

  @Test
  void ddlThatOnlyWaitsOutlastsAnyNumberOfLeaders() {
    catalog.approved("b", "CREATE TABLE fresh (id int PRIMARY KEY)");
    catalog.production.building = true;
    admin.applyMerge("b", false);
    catalog.await(() -> admin.mergeStatus("b").state() == State.BUILDING);
    DdlRequests.RunDdl ddl =
        catalog.request(
            "production", "admin", "CREATE TABLE IF NOT EXISTS fresh (id int PRIMARY KEY)");
    for (int leader = 0; leader < 6; leader++) {
      assertThat(catalog.send(catalog.productionGateway, ddl).finished()).isFalse();
      catalog.restartAll();
    }

    catalog.production.building = false;
    assertThat(catalog.finish(catalog.productionGateway, ddl).finished()).isTrue();
  }

  @Test
  void manyMergesSwapOneAtATimeThroughAbortsAndARestart() {
    List<String> names = IntStream.range(0, 8).mapToObj(i -> "m" + i).toList();
    names.forEach(this::create);
    names.forEach(name -> catalog.approved(name, "ALTER TABLE " + name + " ADD a int"));
    long version = admin.schema("production").version();
    catalog.production.armsToRefuse.set(20);

    names.forEach(name -> admin.applyMerge(name, false));
    catalog.restartAll();

    names.forEach(name -> assertThat(catalog.settle(name).state()).isEqualTo(State.MERGED));
    assertThat(admin.schema("production").version()).isEqualTo(version + names.size());
    assertThat(catalog.columns("production")).containsExactly("id", "v");
  }

  @Test
  void aPauseOutlivesARestartAndKeepsThePostponement() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    assertProblem(Kind.REFUSED, "has not been applied", () -> admin.pauseMerge("b"));
    catalog.production.building = true;
    admin.applyMerge("b", true);
    catalog.await(() -> admin.mergeStatus("b").state() == State.BUILDING);

    assertThat(admin.pauseMerge("b").state()).isEqualTo(State.PAUSED);
    catalog.await(() -> catalog.production.pausedShards() == FakeShards.COUNT);
    catalog.production.building = false;
    catalog.restartAll();
    create("meanwhile");
    assertThat(admin.pauseMerge("b").state()).isEqualTo(State.PAUSED);
    assertThat(admin.mergeStatus("b").settled()).isFalse();
    assertThat(catalog.production.pausedShards()).isEqualTo(FakeShards.COUNT);

    admin.resumeMerge("b");
    assertThat(catalog.settle("b").state()).isEqualTo(State.READY);
    admin.pauseMerge("b");
    admin.swapMerge("b");
    assertThat(catalog.settle("b").state()).isEqualTo(State.MERGED);
    assertThat(admin.resumeMerge("b").state()).isEqualTo(State.MERGED);
    assertProblem(Kind.REFUSED, "nothing to pause", () -> admin.pauseMerge("b"));
  }

  @Test
  void aPausedMergeIsCancelledWithNothingLeft() {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    catalog.merge("b", true);
    admin.pauseMerge("b");
    admin.cancelMerge("b");

    assertThat(catalog.settle("b").state()).isEqualTo(State.CANCELLED);
    assertThat(catalog.production.hasShadows()).isFalse();
  }

  private void create(String... tables) {
    for (String table : tables) {
      catalog.ddl("production", "CREATE TABLE " + table + " (id int PRIMARY KEY)");
    }
  }
}
