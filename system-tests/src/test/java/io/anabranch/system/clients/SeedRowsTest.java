package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.Diff;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration's INSERT is an edit, and its rows commit with the swap. */
class SeedRowsTest extends MigrationCase {
  private static final String HISTORY = "CREATE TABLE schema_migrations (version text PRIMARY KEY)";
  private static final String CODES = "CREATE TABLE codes (code text PRIMARY KEY, n int)";
  private static final String PLANS =
      "SET anabranch.placement = single; CREATE TABLE plans (id serial PRIMARY KEY, name text UNIQUE)";

  SeedRowsTest() {
    super(2, 1);
  }

  @Test
  void rowsAreShownApprovedMergedAndReverted() throws Exception {
    cluster.execute(PRODUCTION, HISTORY, CODES, PLANS, "INSERT INTO plans (name) VALUES ('old')");
    branch("older");
    migrate(
        branch("seed"),
        "BEGIN",
        "INSERT INTO codes VALUES ('it''s', 1 + 1), ('b', NULL)",
        "INSERT INTO plans (name) VALUES ('free')",
        "INSERT INTO schema_migrations VALUES ('1')",
        "COMMIT");
    assertThat(rows("seed", "codes")).containsExactly("b|null", "it's|2");
    Diff diff = api.diff("seed");
    assertThat(diff.changes())
        .extracting(Diff.Change::sql)
        .containsExactly(
            "INSERT INTO codes (code, n) VALUES ('it''s', 2)",
            "INSERT INTO codes (code) VALUES ('b')",
            "INSERT INTO plans (name) VALUES ('free')",
            "INSERT INTO schema_migrations (version) VALUES ('1')");
    assertThat(diff.ownRows()).isEmpty();
    api.requestMerge("seed");
    api.approveMerge("seed", diff.revision());
    migrate("seed", "INSERT INTO plans (name) VALUES ('late')");
    assertRefused("voids any approval", () -> api.applyMerge("seed", false));

    merge("seed");
    assertThat(rows(PRODUCTION, "codes")).containsExactly("b|null", "it's|2");
    assertThat(cluster.query(PRODUCTION, "SELECT name FROM plans WHERE id < 1000 ORDER BY id"))
        .containsExactly("old", "free", "late");
    assertThat(api.audit().entries())
        .anyMatch(
            entry -> entry.action().equals("merge.recorded") && entry.detail().contains("'late'"));
    cluster.execute(PRODUCTION, "UPDATE codes SET n = 5 WHERE code = 'b'");
    for (String name : List.of("seed", "older")) {
      api.waitForBranch(name);
      assertThat(rows(name, "plans")).isEqualTo(rows(PRODUCTION, "plans"));
      assertThat(rows(name, "codes")).isEqualTo(rows(PRODUCTION, "codes"));
      cluster.ok("branch", "verify", name);
    }
    assertThat(api.diff("seed").changes()).isEmpty();

    assertRefused("(code)=(b) has been changed", () -> revert("seed"));
    cluster.execute(PRODUCTION, "DELETE FROM codes WHERE code = 'b'");
    revert("seed");
    assertThat(rows(PRODUCTION, "codes")).isEmpty();
    assertThat(rows(PRODUCTION, "plans")).containsExactly("1|old");
    assertThat(rows(PRODUCTION, "schema_migrations")).isEmpty();
  }

