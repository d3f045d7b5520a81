package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.BranchList;
import io.anabranch.api.BranchState;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.HealthRequests;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One part of a cluster has lost its disks or its machine, and the others have not. */
class RestoreTest extends CatalogFixture {
  @Test
  void aCatalogThatIsOlderThanProductionChangesNothing() {
    catalog.restartAllEmpty();
    assertSqlError(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "older than production",
        () -> catalog.ddl("production", "CREATE TABLE t (id int PRIMARY KEY)"));
    assertProblem(
        Kind.REFUSED, "older than production", () -> admin.addUser("ana", List.of(Role.DEVELOPER)));
    assertThat(admin.url("production").url()).startsWith("postgresql://admin:");
  }

  @Test
  void anOlderCatalogChangesNothingWhileProductionIsDownEither() {
    catalog.network.lose((_, to) -> to.name().startsWith(NodeKind.PRODUCTION_SHARD.toString()));
    catalog.restartAllEmpty();
    catalog
        .scheduler
        .after(Duration.ofSeconds(4))
        .thenRun(() -> catalog.network.lose((_, _) -> false));
    assertProblem(
        Kind.REFUSED, "older than production", () -> admin.addUser("ana", List.of(Role.DEVELOPER)));
  }

  @Test
  void aBranchWhoseEditTheCatalogHasForgottenCanOnlyBeDropped() {
    catalog.approved("other", "ALTER TABLE t ADD COLUMN o int");
    catalog.approved("b", "ALTER TABLE t ADD COLUMN first int");
    Runnable restore = catalog.backUp();
    catalog.ddl("b", "ALTER TABLE t ADD COLUMN second int");
    restore.run();

    String words = "older than the schema of branch b";
    assertProblem(Kind.REFUSED, words, () -> admin.applyMerge("b", false));
    assertProblem(Kind.REFUSED, words, () -> admin.requestMerge("b"));
    assertProblem(Kind.REFUSED, words, () -> admin.diff("b"));
    assertThat(admin.branchStatus("b").problem()).contains(words);
    assertSqlError(
        SqlState.OBJECT_IN_USE,
        words,
        () -> catalog.ddl("b", "ALTER TABLE t ADD COLUMN third int"));
    admin.await(admin.dropBranch("b"), _ -> {});
    assertThat(catalog.merge("other", false).state()).isEqualTo(MergeStatus.State.MERGED);
  }

  @Test
  void aNewBranchIsNotTakenForOneThatTheCatalogHasForgotten() {
    Runnable restore = catalog.backUp();
    catalog.createBranch(admin, "old");
    DatabaseId old = catalog.branches.branches().iterator().next();
    catalog.network.lose((_, to) -> to.name().startsWith(NodeKind.BRANCH_SHARD.toString()));
    restore.run();

    catalog
        .scheduler
        .after(Duration.ofSeconds(3))
        .thenRun(() -> catalog.network.lose((_, _) -> false));
    catalog.createBranch(admin, "new");
    admin.await(admin.dropBranch("new"), _ -> {});

    assertThat(catalog.branches.branches()).containsExactly(old);
    assertThat(admin.branchStatus("old").problem()).contains("branch drop old");
  }

  @Test
  void aCatalogOfAnotherHistoryChangesNothingThoughItsCountersAreLevel() {
    Runnable firstCatalog = catalog.backUp();
    Runnable firstShards = catalog.production.backUpSchemas();
    catalog.ddl("production", "CREATE TABLE one (id int PRIMARY KEY)");
    Runnable shardsWithOne = catalog.production.backUpSchemas();
    firstShards.run();
    firstCatalog.run();
    catalog.ddl("production", "CREATE TABLE other (id int PRIMARY KEY)");
    Runnable shardsWithOther = catalog.production.backUpSchemas();

    shardsWithOne.run();

    catalog.await(() -> catalog.problem().isPresent());
    assertSqlError(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "older than production",
        () -> catalog.ddl("production", "CREATE TABLE one (id int PRIMARY KEY)"));
    shardsWithOther.run();
    catalog.ddl("production", "CREATE TABLE one (id int PRIMARY KEY)");
  }

  /** Makes the cluster forget that it added bob, and returns what puts shards with him back. */
  private Runnable forgetBob() {
    finishUpgrade();
    admin.addUser("ana", List.of(Role.APPLICATION));
    Runnable firstCatalog = catalog.backUp();
    Runnable firstShards = catalog.production.backUpUsers();
    admin.addUser("bob", List.of(Role.APPLICATION));
    Runnable shardsWithBob = catalog.production.backUpUsers();
    firstCatalog.run();
    firstShards.run();
    catalog.ddl("production", "CREATE TABLE u (id int PRIMARY KEY)");
    return shardsWithBob;
  }

