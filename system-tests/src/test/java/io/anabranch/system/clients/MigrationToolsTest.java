package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.api.ApiClient;
import io.anabranch.api.MergeStatus;
import io.anabranch.system.edits.Control;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real migration tools drive branches from an empty database through two merges. */
class MigrationToolsTest {
  private static final String INVOICES = "CREATE TABLE invoices (id int PRIMARY KEY)";
  private static final String HISTORY =
      "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name text, at timestamptz)";
  private static final String HEADS =
      "CREATE TABLE alembic_version (version_num text PRIMARY KEY); INSERT INTO alembic_version VALUES ('base')";
  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();
  @TempDir private static Path folder;
  private static ApiClient api;

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private final List<String> branches = new ArrayList<>();

  @BeforeAll
  static void installNodeTools() throws Exception {
    api = Control.client(cluster);
    for (String file : List.of("package.json", "package-lock.json")) {
      Files.copy(Migrator.PROJECTS.resolve(file), folder.resolve(file));
    }
    Program.npmInstall(cluster.url(PRODUCTION), folder);
  }

  @ParameterizedTest
  @EnumSource
  void aToolMigratesBranchesAndThenFindsNothingToDo(Migrator tool) throws Exception {
    Path project = folder.resolve(tool.label());
    tool.install(project, false);
    String first = branch("first");
    assertThat(tool.migrate(cluster.url(first), project)).isEqualTo(2);
    release(first);
    cluster.execute(PRODUCTION, "INSERT INTO people (name) VALUES ('0')");

    tool.install(project, true);
    String second = branch("second");
    var released = new AtomicBoolean();
    Future<Integer> updates = threads.submit(() -> renameUntil(released));
    assertThat(tool.migrate(cluster.url(second), project)).isEqualTo(1);
    release(second);
    released.set(true);
    int last = updates.get();
    assertThat(cluster.ok("record-migrations", second).get("statements")).isEmpty();
    assertThat(cluster.query(PRODUCTION, "SELECT id, name, age FROM people"))
        .containsExactly("1|" + last + "|7");
    assertThat(tool.migrate(cluster.url(branch("next")), project)).isZero();
    assertThat(tool.migrate(cluster.url(PRODUCTION), project)).isZero();
    // What the tool has now written to production, such as a row to lock, must not upset it here.
    api.waitForBranch("next");
    assertThat(tool.migrate(cluster.url("next"), project)).isZero();
    List<String> described = tool.describe(cluster.url(PRODUCTION), project);
    if (!described.isEmpty()) {
      URI reference = URI.create(postgres.url());
      assertThat(tool.migrate(reference, project)).isEqualTo(3);
      assertThat(described).containsExactlyElementsOf(tool.describe(reference, project));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"KNEX", "DJANGO", "FLYWAY"})
  void stackedBranchesListTheMigrationsThatTheyShareOnce(Migrator tool) throws Exception {
    Path project = folder.resolve("stacked-" + tool.label());
    tool.install(project, false);
    tool.migrate(cluster.url(branch("base")), project);
    release("base");
    tool.install(project, true);
    for (String name : List.of("lower", "upper")) {
      assertThat(tool.migrate(cluster.url(branch(name)), project)).isOne();
    }
    cluster.execute("upper", INVOICES);
    release("lower");
    String count = "SELECT count(*) FROM " + merge("upper").migrationTables().getFirst();
    List<String> once = cluster.query(PRODUCTION, count);
    cluster.ok("record-migrations", "upper");
    for (String database : List.of(PRODUCTION, "lower", "upper")) {
      assertThat(cluster.query(database, count)).as(database).isEqualTo(once);
    }
    assertThat(tool.migrate(cluster.url(PRODUCTION), project)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"DJANGO, shop/migrations", "ALEMBIC, revisions/versions"})
  void aToolsDataMigrationIsNeitherMergedNorRecordedUnasked(Migrator tool, String migrations)
      throws Exception {
    Path project = folder.resolve("data-" + tool.label());
    tool.install(project, false);
    tool.migrate(cluster.url(branch("base")), project);
    release("base");
    cluster.execute(PRODUCTION, "INSERT INTO people (name) VALUES ('Ada')");
    tool.install(project, true);
    Files.copy(
        Migrator.PROJECTS.resolve("fills/" + tool.label() + ".py"),
        project.resolve(migrations).resolve("4_fill.py"));
    assertThat(tool.migrate(cluster.url(branch("fill")), project)).isEqualTo(2);
    assertThat(cluster.query("fill", "SELECT age FROM people")).containsExactly("36");

    Outcome request = cluster.run("merge", "request", "fill");

    assertThat(request.exitCode()).isEqualTo(3);
    assertThat(request.json().get("message").asText())
        .contains("rows of people before a migration was listed as run");
    cluster.merge("fill");
    assertRefused("fill", "rows stayed behind");
  }

  @Test
  void aHistoryTableThatIsTheBranchsOwnDeletesNothing() throws Exception {
    cluster.execute(PRODUCTION, INVOICES);
    cluster.execute(branch("one"), HISTORY, "ALTER TABLE invoices ADD CHECK (id > 0)", ran("one"));
    cluster.execute(branch("two"), HISTORY, "ALTER TABLE invoices ADD two int", ran("two"));
    api.requestMerge("two");
    cluster.execute("two", "INSERT INTO invoices VALUES (0)");
    release("one");
    api.approveMerge("two", null);
    assertThat(cluster.ok("merge", "apply", "two").get("migration_tables")).hasSize(1);
    cluster.ok("record-migrations", "two");
    assertThat(history(PRODUCTION)).containsExactly("one", "two");
  }

