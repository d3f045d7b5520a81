package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The process that builds beside a shard node. */
class WorkerProcessTest {
  private static final int ROWS = 1_000_001;
  private static final String CHANGE =
      "ALTER TABLE t ADD twice bigint GENERATED ALWAYS AS (n * 2) STORED; CREATE INDEX ON t (twice)";
  private static final String SUMS = "SELECT count(*), sum(twice - 2 * n) FROM t WHERE twice >= 0";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1, "--memory", "1GB");

  @Test
  void killingItCostsOnlyTimeAndItDiesWithItsNode() throws Exception {
    NodeStatus production = cluster.leader(PRODUCTION, 0);
    cluster.execute(PRODUCTION, "CREATE TABLE t (id int PRIMARY KEY, n int)");
    assertThat(workerOf(production)).as("a node with little data has none").isEmpty();
    cluster.execute(
        PRODUCTION, "INSERT INTO t SELECT i, i % 1000 FROM generate_series(1, " + ROWS + ") i");
    cluster.ok("branch", "create", "b");

    CompletableFuture<?> altered;
    try (Failpoint scanning = cluster.freezeAt("build.range-done")) {
      altered =
          CompletableFuture.runAsync(
              () -> Assertions.assertDoesNotThrow(() -> cluster.execute("b", CHANGE)));
      scanning.awaitReached();
      workerOf(cluster.leader("branch", 0)).orElseThrow().destroyForcibly();
    }
    altered.join();
    assertThat(cluster.query("b", SUMS)).containsExactly(ROWS + "|0");

    CompletableFuture<?> merged = CompletableFuture.runAsync(() -> cluster.merge("b"));
    try (Connection connection = cluster.connect(PRODUCTION);
        Statement writes = connection.createStatement()) {
      for (long i = 0; !merged.isDone(); i++) {
        writes.execute("UPDATE t SET n = n + 1 WHERE id = " + i * 7919 % ROWS);
        Thread.sleep(10);
      }
    }
    merged.join();
    assertThat(cluster.query(PRODUCTION, SUMS)).containsExactly(ROWS + "|0");

    ProcessHandle worker = workerOf(production).orElseThrow();
    cluster.kill(production);
    await().atMost(Duration.ofMinutes(2)).until(() -> worker.info().arguments().isEmpty());
  }

  private static Optional<ProcessHandle> workerOf(NodeStatus node) {
    return ProcessHandle.of(node.pid()).orElseThrow().children().findAny();
  }
}