  @Test
  void aNewTableKeepsItsSerialValuesAndItsCounterGoesOn() throws Exception {
    migrate(
        branch("seed"),
        "SET anabranch.placement = single",
        "BEGIN",
        "CREATE TYPE kind AS ENUM ('a', 'b')",
        "CREATE TABLE roles (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, kind kind, twice int GENERATED ALWAYS AS (id % 10 * 2) STORED)",
        "CREATE TABLE notes (text text)",
        "INSERT INTO roles (kind) VALUES ('b') RETURNING id",
        "INSERT INTO notes VALUES ('same'), ('same')",
        "COMMIT",
        "CREATE TABLE grants (id bigserial PRIMARY KEY, role int REFERENCES roles)",
        "INSERT INTO roles (kind) VALUES ('a') RETURNING *",
        "INSERT INTO grants (role) VALUES (2)",
        "ALTER TABLE notes ADD size int",
        "UPDATE notes SET size = length(text)");
    merge("seed");
    for (String database : List.of(PRODUCTION, "seed")) {
      assertThat(rows(database, "roles")).containsExactly("1|b|2", "2|a|4");
      assertThat(rows(database, "grants")).containsExactly("1|2");
      assertThat(rows(database, "notes")).containsExactly("same|4", "same|4");
    }
    assertThat(api.diff("seed").ownRows()).isEmpty();
    assertThat(cluster.query(PRODUCTION, "INSERT INTO roles DEFAULT VALUES RETURNING id"))
        .containsExactly("3");
    cluster.execute(branch("next"), "INSERT INTO roles DEFAULT VALUES");

    assertRefused("holds the row (id)=(3)", () -> revert("seed"));
    cluster.execute(PRODUCTION, "DELETE FROM roles WHERE id = 3");
    revert("seed");
    assertThat(cluster.query(PRODUCTION, "SELECT table_name FROM information_schema.tables"))
        .isEmpty();
  }

  @Test
  void aRowThatProductionContradictsBlocksTheMergeAndIsNamed() throws Exception {
    cluster.execute(
        PRODUCTION,
        PLANS,
        "CREATE TABLE a_prices (plan int PRIMARY KEY REFERENCES plans ON DELETE CASCADE)",
        "INSERT INTO plans VALUES (7, 'seven'), (8, 'eight')");
    migrate(
        branch("seed"),
        "SET anabranch.placement = single",
        "CREATE TABLE a_limits (plan int PRIMARY KEY REFERENCES plans)",
        "INSERT INTO plans VALUES (9, 'free')",
        "INSERT INTO a_prices VALUES (7)",
        "INSERT INTO a_limits VALUES (8), (9)");
    cluster.execute(PRODUCTION, "DELETE FROM plans", "INSERT INTO plans VALUES (1, 'free')");
    api.requestMerge("seed");
    api.approveMerge("seed", null);

    assertBlocked("seed", "(name)=(free)");
    cluster.execute(PRODUCTION, "DELETE FROM plans");
    assertBlocked("seed", "(plan)=(8)");
    cluster.execute(PRODUCTION, "INSERT INTO plans VALUES (8, 'eight')");
    assertBlocked("seed", "(plan)=(7)");
    assertThat(rows(PRODUCTION, "plans")).containsExactly("8|eight");
    cluster.execute(PRODUCTION, "INSERT INTO plans VALUES (7, 'seven')");
    cluster.ok("merge", "apply", "seed");

    cluster.execute(
        PRODUCTION,
        "INSERT INTO a_prices VALUES (9)",
        "UPDATE plans SET name = 'paid' WHERE id = 9");
    assertThat(cluster.run("merge", "revert", "seed", "--discard-new-data").json().toString())
        .contains("(id)=(9)", "still referenced");
    cluster.execute(PRODUCTION, "DELETE FROM a_prices WHERE plan = 9");
    cluster.ok("merge", "revert", "seed", "--discard-new-data");
    assertThat(rows(PRODUCTION, "plans")).containsExactly("7|seven", "8|eight");
    assertThat(rows(PRODUCTION, "a_prices")).isEmpty();
    cluster.execute(PRODUCTION, "DROP TABLE a_prices");
  }

