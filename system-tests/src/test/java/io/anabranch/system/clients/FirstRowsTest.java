package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Faults between the two steps of a transaction that creates a table and inserts into it. */
class FirstRowsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 3);

  @Test
  void rowsOutliveTheirShardsLeader() throws Exception {
    Future<?> commit;
    try (Failpoint inserted = cluster.freezeAt("ddl.rows-inserted")) {
      commit =
          ForkJoinPool.commonPool()
              .submit(() -> {
                createAndFill("survivors");
                return null;
              });
      inserted.awaitReached();
      cluster.kill(cluster.leader(PRODUCTION, 0));
    }
    commit.get();

    assertThat(cluster.query(PRODUCTION, "SELECT id FROM survivors")).containsExactly("1", "2");
    cluster.up();
  }

  @Test
  void aGatewaysCrashIsNeverTakenForACommit() throws Exception {
    try (Failpoint _ = cluster.crashAt("ddl.rows-inserted")) {
      assertThatThrownBy(() -> createAndFill("orphans"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).startsWith("08"));
    }
    cluster.up();

    assertThat(cluster.query(PRODUCTION, "SELECT id FROM orphans")).isEmpty();
  }

  private static void createAndFill(String table) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "BEGIN",
        "CREATE TABLE " + table + " (id int PRIMARY KEY)",
        "INSERT INTO " + table + " VALUES (1), (2)",
        "COMMIT");
  }
}