  @Test
  void usersOfAnotherHistoryOutlastARepeatedPost() {
    Runnable shardsWithBob = forgetBob();
    catalog.network.lose((_, to) -> to.name().startsWith(NodeKind.PRODUCTION_SHARD.toString()));
    admin.removeUser("ana");
    shardsWithBob.run();
    assertThat(catalog.production.users().find("bob")).isPresent();

    int posts = catalog.production.postsOfUsers.get();
    catalog.network.lose((_, _) -> false);
    catalog.await(() -> catalog.production.postsOfUsers.get() > posts);

    assertThat(catalog.production.users().find("bob")).isPresent();
    catalog.await(() ->
        catalog.problem().filter(problem -> problem.contains("changes of users")).isPresent());
  }

  @Test
  void usersOfAnotherHistoryAreNoticedThoughAsManyChangesWereMade() {
    Runnable shardsWithBob = forgetBob();
    admin.removeUser("ana");

    shardsWithBob.run();

    catalog.await(() ->
        catalog.problem().filter(problem -> problem.contains("changes of users")).isPresent());
  }

  @Test
  void aBranchWithAnEditOfAnotherHistoryIsNotMerged() {
    catalog.createBranch(admin, "b");
    Runnable firstCatalog = catalog.backUp();
    Runnable firstShards = catalog.branches.backUpSchemas();
    catalog.ddl("b", "ALTER TABLE t ADD COLUMN one int");
    Runnable shardsWithOne = catalog.branches.backUpSchemas();
    firstShards.run();
    firstCatalog.run();
    catalog.ddl("b", "ALTER TABLE t ADD COLUMN other int");

    shardsWithOne.run();

    catalog.await(
        () -> String.valueOf(admin.branchStatus("b").problem()).contains("branch drop b"));
    assertProblem(Kind.REFUSED, "older than the schema of branch b", () -> admin.requestMerge("b"));
  }

  @Test
  void aResumeThatTheCatalogHasForgottenIsLearnedFromTheShards() {
    catalog.createBranch(admin, "b");
    admin.await(admin.pauseBranch("b"), _ -> {});
    Runnable restore = catalog.backUp();
    admin.await(admin.resumeBranch("b"), _ -> {});
    restore.run();
    catalog.await(() -> admin.branchStatus("b").state() == BranchState.LIVE);
  }

  @Test
  void aPauseThatAShardHasLostIsReportedAndCanBeMadeAgain() {
    catalog.createBranch(admin, "b");
    admin.await(admin.pauseBranch("b"), _ -> {});
    assertThat(admin.branchStatus("b").problem()).isNull();
    catalog.branches.losePauses(1);
    assertThat(admin.branchStatus("b").problem()).contains("has lost the pause");

    admin.await(admin.pauseBranch("b"), _ -> {});
    assertThat(admin.branchStatus("b").problem()).isNull();
    assertThat(admin.branchStatus("b").state()).isEqualTo(BranchState.PAUSED);
  }

  @Test
  void aBranchThatOnlyItsShardsKnowIsListedSoThatItCanBeDropped() {
    Runnable restore = catalog.backUp();
    catalog.createBranch(admin, "later");
    restore.run();

    catalog.await(() -> !admin.branches().branches().isEmpty());
    assertThat(admin.branchStatus("later").problem()).contains("branch drop later");
    admin.await(admin.dropBranch("later"), _ -> {});
    assertThat(catalog.branches.branches()).isEmpty();
    assertThat(catalog.branches.hasMirror()).isFalse();
  }

  @Test
  void aDroppedBranchThatItsShardsHaveAgainIsListedSoThatItCanBeDropped() {
    catalog.createBranch(admin, "gone");
    Runnable restore = catalog.branches.backUpBranches();
    admin.await(admin.dropBranch("gone"), _ -> {});
    restore.run();

    catalog.await(() -> !admin.branches().branches().isEmpty());
    admin.await(admin.dropBranch("gone"), _ -> {});
    assertThat(catalog.branches.branches()).isEmpty();
  }

  @Test
  void theShardsLearnTheNameOfAReturnedBranchWhoseOwnIsTaken() {
    catalog.createBranch(admin, "x");
    DatabaseId first = catalog.branches.branches().iterator().next();
    Runnable restore = catalog.branches.backUpBranches();
    admin.await(admin.dropBranch("x"), _ -> {});
    catalog.createBranch(admin, "x");
    DatabaseId second = catalog.branches.branches().iterator().next();
    restore.run();

    String name = "forgotten-" + first.value();
    catalog.await(() -> admin.branches().branches().size() == 2);
    assertThat(admin.branchStatus(name).problem()).contains("branch drop " + name);
    assertThat(catalog.branches.names(first)).containsExactly(name);
    assertThat(catalog.branches.names(second)).containsExactly("x");

    catalog.branches.setName(1, first, "x");
    catalog.await(() -> catalog.branches.names(first).equals(Set.of(name)));
  }

