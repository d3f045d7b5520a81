package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.service.ApiCall;
import io.anabranch.net.CallException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** DDL that a node could not hold is refused, and the catalog goes on. */
class SchemaLimitsTest extends CatalogFixture {
  private static String each(int count, String form, String separator) {
    return IntStream.range(0, count)
        .mapToObj(form::formatted)
        .collect(Collectors.joining(separator));
  }

  private void assertRefused(String words, String database, String statement) {
    assertSqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, words, () -> catalog.ddl(database, statement));
  }

  @Test
  void shortDdlCannotMakeLargeConstants() {
    catalog.createBranch(admin, "b");
    for (String column :
        List.of("char(10000000) DEFAULT ''", "text DEFAULT repeat('x', 1000000)")) {
      assertRefused("constants", "b", "ALTER TABLE t " + each(20, "ADD c%d " + column, ", "));
    }
    catalog.ddl("b", "ALTER TABLE t ADD a text DEFAULT repeat('x', 5000000)");
    assertRefused("constants", "b", "ALTER TABLE t ADD b text DEFAULT repeat('x', 5000000)");
  }

  @Test
  void aLongDefaultCountsForEachMention() {
    catalog.createBranch(admin, "b");
    String mentions = each(500, "a <> '%d'", " AND ");
    String column = "ALTER TABLE t ADD a text DEFAULT '" + "x".repeat(10_000) + "'";
    for (String database : List.of("production", "b")) {
      assertRefused("each mention", database, column + " CHECK (" + mentions + ")");
      assertRefused(
          "each mention",
          database,
          column + ", ADD g boolean GENERATED ALWAYS AS (" + mentions + ") STORED");
    }
    catalog.ddl("b", "ALTER TABLE t ADD a text DEFAULT repeat('x', 10000)");
    assertRefused("each mention", "b", "CREATE INDEX i ON t (id) WHERE " + mentions);
    catalog.ddl("b", "ALTER TABLE t ADD CHECK (a <> '')");
  }

  @Test
  void aBranchWhoseEditsPassedALaxerLimitTakesDdlThatRepeatsNoMore() {
    catalog.schemaBytes = 1 << 30;
    catalog.branchBytes = 1 << 30;
    catalog.restartAll();
    catalog.createBranch(admin, "b");
    catalog.ddl(
        "b",
        "ALTER TABLE t ADD a text DEFAULT repeat('x', 10000) CHECK (%s)"
            .formatted(each(500, "a <> '%d'", " AND ")));
    catalog.schemaBytes = 16 << 20;
    catalog.branchBytes = 16 << 20;
    catalog.restartAll();

    catalog.ddl("b", "ALTER TABLE t ADD other int");
    assertThat(catalog.columns("b")).contains("a", "other");
    assertRefused("each mention", "b", "ALTER TABLE t ADD CHECK (a <> '')");
    assertRefused(
        "each mention",
        "b",
        "ALTER TABLE t DROP CONSTRAINT t_a_check, " + each(400, "ADD CHECK (a <> '%d')", ", "));
  }

  @Test
  void aChangeThatWasPlannedUnderALaxerLimitIsNotSentAgain() {
    catalog.production.rowsPerTable = 0;
    catalog.schemaBytes = 1 << 30;
    catalog.restartAll();
    var planned = new AtomicBoolean();

    Failpoints.listen(point -> {
      if (point.equals("catalog.switch.planned")) {
        planned.set(true);
        throw new IllegalStateException("no shard takes it");
      }
    });
    String statement =
        "ALTER TABLE t ADD a text DEFAULT repeat('x', 10000) CHECK (%s)"
            .formatted(each(500, "a <> '%d'", " AND "));
    var refusal =
        CompletableFuture.runAsync(
            () -> assertRefused("each mention", "production", statement),
            Thread.ofPlatform()::start);
    catalog.await(planned::get);
    catalog.schemaBytes = 16 << 20;
    catalog.restartAll();
    Failpoints.listen(null);

    refusal.join();
    assertThat(catalog.columns("production")).doesNotContain("a");
  }

  @Test
  void aLongDomainCountsForEachColumnBeforeItIsCopied() {
    catalog.ddl(
        "production", "CREATE DOMAIN code AS text CHECK (VALUE <> '" + "x".repeat(100_000) + "')");
    assertRefused(
        "constants and defaults",
        "production",
        "CREATE TABLE wide (id int PRIMARY KEY, " + each(100, "c%d code", ", ") + ")");
  }

  @Test
  void aSchemaGrowsOnlyAsFarAsTheNodesCanHoldIt() {
    String table = "%d (id int PRIMARY KEY, " + each(1_000, "c%d int", ", ") + ")";
    catalog.createBranch(admin, "b");
    catalog.ddl("b", each(20, "CREATE TABLE b" + table, ";"));
    catalog.ddl("production", each(20, "CREATE TABLE p" + table, ";"));

    assertRefused("smallest node", "production", each(20, "CREATE TABLE q" + table, ";"));
    assertRefused("smallest node", "b", each(20, "CREATE TABLE q" + table, ";"));
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    assertThat(catalog.merge("b", false).problem().message()).contains("smallest node");
    catalog.ddl("b", "DROP TABLE b0");
  }

  @Test
  void aLongEnumCountsForEachTreeAndNotForEachConstant() {
    catalog.ddl("production", "CREATE TYPE code AS ENUM (" + each(1_000, "'%060d'", ", ") + ")");
    String check = "CHECK (c IN (" + each(50, "'%060d'", ", ") + "))";
    catalog.ddl("production", "CREATE TABLE coded (id int PRIMARY KEY, c code " + check + ")");
    catalog.createBranch(admin, "b");

    for (String tree :
        List.of(
            "CREATE TABLE n%d (id int PRIMARY KEY, c code)",
            "ALTER TABLE coded ADD c%d code",
            "CREATE INDEX i%d ON coded (c)",
            "ALTER TABLE coded ADD CHECK (c <> '%060d')")) {
      assertRefused("smallest node", "b", each(50, tree, ";"));
    }
  }

  @Test
  void aCostlyDefaultIsStoppedWhileItIsComputed() {
    catalog.createBranch(admin, "b");
    assertRefused(
        "40 MB",
        "b",
        "ALTER TABLE t ADD a int DEFAULT length(greatest("
            + each(50, "repeat('x', 10000%02d)", ", ")
            + "))");
  }

  @Test
  void simpleEditsCannotAddUpToACostlyConversion() {
    catalog.ddl("production", "CREATE TABLE d (id int PRIMARY KEY, x text)");
    catalog.createBranch(admin, "b");
    String doubling = "ALTER TABLE d ALTER x TYPE text USING md5(x || x)";
    for (int edit = 0; edit < 6; edit++) {
      catalog.ddl("b", doubling);
    }
    assertSqlError(SqlState.STATEMENT_TOO_COMPLEX, "add up", () -> catalog.ddl("b", doubling));
  }

  @Test
  void ddlOverWhichEveryLeaderStopsIsGivenUp() {
    var begun = new Semaphore(0);
    Failpoints.listen(point -> {
      if (point.equals("catalog.ddl.binding")) {
        begun.release();
        throw new CallException.NotDelivered("this leader will not get past it");
      }
    });
    var request = catalog.request("production", "admin", "CREATE TABLE fatal (id int PRIMARY KEY)");
    assertSqlError(
        SqlState.INSUFFICIENT_RESOURCES,
        "given up",
        () -> {
          for (int leaders = 0; leaders <= 5; leaders++) {
            begun.drainPermits();
            catalog.await(() ->
                !catalog.send(catalog.productionGateway, request).finished()
                    && begun.availablePermits() > 1);
            catalog.restartAll();
          }
        });
    Failpoints.listen(null);
    catalog.ddl("production", "CREATE TABLE fatal (id int PRIMARY KEY)");
  }

  @Test
  void aLargeAnswerIsMadeOnlyOnceThereIsRoomForIt() {
    String comment = "x".repeat(300_000);
    catalog.ddl("production", "COMMENT ON TABLE t IS '" + comment + "'");
    var call =
        new ApiCall(
            "GET", "/api/v1/databases/production/schema", TestCatalog.ADMIN_TOKEN, "id", 0, "");

    ApiCall.Answer first = catalog.answer(call.withRoom(false));
    assertThat(first.json().length()).isLessThan(1_000);
    assertThat(first.wantedBytes()).isEqualTo(catalog.answer(call).json().length());
    assertThat(admin.schema("production").toString()).contains(comment);
  }

  @Test
  void longConstantsAndCommentsCountForAllTheirCopies() {
    String text = "'" + "x".repeat(500_000) + "'";
    catalog.createBranch(admin, "b");
    assertRefused("smallest node", "b", "ALTER TABLE t ADD a text DEFAULT " + text);
    assertRefused("smallest node", "b", "COMMENT ON TABLE t IS " + text);
  }

  @AfterEach
  void stopListening() {
    Failpoints.listen(null);
  }
}
