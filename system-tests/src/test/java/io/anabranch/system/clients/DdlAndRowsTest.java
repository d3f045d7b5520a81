package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL beside rows: those of its own transaction, whatever dies, and those of other sessions. */
class DdlAndRowsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final String BRANCH = "migrating";
  private static final AtomicInteger MIGRATIONS = new AtomicInteger();

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeAll
  static void createHistory() throws SQLException {
    cluster.execute(
        PRODUCTION, "CREATE TABLE history (id int, migration text, PRIMARY KEY (id, migration))");
    cluster.ok("branch", "create", BRANCH);
  }

  @Test
  void aTruncateDoesNotPassByANewChild() {
    Sql.assertFails(
        "0A000",
        "truncating through",
        () ->
            cluster.execute(
                TestCluster.PRODUCTION,
                "CREATE TABLE tariffs (id int PRIMARY KEY); CREATE TABLE fees (id int PRIMARY KEY REFERENCES tariffs);"
                    + "INSERT INTO tariffs VALUES (1); INSERT INTO fees VALUES (1); TRUNCATE tariffs CASCADE"));
  }

  @ParameterizedTest
  @CsvSource({
    "production, ddl.rows-prepared, NOTHING",
    "production, catalog.switch.built, ALL",
    "production, commit.prepared, EITHER",
    "production, switch.swapped, ALL",
    "migrating, ddl.rows-announced, ALL",
    "migrating, catalog.switch.decided, ALL",
    "migrating, switch.swapping, ALL",
  })
  void aMigrationCommitsWholeOrNotAtAll(String database, String crash, String expected)
      throws Exception {
    String table = "made" + MIGRATIONS.incrementAndGet();
    String state = "";
    try (Failpoint point = cluster.crashAt(crash)) {
      try {
        migrate(database, table);
      } catch (SQLException e) {
        state = e.getSQLState();
      }
      point.awaitReached();
    }
    cluster.up();
    // This waits for the prepared rows, and so for the decision.
    List<String> history =
        cluster.query(database, "SELECT count(*) FROM history WHERE migration = '" + table + "'");
    boolean committed = history.equals(List.of("8"));
    if (committed) {
      assertThat(cluster.query(database, "SELECT count(*), count(DISTINCT n) FROM " + table))
          .containsExactly("4|4");
    } else {
      assertThat(history).containsExactly("0");
      Sql.assertFails("42P01", table, () -> cluster.query(database, "SELECT * FROM " + table));
    }
    assertThat(expected).isIn("EITHER", committed ? "ALL" : "NOTHING");
    if (crash.startsWith("ddl.")) {
      assertThat(state).startsWith("08");
    } else {
      assertThat(state).isEqualTo(committed ? "" : "40001");
    }
  }

  @Test
  void firstRowsReachBranchesAndTheirCommitHasPositions() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, migration("reported"));
      assertThat(Sql.query(connection, "SELECT * FROM anabranch_last_commit()"))
          .hasSize(2)
          .isEqualTo(Sql.query(connection, "SELECT * FROM anabranch_positions()"));
    }
    cluster.ok("branch", "rebase", BRANCH);
    cluster.ok("branch", "wait", BRANCH);
    assertThat(cluster.query(BRANCH, "SELECT id FROM reported WHERE n > 0 ORDER BY id"))
        .containsExactly("1", "2", "3", "4");
  }

  @Test
  void aBadRowOrABadEditLeavesNothing() throws Exception {
    cluster.execute(
        BRANCH,
        "CREATE TABLE filled (id int PRIMARY KEY, n int); INSERT INTO filled VALUES (1, NULL)");
    String record = "INSERT INTO history VALUES (1, 'bad'), (2, 'bad'), (3, 'bad');";
    Sql.assertFails(
        "23505",
        "bad_pkey",
        () ->
            cluster.execute(
                BRANCH,
                record
                    + "CREATE TABLE bad (id int PRIMARY KEY); INSERT INTO bad VALUES (1), (2), (3), (1)"));
    Sql.assertFails(
        "23502",
        "null",
        () ->
            cluster.execute(
                BRANCH,
                record
                    + "CREATE TABLE bad (id int PRIMARY KEY); ALTER TABLE filled ALTER n SET NOT NULL"));
    assertThat(cluster.query(BRANCH, "SELECT * FROM history WHERE migration = 'bad'")).isEmpty();
    Sql.assertFails("42P01", "bad", () -> cluster.query(BRANCH, "SELECT * FROM bad"));
  }

  @Test
  void rowsCommitThoughTheDdlChangesNothing() throws Exception {
    cluster.execute(
        PRODUCTION, "DROP TABLE IF EXISTS absent; INSERT INTO history VALUES (1, 'idle')");
    assertThat(cluster.query(PRODUCTION, "SELECT id FROM history WHERE migration = 'idle'"))
        .containsExactly("1");
  }

  @Test
  void eachStatementUsesTheTimeZoneOfItsOwnMoment() throws Exception {
    cluster.execute(
        BRANCH,
        "SET timezone = 'UTC'",
        "CREATE TABLE zoned (id int PRIMARY KEY, a timestamp, b timestamp); INSERT INTO zoned VALUES (1, '2024-01-01 12:00', '2024-01-01 12:00')",
        "SET timezone = 'Asia/Tokyo'; ALTER TABLE zoned ALTER a TYPE timestamptz;"
            + " CREATE TABLE seeded (at timestamptz, id int PRIMARY KEY); INSERT INTO seeded VALUES ('2024-01-01 12:00', 1);"
            + " SET timezone = 'America/New_York'; ALTER TABLE zoned ALTER b TYPE timestamptz; SET timezone = 'UTC'");
    try (Connection connection = cluster.connect(BRANCH)) {
      Sql.execute(connection, "SET timezone = 'UTC'");
      assertThat(Sql.query(connection, "SELECT a::text, b::text FROM zoned"))
          .containsExactly("2024-01-01 03:00:00+00|2024-01-01 17:00:00+00");
      assertThat(Sql.query(connection, "SELECT at::text FROM seeded"))
          .containsExactly("2024-01-01 03:00:00+00");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "catalog.switch.built, DROP TABLE %s",
    "catalog.switch.armed, DROP TABLE %s",
    "catalog.switch.armed, ALTER TABLE %s DROP n"
  })
  void productionNeverChangesATableThatHasJustGainedARow(String step, String ddl) throws Exception {
    String table = "raced" + MIGRATIONS.incrementAndGet();
    cluster.execute(PRODUCTION, "CREATE TABLE " + table + " (id int PRIMARY KEY, n int)");
    Future<?> change;
    try (Failpoint point = cluster.freezeAt(step)) {
      change =
          threads.submit(() ->
              Sql.assertFails(
                  "0A000",
                  "holds rows",
                  () -> cluster.execute(PRODUCTION, ddl.replace("%s", table))));
      point.awaitReached();
      cluster.execute(PRODUCTION, "INSERT INTO " + table + " VALUES (1, 2)");
    }
    change.get();
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM " + table)).containsExactly("1|2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog.switch.planned", "catalog.switch.built"})
  void rowsThatWaitForASilentCatalogGiveWayToAnotherWriter(String step) throws Exception {
    String table = "made" + MIGRATIONS.incrementAndGet();
    List<NodeStatus> catalog =
        cluster.nodes().stream().filter(node -> node.role().equals("catalog")).toList();
    Future<?> migration;
    try (Connection other = cluster.connect(PRODUCTION);
        Failpoint point = cluster.freezeAt(step)) {
      migration =
          threads.submit(() -> {
            migrate(PRODUCTION, table);
            return null;
          });
      point.awaitReached();
      catalog.forEach(cluster::pause);
      Sql.execute(
          other, "SET lock_timeout = '12s'", "INSERT INTO history VALUES (1, '" + table + "')");
    } finally {
      catalog.forEach(cluster::resume);
    }

    assertThatThrownBy(migration::get)
        .cause()
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    assertThat(
            cluster.query(PRODUCTION, "SELECT id FROM history WHERE migration = '" + table + "'"))
        .containsExactly("1");
    Sql.assertFails("42P01", table, () -> cluster.query(PRODUCTION, "SELECT * FROM " + table));
  }

  private static void migrate(String database, String table) throws SQLException {
    cluster.execute(database, migration(table));
  }

  /** Writes both shards of the history before and after the DDL, as migration tools do. */
  private static String[] migration(String table) {
    return new String[] {
      "BEGIN",
      "INSERT INTO history SELECT n, '" + table + "' FROM generate_series(1, 4) n",
      "CREATE TABLE " + table + " (id int PRIMARY KEY, n serial)",
      "INSERT INTO " + table + " VALUES (1), (2), (3), (4)",
      "CREATE INDEX ON " + table + " (n)",
      "INSERT INTO history SELECT id + 4, migration FROM history WHERE migration = '" + table + "'",
      "COMMIT"
    };
  }
}
