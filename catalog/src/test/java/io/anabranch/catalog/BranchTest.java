package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.BranchList;
import io.anabranch.api.BranchState;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem.Kind;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.protocol.control.DdlRequests;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The life of a branch, and DDL on it and on production. */
class BranchTest extends CatalogFixture {
  @Test
  void voidCutsAreMadeAgainAndTheMirrorGoesWithTheLastBranch() {
    catalog.production.holdsToVoid.set(FakeShards.COUNT + 1);
    catalog.createBranch(admin, "b");
    assertThat(catalog.production.holdsToVoid.get()).isNegative();
    assertThat(catalog.branches.opened).hasSize(1);
    assertProblem(
        Kind.ALREADY_EXISTS, "already exists", () -> admin.createBranch("b", false, null));
    for (String name : List.of("a b", "a/b", "production", "x".repeat(64))) {
      assertProblem(Kind.BAD_REQUEST, "branch", () -> admin.createBranch(name, false, null));
    }

    admin.await(admin.pauseBranch("b"), _ -> {});
    assertProblem(Kind.REFUSED, "is paused", () -> admin.waitForBranch("b"));
    admin.await(admin.resumeBranch("b"), _ -> {});
    assertThat(admin.waitForBranch("b").reached()).isTrue();

    admin.await(admin.createBranch("brief", true, Duration.ofSeconds(2)), _ -> {});
    admin.await(admin.dropBranch("b"), _ -> {});
    assertThat(admin.branches().branches())
        .extracting(BranchList.Entry::state)
        .containsExactly(BranchState.PAUSED);
    assertThat(catalog.branches.hasMirror()).isTrue();
    catalog.await(() -> !catalog.branches.hasMirror());
    assertProblem(Kind.NOT_FOUND, "does not exist", () -> admin.branchStatus("brief"));
  }

  @Test
  void aClockThatJumpsExpiresOnlyABranchThatHasLivedItsTime() {
    admin.await(admin.createBranch("week", false, Duration.ofDays(7)), _ -> {});
    admin.await(admin.createBranch("brief", false, Duration.ofSeconds(4)), _ -> {});
    catalog.clockError = Duration.ofDays(8);
    catalog.await(() -> admin.branches().branches().size() < 2);
    assertThat(admin.branches().branches())
        .extracting(BranchList.Entry::name)
        .containsExactly("week");
  }

  @Test
  void unaskedRebasesTakeTurns() {
    for (int i = 0; i < 7; i++) {
      catalog.createBranch(admin, "b" + i);
    }
    catalog.branches.building = true;
    catalog.production.rowsPerTable = 0;
    catalog.ddl("production", "ALTER TABLE t ALTER v TYPE text USING v || 'x'");
    catalog.await(() -> catalog.branches.summarized.size() >= 4);
    catalog.ddl("production", "CREATE TABLE later (id int PRIMARY KEY)");
    assertThat(catalog.branches.summarized).hasSize(4);

    catalog.branches.building = false;
    for (int i = 0; i < 7; i++) {
      String name = "b" + i;
      catalog.await(() -> admin.branchStatus(name).rebased() != null);
    }
  }

  @Test
  void branchesGetOnlyTheHeapThatTheirNodesHave() {
    // Such a table takes a branch 250 KB, so the mirror and twelve branches of five fit in 16 MB.
    String indexes =
        IntStream.range(0, 95)
            .mapToObj(i -> ", UNIQUE (id, c" + i + ")")
            .collect(Collectors.joining());
    IntFunction<String> create =
        i -> "CREATE TABLE w" + i + " (id int PRIMARY KEY" + columns(95) + indexes + ")";
    catalog.ddl("production", IntStream.range(0, 5).mapToObj(create).toArray(String[]::new));
    IntStream.range(0, 12).forEach(i -> catalog.createBranch(admin, "b" + i));
    assertProblem(Kind.REFUSED, "more memory", () -> admin.createBranch("more", false, null));
    assertSqlError(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "drop a branch",
        () -> catalog.ddl("b0", IntStream.range(5, 10).mapToObj(create).toArray(String[]::new)));

    admin.await(admin.dropBranch("b4"), _ -> {});
    catalog.createBranch(admin, "more");

    // Production has some slack beyond that. Each branch's hold would take 110 KB of a new table.
    catalog.ddl("production", create.apply(5));
    assertSqlError(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "drop a branch",
        () ->
            catalog.ddl(
                "production", IntStream.range(6, 12).mapToObj(create).toArray(String[]::new)));
  }

  @Test
  void aLongEnumTakesEachBranchsRoomForEachIndex() {
    // The enum has 70 KB, so 30 branches with 10 indexes on it do not fit in 16 MB.
    catalog.ddl(
        "production",
        IntStream.range(0, 900)
            .mapToObj("'%060d'"::formatted)
            .collect(Collectors.joining(", ", "CREATE TYPE code AS ENUM (", ")")),
        "CREATE TABLE coded (id int PRIMARY KEY, c code)"
            + "; CREATE INDEX ON coded (c)".repeat(10));
    IntStream.range(0, 3).forEach(i -> catalog.createBranch(admin, "b" + i));

    assertProblem(
        Kind.REFUSED,
        "more memory",
        () -> IntStream.range(3, 30).forEach(i -> catalog.createBranch(admin, "b" + i)));
  }

