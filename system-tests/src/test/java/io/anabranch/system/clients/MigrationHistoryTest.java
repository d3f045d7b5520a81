package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.Outcome;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A history of migrations moves with its schema. Plain SQL stands in for the tools. */
class MigrationHistoryTest extends MigrationCase {
  private static final String HISTORY =
      "CREATE TABLE knex_migrations (id serial PRIMARY KEY, name text, at timestamptz)";
  private static final String HEADS =
      "CREATE TABLE alembic_version (version_num text PRIMARY KEY); INSERT INTO alembic_version VALUES ('base')";
  private static final String RANKS =
      "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)";
  private static final String OTHER = "CREATE TABLE other (id int PRIMARY KEY)";

  MigrationHistoryTest() {
    super(3, 1);
  }

  @Test
  void theStatementsAreShownApprovedAndAudited() throws Exception {
    String statement = "INSERT INTO schema_migrations (version) VALUES ('it''s 1')";
    cluster.execute(
        PRODUCTION, INVOICES, "CREATE TABLE schema_migrations (version text PRIMARY KEY)");
    cluster.execute(branch("tax"), "ALTER TABLE invoices ADD tax int");
    long without = api.diff("tax").revision();
    api.requestMerge("tax");
    api.approveMerge("tax", without);
    cluster.execute("tax", statement);

    Diff diff = api.diff("tax");
    assertThat(diff.changes())
        .last()
        .isEqualTo(new Diff.Change("history in schema_migrations", statement));
    assertThat(diff.revision()).isNotEqualTo(without);
    assertRefused("not the one that its request showed", () -> api.applyMerge("tax", false));
    assertThat(cluster.run("record-migrations", "tax").json().get("message").asText())
        .contains(statement);
    assertThat(api.requestMerge("tax").state()).isEqualTo(MergeStatus.State.REQUESTED);
    api.approveMerge("tax", diff.revision());
    api.applyMerge("tax", true);
    api.awaitMerge("tax", _ -> {});
    cluster.execute("tax", "INSERT INTO schema_migrations VALUES ('a test')");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM schema_migrations")).isEmpty();
    cluster.ok("merge", "swap", "tax");

    assertThat(cluster.query(PRODUCTION, "SELECT * FROM schema_migrations"))
        .containsExactly("it's 1");
    assertThat(api.audit().entries())
        .anyMatch(
            entry -> entry.action().equals("merge.recorded") && entry.detail().equals(statement));
    assertThat(api.recordings("tax").unrecorded()).singleElement().asString().contains("a test");
    assertThat(cluster.run("record-migrations", "tax").exitCode()).isEqualTo(3);
    cluster.execute("tax", "DELETE FROM schema_migrations WHERE version = 'a test'");
    assertThat(
            cluster.ok("record-migrations", "tax", "--dry-run").get("statements").get(0).asText())
        .isEqualTo(statement);
  }

  @Test
  void aBranchSeesTheHistoryOfItsBaseUntilItIsRebased() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE invoices (id int PRIMARY KEY, po int)", HISTORY, ran("base"));
    branch("older");
    cluster.execute(branch("strict"), "ALTER TABLE invoices ALTER po SET NOT NULL", ran("strict"));
    release("strict");
    // A gateway trusts its block of ids for two seconds.
    Thread.sleep(2200);
    cluster.execute(PRODUCTION, ran("by hand"));
    api.waitForBranch("older");
    migrate("older", "memo");
    assertThat(history("older")).containsExactly("base", "memo");
    cluster.ok("branch", "verify", "older");

