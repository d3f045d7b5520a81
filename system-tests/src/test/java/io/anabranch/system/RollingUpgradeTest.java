package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.base.Folders;
import io.anabranch.base.version.Release;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Takes a cluster of the last release to this build and back, under writes and with a backup. A
 * message or a stored form that lacks its gate fails here.
 */
class RollingUpgradeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String LATE_CONNECTION =
      "rejectedExecution - Failed to submit a listener notification task";

  private final LastRelease last = new LastRelease();
  @AutoClose private final TestCluster cluster = TestCluster.empty();
  private Payments payments;

  @BeforeEach
  void startTheLastRelease() throws SQLException {
    last.ok(cluster, cluster.upArguments(2, 3));
    payments = new Payments(cluster);
    cluster.execute(PRODUCTION, "CREATE TABLE schema_migrations (version varchar PRIMARY KEY)");
    cluster.ok("backup", "start", "--to", cluster.folder().resolve("backup").toString());
  }

  @AfterEach
  void noNodeFailedToReadAnother() throws IOException {
    assertThat(cluster.nodes()).allMatch(NodeStatus::up);
    for (Path log : Folders.list(cluster.folder().resolve("logs"))) {
      assertThat(errorsIn(log)).as("%s", log).isEmpty();
    }
  }

  /** Release 0.5.0 logs an error if it accepts a connection just as its threads stop. */
  private static List<String> errorsIn(Path log) throws IOException {
    List<String> errors = new ArrayList<>();
    boolean isOld = false;
    boolean oldStops = false;
    for (String line : Files.readAllLines(log)) {
      if (line.contains("Node - Starting ")) {
        isOld = !line.contains(" of release ");
        oldStops = false;
      }
      oldStops |= isOld && line.endsWith("Node - Stopping");
      if (line.contains(" ERROR ") && !(oldStops && line.contains(LATE_CONNECTION))) {
        errors.add(line);
      }
    }
    return errors;
  }

  @Test
  void aRollingRestartFeedsTheBranchAndTheUpgradeFinishes() throws Exception {
    payments.during(() -> {
      migrateWithHistory("fed");
      cluster.ok("restart");
      assertThat(upgradeState()).isEqualTo("ready");
      cluster.ok("upgrade", "finish");
      await().atMost(PATIENCE).until(() -> upgradeState().equals("finished"));
      merge("fed");
    });
    cluster.ok("record-migrations", "fed");
    assertListed(PRODUCTION, "fed");
    assertBranch("fed");
    assertBackupIsWhole();
    assertThat(cluster.ok("upgrade", "status").get("nodes"))
        .extracting(node -> node.get("version").asInt())
        .containsOnly(Release.VERSIONS.newest());
    assertThat(cluster.ok("audit").toString()).contains("upgrade.finish");

    Outcome back = last.run(cluster, List.of("restart", "catalog-1"));
    assertThat(back.exitCode()).isOne();
    assertThat(back.toString()).contains("but this version reads format");
    cluster.up();
  }

  @Test
  void newShardNodesWorkUnderTheLastCatalogAndOneGoesBack() throws Exception {
    payments.during(() -> {
      cluster.ok("restart", "production-1", "production-3", "branch-2");
      migrate("first");
      merge("first");
      assertErrorsArrive("first");
      migrateWithHistory("second");
      last.ok(cluster, "restart", "production-1");
      cluster.ok("merge", "revert", "first");
    });
    assertBranch("first");
    assertBranch("second");
    assertListed("second", "second");
    assertBackupIsWhole();
  }

  @Test
  void theLastReleaseCopiesABranchFromThisBuildsLenders() throws Exception {
    payments.during(() -> {
      cluster.ok("restart", "production-1", "production-2", "production-3");
      migrate("first");
    });
    assertBranch("first");
  }

  @Test
  void aNewCatalogAndGatewaysWorkWithTheLastShardNodes() throws Exception {
    payments.during(() -> {
      cluster.ok("restart", "production-gateway", "branch-gateway", "production-2", "branch-1");
      String old = cluster.leader("control", 0).id();
      for (NodeStatus node : cluster.nodes()) {
        if (node.cluster().equals("control") && !node.id().equals(old)) {
          cluster.ok("restart", node.id());
        }
      }
      // That makes a node of this build the leader, whose entries the last release must read.
      last.ok(cluster, "restart", old);
      assertThat(cluster.leader("control", 0).id()).isNotEqualTo(old);
      migrate("first");
      merge("first");
      assertErrorsArrive("first");
      migrateWithHistory("second");

      assertThat(upgradeState()).isEqualTo("mixed");
      Outcome early = cluster.run("upgrade", "finish");
      assertThat(early.exitCode()).isEqualTo(3);
      assertThat(early.toString()).contains(old);
    });
    assertBranch("first");
    assertBranch("second");
    assertListed("second", "second");
    assertBackupIsWhole();
    try (var browser = Browser.onClusterPage(cluster)) {
      browser.see("#page", "mixed");
    }
  }

  @Test
  void theLastReleaseGoesOnFromAllThatThisBuildStoredBeforeTheFinish() throws Exception {
    cluster.ok("down");
    cluster.up();
    payments.during(() -> {
      migrate("first");
      merge("first");
      migrateWithHistory("second");
      cluster.ok("branch", "create", "past", "--at", Instant.now().toString());
    });
    assertBackupIsWhole();

    cluster.killAll();
    last.ok(cluster, "up");
    payments.during(() -> merge("second"));
    last.ok(cluster, "record-migrations", "second");
    assertListed(PRODUCTION, "second");
    assertBranch("first");
    assertBranch("second");
    assertBackupIsWhole();
  }

  /** Makes a branch, and on it a migration that fills and indexes a column of the branch's name. */
  private void migrate(String branch) throws SQLException {
    cluster.ok("branch", "create", branch);
    cluster.execute(
        branch,
        "SET anabranch.migration = on",
        "ALTER TABLE payments ADD %s_cents int GENERATED ALWAYS AS (amount * 100) STORED"
            .formatted(branch),
        "CREATE INDEX ON payments (%s_cents)".formatted(branch));
  }

  /** Does so as a tool would, which lists what it has run. Such a merge waits for the finish. */
  private void migrateWithHistory(String branch) throws SQLException {
    migrate(branch);
    cluster.execute(
        branch,
        "SET anabranch.migration = on",
        "INSERT INTO schema_migrations VALUES ('%s')".formatted(branch));
  }

  private void assertListed(String database, String migration) throws SQLException {
    assertThat(cluster.query(database, "SELECT version FROM schema_migrations"))
        .containsExactly(migration);
  }

  private void merge(String branch) throws SQLException {
    cluster.ok("merge", "request", branch);
    cluster.ok("merge", "approve", branch);
    cluster.ok("merge", "apply", branch);
    assertThat(
            cluster.query(
                PRODUCTION,
                "SELECT id FROM payments WHERE %s_cents IS DISTINCT FROM amount * 100"
                    .formatted(branch)))
        .isEmpty();
  }

  /** Each is raised on a shard node, and these accounts are on both shards. */
  private void assertErrorsArrive(String branch) {
    for (String database : List.of(PRODUCTION, branch)) {
      for (int account = 0; account < 4; account++) {
        assertFails("23505", database, "INSERT INTO accounts VALUES (%d, 0)".formatted(account));
        assertFails("23502", database, "UPDATE accounts SET balance = NULL WHERE id = " + account);
        assertFails("23514", database, "UPDATE payments SET amount = 0 WHERE payer = " + account);
        assertFails("23503", database, "DELETE FROM accounts WHERE id = " + account);
      }
    }
    assertFails("23514", branch, "ALTER TABLE payments ADD CHECK (amount > 99)");
  }

  private void assertFails(String state, String database, String sql) {
    assertThatThrownBy(() -> cluster.execute(database, sql), "%s on %s", sql, database)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as("%s", e).isEqualTo(state));
  }

  private void assertBranch(String branch) throws SQLException {
    cluster.ok("branch", "wait", branch);
    payments.assertEveryRow(cluster, branch);
    cluster.ok("branch", "verify", branch);
  }

  private void assertBackupIsWhole() {
    Instant now = Instant.now();
    JsonNode status =
        await()
            .atMost(PATIENCE)
            .until(
                () -> cluster.ok("backup", "status"),
                its -> Instant.parse(its.get("latest").asText()).isAfter(now));
    assertThat(status.path("problem").isTextual()).as("%s", status).isFalse();
    assertThat(cluster.ok("audit").toString()).doesNotContain("backup.gap");
    cluster.ok("backup", "verify");
  }

  private String upgradeState() {
    return cluster.ok("upgrade", "status").get("state").asText();
  }
}
