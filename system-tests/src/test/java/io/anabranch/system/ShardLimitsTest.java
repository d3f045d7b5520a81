package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Work that is too large for one page, one slice or one transaction, and work that loses its
 * branch.
 */
class ShardLimitsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final int ROWS = 120_000;

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);

  @BeforeAll
  static void start() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, n int, memo text)",
        "INSERT INTO t SELECT i, (i * 7919) % "
            + ROWS
            + ", 'memo' FROM generate_series(0, "
            + (ROWS - 1)
            + ") i");
  }

  @Test
  void aSortOfManyPagesIsWholeAndInOrder() throws SQLException {
    assertThat(cluster.query(PRODUCTION, "SELECT n FROM t ORDER BY n"))
        .isEqualTo(IntStream.range(0, ROWS).mapToObj(String::valueOf).toList());
  }

  @Test
  void groupsThatLeaveTheShardInPartsAreAddedUp() throws SQLException {
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t GROUP BY n / 2"))
        .isEqualTo(Collections.nCopies(ROWS / 2, "2"));
  }

  @Test
  void aLargeStatementThatFailsAtItsLastRowLeavesNothing() throws SQLException {
    assertLeavesNothing("22012", "UPDATE t SET memo = 'new', n = 1 / (id - " + (ROWS - 1) + ")");
  }

  @Test
  void aStatementThatReturnsMoreThanTheLimitLeavesNothing() throws SQLException {
    assertLeavesNothing("54000", "UPDATE t SET memo = repeat('x', 100000) RETURNING memo");
  }

  private static void assertLeavesNothing(String state, String statement) throws SQLException {
    assertThat(stateOf(() -> cluster.execute(PRODUCTION, statement))).isEqualTo(state);
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t WHERE memo = 'memo'"))
        .containsExactly("" + ROWS);
    assertThat(cluster.query(PRODUCTION, "SELECT id FROM t WHERE id = 0 FOR UPDATE NOWAIT"))
        .containsExactly("0");
  }

  @Test
  void droppingABranchEndsItsTransactionsAndTheirWaiters() throws Exception {
    cluster.ok("branch", "create", "doomed");
    try (Connection holder = cluster.connect("doomed");
        Connection waiter = cluster.connect("doomed");
        Statement holding = holder.createStatement();
        Statement waiting = waiter.createStatement()) {
      holder.setAutoCommit(false);
      holding.execute("DELETE FROM t WHERE id = 1");
      var waited =
          CompletableFuture.supplyAsync(
              () -> stateOf(() -> waiting.execute("DELETE FROM t WHERE id = 1")));
      cluster.ok("branch", "drop", "doomed");

      assertThat(waited.get(30, TimeUnit.SECONDS)).isEqualTo("3D000");
      assertThat(stateOf(holder::commit)).isEqualTo("3D000");
    }
  }

  private static String stateOf(ThrowingCallable statement) {
    return catchThrowableOfType(SQLException.class, statement).getSQLState();
  }
}