  @Test
  void whatTestsDoToTheRowsStaysOnTheBranch() throws Exception {
    cluster.execute(PRODUCTION, HISTORY, CODES);
    migrate(
        branch("seed"),
        "INSERT INTO codes VALUES ('a', 1), ('b', 2), ('c', 3)",
        "INSERT INTO schema_migrations VALUES ('1')");
    String test =
        "UPDATE codes SET n = 0 WHERE code = 'a'; DELETE FROM codes WHERE code = 'b'; INSERT INTO codes VALUES ('t', 0)";
    cluster.execute("seed", test);
    assertRefused("wrote rows", () -> api.requestMerge("seed"));
    cluster.ok("branch", "reset", "seed");
    assertThat(rows("seed", "codes")).containsExactly("a|1", "b|2", "c|3");
    cluster.ok("branch", "verify", "seed");
    api.requestMerge("seed");
    api.approveMerge("seed", null);
    cluster.execute("seed", test);

    cluster.ok("merge", "apply", "seed");
    assertThat(rows(PRODUCTION, "codes")).containsExactly("a|1", "b|2", "c|3");
    assertThat(rows(PRODUCTION, "schema_migrations")).containsExactly("1");
    assertThat(rows("seed", "codes")).containsExactly("a|0", "c|3", "t|0");
    cluster.ok("branch", "verify", "seed");
  }

  @Test
  void onlyWhatCommitsIsAnEdit() throws Exception {
    cluster.execute(PRODUCTION, CODES, "INSERT INTO codes VALUES ('taken', 0)");
    migrate(branch("seed"), "BEGIN", "INSERT INTO codes VALUES ('gone', 1)", "ROLLBACK");
    assertThatThrownBy(() -> migrate("seed", "INSERT INTO codes VALUES ('x', 1), ('taken', 1)"))
        .hasMessageContaining("duplicate key");
    migrate(
        "seed",
        "BEGIN",
        "INSERT INTO codes VALUES ('a', 1)",
        "CREATE TABLE IF NOT EXISTS codes (id int)",
        "SAVEPOINT s",
        "INSERT INTO codes VALUES ('b', 1)",
        "ROLLBACK TO s",
        "SELECT 1 / count(*) FROM codes WHERE code = 'a'",
        "COMMIT",
        "CREATE TABLE brief (id int PRIMARY KEY)",
        "INSERT INTO brief VALUES (1)",
        "DROP TABLE brief");
    assertThat(merge("seed").changes())
        .extracting(Diff.Change::sql)
        .containsExactly("INSERT INTO codes (code, n) VALUES ('a', 1)");
  }