  @Test
  void aBranchThatTheCatalogKnowsAgainGetsItsNameBack() {
    catalog.createBranch(admin, "x");
    DatabaseId id = catalog.branches.branches().iterator().next();
    catalog.branches.setName(1, id, "forgotten-" + id.value());
    catalog.await(() -> catalog.branches.names(id).equals(Set.of("x")));
  }

  @Test
  void noBranchStartsFromAShardThatIsBehind() {
    catalog.production.replaceSchema(1, Schema.EMPTY);
    assertProblem(Kind.REFUSED, "older than the catalog", () -> catalog.createBranch(admin, "b"));
    catalog.await(() -> catalog.branches.branches().isEmpty());
  }

  @Test
  void theBranchClusterTakesTheUsersOfACatalogThatWasPutBackWithProduction() {
    admin.addUser("ana", List.of(Role.DEVELOPER));
    Runnable restoreProduction = catalog.production.backUpUsers();
    Runnable restore = catalog.backUp();
    admin.addUser("bob", List.of(Role.DEVELOPER));
    catalog.network.lose((_, to) -> to.name().startsWith(NodeKind.PRODUCTION_SHARD.toString()));
    restore.run();
    restoreProduction.run();
    catalog.network.lose((_, _) -> false);

    admin.removeUser("ana");
    catalog.await(() -> catalog.branches.users().find("ana").isEmpty());
    assertThat(catalog.branches.users().find("bob")).isEmpty();
  }

  @Test
  void shardsThatHaveLostTheRemovalOfAUserAreToldAgainWithinSeconds() {
    admin.addUser("ana", List.of(Role.APPLICATION));
    Runnable restore = catalog.production.backUpUsers();
    admin.removeUser("ana");
    catalog.scheduler.sleep(Duration.ofMillis(500));
    restore.run();

    long start = catalog.scheduler.nanos();
    catalog.await(() -> catalog.production.users().find("ana").isEmpty());
    assertThat(Duration.ofNanos(catalog.scheduler.nanos() - start))
        .isLessThan(Duration.ofSeconds(20));
  }

  @Test
  void productionThatIsOlderThanTheCatalogIsReportedUntilItIsBack() {
    Schema latest = catalog.production.replaceSchema(1, Schema.EMPTY);
    catalog.await(() -> catalog.problem().isPresent());
    assertSqlError(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "production is older than the catalog",
        () -> catalog.ddl("production", "CREATE TABLE u (id int PRIMARY KEY)"));
    admin.addUser("ana", List.of(Role.DEVELOPER));

    catalog.production.replaceSchema(1, latest);
    catalog.ddl("production", "CREATE TABLE u (id int PRIMARY KEY)");
    assertThat(catalog.problem()).isEmpty();
  }

  @Test
  void aBranchThatItsShardsHaveLostIsReportedAndCanStillBeMerged() {
    catalog.approved("b", "ALTER TABLE t ADD COLUMN n int");
    catalog.branches.loseBranches();
    BranchList.Entry listed = admin.branches().branches().getFirst();
    assertThat(listed.problem()).contains("lost");
    assertThat(listed.lagMs()).isNull();
    assertThat(admin.branchStatus("b").problem()).contains("lost");
    assertProblem(Kind.FAILED, "lost", () -> admin.await(admin.pauseBranch("b"), _ -> {}));
    assertThat(catalog.merge("b", false).state()).isEqualTo(MergeStatus.State.MERGED);
    assertThat(catalog.columns("production")).contains("n");
  }

  @Test
  void aBranchWhoseEditItsShardHasLostIsReported() {
    catalog.approved("b", "ALTER TABLE t ADD COLUMN n int");
    assertThat(admin.branchStatus("b").problem()).isNull();
    catalog.branches.loseEdits(1);
    assertThat(admin.branchStatus("b").problem()).contains("has lost changes of the schema");
    assertThat(admin.branches().branches().getFirst().problem()).contains("has lost changes");
  }

  @Test
  void aUrlNamesTheAddressThatTheGatewayGives() {
    try (var _ =
        catalog.productionGateway.serve(
            Topology.NODE_GROUP,
            HealthRequests.ReadSqlAddress.class,
            Set.of(NodeKind.CATALOG),
            (_, _) ->
                CompletableFuture.completedFuture(new HealthRequests.SqlAddress("new:5", true)))) {
      assertThat(admin.url("production").url()).endsWith("@new:5/production?sslmode=verify-full");
    }
  }
}
