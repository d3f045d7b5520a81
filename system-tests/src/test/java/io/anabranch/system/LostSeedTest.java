package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.anabranch.base.DurableFiles;
import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A branch works on one complete replica, and loses nothing of its own with that replica. */
class LostSeedTest {
  private static final String SUM = "SELECT count(*), sum(n) FROM t";
  private static final String WITH_OWN_WRITES = "999|1004";

  @AutoClose
  private static final TestCluster cluster = TestCluster.start(1, 3, "--log-retention", "1MB");

  @BeforeAll
  static void load() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE later (id bigint PRIMARY KEY)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 1000) i");
  }

  @Test
  void theShardWaitsForItsOnlyCopyAndThenSeedsAgain() throws Exception {
    NodeStatus only;
    long position;
    try (var _ = new SteadyWriter(cluster, "later", "INSERT INTO later VALUES (?)")) {
      try (var _ = branchOnOneReplica("lost")) {
        only = cluster.leader("branch", 0);
        position = position("lost");
        cluster.kill(only);
        deleteCheckpoints();
      }
      String reason = "waits for " + only.id() + ", which may hold the only copy";
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> {
            assertThat(cluster.run("status").output()).contains(reason);
            assertThat(cluster.run("branch", "list").output()).contains(reason);
          });
      DurableFiles.delete(only.dataDir());
      CompletableFuture<Void> up;
      CompletableFuture<List<String>> answer;
      try (Failpoint retaking = cluster.freezeAt("seed.copied").andAllOthers()) {
        up = CompletableFuture.runAsync(cluster::up);
        retaking.awaitReached();
        answer = CompletableFuture.supplyAsync(() -> patientAnswer("lost", 3));
        await().during(Duration.ofSeconds(1)).until(() -> !answer.isDone());
      }
      up.join();
      assertThat(answer.join()).containsExactly(WITH_OWN_WRITES);
    }
    assertThat(position("lost")).isGreaterThanOrEqualTo(position);
    cluster.ok("branch", "verify", "lost");
    cluster.ok("branch", "drop", "lost");
  }

  @Test
  void aPauseWaitsForAMajorityAndOutlivesTheFirstCopy() throws Exception {
    CompletableFuture<?> paused;
    try (var _ = branchOnOneReplica("paused")) {
      paused = CompletableFuture.runAsync(() -> cluster.ok("branch", "pause", "paused"));
      await().during(Duration.ofSeconds(2)).until(() -> !paused.isDone());
    }
    paused.join();
    cluster.execute(PRODUCTION, "UPDATE t SET n = 2 WHERE id = 500");
    NodeStatus first = cluster.leader("branch", 0);
    cluster.kill(first);
    DurableFiles.delete(first.dataDir());

    assertThat(firstAnswer("paused")).containsExactly(WITH_OWN_WRITES);
    cluster.execute(PRODUCTION, "UPDATE t SET n = 1 WHERE id = 500");
    cluster.up();
    cluster.ok("branch", "drop", "paused");
  }

  @Test
  void ownWritesOutliveALaterSeedThatIsLostBeforeAMergeChangesTheKey() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE keyed (id int, k int, code int NOT NULL, PRIMARY KEY (id, k))",
        "CREATE TABLE filler (id int PRIMARY KEY, words text)",
        "INSERT INTO keyed SELECT i, i, 10 * i FROM generate_series(1, 3) i");
    cluster.ok("branch", "create", "own");
    cluster.ok("branch", "create", "rekey");
    cluster.execute(
        "own", "DELETE FROM keyed WHERE id = 1", "UPDATE keyed SET code = 0 WHERE id = 2");
    cluster.execute(
        "rekey", "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey, ADD PRIMARY KEY (id, code)");
    cluster.ok("merge", "request", "rekey");
    cluster.ok("merge", "approve", "rekey");

    fallOffTheLog();
    CompletableFuture<Void> up;
    try (Failpoint followers = cluster.freezeAt("seed.filling").andAllOthers()) {
      up = CompletableFuture.runAsync(cluster::up);
      followers.awaitReached();
      NodeStatus only = cluster.leader("branch", 0);
      cluster.kill(only);
      DurableFiles.delete(only.dataDir());
      deleteCheckpoints();
      cluster.ok("merge", "apply", "rekey", "--no-wait");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> cluster.ok("merge", "status", "rekey").get("state").asText(), "merged"::equals);
    }
    up.exceptionally(_ -> null).join();
    cluster.up();

    cluster.ok("merge", "wait", "rekey");
    cluster.execute(PRODUCTION, "INSERT INTO keyed VALUES (4, 4, 40)");
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(() ->
            assertThat(cluster.query("own", "SELECT * FROM keyed ORDER BY id"))
                .containsExactly("2|2|0", "3|3|30", "4|4|40"));

    cluster.ok("merge", "finish", "rekey");
    cluster.ok("branch", "drop", "own");
    cluster.ok("branch", "drop", "rekey");
  }

  /** Stops the branch shard, and writes far more than production's log keeps. */
  private static void fallOffTheLog() throws SQLException {
    cluster.nodes().stream()
        .filter(node -> node.cluster().equals("branch") && !node.shards().isEmpty())
        .forEach(cluster::kill);
    for (int id = 0; id < 40; id++) {
      cluster.execute(
          PRODUCTION, "INSERT INTO filler VALUES (%d, repeat('x', 500000))".formatted(id));
    }
  }

  /** A node may be deleting one of them too, which makes a try fail over a missing file. */
  private static void deleteCheckpoints() {
    for (NodeStatus node : cluster.nodes()) {
      if (node.cluster().equals("production") && !node.shards().isEmpty()) {
        await()
            .pollDelay(Duration.ZERO)
            .ignoreExceptionsInstanceOf(IOException.class)
            .untilAsserted(() -> DurableFiles.delete(node.dataDir().resolve("shard-0/role/lent")));
      }
    }
  }

  /** Fails if the shard's outage gives an error before the gateway has tried for its 20 s. */
  private static List<String> patientAnswer(String branch, int triesLeft) {
    Stopwatch waited = Stopwatch.createStarted();
    try {
      return cluster.query(branch, SUM);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isEqualTo("57P03");
      assertThat(waited.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(20));
      assertThat(triesLeft).as("tries left after %s", e).isPositive();
      return patientAnswer(branch, triesLeft - 1);
    }
  }

  /** Writes on a new branch and alters it, while both followers are held until the close. */
  private static Failpoint branchOnOneReplica(String name) throws IOException, SQLException {
    Failpoint followers = cluster.freezeAt("seed.filling").andAllOthers();
    cluster.ok("branch", "create", name);
    followers.awaitReached();
    cluster.execute(
        name,
        "DELETE FROM t WHERE id = 1",
        "ALTER TABLE t ALTER n TYPE numeric",
        "UPDATE t SET n = 6 WHERE id = 2");
    assertThat(cluster.query(name, SUM)).containsExactly(WITH_OWN_WRITES);
    return followers;
  }

  private static List<String> firstAnswer(String branch) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(() -> cluster.query(branch, SUM), _ -> true);
  }

  private static long position(String branch) {
    long position =
        cluster.ok("branch", "status", branch).at("/shards/0/applied_position").asLong();
    assertThat(position).isPositive();
    return position;
  }
}
