package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Statements that no single log entry could hold, on three small replicas. */
class LargeCommitTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 3);

  /** The old rows alone are more than Raft takes in one command. */
  @Test
  void anUpdateThatReplaces280MegabytesCommitsWhole() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE docs (id int PRIMARY KEY, tag int, body text); CREATE INDEX ON docs (tag)",
        "INSERT INTO docs SELECT i, 0, repeat('x', 5000000) FROM generate_series(1, 56) i",
        "UPDATE docs SET body = '', tag = 1",
        "UPDATE docs SET tag = tag + 10 WHERE id = 3");
    assertThat(cluster.query(PRODUCTION, "SELECT id, length(body) FROM docs WHERE tag = 11"))
        .containsExactly("3|0");
    cluster.execute(PRODUCTION, "DELETE FROM docs WHERE id = 3");
    assertThat(
            cluster.query(PRODUCTION, "SELECT tag, count(*) FROM docs WHERE tag >= 0 GROUP BY tag"))
        .containsExactly("1|55");
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit.staged", "commit.draining"})
  void aStatementAppliesOnceThoughItsLeaderCrashes(String step) throws Exception {
    String table = step.replace('.', '_');
    fill(table);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Failpoint crash = cluster.crashAt(step)) {
      Future<?> update =
          threads.submit(() -> {
            cluster.execute(PRODUCTION, "UPDATE " + table + " SET n = n + 1");
            return null;
          });
      crash.awaitReached();
      while (!update.isDone()) {
        assertThat(
                cluster
                    .query(PRODUCTION, "SELECT count(*) FROM " + table + " WHERE n = 1")
                    .getFirst())
            .isIn("0", "20000");
      }
      update.get();
    }
    cluster.up();
    assertThat(cluster.query(PRODUCTION, "SELECT n, count(*) FROM " + table + " GROUP BY n"))
        .containsExactly("1|20000");
  }

  @Test
  void aLoneCopyStartsOverWhenACrashLosesItsTransaction() throws Exception {
    String rows =
        IntStream.range(0, 20_000)
            .mapToObj(row -> row + "\t" + "x".repeat(100) + "\n")
            .collect(Collectors.joining());
    cluster.execute(PRODUCTION, "CREATE TABLE loaded (k int PRIMARY KEY, pad text)");
    try (Connection connection = cluster.connect(PRODUCTION);
        Failpoint crash = cluster.crashAt("commit.staged")) {
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThat(copy.copyIn("COPY loaded FROM STDIN", new StringReader(rows))).isEqualTo(20_000);
      crash.awaitReached();
    } finally {
      cluster.up();
    }
    assertThat(cluster.query(PRODUCTION, "SELECT count(*), sum(k) FROM loaded"))
        .containsExactly("20000|199990000");
  }

  @Test
  void anOpenOneIsTranslatedAtASwapWithItsSavepoints() throws SQLException {
    fill("open");
    cluster.ok("branch", "create", "scale");
    cluster.execute("scale", "ALTER TABLE open ALTER n TYPE bigint USING n * 100");
    try (Connection connection = cluster.connect(PRODUCTION);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("UPDATE open SET n = 2; SAVEPOINT s; UPDATE open SET n = 3");
      cluster.merge("scale");
      var seen = statement.executeQuery("SELECT count(*) FROM open WHERE n = 300");
      assertThat(seen.next()).isTrue();
      assertThat(seen.getInt(1)).isEqualTo(20_000);
      statement.execute("ROLLBACK TO s");
      connection.commit();
    }
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM open WHERE n = 200"))
        .containsExactly("20000");
    cluster.ok("branch", "wait", "scale");
    cluster.ok("branch", "verify", "scale");
    cluster.ok("branch", "drop", "scale");
  }

  private static void fill(String table) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE %1$s (id int PRIMARY KEY, n int); CREATE INDEX ON %1$s (n)".formatted(table),
        "INSERT INTO " + table + " SELECT i, 0 FROM generate_series(1, 20000) i");
  }
}
