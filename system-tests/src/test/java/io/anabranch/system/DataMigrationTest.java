package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Waiver;
import io.anabranch.system.edits.Control;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** No data migration merges, or is recorded as run, without its data unless somebody says so. */
class DataMigrationTest {

  private static final String ADD = "ALTER TABLE @ ADD currency text NOT NULL DEFAULT 'USD'";
  private static final String RAN = "INSERT INTO django_migrations (name) VALUES ('@')";
  private static final String NEXT = RAN.replace("@", "@_next");
  private static final String LOGGED = "INSERT INTO our_log VALUES (gen_random_uuid()::text)";
  private static final String MIGRATING = "SET anabranch.migration = on";
  private static final String WRITE = "UPDATE @ SET n = n + 1 WHERE id = 1";

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 3);
  private static final AtomicInteger branches = new AtomicInteger();
  private static ApiClient api;

  /** Of this test's branch and its table. It stands for "@" in statements. */
  private final String name = "m" + branches.incrementAndGet();

  @BeforeAll
  static void start() throws Exception {
    api = Control.client(cluster);
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE django_migrations (id serial PRIMARY KEY, name text)",
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, model text)",
        "INSERT INTO django_content_type VALUES (1, 'invoice')",
        "CREATE TABLE auth_permission (id serial PRIMARY KEY)",
        "CREATE TABLE grants (id int PRIMARY KEY REFERENCES auth_permission ON DELETE CASCADE)",
        "INSERT INTO auth_permission VALUES (1)",
        "INSERT INTO grants VALUES (1)",
        "CREATE TABLE knex_migrations_lock (id serial PRIMARY KEY)",
        "CREATE TABLE migrations (id int PRIMARY KEY, bird text)",
        "CREATE TABLE our_log (name text PRIMARY KEY)",
        "CREATE TABLE plans (id int PRIMARY KEY, spare int)");
    api.await(api.createBranch("keeps-the-mirror", false, null), _ -> {});
  }

  @BeforeEach
  void branch() throws SQLException {
    on(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, n int, old int)",
        "INSERT INTO @ SELECT g, g, g FROM generate_series(1, 9) g");
    api.await(api.createBranch(name, false, null), _ -> {});
  }

  @AfterEach
  void drop() {
    api.await(api.dropBranch(name), _ -> {});
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        WRITE + "|" + ADD,
        "DELETE FROM @ WHERE id = 2|CREATE INDEX ON @ (n)",
        "TRUNCATE @|" + RAN,
        "INSERT INTO migrations VALUES (1, 'stork')|" + ADD,
        ADD + "|INSERT INTO plans VALUES (1)|" + RAN,
        ADD + "|INSERT INTO plans VALUES (2)|" + RAN,
        ADD + "|INSERT INTO plans VALUES (3)|" + RAN + "|ALTER TABLE plans RENAME TO offers",
        "BEGIN|" + RAN + "|" + WRITE + "|COMMIT",
        ADD + "|BEGIN|DELETE FROM auth_permission|" + RAN + "|COMMIT",
        "BEGIN|" + ADD + "|INSERT INTO plans VALUES (1)|COMMIT",
        "BEGIN|CREATE TABLE seeds (id int PRIMARY KEY)|INSERT INTO seeds VALUES (1)|COMMIT",
        "BEGIN|" + RAN + "|INSERT INTO plans SELECT generate_series(1, 100000)|COMMIT",
        ADD + "|UPDATE @ SET currency = 'EUR' WHERE id IN (1, 2)",
        ADD + "|" + WRITE + "|UPDATE @ SET currency = 'EUR' WHERE id = 1",
        ADD + "|DELETE FROM @ WHERE id = 1|INSERT INTO @ VALUES (1, 1, 1, 'EUR')",
        ADD
            + "|INSERT INTO @ SELECT generate_series(1, 100000) ON CONFLICT (id) DO UPDATE SET currency = 'EUR'",
        ADD + "|UPDATE @ SET currency = 'EUR' WHERE n < 0",
        ADD + "|UPDATE @ SET id = 50, currency = 'EUR' WHERE id = 1",
        ADD
            + "|BEGIN|UPDATE @ SET currency = 'EUR' WHERE n < 0|CREATE INDEX ON plans (spare)|COMMIT",
        ADD
            + ", DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, currency)|UPDATE @ SET currency = 'EUR' WHERE id = 1 AND currency = 'USD'",
        ADD + "|UPDATE @ SET currency = 'EUR' FROM plans WHERE plans.spare = @.n",
        ADD + "|WITH u AS (UPDATE @ SET currency = 'EUR' WHERE n < 0 RETURNING id) SELECT * FROM u",
        "ALTER TABLE @ ALTER n TYPE bigint|" + WRITE,
        "ALTER TABLE @ DROP old|INSERT INTO plans VALUES (1)",
        ADD + "|" + RAN + "|" + WRITE + "|DELETE FROM @ WHERE id = 2|UPDATE @ SET old = 0",
        "BEGIN|" + ADD + "|" + RAN + "|COMMIT|" + WRITE,
        ADD + "|INSERT INTO @ VALUES (77, 1, 1, 'EUR')|UPDATE @ SET currency = 'CHF' WHERE id = 77",
        ADD + "|UPDATE @ SET n = 5, currency = 'USD' WHERE id = 1",
        "ALTER TABLE @ ADD doc jsonb DEFAULT '{}', ADD raw bytea DEFAULT 'x'|" + WRITE,
        "ALTER TABLE @ ADD twice int GENERATED ALWAYS AS (n * 2) STORED|" + WRITE,
        ADD + "|" + WRITE + "|BEGIN|" + RAN + "|ROLLBACK",
        "ALTER TABLE @ RENAME n TO cents|UPDATE @ SET cents = cents * 100",
        ADD + "|UPDATE @ SET id = 50 WHERE id = 1|UPDATE @ SET currency = 'EUR' WHERE id = 50",
        "UPDATE django_content_type SET model = 'bill' WHERE id = 1|" + RAN,
        "DROP TABLE plans|" + WRITE
      })
  void aMigrationsRowsAreRefusedAndShownInTheDiff(String statements) throws SQLException {
    run(statements.split("\\|"));

    String refusal = refusal();

    assertThat(api.diff(name).warnings())
        .anyMatch(warning -> warning.contains("wrote rows") && refusal.contains(warning));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN|" + WRITE + "|ROLLBACK|" + ADD,
        ADD
            + "|BEGIN|INSERT INTO auth_permission VALUES (2)|DELETE FROM auth_permission WHERE id = 2|"
            + RAN
            + "|COMMIT",
        "BEGIN|SAVEPOINT s|"
            + WRITE
            + "|ROLLBACK TO s|DELETE FROM @ WHERE n < 0|"
            + RAN
            + "|COMMIT",
        "BEGIN|SELECT * FROM @ FOR UPDATE|CREATE INDEX ON plans (spare)|" + RAN + "|COMMIT",
        "CREATE TABLE work (id int PRIMARY KEY)|INSERT INTO work VALUES (1)|DROP TABLE work|" + ADD,
        "INSERT INTO django_content_type DEFAULT VALUES|INSERT INTO auth_permission DEFAULT VALUES|"
            + "INSERT INTO knex_migrations_lock DEFAULT VALUES|"
            + RAN
            + "|ALTER TABLE @ DROP old|"
            + RAN
      })
  void otherRowsPass(String statements) throws SQLException {
    run(statements.split("\\|"));

    assertPasses();
  }

  @Test
  void aRowWithoutAKeyThatIsDeletedAndInsertedAgainIsAFill() throws Exception {
    on(PRODUCTION, "CREATE TABLE @_log (id int)", "INSERT INTO @_log VALUES (1)");
    api.await(api.rebaseBranch(name), _ -> {});
    cluster.ok("branch", "wait", name);
    run(
        "ALTER TABLE @_log ADD currency text",
        "DELETE FROM @_log",
        "INSERT INTO @_log VALUES (1, 'EUR')");

    assertThat(refusal()).contains("rows of " + name + "_log");
  }

  @Test
  void aCopyCountsAsRowsAndAsHistory() throws Exception {
    run(ADD);
    copy("plans", "1\t1\n");
    assertThat(api.diff(name).ownRows()).containsExactly(new MergeStatus.OwnRows("plans", 1));
    assertThat(refusal()).contains("rows of plans before its merge was requested");

    copy("django_migrations (name)", "copied\n");

    assertThat(refusal()).contains("rows of plans before a migration was listed");
  }

  @Test
  void testsAfterTheRequestBlockNeitherItsMergeNorTheNextMigration() throws SQLException {
    run(ADD + ", DROP old", RAN);
    assertPasses();
    api.approveMerge(name, null);
    run("UPDATE @ SET currency = 'EUR'", "INSERT INTO plans VALUES (1)");

    assertThat(api.diff(name).warnings()).noneMatch(text -> text.contains("wrote rows"));
    apply();
    assertThat(recorded()).hasSize(1);

    run("ALTER TABLE @ DROP n", NEXT);
    assertPasses();
  }

  @Test
  void theVerdictOutlivesARebaseAFailoverAndARestart() throws SQLException {
    run(
        "INSERT INTO plans VALUES (1)",
        RAN,
        "INSERT INTO migrations VALUES (1)",
        ADD,
        "UPDATE @ SET currency = 'EUR' WHERE n = 1");
    String first = refusal();
    assertThat(first)
        .contains("plans before a migration", "migrations before its merge", name + ".currency");

    rebase();
    assertThat(refusal()).isEqualTo(first);
    cluster.kill(cluster.leader("branch", 0));
    assertThat(refusal()).isEqualTo(first);
    cluster.killAll();
    cluster.up();
    assertThat(refusal()).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {WRITE + "|" + ADD + "|" + RAN, WRITE + "|" + ADD, ADD + "|" + WRITE})
  void noResetLetsAMigrationBeListedWithoutItsRows(String statements) throws SQLException {
    run(statements.split("\\|"));
    cluster.ok("branch", "reset", name);
    run(RAN);

    assertThat(refusal()).contains("before a migration was listed").doesNotContain("branch reset");
  }

  @Test
  void aResetOfOneTableForgetsNeitherAnotherNorAListedMigration() throws SQLException {
    run(WRITE, RAN, "INSERT INTO plans VALUES (1)", "INSERT INTO migrations VALUES (1)", ADD);
    cluster.ok("branch", "reset", name, "--table", name);
    cluster.ok("branch", "reset", name, "--table", "migrations");

    assertThat(refusal())
        .contains("rows of " + name, "rows of plans")
        .doesNotContain("rows of migrations");
  }

  @Test
  void aResetBeforeTheMigrationForgetsTheRows() throws SQLException {
    run(WRITE, "CREATE INDEX ON @ (n)");
    cluster.ok("branch", "reset", name);
    run("BEGIN", ADD, RAN, "COMMIT");

    assertPasses();
  }

  @Test
  void aWaivedMigrationIsShownToItsApproverAndListedUntilItsRevert() throws SQLException {
    run(ADD, WRITE, RAN);
    cluster.ok("merge", "request", name, "--without-rows");
    assertThat(api.approveMerge(name, null).warnings())
        .anyMatch(text -> text.contains("wrote rows of " + name));
    apply();

    cluster.ok("record-migrations", name, "--without-rows");
    assertThat(recorded()).hasSize(1);
    run("CREATE INDEX ON plans (spare)", NEXT);
    assertPasses();

    drop();
    cluster.ok("merge", "revert", name);
    assertThat(recorded()).isEmpty();
    api.await(api.createBranch(name, false, null), _ -> {});
  }

  @Test
  void aMigrationOfRowsAloneIsNotRecordedWithNoMergeOrAfterTheRequest() throws SQLException {
    assertPasses();
    run(WRITE, RAN);
    assertNotRecorded();

    api.approveMerge(name, null);
    assertRefused("not the one that its request showed", "merge", "apply", name);
    assertLeavesRows("merge", "request", name);
    assertNotRecorded();
  }

  @Test
  void aHistoryOfAnotherNameIsLeftAsideOnceTheRequestNamesIt() throws SQLException {
    var naming = new Messages.RequestMerge(false, false, List.of("our_log"));
    run("INSERT INTO our_log VALUES ('1')", ADD, "INSERT INTO our_log VALUES ('2')");
    assertThat(refusal()).contains("rows of our_log");
    assertThat(api.requestMerge(name, naming).warnings())
        .singleElement()
        .asString()
        .contains("names our_log");

    run("CREATE INDEX ON @ (n)", WRITE, "INSERT INTO our_log VALUES ('3')");

    assertThat(catchThrowableOfType(ApiException.class, () -> api.requestMerge(name, naming)))
        .hasMessageContaining("rows of " + name);
  }

  @Test
  void aHistoryOfAnotherNameThatNoRequestNamedIsNotRecorded() throws SQLException {
    run(ADD);
    assertPasses();
    run(WRITE, LOGGED);
    apply();

    assertRefused("--history-table our_log", "record-migrations", name, "--table", "our_log");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM our_log")).isEmpty();
  }

  @Test
  void aResetThatKeepsAHistoryOfAnotherNameForgetsNoRows() throws SQLException {
    run(ADD, WRITE, LOGGED);
    cluster.ok("branch", "reset", name, "--table", name);
    assertLeavesRows("merge", "request", name, "--history-table", "our_log");

    cluster.ok("branch", "reset", name);
    run("CREATE INDEX ON @ (n)", LOGGED);
    cluster.ok("merge", "request", name, "--history-table", "our_log");
  }

  @Test
  void rowsAfterTheRequestCountOnceAHistoryOfAnotherNameGrows() throws SQLException {
    run(ADD, LOGGED);
    cluster.ok("merge", "request", name, "--history-table", "our_log");
    run(WRITE);
    assertThat(api.diff(name).warnings()).noneMatch(text -> text.contains("wrote rows"));

    run(LOGGED);

    api.approveMerge(name, null);
    assertRefused("not the one that its request showed", "merge", "apply", name);
    assertLeavesRows("merge", "request", name, "--history-table", "our_log");
  }

  @Test
  void rowsAfterTheRequestCountOnceAHistoryIsUpdatedInPlace() throws SQLException {
    withHistory("id int PRIMARY KEY, step int", "1, 1");
    run(ADD, "UPDATE @_at SET step = 2");
    cluster.ok("merge", "request", name, "--history-table", name + "_at");
    apply();
    run(WRITE, "UPDATE @_at SET step = 3");

    assertThat(cluster.run("record-migrations", name, "--table", name + "_at").exitCode())
        .isEqualTo(3);
    assertLeavesRows("merge", "request", name, "--history-table", name + "_at");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHistoryThatTestsEmptiedIsNeitherMergedNorRecorded(boolean merged) throws SQLException {
    on(PRODUCTION, RAN);
    rebase();
    run(ADD, NEXT);
    assertPasses();
    if (merged) {
      apply();
    } else {
      api.approveMerge(name, null);
    }
    run("TRUNCATE django_migrations");

    var outcome =
        merged
            ? cluster.run("record-migrations", name, "--without-rows")
            : cluster.run("merge", "apply", name);

    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.json().get("message").asText())
        .contains(merged ? "no merge has carried" : "not the one that its request showed");
    assertThat(recorded()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalUpdatesOfTwoMigrationsAreNeverTakenForOne(boolean shared) throws SQLException {
    String other = name + "-other";
    api.await(api.createBranch(other, false, null), _ -> {});
    on(other, MIGRATING, "UPDATE @ SET n = n + 5", RAN);
    run(MIGRATING, "UPDATE @ SET n = n + 5", shared ? RAN : RAN.replace("@", "@_toll"));
    assertPasses();
    api.approveMerge(name, null);
    cluster.merge(other);
    api.await(api.dropBranch(other), _ -> {});

    assertThat(cluster.run("merge", "apply", name).exitCode()).isEqualTo(3);
    String reason = shared ? "run it on a new branch" : "different migrations";
    assertRefused(reason, "branch", "rebase", name);
    assertRefused(reason, "merge", "request", name);
  }

  @Test
  void aMigrationRenamesAContentTypeInProductionAndCannotDeleteOne() throws SQLException {
    assertThat(
            catchThrowableOfType(
                    SQLException.class, () -> run(MIGRATING, "DELETE FROM django_content_type"))
                .getMessage())
        .contains("not supported in a migration");
    try (Connection connection = cluster.connect(name);
        var sql = connection.createStatement()) {
      sql.execute(MIGRATING);
      assertThat(
              sql.executeUpdate(
                  "UPDATE django_content_type SET model = '" + name + "' WHERE id = 1"))
          .isOne();
    }
    run(MIGRATING, RAN, "INSERT INTO django_content_type (model) VALUES ('new')");
    assertPasses();
    apply();

    assertThat(cluster.query(PRODUCTION, "SELECT model FROM django_content_type"))
        .containsExactlyInAnyOrder(name, "new");
  }

  @Test
  void aHistoryWithoutAKeyIsRecordedOnce() throws SQLException {
    withHistory("version text NOT NULL UNIQUE, at date", "'1'");
    run(ADD, "INSERT INTO @_at VALUES ('2')");
    cluster.ok("merge", "request", name, "--history-table", name + "_at");
    apply();

    cluster.ok("record-migrations", name, "--table", name + "_at");
    cluster.ok("record-migrations", name, "--table", name + "_at");

    assertThat(cluster.query(PRODUCTION, "SELECT version FROM " + name + "_at ORDER BY 1"))
        .containsExactly("1", "2");
  }

  @Test
  void aVersionThatProductionRolledBackItselfIsNotPassedOver() throws SQLException {
    withHistory("version bigint PRIMARY KEY, dirty boolean", "2");
    run(ADD, "TRUNCATE @_at", "INSERT INTO @_at VALUES (3)");
    on(PRODUCTION, "TRUNCATE @_at", "INSERT INTO @_at VALUES (1)");

    assertRefused(
        "run it on a new branch", "merge", "request", name, "--history-table", name + "_at");
  }

  private void withHistory(String columns, String row) throws SQLException {
    on(PRODUCTION, "CREATE TABLE @_at (" + columns + ")", "INSERT INTO @_at VALUES (" + row + ")");
    api.await(api.rebaseBranch(name), _ -> {});
    cluster.ok("branch", "wait", name);
  }

  private void assertLeavesRows(String... command) {
    assertThat(refusalOf(command)).contains("rows of " + name, "--without-rows");
  }

  private static void assertRefused(String reason, String... command) {
    assertThat(refusalOf(command)).contains(reason);
  }

  private static String refusalOf(String... command) {
    var outcome = cluster.run(command);
    assertThat(outcome.exitCode()).isEqualTo(3);
    return outcome.json().get("message").asText();
  }

  private void copy(String target, String rows) throws Exception {
    try (Connection connection = cluster.connect(name)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + target + " FROM STDIN", new StringReader(rows));
    }
  }

  private void rebase() throws SQLException {
    on(PRODUCTION, "CREATE TABLE @_newer (id int PRIMARY KEY)");
    api.await(api.rebaseBranch(name), _ -> {});
  }

  private void apply() {
    api.approveMerge(name, null);
    api.applyMerge(name, false);
    assertThat(api.awaitMerge(name, _ -> {}).state()).isEqualTo(MergeStatus.State.MERGED);
  }

  private void assertPasses() {
    assertThat(api.requestMerge(name).warnings()).noneMatch(text -> text.contains("wrote rows"));
  }

  private void assertNotRecorded() throws SQLException {
    assertRefused("no merge has carried", "record-migrations", name);
    assertThat(recorded()).isEmpty();
  }

  private List<String> recorded() throws SQLException {
    return cluster.query(
        PRODUCTION, "SELECT id FROM django_migrations WHERE name = '" + name + "'");
  }

  private String refusal() {
    ApiException refused = catchThrowableOfType(ApiException.class, () -> api.requestMerge(name));
    assertThat(refused).as("the refusal").isNotNull();
    assertThat(refused.problem().waivers())
        .as(refused.getMessage())
        .containsExactly(Waiver.WITHOUT_ROWS);
    return refused.problem().message();
  }

  private void run(String... statements) throws SQLException {
    on(name, statements);
  }

  private void on(String database, String... statements) throws SQLException {
    try (Connection connection = TestCluster.connect(URI.create(api.url(database).url()));
        var sql = connection.createStatement()) {
      for (String statement : statements) {
        sql.execute(statement.replace("@", name));
      }
    }
  }
}
