package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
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

  private static void mergeOther(TestCluster cluster) throws SQLException {
    cluster.execute("other", "ALTER TABLE t ADD extra int DEFAULT 1");
    cluster.merge("other");
  }
}