    rebase("older");
    rebase("strict");
    assertThat(history("older")).containsExactly("base", "strict", "by hand", "memo");
    assertThat(history("strict")).containsExactly("base", "strict", "by hand");
    cluster.execute("older", "ALTER TABLE invoices ALTER po DROP NOT NULL", ran("loosen"));
    release("older");
    cluster.execute(PRODUCTION, "INSERT INTO invoices (id) VALUES (1)");
    assertThat(history(PRODUCTION)).containsExactly("base", "strict", "by hand", "memo", "loosen");
  }

  @Test
  void aPausedBranchAndOneOfThePastKeepTheirHistoryWhenTheyAreResumed() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, ran("base"));
    branches.add("paused");
    cluster.ok("branch", "create", "paused", "--paused");
    Thread.sleep(3000);
    String then = Instant.now().toString();
    Thread.sleep(3000);
    migrate(branch("tax"), "tax");
    release("tax");
    branches.add("past");
    cluster.ok("branch", "create", "past", "--at", then);
    cluster.ok("branch", "unlock", "past");

    for (String name : List.of("paused", "past")) {
      assertThat(history(name)).containsExactly("base");
      cluster.ok("branch", "verify", name);
      cluster.ok("branch", "resume", name);
      api.waitForBranch(name);
      assertThat(history(name)).containsExactly("base");
      rebase(name);
      assertThat(history(name)).containsExactly("base", "tax");
    }
  }

  @Test
  void aRevertTakesBackItsOwnHistoryAndNoOther() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, OTHER);
    cluster.execute(branch("first"), HISTORY);
    migrate("first", "tax");
    cluster.execute(branch("second"), HISTORY, "ALTER TABLE other ADD n int", ran("n"));
    release("first");
    release("second");
    cluster.execute(branch("third"), ran("nothing"));
    release("third");

    revert("first");
    assertThat(history(PRODUCTION)).containsExactly("n", "nothing");
    assertThat(cluster.run("record-migrations", "first").exitCode()).isEqualTo(3);
    assertThat(history("first")).containsExactly("tax");
    revert("third");
    rebase("first");
    assertThat(history("first")).containsExactly("n");
    migrate("first", "tax");
    release("first");
    assertThat(history(PRODUCTION)).containsExactly("n", "tax");
  }

  @Test
  void theRevertOfTheFirstMigrationDropsTheHistoryUnlessThatHasOtherRows() throws Exception {
    cluster.execute(branch("first"), HISTORY, INVOICES, ran("first"));
    release("first");
    cluster.execute(PRODUCTION, ran("by hand"));
    assertRefused("--discard-new-data", () -> revert("first"));
    cluster.execute(PRODUCTION, "DELETE FROM knex_migrations WHERE name = 'by hand'");
    revert("first");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM information_schema.tables")).isEmpty();
  }

  @Test
  void aRollbackMergesAndIsReverted() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, ran("base"));
    migrate(branch("up"), "tax");
    release("up");
    for (String name : List.of("down", "too")) {
      cluster.execute(
          branch(name),
          "ALTER TABLE invoices DROP tax",
          "DELETE FROM knex_migrations WHERE name = 'tax'");
    }
    release("down");
    assertThat(history(PRODUCTION)).containsExactly("base");
    assertNeedsANewBranch("too");

    revert("down");
    assertThat(history(PRODUCTION)).containsExactly("base", "tax");
    rebase("too");
    assertThat(history("too")).containsExactly("base");
    release("too");
    cluster.ok("record-migrations", "up");
    assertThat(history(PRODUCTION)).containsExactly("base");
  }

  /** What the upper branch does after the migration that it shares makes no difference. */
  @ParameterizedTest
  @CsvSource({
    "ADD code int, ADD memo int, lower",
    "ADD code int, DROP code, lower",
    "ADD code int, 'DROP code, ADD memo int', upper",
    "ADD code int, 'DROP code, ADD code int', lower",
    "ADD code int, DROP code; ALTER TABLE parts RENAME TO renamed, upper",
    "ALTER account SET DEFAULT 3, 'ALTER account DROP DEFAULT, ALTER account SET NOT NULL', lower",
    "ADD code int; CREATE INDEX ON parts (code), RENAME TO renamed, lower",
    "ALTER account TYPE bigint USING account * 100, ADD memo int, upper"
  })
  void aMigrationThatBothSidesHaveRunNeedsANewBranch(String shared, String next, String first)
      throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE parts (id int PRIMARY KEY, account int)", HISTORY);
    for (String name : List.of("lower", "upper")) {
      cluster.execute(branch(name), "ALTER TABLE parts " + shared, ran("shared"));
    }
    cluster.execute("upper", "ALTER TABLE parts " + next, ran("next"));
    String second = first.equals("lower") ? "upper" : "lower";
    api.requestMerge(second);
    api.approveMerge(second, null);
    release(first);
    List<String> listed = history(PRODUCTION);

    assertThat(cluster.run("merge", "apply", second).exitCode()).isEqualTo(3);
    assertNeedsANewBranch(second);
    assertThat(history(PRODUCTION)).isEqualTo(listed);
  }

  @Test
  void soDoesOneThatProductionListsWhileTheMergeStandsReady() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("tax"), "tax");
    holdReady("tax");
    cluster.execute(PRODUCTION, ran("tax"));
    Outcome swap = cluster.run("merge", "swap", "tax");
    assertThat(swap.exitCode()).isEqualTo(3);
    assertThat(swap.toString()).contains("run it on a new branch");
    assertThat(history(PRODUCTION)).containsExactly("tax");
  }

  @Test
  void soDoesOneThatAToolRunsAfterARebaseHasBroughtIt() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    branch("late");
    migrate(branch("tax"), "tax");
    release("tax");
    rebase("late");
    cluster.execute("late", "ALTER TABLE invoices DROP tax, ADD tax int", ran("tax"));
    assertNeedsANewBranch("late");
  }

  @Test
  void soDoesOneThatProductionHasUndoneAndRunAgain() throws Exception {
    String[] up = {"ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')"};
    String[] down = {"ALTER TABLE invoices DROP tax", "DELETE FROM sequelizemeta"};
    cluster.execute(PRODUCTION, INVOICES, "CREATE TABLE sequelizemeta (name text PRIMARY KEY)");
    cluster.execute(PRODUCTION, up);
    cluster.execute(branch("late"), down);
    cluster.execute(branch("redo"), down);
    release("redo");
    cluster.execute("redo", up);
    release("redo");
    assertNeedsANewBranch("late");
  }

  @ParameterizedTest
  @ValueSource(strings = {"redo", "undo"})
  void soDoesOneThatIsRedoneToTheSameRowBesideItsUndo(String first) throws Exception {
    String[] up = {"ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')"};
    cluster.execute(PRODUCTION, INVOICES, "CREATE TABLE sequelizemeta (name text PRIMARY KEY)");
    cluster.execute(PRODUCTION, up);
    for (String name : List.of("redo", "undo")) {
      cluster.execute(branch(name), "ALTER TABLE invoices DROP tax", "DELETE FROM sequelizemeta");
    }
    cluster.execute("redo", up);
    cluster.execute(PRODUCTION, "INSERT INTO sequelizemeta VALUES ('by hand')");
    rebase("redo");
    merge(first);
    assertNeedsANewBranch(first.equals("redo") ? "undo" : "redo");
  }

  @Test
  void twoMigrationsWithTheSameEditAreNotListedForOneEffect() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("tax"), "tax");
    cluster.execute(branch("twin"), "ALTER TABLE invoices ADD tax int, ADD memo int", ran("twin"));
    release("tax");
    assertRefused(
        "the same edit of column invoices.tax; run it on a new branch",
        () -> api.requestMerge("twin"));
    assertRefused("run it on a new branch", () -> rebase("twin"));
  }

  @Test
  void aBranchMayTakeBackWhatItNeverShared() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY);
    migrate(branch("trying"), "tax");
    cluster.execute("trying", "ALTER TABLE invoices DROP tax", "DELETE FROM knex_migrations");
    migrate("trying", "memo");
    migrate(branch("tax"), "tax");
    release("tax");
    release("trying");
    assertThat(history(PRODUCTION)).containsExactly("tax", "memo");
    cluster.execute(PRODUCTION, "SELECT tax, memo FROM invoices");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADS + "|UPDATE alembic_version SET version_num = '%d'",
        "CREATE TABLE schema_migrations (version bigint PRIMARY KEY, dirty boolean)|TRUNCATE schema_migrations; INSERT INTO schema_migrations VALUES (%d, false)"
      })
  void aSingleVersionIsMovedByOneSideAndRevertedInOrder(String tool) throws Exception {
    String create = tool.substring(0, tool.indexOf('|'));
    String step = tool.substring(create.length() + 1);
    String version =
        "SELECT * FROM " + (tool.contains("alembic") ? "alembic_version" : "schema_migrations");
    cluster.execute(PRODUCTION, INVOICES, OTHER, create);
    List<String> base = cluster.query(PRODUCTION, version);
    cluster.execute(branch("one"), "ALTER TABLE invoices ADD one int", step.formatted(1));
    cluster.execute(branch("beside"), "ALTER TABLE other ADD five int", step.formatted(5));
    release("one");
    assertNeedsANewBranch("beside");
    cluster.execute(
        branch("three"), step.formatted(2), "ALTER TABLE other ADD three int", step.formatted(3));
    release("three");
    assertThat(cluster.query(PRODUCTION, version)).singleElement().asString().startsWith("3");

    assertRefused("revert the later merge first", () -> revert("one"));
    revert("three");
    revert("one");
    assertThat(cluster.query(PRODUCTION, version)).isEqualTo(base);
    rebase("beside");
    release("beside");
  }

  @Test
  void aLockOnTheHistoryCostsAttemptsAndNeitherTheBuildNorItsHolder() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HEADS);
    cluster.execute(
        branch("tax"),
        "ALTER TABLE invoices ADD tax int",
        "UPDATE alembic_version SET version_num = 'tax'");
    holdReady("tax");
    try (Connection holder = cluster.connect(PRODUCTION)) {
      Sql.execute(holder, "BEGIN", "SELECT * FROM alembic_version FOR UPDATE");
      api.applyMerge("tax", false);
      await().atMost(Duration.ofMinutes(1)).until(() -> api.mergeStatus("tax").swapAttempts() > 2);
      cluster.execute(PRODUCTION, "INSERT INTO invoices VALUES (1)");
      Sql.execute(holder, "COMMIT");
    }
    assertThat(api.awaitMerge("tax", _ -> {}).state()).isEqualTo(MergeStatus.State.MERGED);
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM alembic_version")).containsExactly("tax");
  }

  @Test
  void aRuleOfProductionsBlocksTheMergeAndKeepsWhatIsBuilt() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "SET anabranch.placement = single",
        HISTORY.replace("timestamptz", "int UNIQUE"));
    cluster.execute(
        branch("tax"),
        "ALTER TABLE invoices ADD tax int",
        "INSERT INTO knex_migrations (name, at) VALUES ('tax', 1)");
    holdReady("tax");
    cluster.execute(PRODUCTION, "INSERT INTO knex_migrations (name, at) VALUES ('other', 1)");
    assertThat(cluster.run("merge", "swap", "tax").toString())
        .contains("blocked", "knex_migrations_at_key");
    cluster.execute(PRODUCTION, "UPDATE knex_migrations SET at = 2");
    cluster.ok("merge", "apply", "tax");
    assertThat(history(PRODUCTION)).containsExactly("other", "tax");
  }

  private void holdReady(String branch) {
    api.requestMerge(branch);
    api.approveMerge(branch, null);
    api.applyMerge(branch, true);
    assertThat(api.awaitMerge(branch, _ -> {}).state()).isEqualTo(MergeStatus.State.READY);
  }

  @Test
  void aResetKeepsTheHistoryOfTheEditsThatItKeeps() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY, ran("base"));
    migrate(branch("kept"), "tax");
    cluster.execute("kept", "INSERT INTO invoices VALUES (1)");
    api.await(api.resetBranch("kept"), _ -> {});
    release("kept");
    cluster.execute("kept", ran("a test"));
    api.await(api.resetBranch("kept"), _ -> {});
    assertThat(history("kept")).containsExactly("base", "tax");

    migrate(branch("marked"), "note");
    cluster.ok("branch", "reset", "marked", "--table", "knex_migrations");
    assertRefused("a reset discarded the history", () -> api.requestMerge("marked"));
    cluster.execute("marked", ran("note"));
    release("marked");
    assertThat(history(PRODUCTION)).containsExactly("base", "tax", "note");
  }

  @Test
  void aHistoryOfAnotherNameIsKnownOnceAMergeHasNamedIt() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, "CREATE TABLE ours (name text PRIMARY KEY)");
    cluster.execute(
        branch("named"), "ALTER TABLE invoices ADD n int", "INSERT INTO ours VALUES ('n')");
    api.await(api.resetBranch("named"), _ -> {});
    assertThat(cluster.run("merge", "request", "named", "--history-table", "ours").exitCode())
        .isEqualTo(3);
    cluster.execute("named", "INSERT INTO ours VALUES ('n')");
    cluster.ok("merge", "request", "named", "--history-table", "ours");
    release("named");

    cluster.execute(
        branch("next"), "ALTER TABLE invoices ADD m int", "INSERT INTO ours VALUES ('m')");
    release("next");
    api.waitForBranch("named");
    assertThat(cluster.query("named", "SELECT * FROM ours")).containsExactly("n");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM ours")).containsExactlyInAnyOrder("n", "m");
  }

  @Test
  void aHistoryThatIsStillFedMergesARollbackAndIsPinnedByThat() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE steps (id serial PRIMARY KEY, name text)",
        "INSERT INTO steps (name) VALUES ('base'), ('undone')");
    cluster.execute(
        branch("fed"),
        "DELETE FROM steps WHERE name = 'undone'",
        "INSERT INTO steps (name) VALUES ('new')");
    cluster.ok("merge", "request", "fed", "--history-table", "steps");
    assertThat(merge("fed").warnings()).noneMatch(text -> text.startsWith(MergeStatus.NOT_ADOPTED));
    cluster.execute(PRODUCTION, "INSERT INTO steps (name) VALUES ('later')");
    api.waitForBranch("fed");
    assertThat(cluster.query("fed", "SELECT name FROM steps ORDER BY id"))
        .containsExactly("base", "new");
  }

  @Test
  void aMergeMayAlterTheHistoryThatItWrites() throws Exception {
    cluster.execute(PRODUCTION, INVOICES, HISTORY.replace("text", "varchar(4)"), ran("base"));
    migrate(branch("narrow"), "tax");
    cluster.execute(
        branch("wide"),
        "ALTER TABLE knex_migrations ALTER name TYPE text, ADD batch int NOT NULL DEFAULT 1",
        ran("longer"),
        "UPDATE knex_migrations SET at = NULL WHERE name = 'base'");
    assertThat(cluster.merge("wide").get("state").asText()).isEqualTo("merged");
    release("narrow");

    assertThat(
            cluster.query(PRODUCTION, "SELECT name, at IS NULL FROM knex_migrations ORDER BY id"))
        .containsExactly("base|t", "longer|f", "tax|f");
  }

  @Test
  void aBranchThatCannotFollowItsOwnMergeHasItsHistoryMergedOnce() throws Exception {
    String listed = "SELECT version FROM schema_migrations";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, tier text)",
        "CREATE TABLE bills (id int PRIMARY KEY, currency text)",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "INSERT INTO schema_migrations VALUES ('kept'), ('undone here'), ('undone there')");
    cluster.execute(branch("first"), "ALTER TABLE bills ALTER currency SET NOT NULL");
    cluster.execute(
        branch("second"),
        "ALTER TABLE accounts ADD due int",
        "DELETE FROM schema_migrations WHERE version = 'undone here'",
        "INSERT INTO schema_migrations VALUES ('new')");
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
    cluster.execute("second", "DELETE FROM bills");
    rebase("second");

    for (String database : List.of(PRODUCTION, "second")) {
      assertThat(cluster.query(database, listed)).containsExactlyInAnyOrder("kept", "new", "later");
    }
    assertThat(api.diff("second").changes()).isEmpty();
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
        .contains("different migrations", "on a new branch");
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

    assertThat(
            cluster.query(
                PRODUCTION, "SELECT type FROM flyway_schema_history ORDER BY installed_rank"))
        .containsExactly("SQL", "DELETE", "SQL");
  }

  @Test
  void aChangesetIsKnownByItsKeyWhicheverDeploymentRanIt() throws Exception {
    String listing = "INSERT INTO databasechangelog VALUES ('%s', '', '', '%s', 1)";
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "CREATE TABLE databasechangelog (id text, author text, filename text, deployment_id text, orderexecuted int)");
    cluster.execute(branch("first"), listing.formatted("tax", "1"));
    cluster.execute(branch("same"), listing.formatted("tax", "2"));
    cluster.execute(branch("other"), listing.formatted("memo", "3"));
    release("first");
    assertNeedsANewBranch("same");
    release("other");
    assertThat(cluster.query(PRODUCTION, "SELECT id, orderexecuted FROM databasechangelog"))
        .containsExactlyInAnyOrder("tax|1", "memo|2");
  }

  @Test
  void eachTextOfARepeatableScriptIsListed() throws Exception {
    cluster.execute(
        PRODUCTION, INVOICES, RANKS.replace("text)", "text, checksum int, \"a\"\"b\" int)"));
    for (int rank = 1; rank <= 2; rank++) {
      cluster.execute(
          branch("b" + rank),
          "INSERT INTO flyway_schema_history VALUES (%d, NULL, 'R__views.sql', 9%<d)"
              .formatted(rank));
      release("b" + rank);
    }
    assertThat(
            cluster.query(
                PRODUCTION, "SELECT checksum FROM flyway_schema_history ORDER BY installed_rank"))
        .containsExactly("91", "92");
  }

  @ParameterizedTest
  @ValueSource(strings = {"by an approver", "by a rewrite", "by its merge"})
  void everyKindOfRebaseGivesFlywaysOwnRowTheNextRank(String how) throws Exception {
    String listing = "INSERT INTO flyway_schema_history VALUES (1, '%1$s', '%1$s.sql')";
    cluster.execute(
        PRODUCTION, INVOICES, "CREATE TABLE rates (id int PRIMARY KEY, tax int)", RANKS);
    cluster.execute(branch("memo"), "ALTER TABLE invoices ADD memo int", listing.formatted("memo"));
    long revision = api.requestMerge("memo").revision();
    cluster.execute(
        branch("tax"),
        "ALTER TABLE rates "
            + (how.equals("by a rewrite") ? "ALTER tax TYPE int USING tax / 2" : "ADD due int"),
        listing.formatted("tax"));
    release("tax");

    switch (how) {
      case "by an approver" -> {
        var approver = new HashMap<>(cluster.environment());
        approver.put(
            "ANABRANCH_TOKEN",
            cluster.ok("user", "add", "ann", "--role", "approver").get("token").asText());
        assertThat(CommandLine.run(approver, List.of("branch", "rebase", "memo")).exitCode())
            .isZero();
        assertThat(api.diff("memo").revision()).isEqualTo(revision);
      }
      case "by its merge" -> release("memo");
      default -> api.waitForBranch("memo");
    }

    assertThat(
            cluster.query(
                "memo", "SELECT installed_rank, version FROM flyway_schema_history ORDER BY 1"))
        .containsExactly("1|tax", "2|memo");
  }

  private static String ran(String migration) {
    return "INSERT INTO knex_migrations (name, at) VALUES ('" + migration + "', now())";
  }

  private void migrate(String branch, String column) throws Exception {
    cluster.execute(branch, "ALTER TABLE invoices ADD " + column + " int", ran(column));
  }

  private List<String> history(String database) throws Exception {
    return cluster.query(database, "SELECT name FROM knex_migrations ORDER BY id");
  }

  @Test
  void aHistoryIsEmptiedOnlyByARollbackAndWithAWarning() throws Exception {
    cluster.execute(
        PRODUCTION,
        INVOICES,
        "ALTER TABLE invoices ADD tax int",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "INSERT INTO schema_migrations VALUES ('tax')");
    cluster.execute(
        branch("tests"), "ALTER TABLE invoices ADD memo text", "TRUNCATE schema_migrations");
    assertRefused("has emptied the history in schema_migrations", () -> release("tests"));

    cluster.execute(
        branch("down"), "ALTER TABLE invoices DROP tax", "DELETE FROM schema_migrations");
    assertThat(api.diff("down").warnings())
        .anyMatch(each -> each.contains("strikes 1 of the rows"));
    release("down");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM schema_migrations")).isEmpty();
  }
}
