package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A transaction that stays open on a branch while its base rows, and its schema, move under it. */
class BranchTransactionsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final String BRANCH = "work";

  @Test
  void itsWritesSurviveTheFeedAnAlterAndARebase() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.execute(
          PRODUCTION,
          "CREATE TABLE t (id int PRIMARY KEY, v int, memo text)",
          "CREATE INDEX ON t (v)",
          "INSERT INTO t SELECT n, n, 'old' FROM generate_series(1, 6) n");
      cluster.ok("branch", "create", BRANCH);
      cluster.ok("branch", "create", "other");
      try (Connection open = cluster.connect(BRANCH);
          Statement statement = open.createStatement()) {
        open.setAutoCommit(false);
        statement.execute("UPDATE t SET v = v * 10 WHERE id <= 2");
        statement.execute("DELETE FROM t WHERE id = 3");
        statement.execute("INSERT INTO t VALUES (7, 70, 'mine')");

        cluster.execute(
            PRODUCTION,
            "UPDATE t SET memo = 'new'",
            "DELETE FROM t WHERE id = 2",
            "INSERT INTO t VALUES (7, 7, 'theirs')");
        cluster.ok("branch", "wait", BRANCH);
        cluster.execute(BRANCH, "ALTER TABLE t ALTER v TYPE bigint");
        statement.execute("UPDATE t SET v = v + 3000000000 WHERE id = 4");
        mergeOther(cluster);
        cluster.ok("branch", "rebase", BRANCH);
        open.commit();
      }

      assertThat(cluster.query(BRANCH, "SELECT * FROM t WHERE v > 0 ORDER BY v"))
          .containsExactly(
              "5|5|new|1",
              "6|6|new|1",
              "1|10|old|1",
              "2|20|old|1",
              "7|70|mine|1",
              "4|3000000004|new|1");
      assertThat(cluster.query(PRODUCTION, "SELECT sum(v) FROM t")).containsExactly("26");
      cluster.ok("branch", "verify", BRANCH);
    }
  }

  @Test
  void itsWritesStayWithTheirKeysWhenProductionMovesTheRows() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      // The second is large enough to be staged.
      for (int rows : new int[] {2, 10_000}) {
        String t = "t" + rows;
        cluster.execute(
            PRODUCTION,
            "CREATE TABLE %s (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))"
                .formatted(t),
            "INSERT INTO %s SELECT 1, n, n, 'p' || n FROM generate_series(0, %d) n"
                .formatted(t, rows));
        cluster.ok("branch", "create", t);
        cluster.execute(
            t,
            "ALTER TABLE %s DROP CONSTRAINT %s_pkey, ADD PRIMARY KEY (a, code)".formatted(t, t),
            "ALTER TABLE %s DROP id".formatted(t));
        try (Connection open = cluster.connect(t);
            Statement statement = open.createStatement()) {
          open.setAutoCommit(false);
          statement.execute("UPDATE %s SET v = 'mine' WHERE code = 1".formatted(t));
          statement.execute("DELETE FROM %s WHERE code > 1".formatted(t));
          cluster.execute(
              PRODUCTION,
              "UPDATE %s SET code = -code WHERE id > 0".formatted(t),
              "UPDATE %s SET code = 2 WHERE id = 0".formatted(t));
          cluster.ok("branch", "wait", t);
          cluster.execute(t, "DELETE FROM %s WHERE code < -1".formatted(t));
          cluster.execute(t, "ALTER TABLE %s ADD note text".formatted(t));
          assertThat(statement.executeUpdate("UPDATE %s SET note = 'once'".formatted(t)))
              .isEqualTo(2);
          open.commit();
        }
        assertThat(cluster.query(t, "SELECT code, v FROM %s ORDER BY code".formatted(t)))
            .containsExactly("-1|p1", "1|mine");
      }
    }
  }

  @Test
  void itGoesOnIfProductionTakesAnotherKeyForTheRowsThatItFound() throws Exception {
    String key = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, %s)";
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      cluster.execute(
          PRODUCTION,
          "CREATE TABLE t (a int, id int, ref int NOT NULL, code int NOT NULL, v int, PRIMARY KEY (a, id))",
          "INSERT INTO t SELECT 1, n, n, n, 0 FROM generate_series(1, 5) n");
      for (String name : List.of(BRANCH, "plain", "other")) {
        cluster.ok("branch", "create", name);
      }
      cluster.execute(BRANCH, key.formatted("code"));
      cluster.execute("other", key.formatted("ref"));
      try (Connection deletes = begin(cluster, BRANCH, "DELETE FROM t WHERE id = 1");
          Connection updates = begin(cluster, BRANCH, "UPDATE t SET v = 1 WHERE id = 2");
          Connection locks = begin(cluster, BRANCH, "SELECT v FROM t WHERE id = 3 FOR UPDATE");
          Connection inserts = begin(cluster, BRANCH, "INSERT INTO t VALUES (1, 6, 6, 6, 0)");
          Connection plain = begin(cluster, "plain", "DELETE FROM t WHERE id > 1")) {
        cluster.execute(PRODUCTION, "UPDATE t SET ref = -ref");
        cluster.merge("other");
        cluster.ok("branch", "wait", BRANCH);
        cluster.ok("branch", "wait", "plain");
        deletes.commit();
        updates.commit();
        locks.createStatement().execute("UPDATE t SET v = 1 WHERE id = 3");
        locks.commit();
        inserts.commit();
        plain.commit();
      }
      try (Connection later = begin(cluster, BRANCH, "DELETE FROM t WHERE id = 4")) {
        mergeOther(cluster);
        cluster.ok("branch", "wait", BRANCH);
        later.commit();
      }
      assertThat(cluster.query(BRANCH, "SELECT id, v FROM t ORDER BY id"))
          .containsExactly("2|1", "3|1", "5|0", "6|0");
      assertThat(cluster.query("plain", "SELECT id FROM t")).containsExactly("1");
    }
  }

  private static Connection begin(TestCluster cluster, String database, String sql)
      throws SQLException {
    Connection connection = cluster.connect(database);
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
    return connection;
  }

  private static void mergeOther(TestCluster cluster) throws SQLException {
    cluster.execute("other", "ALTER TABLE t ADD extra int DEFAULT 1");
    cluster.merge("other");
  }
}
