package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Crashes a production shard's leader at each step of a commit, a cut and a switch, while
 * transactions run across shards. At the end every acknowledged one is there, whole, and no other.
 */
class ShardFailoverTest {
  private static final String BRANCH = "work";

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 3);
  private static Transfers transfers;
  private static int edits;

  @BeforeAll
  static void start() throws Exception {
    transfers = new Transfers(cluster);
    cluster.ok("branch", "create", BRANCH);
  }

  @AfterAll
  static void stop() throws SQLException {
    transfers.close();
    cluster.ok("branch", "wait", BRANCH);
    cluster.ok("branch", "verify", BRANCH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "commit.preparing",
        "commit.prepared",
        "commit.released",
        "commit.deciding",
        "commit.decided",
        "commit.concluding",
        "commit.concluded",
        "commit.forgetting"
      })
  void aCommitSurvivesACrash(String step) throws Exception {
    crashAt(step, () -> null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut.held", "cut.marked"})
  void aPauseSurvivesACrash(String step) throws Exception {
    crashAt(step, () -> cluster.ok("branch", "pause", BRANCH));

    assertThat(cluster.query(BRANCH, "SELECT sum(balance) FROM accounts")).containsExactly("0");
    assertThat(cluster.query(BRANCH, "SELECT count(*) FROM tokens")).containsExactly("4");
    cluster.ok("branch", "resume", BRANCH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "switch.begun",
        "switch.built",
        "switch.ready",
        "switch.arming",
        "switch.armed",
        "switch.deciding",
        "switch.decided",
        "switch.swapping",
        "switch.swapped"
      })
  void aMergeSurvivesACrash(String step) throws Exception {
    String column = edit();
    crashAt(step, () -> cluster.merge(BRANCH));

    assertThat(
            cluster.query(
                TestCluster.PRODUCTION,
                "SELECT count(*) FROM accounts WHERE " + column + " = balance * 2"))
        .containsExactly("16");
  }

  @Test
  void longReadersAndWritersHoldUpNoMergeAndNoneFails() throws Exception {
    cluster.execute(TestCluster.PRODUCTION, "CREATE TABLE notes (id int PRIMARY KEY, size int)");
    cluster.ok("branch", "rebase", BRANCH);
    cluster.execute(
        BRANCH,
        "ALTER TABLE notes ALTER size TYPE bigint, ADD twice bigint GENERATED ALWAYS AS (size * 2) STORED");
    try (Connection open = cluster.connect(TestCluster.PRODUCTION);
        Statement statement = open.createStatement()) {
      open.setAutoCommit(false);
      statement.execute("SELECT * FROM accounts");
      statement.execute("INSERT INTO notes VALUES (1, 1), (2, 2), (3, 3), (4, 4)");
      edit();
      assertThat(cluster.merge(BRANCH).get("state").asText()).isEqualTo("merged");
      statement.execute("UPDATE notes SET size = size + 3000000000 WHERE id = 4");
      open.commit();
    }

    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT twice FROM notes ORDER BY id"))
        .containsExactly("2", "4", "6", "6000000008");
  }

  @Test
  void anOpenTransactionOutlivesTheReturnOfThePreferredLeader() throws Exception {
    cluster.execute(TestCluster.PRODUCTION, "CREATE TABLE drafts (id int PRIMARY KEY)");
    cluster.ok("branch", "rebase", BRANCH);
    NodeStatus preferred = awaitPreferredLeader();
    cluster.kill(preferred);
    try (Connection open = cluster.connect(TestCluster.PRODUCTION);
        Statement statement = open.createStatement()) {
      open.setAutoCommit(false);
      statement.execute("INSERT INTO drafts SELECT generate_series(1, 20)");
      cluster.up();
      awaitPreferredLeader();
      open.commit();
    }

    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT count(*) FROM drafts"))
        .containsExactly("20");
  }

  private static NodeStatus awaitPreferredLeader() {
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> cluster.leader("production", 0), leader -> leader.id().equals("production-1"));
  }

  private static String edit() throws SQLException {
    String column = "twice" + ++edits;
    cluster.execute(
        BRANCH,
        "ALTER TABLE accounts ADD " + column + " bigint GENERATED ALWAYS AS (balance * 2) STORED",
        "CREATE UNIQUE INDEX ON tokens (client, place)");
    return column;
  }

  private static void crashAt(String step, Callable<?> work) throws Exception {
    try (Failpoint failpoint = cluster.crashAt(step)) {
      work.call();
      failpoint.awaitReached();
    }
    transfers.awaitProgress();
    cluster.up();
  }
}