  @Test
  void ddlThatAnotherChangeOvertakesGivesItsOwnError() throws Exception {
    cluster.execute(PRODUCTION, CODES, INVOICES);
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, "BEGIN", "ALTER TABLE codes DROP n");
      cluster.execute(PRODUCTION, "ALTER TABLE codes DROP n");
      assertThatThrownBy(() -> Sql.execute(connection, "DELETE FROM invoices"))
          .hasMessageContaining("column \"n\"");
    }
  }

  @Test
  void whatNoMergeCouldCarryIsRefused() throws Exception {
    cluster.execute(PRODUCTION, CODES, PLANS, INVOICES);
    migrate(
        branch("seed"),
        "ALTER TABLE invoices ADD tax int",
        "INSERT INTO plans (name) VALUES ('free') RETURNING name");
    long standIn = Long.parseLong(cluster.query("seed", "SELECT id FROM plans").getFirst());
    List<Diff.Change> before = api.diff("seed").changes();
    for (String write :
        List.of(
            "INSERT INTO invoices VALUES (1)",
            "ALTER TABLE plans ADD price int",
            "UPDATE plans SET name = lower(name)",
            "DELETE FROM plans",
            "INSERT INTO plans (name) VALUES ('x') RETURNING id",
            "INSERT INTO plans (name) VALUES ('x') RETURNING *",
            "INSERT INTO plans VALUES (nextval('plans_id_seq'), 'x')",
            "INSERT INTO codes VALUES ('x', " + standIn + ")",
            "INSERT INTO codes VALUES ('plan_' || " + standIn + ")",
            "UPDATE invoices SET tax = " + standIn,
            "ALTER TABLE invoices ADD plan int DEFAULT " + standIn,
            "INSERT INTO codes SELECT name FROM plans",
            "INSERT INTO codes VALUES ((SELECT name FROM plans))",
            "INSERT INTO codes VALUES ('x') ON CONFLICT DO NOTHING",
            "WITH i AS (INSERT INTO codes VALUES ('x')) SELECT 1",
            "INSERT INTO codes VALUES ('x'); UPDATE codes SET n = 1",
            "CREATE TABLE t (n int); INSERT INTO t VALUES (1); UPDATE t SET n = 2")) {
      assertThatThrownBy(() -> migrate("seed", write), write)
          .isInstanceOfSatisfying(
              SQLException.class,
              e -> assertThat(e.getSQLState()).as("%s: %s", write, e).isEqualTo("0A000"));
    }
    assertThat(api.diff("seed").changes()).isEqualTo(before);
    assertThat(api.diff("seed").ownRows()).isEmpty();
  }

  @Test
  void rowsFollowProductionsChangesOfTheirTable() throws Exception {
    cluster.execute(PRODUCTION, CODES, INVOICES);
    migrate(branch("seed"), "INSERT INTO codes VALUES ('a', 1)");
    migrate(branch("rebased"), "INSERT INTO codes VALUES ('b', 2)");
    migrate(branch("lost"), "INSERT INTO invoices VALUES (1)");
    api.requestMerge("seed");
    api.approveMerge("seed", null);
    cluster.execute(
        branch("wide"), "ALTER TABLE codes ADD ok bool DEFAULT true", "DROP TABLE invoices");
    merge("wide");
    cluster.ok("merge", "apply", "seed");
    assertRefused("invoices is gone", () -> api.requestMerge("lost"));
    assertRefused("invoices is gone", () -> rebase("lost"));

    api.requestMerge("rebased");
    api.approveMerge("rebased", null);
    cluster.execute(branch("cents"), "ALTER TABLE codes ALTER n TYPE bigint USING n * 100");
    merge("cents");
    assertRefused("merge request rebased", () -> api.applyMerge("rebased", false));
    rebase("rebased");
    merge("rebased");
    assertThat(rows("rebased", "codes")).containsExactly("a|100|t", "b|200|t");
    assertThat(api.diff("rebased").ownRows()).isEmpty();

    branches.forEach(name -> api.await(api.dropBranch(name), _ -> {}));
    branches.clear();
    revert("seed");
    assertThat(rows(PRODUCTION, "codes")).containsExactly("b|200|t");
  }

  @Test
  void aPausedBranchKeepsItsRowsUntilItIsResumed() throws Exception {
    cluster.execute(PRODUCTION, PLANS);
    migrate(branch("seed"), "INSERT INTO plans (name) VALUES ('free')");
    cluster.ok("branch", "pause", "seed");
    merge("seed");
    assertThat(cluster.query("seed", "SELECT name FROM plans")).containsExactly("free");
    assertThat(api.diff("seed").changes()).isEmpty();
    cluster.ok("branch", "resume", "seed");
    api.waitForBranch("seed");
    assertThat(rows("seed", "plans")).containsExactly("1|free");
    cluster.ok("branch", "verify", "seed");
  }

  @Test
  void productionsRowsMayBeGivenSeedRowsAsParents() throws Exception {
    cluster.execute(
        PRODUCTION,
        PLANS,
        "CREATE TABLE a_users (id int PRIMARY KEY, plan int REFERENCES plans, role text)",
        "INSERT INTO a_users VALUES (1, NULL, 'admin')");
    migrate(
        branch("seed"),
        "SET anabranch.placement = single",
        "BEGIN",
        "CREATE TABLE roles (id serial PRIMARY KEY, name text UNIQUE)",
        "INSERT INTO roles (name) VALUES ('admin')",
        "ALTER TABLE a_users ADD FOREIGN KEY (role) REFERENCES roles (name)",
        "COMMIT",
        "INSERT INTO plans VALUES (7, 'free')",
        "UPDATE a_users SET plan = 7 WHERE plan IS NULL");
    assertThat(api.requestMerge("seed").warnings()).noneMatch(text -> text.contains("misfits"));
    api.approveMerge("seed", null);
    cluster.execute(PRODUCTION, "INSERT INTO a_users VALUES (2, NULL, 'unknown')");
    assertBlocked("seed", "blocked by 1 row");
    cluster.execute(PRODUCTION, "UPDATE a_users SET role = 'admin' WHERE id = 2");
    cluster.ok("merge", "apply", "seed");
    assertThat(rows(PRODUCTION, "a_users")).containsExactly("1|7|admin", "2|7|admin");
    assertThat(rows(PRODUCTION, "roles")).containsExactly("1|admin");

    revert("seed");
    assertThat(rows(PRODUCTION, "a_users")).containsExactly("1|null|admin", "2|null|admin");
    assertThat(rows(PRODUCTION, "plans")).isEmpty();
    cluster.execute(PRODUCTION, "DELETE FROM a_users", "DROP TABLE a_users");
  }

  @Test
  void aRevertThatMustProveAKeyLeavesNoOrphan() throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = single",
        "CREATE TABLE rates (rate numeric PRIMARY KEY)",
        "CREATE TABLE a_loans (id int PRIMARY KEY, rate numeric REFERENCES rates)",
        "INSERT INTO a_loans VALUES (1, NULL)");
    migrate(
        branch("seed"),
        "INSERT INTO rates VALUES (1.50)",
        "UPDATE a_loans SET rate = 1.5 WHERE rate IS NULL");
    merge("seed");
    cluster.execute(PRODUCTION, "INSERT INTO a_loans VALUES (2, 1.500)");

    assertThat(cluster.run("merge", "revert", "seed", "--fill", "rate = 1.500").toString())
        .contains("commits with the swap", "is still referenced");
    assertThat(rows(PRODUCTION, "rates")).containsExactly("1.50");
    assertThat(rows(PRODUCTION, "a_loans")).containsExactly("1|1.5", "2|1.500");

    cluster.execute(PRODUCTION, "DELETE FROM a_loans WHERE id = 2");
    revert("seed");
    assertThat(rows(PRODUCTION, "rates")).isEmpty();
    assertThat(rows(PRODUCTION, "a_loans")).containsExactly("1|null");
    cluster.execute(PRODUCTION, "DELETE FROM a_loans", "DROP TABLE a_loans");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sharded", "single"})
  void aMergeCarriesTenThousandRows(String placement) throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = " + placement,
        "CREATE TABLE a_names (code text PRIMARY KEY)",
        "INSERT INTO a_names SELECT 'c' || n FROM generate_series(0, 9999) n",
        "CREATE TABLE codes (code text PRIMARY KEY REFERENCES a_names, n int)",
        "CREATE INDEX ON codes (n)");
    migrate(
        branch("seed"),
        IntStream.range(0, 10_000)
            .mapToObj(n -> "('c%1$d', %1$d)".formatted(n))
            .collect(Collectors.joining(", ", "INSERT INTO codes VALUES ", "")));
    assertThatThrownBy(() -> migrate("seed", "INSERT INTO codes VALUES ('more')"))
        .hasMessageContaining("at most 10000 seed rows");
    merge("seed");
    assertThat(cluster.query(PRODUCTION, "SELECT count(*), sum(n) FROM codes"))
        .containsExactly("10000|49995000");
    assertThat(api.diff("seed").ownRows()).isEmpty();
    revert("seed");
    assertThat(rows(PRODUCTION, "codes")).isEmpty();
    cluster.execute(PRODUCTION, "DROP TABLE codes");
  }

  private void assertBlocked(String branch, String row) {
    Outcome outcome = cluster.run("merge", "apply", branch);
    assertThat(outcome.exitCode()).as(outcome.output()).isEqualTo(3);
    assertThat(outcome.output()).contains(row);
    assertThat(cluster.ok("merge", "status", branch).get("state").asText()).isEqualTo("blocked");
  }

  private void migrate(String branch, String... statements) throws SQLException {
    try (Connection connection = TestCluster.connect(migrationUrl(branch))) {
      Sql.execute(connection, statements);
    }
  }

  private List<String> rows(String database, String table) throws SQLException {
    return cluster.query(database, "SELECT * FROM " + table + " ORDER BY 1");
  }
}
