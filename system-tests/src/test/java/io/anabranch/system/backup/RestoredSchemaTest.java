package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A merge that is built before the base and swaps after it, DDL that commits with rows, and
 * backfills that stop before and after the base.
 */
class RestoredSchemaTest {
  private static final String INCREMENT = "UPDATE %s SET n = n + 1";

  @Test
  void theSchemaAndTheRowsAreThoseThatClientsSaw(@TempDir Path folder) throws SQLException {
    List<Object> expected;
    try (var cluster = TestCluster.start(1, 1)) {
      cluster.execute(
          PRODUCTION,
          "CREATE TYPE mood AS ENUM ('calm', 'cross')",
          "CREATE TABLE t (id int PRIMARY KEY, k int NOT NULL, m mood, s text, gone text)",
          "INSERT INTO t SELECT n, n % 7, 'calm', md5(n::text), 'kept' FROM generate_series(1, 100) n");
      cluster.execute(
          PRODUCTION,
          "CREATE TABLE early (id int PRIMARY KEY, n int)",
          "CREATE TABLE late (id int PRIMARY KEY, n int)",
          "CREATE TABLE moved (id int PRIMARY KEY, n int)");
      failHalfWay(cluster, "early");
      cluster.ok("branch", "create", "key");
      cluster.execute(
          "key",
          "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, k), DROP gone, ALTER s TYPE text USING upper(s)");
      cluster.ok("merge", "request", "key");
      cluster.ok("merge", "approve", "key");
      cluster.ok("merge", "apply", "key", "--postpone-swap");
      cluster.ok("backup", "start", "--to", folder.toString());
      cluster.execute(PRODUCTION, "UPDATE t SET k = k + 1, m = 'cross' WHERE id % 5 = 0");
      cluster.ok("merge", "swap", "key");
      cluster.execute(
          PRODUCTION,
          "BEGIN",
          "CREATE TABLE r (a int, b text)",
          "INSERT INTO r VALUES (1, 'x'), (NULL, 'y')",
          "DELETE FROM t WHERE id < 10",
          "COMMIT");
      failHalfWay(cluster, "late");
      failHalfWay(cluster, "moved");
      cluster.execute(PRODUCTION, "UPDATE moved SET id = 999 WHERE id = 1");
      Waits.saved(cluster);
      expected = contents(cluster);
    }
    try (var restored = TestCluster.start(1, 1)) {
      restored.ok("restore", "--from", folder.toString());
      assertThat(contents(restored)).isEqualTo(expected);
      for (String table : List.of("early", "late")) {
        restored.ok("backfill", INCREMENT.formatted(table));
        assertThat(restored.query(PRODUCTION, "SELECT n, count(*) FROM " + table + " GROUP BY n"))
            .containsExactly("1|300");
      }
      assertThat(restored.run("backfill", INCREMENT.formatted("moved")).exitCode()).isEqualTo(3);
    }
  }

  /** Leaves a backfill that has stopped at a row, and mends that. */
  private static void failHalfWay(TestCluster cluster, String table) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "INSERT INTO %s SELECT g, CASE g WHEN 200 THEN 2147483647 ELSE 0 END FROM generate_series(1, 300) g"
            .formatted(table));
    assertThat(cluster.run("backfill", INCREMENT.formatted(table)).exitCode()).isOne();
    cluster.execute(PRODUCTION, "UPDATE " + table + " SET n = 0 WHERE id = 200");
  }

  private static List<Object> contents(TestCluster cluster) throws SQLException {
    return List.of(
        cluster.ok("schema", PRODUCTION),
        cluster.query(PRODUCTION, "SELECT * FROM t ORDER BY id"),
        cluster.query(PRODUCTION, "SELECT * FROM r ORDER BY b"));
  }
}
