package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Restarts every node that holds data while clients write, and allows no error. */
class RollingRestartTest {
  private static final int WRITERS = 4;
  private static final long IDS_PER_WRITER = 1_000_000_000;

  @Test
  void noWriteFails() throws IOException, SQLException {
    try (var cluster = TestCluster.start(2, 3)) {
      cluster.execute(PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY)");
      cluster.ok("branch", "create", "b");
      var stop = new AtomicBoolean();
      var writers =
          IntStream.range(0, WRITERS)
              .mapToObj(writer ->
                  CompletableFuture.supplyAsync(
                      () -> write(cluster, writer * IDS_PER_WRITER, stop),
                      Thread::startVirtualThread))
              .toList();
      List<NodeStatus> before =
          cluster.nodes().stream().filter(node -> !node.role().equals("gateway")).toList();

      cluster.ok(
          Stream.concat(Stream.of("restart"), before.stream().map(NodeStatus::id))
              .toArray(String[]::new));

      stop.set(true);
      long acknowledged = writers.stream().mapToLong(CompletableFuture::join).sum();
      assertThat(cluster.nodes())
          .extracting(NodeStatus::pid)
          .doesNotContainAnyElementsOf(before.stream().map(NodeStatus::pid).toList());
      assertThat(acknowledged).isPositive();
      assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t"))
          .containsExactly("" + acknowledged);
      cluster.ok("branch", "wait", "b");
      assertThat(cluster.query("b", "SELECT count(*) FROM t")).containsExactly("" + acknowledged);
    }
  }

  /** A gateway must close its connections, but it may not leave the outcome of a write in doubt. */
  @Test
  void aRestartingGatewayEndsConnectionsOnlyBetweenWrites() throws IOException, SQLException {
    try (var cluster = TestCluster.start(2, 1)) {
      cluster.execute(PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY)");
      var acknowledged = new AtomicLong();
      var writers =
          IntStream.range(0, WRITERS)
              .mapToObj(writer ->
                  CompletableFuture.runAsync(
                      () -> writeUntilDismissed(cluster, writer * IDS_PER_WRITER, acknowledged),
                      Thread::startVirtualThread))
              .toList();
      await().atMost(Duration.ofMinutes(1)).until(() -> acknowledged.get() > 500);

      cluster.ok("restart", "production-gateway");

      writers.forEach(CompletableFuture::join);
      assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t"))
          .containsExactly("" + acknowledged);
    }
  }

  private static void writeUntilDismissed(
      TestCluster cluster, long firstId, AtomicLong acknowledged) {
    assertThatThrownBy(
            () -> {
              try (var connection = cluster.connect(PRODUCTION);
                  var statement = connection.createStatement()) {
                for (long id = firstId; ; id++) {
                  statement.execute("INSERT INTO t VALUES (" + id + ")");
                  acknowledged.incrementAndGet();
                }
              }
            })
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isIn("57P01", "08006"));
  }

  /** Every fourth statement spans shards. Returns the rows acknowledged. */
  private static long write(TestCluster cluster, long firstId, AtomicBoolean stop) {
    long id = firstId;
    try (var connection = cluster.connect(PRODUCTION);
        var statement = connection.createStatement()) {
      for (int round = 0; !stop.get(); round++) {
        int rows = round % 4 == 0 ? 3 : 1;
        statement.execute(
            "INSERT INTO t VALUES "
                + java.util.stream.LongStream.range(id, id + rows)
                    .mapToObj(key -> "(" + key + ")")
                    .collect(Collectors.joining(",")));
        id += rows;
      }
      return id - firstId;
    } catch (SQLException e) {
      throw new AssertionError("a write failed with " + e.getSQLState(), e);
    }
  }
}