  @Test
  void aMigrationThatWasRolledBackIsNotRecordedAgain() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, ran("base"));
    migrate(branch("up"), "tax");
    release("up");
    assertThat(history("up")).containsExactly("base", "tax");
    cluster.execute(
        branch("down"),
        "ALTER TABLE invoices DROP tax",
        "DELETE FROM knex_migrations WHERE name = 'tax'");
    release("down");
    migrate(branch("later"), "note");
    release("later");
    cluster.ok("record-migrations", "up");
    cluster.ok("record-migrations", "down");
    assertThat(history(PRODUCTION)).containsExactly("base", "note");
  }

  @Test
  void aRevertedMigrationIsNotRecordedFromItsBranchOrOneStackedOnIt() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, "CREATE TABLE other (id int PRIMARY KEY)");
    migrate(branch("lower"), "tax");
    migrate(branch("upper"), "tax");
    cluster.execute("upper", "ALTER TABLE other ADD n int", ran("n"));
    merge("lower");
    merge("upper");
    cluster.ok("merge", "revert", "lower");
    assertRefused("upper", "was reverted");
    cluster.ok("branch", "rebase", "lower");
    migrate("lower", "note");
    merge("lower");
    assertRefused("lower", "was reverted");
    assertThat(history(PRODUCTION)).isEmpty();

    api.await(api.dropBranch("lower"), _ -> {});
    branches.remove("lower");
    migrate(branch("lower"), "tax");
    release("lower");
    assertThat(history(PRODUCTION)).containsExactly("tax");
  }

  @Test
  void aResetOfTheHistoryIsNotAdvisedAndNeverPassesForUpToDate() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, "INSERT INTO invoices VALUES (1)");
    migrate(branch("filled"), "tax");
    cluster.execute("filled", "UPDATE invoices SET tax = 0");
    assertThat(cluster.run("merge", "request", "filled").json().get("message").asText())
        .contains("--without-rows")
        .doesNotContain("branch reset");
    api.await(api.resetBranch("filled"), _ -> {});
    assertThat(merge("filled").warnings()).anyMatch(text -> text.contains("migration history"));
    assertRefused("filled", "discarded its history");

    migrate(branch("marked"), "note");
    api.await(api.resetBranch("marked"), _ -> {});
    cluster.execute("marked", ran("note"));
    release("marked");
    assertThat(history(PRODUCTION)).containsExactly("note");
  }

  @Test
  void whatProductionHasUndoneIsNotRecordedAgainWhereTheKeyIsTheName() throws Exception {
    String listed = "SELECT name FROM sequelizemeta";
    String[] up = {"ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')"};
    cluster.execute(PRODUCTION, INVOICES, "CREATE TABLE sequelizemeta (name text PRIMARY KEY)");
    cluster.execute(branch("undone"), up);
    cluster.execute(
        "undone", "ALTER TABLE invoices DROP tax, ADD memo text", "DELETE FROM sequelizemeta");
    cluster.execute(branch("up"), up);
    release("up");
    merge("undone");
    assertRefused("undone", "another branch has recorded");
    cluster.execute(branch("down"), "ALTER TABLE invoices DROP tax", "DELETE FROM sequelizemeta");
    release("down");
    assertRefused("up", "recorded before");
    assertThat(cluster.query(PRODUCTION, listed)).isEmpty();

    cluster.execute("down", up);
    release("down");
    assertThat(cluster.query(PRODUCTION, listed)).containsExactly("tax");
  }

  @Test
  void aResetAfterTheMergeIsNoticedUnlessTheHistoryWasRecorded() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("late"), "tax");
    merge("late");
    api.await(api.resetBranch("late"), _ -> {});
    assertRefused("late", "discarded its history");

    migrate(branch("timely"), "note");
    release("timely");
    api.await(api.resetBranch("timely"), _ -> {});
    assertThat(cluster.ok("record-migrations", "timely").get("statements")).isEmpty();
  }

  @Test
  void aRevertIsNoticedByTheBranchesThatHadTakenItsSchemaAndByNoOthers() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, "CREATE TABLE other (id int PRIMARY KEY)");
    for (String name : List.of("first", "rebased", "empty")) {
      migrate(branch(name), "tax");
    }
    cluster.execute("rebased", "ALTER TABLE other ADD n int", ran("n"));
    cluster.execute(branch("apart"), "ALTER TABLE other ADD m int", ran("m"));
    merge("first");
    cluster.ok("branch", "rebase", "rebased");
    merge("empty");
    cluster.ok("merge", "revert", "first");
    merge("rebased");

    assertRefused("rebased", "was reverted");
    assertRefused("empty", "was reverted");
    release("apart");
    assertThat(history(PRODUCTION)).containsExactly("m");
  }

  @Test
  void aRowOfTheHistoryThatIsAMisfitIsNotTakenForDeleted() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY.replace("text", "varchar(4)"));
    migrate(branch("narrow"), "tax");
    release("narrow");
    cluster.execute(
        branch("wide"), "ALTER TABLE knex_migrations ALTER name TYPE text", ran("longer"));
    release("wide");
    cluster.run("record-migrations", "narrow");

    assertThat(history(PRODUCTION)).containsExactly("tax", "longer");
  }

  @Test
  void runsOfBranchesSideBySideGetBatchesOfTheirOwn() throws Exception {
    String run = "INSERT INTO knex_migrations (name, batch) VALUES ";
    cluster.execute(PRODUCTION, INVOICES, HISTORY.replace("at timestamptz", "batch int"));
    cluster.execute(
        branch("slow"), "ALTER TABLE invoices ADD a int", run + "('a', 1), ('b', 1), ('c', 2)");
    cluster.execute(branch("quick"), "ALTER TABLE invoices ADD q int", run + "('q', 1)");
    release("quick");
    release("slow");

    assertThat(cluster.query(PRODUCTION, "SELECT name, batch FROM knex_migrations ORDER BY id"))
        .containsExactly("q|1", "a|2", "b|2", "c|3");
  }

  @Test
  void aBatchKeepsItsNumberIfThatIsAboveAllThatAreListed() throws Exception {
    String run = "INSERT INTO knex_migrations (name, batch) VALUES ";
    cluster.execute(PRODUCTION, INVOICES, HISTORY.replace("at timestamptz", "batch int"));
    cluster.execute(
        branch("gaps"), "ALTER TABLE invoices ADD a int", run + "('a', 2), ('b', 5), ('c', 1)");
    release("gaps");

    assertThat(cluster.query(PRODUCTION, "SELECT name, batch FROM knex_migrations ORDER BY id"))
        .containsExactly("a|2", "b|5", "c|6");
  }

  @Test
  void knexRollsStackedReleasesBackOneByOneAndEachMigrationOnce() throws Exception {
    Path project = folder.resolve("rolled-back");
    Migrator.KNEX.install(project, false);
    Migrator.KNEX.migrate(cluster.url(branch("base")), project);
    release("base");
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE prices (id int PRIMARY KEY, price int)",
        "INSERT INTO prices VALUES (1, 250)");
    String migration =
        "exports.up = (db) => db.raw('ALTER TABLE prices %s');"
            + " exports.down = (db) => db.raw('ALTER TABLE prices %s');";
    String cents = "ALTER price TYPE int USING price ";
    Files.writeString(
        project.resolve("migrations/3_cents.js"),
        migration.formatted(cents + "* 100", cents + "/ 100"));
    Migrator.KNEX.migrate(cluster.url(branch("lower")), project);
    Files.writeString(
        project.resolve("migrations/4_note.js"), migration.formatted("ADD note text", "DROP note"));
    assertThat(Migrator.KNEX.migrate(cluster.url(branch("upper")), project)).isEqualTo(2);
    release("lower");
    release("upper");

    for (String price : List.of("25000", "250")) {
      String name = branch("back-to-" + price);
      Migrator.run(cluster.url(name), project, Migrator.NPM + "knex migrate:rollback");
      release(name);
      assertThat(cluster.query(PRODUCTION, "SELECT * FROM prices")).containsExactly("1|" + price);
    }
    assertThat(history(PRODUCTION)).containsExactly("1_create.js", "2_orders.js");
  }

  @Test
  void aRecordedBranchNoLongerHidesTheMigrationThatGotItsRank() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)");
    for (String name : List.of("a", "b")) {
      cluster.execute(
          branch(name),
          "ALTER TABLE invoices ADD " + name + " int",
          "INSERT INTO flyway_schema_history VALUES (1, '%s', '%<s.sql')".formatted(name));
    }
    release("a");
    release("b");

    assertThat(cluster.ok("record-migrations", "b").get("statements")).isEmpty();
    for (String database : List.of(PRODUCTION, "a", "b")) {
      assertThat(cluster.query(database, "SELECT * FROM flyway_schema_history ORDER BY 1"))
          .containsExactly("1|a|a.sql", "2|b|b.sql");
    }
  }

  @Test
  void aRevertIsNoticedByABranchThatWasMadeBeforeTheMergeWasRecorded() throws Exception {
    String[] widen = {"ALTER TABLE invoices ALTER n TYPE bigint", ran("widen")};
    cluster.execute(PRODUCTION, INVOICES, "ALTER TABLE invoices ADD n int", HISTORY);
    cluster.execute(branch("widen"), widen);
    merge("widen");
    cluster.execute(branch("early"), widen);
    cluster.ok("record-migrations", "widen");
    branch("late");
    cluster.ok("merge", "revert", "widen");
    cluster.execute(PRODUCTION, "DELETE FROM knex_migrations");
    for (String name : List.of("early", "late")) {
      api.await(api.rebaseBranch(name), _ -> {});
      migrate(name, name);
    }

    release("late");
    merge("early");
    assertRefused("early", "was reverted");
  }

  @Test
  void aChangesetIsKnownByItsKeyWhicheverDeploymentRanIt() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE databasechangelog (id text, author text, filename text, deployment_id text)");
    for (String name : List.of("first", "second", "third")) {
      cluster.execute(
          branch(name),
          "ALTER TABLE invoices ADD tax int, ADD " + name + " int",
          "INSERT INTO databasechangelog VALUES ('tax', '', '', '%s'), ('%<s', '', '', '%<s')"
              .formatted(name));
    }
    release("first");
    release("second");
    cluster.ok("record-migrations", "first");

    api.await(api.rebaseBranch("third"), _ -> {});
    cluster.execute(
        branch("undo"),
        "ALTER TABLE invoices DROP tax",
        "DELETE FROM databasechangelog WHERE id = 'tax'");
    release("undo");
    merge("third");
    assertRefused("third", "another branch has recorded");
  }

  @Test
  void aMigrationThatWasStruckOutIsListedAgainWhenItRunsAgain() throws Exception {
    String insert = "INSERT INTO flyway_schema_history VALUES ";
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE flyway_schema_history"
            + " (installed_rank int PRIMARY KEY, version text, type text, script text)",
        insert + "(1, '4', 'SQL', 'V4'), (2, '4', 'DELETE', 'V4')");
    cluster.execute(
        branch("again"), "ALTER TABLE invoices ADD tax int", insert + "(3, '4', 'SQL', 'V4')");
    release("again");

    assertThat(cluster.ok("record-migrations", "again").get("statements")).isEmpty();
    assertThat(
            cluster.query(
                PRODUCTION, "SELECT type FROM flyway_schema_history ORDER BY installed_rank"))
        .containsExactly("SQL", "DELETE", "SQL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"recording", "merge", "rebase"})
  void aRevisionThatIsUndoneBetweenAnothersMergeAndItsRecordingStays(String first)
      throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE alembic_version (version_num text PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('base')");
    // The catalog remembers the migrations that other tests have merged.
    String tax = "tax before a " + first;
    branch("tried");
    branch("stacked");
    revise(branch("tax"), "ADD tax int", tax);
    merge("tax");
    revise("tried", "ADD tax int", tax);
    revise("tried", "DROP tax", "base");
    revise("tried", "ADD memo int", "memo before a " + first);
    revise("stacked", "ADD tax int", tax);
    revise("stacked", "ADD due int", "due before a " + first);
    if (first.equals("merge")) {
      assertUnshared("merge", "request", "tried");
    } else if (first.equals("rebase")) {
      assertUnshared("branch", "rebase", "tried");
      api.await(api.rebaseBranch("stacked"), _ -> {});
    }
    cluster.ok("record-migrations", "tax");
    assertUnshared("merge", "request", "tried");
    assertRefused("tried", "unmerged edits");
    release("stacked");
  }

  @Test
  void aRecordingThatDiedIsRepeatedUnlessItMayHaveBeenRolledBack() throws Exception {
    String listed = "SELECT name FROM sequelizemeta";
    cluster.execute(PRODUCTION, INVOICES, "CREATE TABLE sequelizemeta (name text PRIMARY KEY)");
    String insert = "INSERT INTO sequelizemeta VALUES ('%s')";
    cluster.execute(branch("memo"), "ALTER TABLE invoices ADD memo int", insert.formatted("memo"));
    merge("memo");
    try (Connection holder = cluster.connect(PRODUCTION)) {
      Sql.execute(holder, "BEGIN", insert.formatted("memo"));
      Process command =
          CommandLine.prepare(cluster.environment(), List.of("record-migrations", "memo")).start();
      try {
        await()
            .atMost(Duration.ofMinutes(2))
            .until(() ->
                !cluster
                    .query(
                        PRODUCTION, "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
                    .isEmpty());
      } finally {
        command.destroyForcibly().waitFor();
      }
    }
    cluster.execute(branch("tax"), "ALTER TABLE invoices ADD tax int", insert.formatted("tax"));
    merge("tax");
    cluster.ok("record-migrations", "memo");

    try (var _ = cluster.crashAt("recording.committed")) {
      assertThat(cluster.run("record-migrations", "tax").exitCode()).isEqualTo(137);
    }
    assertThat(cluster.query(PRODUCTION, listed)).containsExactlyInAnyOrder("memo", "tax");
    cluster.execute(PRODUCTION, "DELETE FROM sequelizemeta WHERE name = 'tax'");
    assertRefused("tax", "recorded before");
    cluster.execute(PRODUCTION, "ALTER TABLE invoices DROP tax");
    assertRefused("tax", "recorded before");
    assertThat(cluster.query(PRODUCTION, listed)).containsExactly("memo");
  }

  @Test
  void aBranchThatCannotFollowItsOwnMergeSaysSoAndIsRecorded() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, tier text)",
        "CREATE TABLE bills (id int PRIMARY KEY, currency text)",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "INSERT INTO schema_migrations VALUES ('kept'), ('undone here'), ('undone there')");
    cluster.execute(branch("first"), "ALTER TABLE bills ALTER currency SET NOT NULL");
    cluster.execute(
        branch("second"),
        "SET anabranch.migration = on",
        "UPDATE accounts SET tier = 'gold' WHERE tier = 'silver'",
        "DELETE FROM schema_migrations WHERE version = 'undone here'",
        "INSERT INTO schema_migrations VALUES ('it''s new')");
    api.requestMerge("second");
    cluster.execute("second", "INSERT INTO bills VALUES (1, NULL)");
    merge("first");
    api.approveMerge("second", null);
    assertThat(CommandLine.run(cluster.environment(), List.of("merge", "apply", "second")).output())
        .contains("could not take its schema");
    cluster.execute(
        PRODUCTION,
        "DELETE FROM schema_migrations WHERE version = 'undone there'",
        "INSERT INTO schema_migrations VALUES ('later')");

    cluster.ok("record-migrations", "second");

    assertThat(cluster.query(PRODUCTION, "SELECT version FROM schema_migrations"))
        .containsExactlyInAnyOrder("kept", "it's new", "later");
  }

  @Test
  void djangoRenamesSeveralModelsInOneMigrationAndOneAgainInTheNext() throws Exception {
    String find = "SELECT id FROM django_content_type WHERE (app_label = 'shop' AND model = '%s')";
    String rename = "UPDATE django_content_type SET model = '%s' WHERE django_content_type.id = %d";
    String all = "SELECT model FROM django_content_type ORDER BY id";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE django_content_type (id int PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model))",
        "INSERT INTO django_content_type VALUES (1, 'shop', 'invoice'), (2, 'shop', 'client')");
    try (Connection django = cluster.connect(branch("renames"))) {
      Sql.execute(django, "SET anabranch.migration = on");
      Sql.execute(django, "BEGIN", rename.formatted("bill", 1), "SAVEPOINT s");
      assertThat(Sql.query(django, find.formatted("invoice"))).isEmpty();
      assertThat(Sql.query(django, find.formatted("bill"))).containsExactly("1");
      Sql.execute(django, rename.formatted("invoice", 2), rename.formatted("client", 1));
      assertThat(Sql.query(django, all)).containsExactly("client", "invoice");
      Sql.assertFails(
          "23505", "model_key", () -> Sql.execute(django, rename.formatted("client", 2)));
      Sql.execute(django, "ROLLBACK TO s");
      for (String query :
          List.of(
              all,
              all + " FOR UPDATE",
              "SELECT model FROM django_content_type GROUP BY id ORDER BY id",
              "SELECT b.model FROM django_content_type a JOIN django_content_type b USING (model) ORDER BY a.id",
              "SELECT (SELECT model FROM django_content_type WHERE id = n) FROM generate_series(1, 2) n")) {
        assertThat(Sql.query(django, query)).as(query).containsExactly("bill", "client");
      }
      Sql.execute(django, "UPDATE django_content_type SET app_label = 'store'");
      Sql.assertFails("0A000", "after DDL", () -> Sql.execute(django, find.formatted("client")));
      Sql.execute(django, "ROLLBACK");
      Sql.execute(
          django,
          "BEGIN",
          rename.formatted("bill", 1),
          find.formatted("client") + " FOR UPDATE",
          rename.formatted("customer", 2),
          "COMMIT",
          find.formatted("bill"),
          rename.formatted("charge", 1));
    }
    merge("renames");
    assertThat(cluster.query(PRODUCTION, all)).containsExactly("charge", "customer");
  }

  @Test
  void renamesOfDifferentModelsMergeSideBySide() throws Exception {
    String rename = "UPDATE django_content_type SET model = '%s' WHERE django_content_type.id = %d";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, app_label varchar(100) NOT NULL, model varchar(100) NOT NULL, UNIQUE (app_label, model))",
        "INSERT INTO django_content_type VALUES (1, 'shop', 'invoice'), (2, 'shop', 'client')");
    String migrating = "SET anabranch.migration = on";
    cluster.execute(branch("bills"), migrating, rename.formatted("bill", 1));
    cluster.execute(branch("charges"), migrating, rename.formatted("charge", 1));
    cluster.execute(
        branch("buyers"), migrating, rename.formatted("customer", 2), rename.formatted("buyer", 2));
    merge("bills");
    assertThat(api.diff("charges").conflicts()).hasSize(1);
    merge("buyers");
    for (String database : List.of(PRODUCTION, "buyers")) {
      assertThat(cluster.query(database, "SELECT model FROM django_content_type ORDER BY id"))
          .containsExactly("bill", "buyer");
    }
  }

  @Test
  void aStackedBranchRenamesAnotherModel() throws Exception {
    releaseTheLowerOfTwoRenames();
    release("upper");
    assertThat(cluster.query(PRODUCTION, "SELECT model FROM django_content_type ORDER BY id"))
        .containsExactly("bill", "buyer");
  }

  @Test
  void butNotOnceProductionHasTakenTheSharedNameBack() throws Exception {
    releaseTheLowerOfTwoRenames();
    renameModel(branch("back"), 1, "invoice");
    release("back");
    Outcome outcome = cluster.run("merge", "request", "upper");
    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.toString()).contains("conflict", "django_content_type");
  }

  private void releaseTheLowerOfTwoRenames() throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = single",
        "CREATE TABLE django_migrations (id serial PRIMARY KEY, app text, name text)",
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model))",
        "INSERT INTO django_content_type (app_label, model) VALUES ('shop', 'invoice'), ('shop', 'client')");
    renameModel(branch("lower"), 1, "bill");
    renameModel(branch("upper"), 1, "bill");
    renameModel("upper", 2, "buyer");
    release("lower");
  }

  private void renameModel(String branch, int id, String name) throws Exception {
    cluster.execute(
        branch,
        "SET anabranch.migration = on",
        "UPDATE django_content_type SET model = '%s' WHERE django_content_type.id = %d"
            .formatted(name, id),
        "INSERT INTO django_migrations (app, name) VALUES ('shop', '%s')".formatted(name));
  }

  @Test
  void theContentTypesAndPermissionsThatDjangoInsertedReachProduction() throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = single",
        "CREATE TABLE django_migrations (id serial PRIMARY KEY, app text, name text)",
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model))",
        "CREATE TABLE auth_permission (id serial PRIMARY KEY, name text, content_type_id int REFERENCES django_content_type, codename text, UNIQUE (content_type_id, codename))",
        "CREATE TABLE grants (permission_id int PRIMARY KEY REFERENCES auth_permission INITIALLY DEFERRED)",
        "INSERT INTO django_content_type (app_label, model) VALUES ('shop', 'bill')",
        "INSERT INTO auth_permission (name, content_type_id, codename) SELECT 'Add', id, 'add' FROM django_content_type");
    cluster.execute(
        branch("refund"),
        "SET anabranch.migration = on",
        "CREATE TABLE refunds (id int PRIMARY KEY)",
        "INSERT INTO django_content_type (app_label, model) VALUES ('shop', 'refund')",
        "INSERT INTO auth_permission (name, content_type_id, codename) SELECT 'It''s void', id, 'void' FROM django_content_type",
        "INSERT INTO django_migrations (app, name) VALUES ('shop', 'refund')");
    merge("refund");
    cluster.execute(
        "refund", "INSERT INTO grants SELECT id FROM auth_permission WHERE codename = 'void'");
    assertThat(cluster.ok("record-migrations", "refund").get("statements")).isNotEmpty();
    assertThat(cluster.ok("record-migrations", "refund").get("statements")).isEmpty();

    for (String database : List.of(PRODUCTION, "refund")) {
      assertThat(
              cluster.query(
                  database,
                  "SELECT model, codename, name FROM django_content_type t LEFT JOIN auth_permission ON t.id = content_type_id"))
          .containsExactlyInAnyOrder(
              "bill|add|Add", "bill|void|It's void", "refund|void|It's void");
    }
    assertThat(
            cluster.query(
                "refund", "SELECT codename FROM grants JOIN auth_permission ON id = permission_id"))
        .containsExactly("void", "void");
    cluster.execute(
        PRODUCTION,
        "DROP TABLE grants",
        "DELETE FROM auth_permission",
        "DROP TABLE auth_permission");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStackedMigrationThatUndoesASharedOneIsNotTakenAsRun(boolean upperFirst) throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    // The catalog remembers the migrations that other tests have merged.
    String shared = "shared_" + upperFirst;
    migrate(branch("lower"), shared);
    migrate(branch("upper"), shared);
    cluster.execute(
        "upper", "ALTER TABLE invoices DROP " + shared + ", ADD memo int", ran("un" + shared));
    release(upperFirst ? "upper" : "lower");
    assertThat(cluster.run("merge", "request", upperFirst ? "lower" : "upper").json().toString())
        .contains("column invoices." + shared, "on a new branch");

    cluster.execute(branch("again"), "ALTER TABLE invoices ADD due int", ran(shared));
    merge("again");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER account SET DEFAULT 3, 'ALTER account DROP DEFAULT, ALTER account SET NOT NULL', false",
    "ADD code int, DROP code; ALTER TABLE parts RENAME TO renamed, false",
    "ADD code int, DROP code, false",
    "'ADD kept int, ADD code int', 'DROP code, ADD memo int', false",
    "ALTER account SET DEFAULT 3, ALTER account DROP DEFAULT; ALTER TABLE parts RENAME TO renamed, false",
    "ADD code int; COMMENT ON COLUMN parts.code IS $$c$$, RENAME TO renamed; COMMENT ON COLUMN renamed.code IS NULL, false",
    "ADD code int; CREATE INDEX ON parts (code), RENAME TO renamed, true"
  })
  void norIsItRecorded(String first, String second, boolean keepsIt) throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE parts (id int PRIMARY KEY, account int)", HISTORY);
    for (String name : List.of("lower", "upper")) {
      cluster.execute(branch(name), "ALTER TABLE parts " + first, ran(first + second));
    }
    cluster.execute("upper", "ALTER TABLE parts " + second, ran(second));
    release("lower");
    if (keepsIt) {
      release("upper");
    } else if (api.diff("upper").changes().isEmpty()) {
      assertRefused("upper", "on a new branch");
    } else {
      assertThat(cluster.run("merge", "request", "upper").json().toString())
          .contains("on a new branch");
    }
  }

  @Test
  void aStackedBranchDoesNotBringBackWhatProductionHasDropped() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("lower"), "mistake");
    migrate(branch("upper"), "mistake");
    migrate("upper", "remark");
    release("lower");
    cluster.execute(branch("hotfix"), "ALTER TABLE invoices DROP mistake", ran("hotfix"));
    release("hotfix");
    assertThat(cluster.run("merge", "request", "upper").json().toString())
        .contains("column invoices.mistake", "on a new branch");
  }

  @Test
  void norDoesARenameOrARebaseHideAnUndo() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    for (String name : List.of("lower", "undoing", "renaming")) {
      migrate(branch(name), "slip");
    }
    cluster.execute("undoing", "ALTER TABLE invoices DROP slip, ADD memo int", ran("no slip"));
    cluster.execute("renaming", "ALTER TABLE invoices RENAME TO bills", ran("bills"));
    release("lower");
    assertUnshared("branch", "rebase", "undoing");
    cluster.execute(branch("hotfix"), "ALTER TABLE invoices DROP slip", ran("mend the slip"));
    release("hotfix");
    assertUnshared("merge", "request", "renaming");
  }

  @ParameterizedTest
  @ValueSource(strings = {"undoing", "keeping"})
  void norDoesAMigrationThatTheOtherBranchLacks(String first) throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    String shared = "before_" + first;
    migrate(branch("undoing"), shared);
    migrate(branch("keeping"), shared);
    migrate("keeping", "beside_" + first);
    cluster.execute(
        "undoing", "ALTER TABLE invoices DROP " + shared + ", ADD memo int", ran("no " + shared));
    merge(first);
    assertUnshared("merge", "request", first.equals("undoing") ? "keeping" : "undoing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"trying", "bystander"})
  void aBranchMayTakeBackWhatItNeverShared(String first) throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("trying"), "common_" + first);
    migrate(branch("bystander"), "common_" + first);
    migrate("bystander", "kept_" + first);
    migrate("trying", "tried_" + first);
    cluster.execute("trying", "CREATE INDEX tried ON invoices (tried_" + first + ")");
    cluster.execute(
        "trying",
        "ALTER TABLE invoices DROP tried_" + first + ", ADD memo int",
        ran("no " + first));
    merge(first);
    merge(first.equals("trying") ? "bystander" : "trying");
    cluster.execute(
        PRODUCTION, "SELECT common_%1$s, kept_%1$s, memo FROM invoices".formatted(first));
  }

  @ParameterizedTest
  @ValueSource(strings = {"moving", "staying"})
  void butNotASharedColumnUnderAnotherName(String first) throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    String shared = "named_" + first;
    migrate(branch("moving"), shared);
    migrate(branch("staying"), shared);
    migrate("staying", "next_to_" + first);
    cluster.execute("moving", "ALTER TABLE invoices RENAME " + shared + " TO moved");
    cluster.execute("moving", "ALTER TABLE invoices DROP moved, ADD memo int", ran("no " + shared));
    merge(first);
    assertUnshared("merge", "request", first.equals("moving") ? "staying" : "moving");
  }

  @Test
  void norDoesAColumnThatIsAddedAgain() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    for (String name : List.of("lower", "emptying", "tidying")) {
      migrate(branch(name), "token");
    }
    cluster.execute(
        "emptying", "ALTER TABLE invoices DROP token, ADD token int", ran("new tokens"));
    migrate("tidying", "spare");
    cluster.execute("tidying", "ALTER TABLE invoices DROP spare, ADD memo int", ran("no spare"));
    merge("lower");
    assertUnshared("merge", "request", "emptying");
    merge("tidying");
  }

  @Test
  void norDoesAlembic() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HEADS);
    for (String name : List.of("lower", "undoing", "keeping")) {
      revise(branch(name), "ADD slip int", "slip");
    }
    revise("undoing", "DROP slip, ADD memo int", "no slip");
    revise("keeping", "ADD memo int", "slip and memo");
    cluster.execute(
        branch("together"),
        "ALTER TABLE invoices ADD slip int; UPDATE alembic_version SET version_num = 'slip';"
            + " ALTER TABLE invoices ADD due int; UPDATE alembic_version SET version_num = 'slip and due'");
    release("lower");
    assertUnshared("merge", "request", "undoing");
    revise(branch("hotfix"), "DROP slip", "mend the slip");
    release("hotfix");
    assertUnshared("merge", "request", "keeping");
    assertUnshared("merge", "request", "together");
  }

  @Test
  void migrationsOfOneNameInTwoHistoriesAreNotTakenForOne() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE invoices (id int PRIMARY KEY, n int)",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE __diesel_schema_migrations (version text PRIMARY KEY)");
    String raise = "ALTER TABLE invoices ALTER n TYPE int USING n + 5";
    cluster.execute(branch("shop"), raise, "INSERT INTO schema_migrations VALUES ('0001')");
    cluster.execute(
        branch("post"), raise, "INSERT INTO __diesel_schema_migrations VALUES ('0001')");
    merge("shop");
    assertThat(cluster.run("merge", "request", "post").json().toString())
        .contains("list different migrations");
  }

  @Test
  void aRevertOfAViewLeavesOlderBranchesTheirRecording() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("older"), "older");
    cluster.execute(branch("view"), "CREATE VIEW ids AS SELECT id FROM invoices", ran("view"));
    merge("view");
    cluster.ok("merge", "revert", "view");
    release("older");
    assertThat(history(PRODUCTION)).containsExactly("older");
  }

  @Test
  void aMigrationThatNeedsOneWhichTheBranchOnlyListsAsksForARebase() throws Exception {
    String migrating = "SET anabranch.migration = on";
    String loosen =
        "BEGIN; ALTER TABLE invoices ALTER po DROP NOT NULL; " + ran("loosen") + "; COMMIT";
    cluster.execute(PRODUCTION, "CREATE TABLE invoices (id int PRIMARY KEY, po int)", HISTORY);
    branch("older");
    cluster.execute(branch("strict"), "ALTER TABLE invoices ALTER po SET NOT NULL", ran("strict"));
    release("strict");
    api.waitForBranch("older");

    cluster.execute("older", migrating, "ALTER TABLE invoices ADD memo int", ran("beside strict"));
    Sql.assertFails(
        "55000", "branch rebase older", () -> cluster.execute("older", migrating, loosen));
    api.await(api.rebaseBranch("older"), _ -> {});
    cluster.execute("older", migrating, loosen);
    release("older");
    cluster.execute(PRODUCTION, "INSERT INTO invoices (id) VALUES (1)");
    assertThat(history(PRODUCTION)).containsExactly("strict", "beside strict", "loosen");
  }

  @Test
  void soDoesOneThatWasRecordedByHand() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE invoices (id int PRIMARY KEY, po int)", HISTORY);
    branch("older");
    cluster.execute(branch("strict"), "ALTER TABLE invoices ALTER po SET NOT NULL", ran("faked"));
    merge("strict");
    cluster.execute(PRODUCTION, ran("faked"));
    Sql.assertFails(
        "55000",
        "branch rebase older",
        () ->
            cluster.execute(
                "older",
                "SET anabranch.migration = on",
                "ALTER TABLE invoices ALTER po DROP NOT NULL"));
  }

  @Test
  void aMergeIsRecordedBeforeItsMigrationsCouldRunAgain() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE invoices (id int PRIMARY KEY, po text)", HISTORY);
    branch("older");
    String[] anew = {
      "ALTER TABLE invoices DROP po", "ALTER TABLE invoices ADD po int", ran("po anew")
    };
    cluster.execute(branch("lower"), anew);
    cluster.execute("lower", "ALTER TABLE invoices ALTER po SET DEFAULT 1");
    merge("lower");
    Sql.assertFails(
        "55000",
        "record-migrations lower, or by hand), and only then run: anabranch branch rebase older",
        () ->
            cluster.execute(
                "older",
                "SET anabranch.migration = on",
                "ALTER TABLE invoices ALTER po DROP DEFAULT"));

    cluster.execute(branch("early"), anew);
    Outcome outcome = cluster.run("merge", "request", "early");
    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.json().toString()).contains("ran its migrations again", "on a new branch");

    cluster.execute(branch("meant"), anew[0], anew[1], ran("po anew once more"));
    cluster.ok("merge", "request", "meant");
  }

  @Test
  void anUndoIsNotRecordedWhileItsMigrationMayYetBeMerged() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("lower"), "pending");
    migrate(branch("upper"), "pending");
    cluster.execute("upper", "ALTER TABLE invoices DROP pending", ran("no pending"));
    assertUnshared("record-migrations", "upper");

    cluster.execute(branch("apart"), "ALTER TABLE invoices ADD pending int", ran("its own"));
    cluster.execute("apart", "ALTER TABLE invoices DROP pending", ran("not its own"));
    cluster.ok("record-migrations", "apart");
    assertThat(history(PRODUCTION)).containsExactly("its own", "not its own");
  }

  private static void assertUnshared(String... command) {
    Outcome outcome = cluster.run(command);
    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.json().toString()).contains("shares migrations", "on a new branch");
  }

  @Test
  void anUpdateThatAStackedAlembicBranchSharesRunsOnce() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE invoices (id int PRIMARY KEY, n int)",
        "INSERT INTO invoices VALUES (1, 1)",
        "CREATE TABLE alembic_version (version_num text PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('base')");
    for (String name : List.of("lower", "upper")) {
      revise(branch(name), "ALTER n TYPE bigint USING n * 100", "cents");
    }
    revise("upper", "ADD memo int", "memo");
    release("lower");
    release("upper");
    assertThat(cluster.query(PRODUCTION, "SELECT n, version_num FROM invoices, alembic_version"))
        .containsExactly("100|memo");
  }

  @Test
  void eachTextOfARepeatableScriptIsListedAlsoFromALockedBranch() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text, checksum int, \"a\"\"b\" int)");
    for (String name : List.of("a", "b")) {
      cluster.execute(
          branch(name),
          "ALTER TABLE invoices ADD " + name + " int",
          "INSERT INTO flyway_schema_history VALUES (1, NULL, 'R__views.sql', ascii('"
              + name
              + "'))");
    }
    release("a");
    merge("b");
    cluster.ok("branch", "lock", "b");
    cluster.ok("record-migrations", "b");
    cluster.ok("branch", "unlock", "b");
    cluster.ok("record-migrations", "b");
    for (String database : List.of(PRODUCTION, "b")) {
      assertThat(
              cluster.query(
                  database, "SELECT checksum FROM flyway_schema_history ORDER BY installed_rank"))
          .containsExactly("97", "98");
    }
  }

  @Test
  void anAlembicHeadIsReplacedOnlyByABranchThatRanItToo() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE alembic_version (version_num text PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('base')");
    revise(branch("tried"), "ADD tax int", "head");
    revise("tried", "DROP tax", "base");
    revise("tried", "ADD memo int", "beside the head");
    revise(branch("stacked"), "ADD tax int", "head");
    revise("stacked", "ADD due int", "due");
    branch("idle");
    revise(branch("tax"), "ADD tax int", "head");
    release("tax");
    assertUnshared("merge", "request", "tried");
    release("stacked");

    api.await(api.rebaseBranch("idle"), _ -> {});
    revise("idle", "ADD note int", "note");
    release("idle");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM alembic_version")).containsExactly("note");
  }

  @Test
  void aVersionIsNotRecordedOverOneThatProductionHasRolledBack() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean)",
        "INSERT INTO schema_migrations VALUES (10, false)");
    step(branch("lower"), "ADD lower int", 15);
    step(branch("tax"), "ADD tax int", 20);
    release("tax");
    step(branch("stacked"), "ADD stacked int", 30);
    step(branch("down"), "DROP tax", 12);
    merge("down");
    step(branch("between"), "ADD due int", 40);
    cluster.ok("record-migrations", "down");

    release("lower");
    for (String name : List.of("stacked", "between")) {
      merge(name);
      assertRefused(name, "rolled back version 20");
    }
    step(branch("later"), "ADD later int", 25);
    release("later");
    cluster.ok("record-migrations", "stacked");
    assertThat(cluster.query(PRODUCTION, "SELECT version FROM schema_migrations"))
        .containsExactly("30");
  }

  @Test
  void aVersionThatABranchHasUndoneStaysIfAnotherHasRecordedIt() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean)");
    step(branch("tried"), "ADD tax int", 3);
    step("tried", "DROP tax, ADD memo int", 2);
    step(branch("tax"), "ADD tax int", 3);
    release("tax");
    assertUnshared("merge", "request", "tried");
    assertRefused("tried", "unmerged edits");
  }

  @Test
  void anAlembicHeadDoesNotCoverARevisionThatProductionHasDowngraded() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HEADS);
    for (String name : List.of("tax", "memo")) {
      revise(branch(name), "ADD tax int", "downgraded");
    }
    revise("memo", "ADD memo int", "over the downgraded");
    release("tax");
    api.await(api.rebaseBranch("memo"), _ -> {});
    revise(branch("undo"), "DROP tax", "base");
    release("undo");
    api.await(api.rebaseBranch("memo"), _ -> {});
    merge("memo");
    assertRefused("memo", "another branch has recorded");
  }

  private static void step(String branch, String edit, int version) throws Exception {
    cluster.execute(
        branch,
        "ALTER TABLE invoices " + edit,
        "TRUNCATE schema_migrations; INSERT INTO schema_migrations VALUES (%d, false)"
            .formatted(version));
  }

  @Test
  void flywayGoesOnAfterARebaseOntoAMigrationOfTheSameRank() throws Exception {
    Path project = folder.resolve("same-rank");
    Migrator.FLYWAY.install(project, false);
    Migrator.FLYWAY.migrate(cluster.url(branch("base")), project);
    release("base");
    branch("tax");
    Path memo = project.resolve("migrations/V4__memo.sql");
    Files.writeString(memo, "ALTER TABLE people ADD memo text");
    Migrator.FLYWAY.migrate(cluster.url(branch("memo")), project);
    Files.delete(memo);
    Files.writeString(project.resolve("migrations/V3__tax.sql"), "ALTER TABLE people ADD tax int");
    Migrator.FLYWAY.migrate(cluster.url("tax"), project);
    release("tax");

    Files.writeString(memo, "ALTER TABLE people ADD memo text");
    Files.writeString(project.resolve("migrations/V5__due.sql"), "ALTER TABLE people ADD due int");
    cluster.ok("branch", "rebase", "memo");
    cluster.ok("branch", "rebase", "memo");
    assertThat(Migrator.FLYWAY.migrate(cluster.url("memo"), project)).isOne();
    String versions = "SELECT version FROM flyway_schema_history ORDER BY installed_rank";
    assertThat(cluster.query("memo", versions)).containsExactly("1", "2", "4", "3", "5");
    release("memo");
    assertThat(cluster.ok("record-migrations", "memo").get("statements")).isEmpty();
    for (String database : List.of(PRODUCTION, "memo")) {
      assertThat(cluster.query(database, versions)).containsExactly("1", "2", "3", "4", "5");
      assertThat(Migrator.FLYWAY.migrate(cluster.url(database), project)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"by an approver", "before the recording", "by a rewrite", "by its merge"})
  void everyKindOfRebaseListsTheMigrationThatFlywaysRankHid(String how) throws Exception {
    String listing = "INSERT INTO flyway_schema_history VALUES (1, '%1$s', '%1$s.sql')";
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE rates (id int PRIMARY KEY, tax int)",
        "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)");
    cluster.execute(branch("memo"), "ALTER TABLE invoices ADD memo int", listing.formatted("memo"));
    cluster.execute(
        branch("tax"),
        "ALTER TABLE rates "
            + (how.equals("by a rewrite") ? "ALTER tax TYPE int USING tax / 2" : "ADD due int"),
        listing.formatted("tax"));
    merge("tax");
    if (how.equals("before the recording")) {
      api.await(api.rebaseBranch("memo"), _ -> {});
    }
    cluster.ok("record-migrations", "tax");

    switch (how) {
      case "by an approver" -> {
        var approver = new HashMap<>(cluster.environment());
        approver.put(
            "ANABRANCH_TOKEN",
            cluster.ok("user", "add", "ann", "--role", "approver").get("token").asText());
        assertThat(CommandLine.run(approver, List.of("branch", "rebase", "memo")).exitCode())
            .isZero();
      }
      case "by its merge" -> {
        merge("memo");
        api.waitForBranch("memo");
      }
      default -> api.waitForBranch("memo");
    }

    assertThat(
            cluster.query(
                "memo", "SELECT installed_rank, version FROM flyway_schema_history ORDER BY 1"))
        .containsExactly("1|memo", "2|tax");
  }

  private static void revise(String branch, String edit, String revision) throws Exception {
    cluster.execute(
        branch,
        "ALTER TABLE invoices " + edit,
        "UPDATE alembic_version SET version_num = '" + revision + "'");
  }

  @Test
  void aResetIsNoticedAfterLaterRequestsAndInATableOfAnyName() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, "CREATE TABLE ours (name text PRIMARY KEY)");
    migrate(branch("work"), "tax");
    merge("work");
    migrate("work", "memo");
    api.requestMerge("work");
    cluster.ok("merge", "cancel", "work");
    api.await(api.resetBranch("work"), _ -> {});
    cluster.execute("work", ran("memo"));
    merge("work");
    assertRefused("work", "discarded its history");

    cluster.execute(
        branch("named"), "ALTER TABLE invoices ADD n int", "INSERT INTO ours VALUES ('n')");
    api.await(api.resetBranch("named"), _ -> {});
    assertThat(merge("named").warnings()).noneMatch(text -> text.contains("migration history"));
    assertThat(cluster.run("record-migrations", "named", "--table", "ours").exitCode())
        .isEqualTo(3);
    cluster.ok("record-migrations", "named");
  }

  /** The row with a higher id stands for one that another gateway numbered. */
  @Test
  void aMigrationIsNumberedAboveAllThatAreListed() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        HISTORY,
        ran("first"),
        "INSERT INTO knex_migrations (id, name) VALUES (33, 'second')");
    migrate(branch("third"), "third");
    release("third");
    assertThat(history(PRODUCTION)).containsExactly("first", "second", "third");
  }

  private static String ran(String migration) {
    return "INSERT INTO knex_migrations (name, at) VALUES ('" + migration + "', now())";
  }

  private static void migrate(String branch, String column) throws Exception {
    cluster.execute(branch, "ALTER TABLE invoices ADD " + column + " int", ran(column));
  }

  private static List<String> history(String database) throws Exception {
    return cluster.query(database, "SELECT name FROM knex_migrations ORDER BY id");
  }

  private static void assertRefused(String branch, String reason) {
    Outcome outcome = cluster.run("record-migrations", branch);
    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.json().get("message").asText()).contains(reason);
  }

  /** Ids that would be on different shards must still meet in the other unique key. */
  @Test
  void djangosListOfModelsKeepsBothItsKeys() throws Exception {
    String table = "django_content_type";
    String first = branch("first");
    cluster.execute(first, "CREATE TABLE " + table + " (id serial PRIMARY KEY, model text UNIQUE)");
    merge(first);
    cluster.execute(PRODUCTION, "INSERT INTO " + table + " (model) SELECT generate_series(1, 9)");
    String second = branch("second");
    cluster.execute(
        second, "CREATE TYPE kind AS ENUM ('a')", "ALTER TABLE " + table + " ADD kind kind");
    cluster.execute(second, "ALTER TYPE kind ADD VALUE 'b'");
    merge(second);
    for (String database : List.of(second, PRODUCTION)) {
      for (int id = 10; id < 20; id++) {
        String duplicate = "INSERT INTO " + table + " VALUES (" + id + ", '5')";
        Sql.assertFails("23505", "model_key", () -> cluster.execute(database, duplicate));
      }
      cluster.execute(database, "UPDATE " + table + " SET id = id + 20 WHERE id IN (1, 2, 3)");
      assertThat(
              cluster.query(
                  database,
                  "SELECT model FROM "
                      + table
                      + " WHERE id IN (4, 21, 22, 23) ORDER BY id FOR UPDATE SKIP LOCKED"))
          .containsExactly("4", "1", "2", "3");
    }
    Sql.assertFails(
        "0A000",
        "without the shard key",
        () ->
            cluster.execute(PRODUCTION, "CREATE TABLE other (id int PRIMARY KEY, v text UNIQUE)"));
  }

  @Test
  void foreignKeysAcrossShardsAreRefusedByName() throws Exception {
    String child = "CREATE TABLE child (id int PRIMARY KEY, parent int";
    cluster.execute(PRODUCTION, "CREATE TABLE parent (id int PRIMARY KEY)");
    for (String key : List.of(" REFERENCES parent)", ", FOREIGN KEY (parent) REFERENCES parent)")) {
      Sql.assertFails(
          "0A000", "a foreign key across shards", () -> cluster.execute(PRODUCTION, child + key));
    }
  }

  /** Gives the next tool an empty database, as Flyway and the comparison of schemas need. */
  @AfterEach
  void dropEverything() throws Exception {
    branches.forEach(branch -> api.await(api.dropBranch(branch), _ -> {}));
    for (String table :
        cluster.query(
            PRODUCTION,
            "SELECT table_schema || '.' || quote_ident(table_name) FROM information_schema.tables")) {
      cluster.execute(PRODUCTION, "DELETE FROM " + table, "DROP TABLE " + table);
    }
    cluster.execute(PRODUCTION, "DROP SCHEMA IF EXISTS drizzle; DROP TYPE IF EXISTS kind");
    try (Connection connection = postgres.connect()) {
      Sql.execute(
          connection, "DROP SCHEMA IF EXISTS public, drizzle CASCADE", "CREATE SCHEMA public");
    }
  }

  /** Keeps writing the table that is being migrated, and returns how many writes there were. */
  private static int renameUntil(AtomicBoolean done) throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      int count = 0;
      for (; !done.get(); count++) {
        Sql.execute(connection, "UPDATE people SET name = name::int + 1 WHERE id = 1");
        Thread.sleep(5);
      }
      return count;
    }
  }

  private String branch(String name) {
    branches.add(name);
    api.await(api.createBranch(name, false, null), _ -> {});
    api.waitForBranch(name);
    return name;
  }

  private static void release(String branch) {
    assertThat(merge(branch).migrationTables()).hasSize(1);
    assertThat(cluster.ok("record-migrations", branch).get("statements")).isNotEmpty();
  }

  private static MergeStatus merge(String branch) {
    api.requestMerge(branch);
    api.approveMerge(branch, null);
    api.applyMerge(branch, false);
    MergeStatus merge = api.awaitMerge(branch, _ -> {});
    assertThat(merge.state()).as("%s", merge).isEqualTo(MergeStatus.State.MERGED);
    return merge;
  }
}