  @Test
  void tablesThatARevertCanBringBackTakeTheBranchesRoom() {
    // A branch's hold takes 110 KB of such a table, so 30 holds of ten do not fit in 16 MB.
    String indexes =
        IntStream.range(0, 95)
            .mapToObj(i -> ", UNIQUE (id, c" + i + ")")
            .collect(Collectors.joining());
    catalog.ddl(
        "production",
        IntStream.range(0, 10)
            .mapToObj(
                i -> "CREATE TABLE w" + i + " (id int PRIMARY KEY" + columns(95) + indexes + ")")
            .toArray(String[]::new));
    catalog.approved("drop", "DROP TABLE w0, w1, w2, w3, w4, w5, w6, w7, w8, w9");
    catalog.merge("drop", false);

    assertProblem(
        Kind.REFUSED,
        "more memory",
        () -> IntStream.range(0, 30).forEach(i -> catalog.createBranch(admin, "b" + i)));
  }

  @Test
  void branchesShareTheDefinitionsOfTablesUntilTheyAlterThem() {
    IntFunction<String> create =
        i -> "CREATE TABLE w" + i + " (id int PRIMARY KEY" + columns(1_590) + ")";
    catalog.ddl("production", IntStream.range(0, 5).mapToObj(create).toArray(String[]::new));
    IntStream.range(0, 30).forEach(i -> catalog.createBranch(admin, "b" + i));

    String[] alter =
        IntStream.range(0, 5)
            .mapToObj(i -> "ALTER TABLE w" + i + " DROP c0")
            .toArray(String[]::new);
    catalog.ddl("b0", alter);
    assertSqlError(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "drop a branch",
        () -> IntStream.range(1, 5).forEach(i -> catalog.ddl("b" + i, alter)));
    catalog.ddl("b0", "ALTER TABLE w0 DROP c1");
  }

  private static String columns(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> ", c" + i + " int")
        .collect(Collectors.joining());
  }

  @Test
  void dropStopsASeed() {
    catalog.branches.building = true;
    Operation creation = admin.createBranch("b", false, null);
    assertThat(admin.branchStatus("b").state()).isEqualTo(BranchState.SEEDING);
    admin.await(admin.dropBranch("b"), _ -> {});
    assertProblem(Kind.FAILED, "dropped meanwhile", () -> admin.await(creation, _ -> {}));
    assertThat(catalog.branches.hasMirror()).isFalse();
  }

  @Test
  void ddlIsAtomicAndRunsOnce() {
    catalog.createBranch(admin, "b");
    assertSqlError(
        SqlState.DUPLICATE_COLUMN,
        "already exists",
        () -> catalog.ddl("b", "ALTER TABLE t ADD a int", "ALTER TABLE t ADD v int"));
    catalog.branches.hasMisfit = true;
    assertSqlError(
        SqlState.NOT_NULL_VIOLATION,
        "null values",
        () -> catalog.ddl("b", "ALTER TABLE t ALTER v SET NOT NULL"));
    catalog.branches.hasMisfit = false;

    catalog.branches.building = true;
    var slow = catalog.request("b", "admin", "ALTER TABLE t ADD slow int");
    assertThat(catalog.send(catalog.branchGateway, slow).finished()).isFalse();
    catalog.send(catalog.branchGateway, new DdlRequests.CancelDdl(slow.id(), slow.database()));
    assertSqlError(
        SqlState.QUERY_CANCELED, "canceling", () -> catalog.finish(catalog.branchGateway, slow));
    catalog.branches.building = false;

    var repeated = catalog.request("b", "admin", "ALTER TABLE t ADD a int");
    assertThat(catalog.finish(catalog.branchGateway, repeated))
        .isEqualTo(catalog.finish(catalog.branchGateway, repeated));
    assertThat(catalog.columns("b")).containsExactly("id", "v", "a");
    assertThat(catalog.branches.hasShadows()).isFalse();
  }

  @Test
  void aCancelOfDdlIsAnsweredWhileItsShardsAreOutOfReach() {
    catalog.createBranch(admin, "b");
    var ddl = catalog.request("b", "admin", "ALTER TABLE t ADD a int");
    catalog.network.lose(
        (_, to) -> catalog.branches.replicas().stream().anyMatch(shard -> shard.contains(to)));
    assertThat(catalog.send(catalog.branchGateway, ddl).finished()).isFalse();
    catalog.send(catalog.branchGateway, new DdlRequests.CancelDdl(ddl.id(), ddl.database()));
    assertSqlError(
        SqlState.QUERY_CANCELED, "canceling", () -> catalog.finish(catalog.branchGateway, ddl));

    catalog.network.lose((_, _) -> false);
    catalog.ddl("b", "ALTER TABLE t ADD later int");
    assertThat(catalog.columns("b")).containsExactly("id", "v", "later");
  }

  @Test
  void productionTakesDdlOnlyOnEmptyTablesAndOnlyFromItsOwnGateways() {
    assertSqlError(
        SqlState.FEATURE_NOT_SUPPORTED,
        "holds rows",
        () -> catalog.ddl("production", "DROP TABLE t"));
    catalog.production.rowsPerTable = 0;
    assertThatThrownBy(() ->
            catalog.send(
                catalog.branchGateway, catalog.request("production", "admin", "DROP TABLE t")))
        .isInstanceOf(CallException.Refused.class)
        .hasMessageContaining("its own cluster");
    catalog.ddl("production", "ALTER TABLE t ADD a int");
    assertThat(catalog.columns("production")).containsExactly("id", "v", "a");
  }

  @Test
  void commentsTakeTheBranchesRoomToo() {
    String comment = "COMMENT ON TABLE t IS '" + "x".repeat(300_000) + "'";
    IntStream.range(0, 10).forEach(i -> catalog.createBranch(admin, "b" + i));
    IntStream.range(0, 9).forEach(i -> catalog.ddl("b" + i, comment));
    assertSqlError(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "drop a branch", () -> catalog.ddl("b9", comment));
  }
}
