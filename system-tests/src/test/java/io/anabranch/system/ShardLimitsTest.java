package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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

  @Test
  void anUpdateOrAGeneratedColumnCannotTakeARowPastItsLimit() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE grown (id int PRIMARY KEY, body text, n int, pad text GENERATED ALWAYS AS (repeat('x', n)) STORED)",
        "INSERT INTO grown VALUES (1, repeat('x', 4000000), 0)",
        "UPDATE grown SET body = body || repeat('x', 4388000)");

    assertTooLarge(
        "UPDATE grown SET body = body || repeat('x', 1000)",
        "UPDATE grown SET n = 1000",
        "INSERT INTO grown VALUES (1, '', 0) ON CONFLICT (id) DO UPDATE SET body = grown.body || repeat('x', 1000)",
        "INSERT INTO grown VALUES (2, '', 8389000)");
    assertThat(cluster.query(PRODUCTION, "SELECT length(body) + n FROM grown"))
        .containsExactly("8388000");
  }

  @Test
  void aRowThatAMergeMadeTooLargeCanBeReadChangedAndShrunk() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE doubled (id int PRIMARY KEY, flag boolean, body text)",
        "INSERT INTO doubled VALUES (1, false, repeat('x', 5000000))");
    cluster.ok("branch", "create", "twice");
    cluster.execute("twice", "ALTER TABLE doubled ALTER body TYPE text USING body || body");
    for (String step : List.of("request", "approve", "apply")) {
      cluster.ok("merge", step, "twice");
    }

    cluster.execute(
        PRODUCTION,
        "UPDATE doubled SET flag = true",
        "UPDATE doubled SET body = left(body, 9000000)");
    assertTooLarge("UPDATE doubled SET body = body || 'x'");
    assertThat(cluster.query(PRODUCTION, "SELECT length(body) FROM doubled WHERE flag"))
        .containsExactly("9000000");
  }

  @Test
  void aQueryCannotComputeARowOfAnySize() throws SQLException {
    String values =
        IntStream.range(0, 100)
            .mapToObj(i -> "repeat(memo, 2000000 + " + i + ")")
            .collect(Collectors.joining(", "));

    assertTooLarge(
        "SELECT " + values + " FROM t WHERE id = 1",
        "SELECT id FROM t WHERE id < 3 ORDER BY " + values + " LIMIT 1",
        "SELECT count(*) FROM t WHERE id < 3 GROUP BY " + values,
        "DELETE FROM t WHERE id = 1 RETURNING " + values);
  }

  @Test
  void anIndexEntryHasALimitAndOnABranchALongerOneIsAMisfit() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE entries (id int PRIMARY KEY, body text, other text)",
        "CREATE INDEX ON entries (body)",
        "INSERT INTO entries VALUES (1, repeat('x', 131000))");
    assertTooLarge(
        "INSERT INTO entries VALUES (2, repeat('x', 131100))",
        "UPDATE entries SET body = repeat('x', 1310000)");

    cluster.ok("branch", "create", "indexing");
    cluster.execute("indexing", "CREATE INDEX ON entries (other)");
    cluster.execute(PRODUCTION, "UPDATE entries SET other = repeat('x', 1310000)");
    cluster.ok("branch", "wait", "indexing");
    assertThat(cluster.ok("branch", "misfits", "indexing").toString()).contains("index row size");
  }

  @Test
  void theIndexEntriesOfARowHaveALimitTogether() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE indexed (id int PRIMARY KEY, body text)"
            + "; CREATE INDEX ON indexed (body)".repeat(70),
        "INSERT INTO indexed VALUES (1, repeat('x', 119000))");

    assertTooLarge(
        "INSERT INTO indexed VALUES (2, repeat('x', 120000))",
        "UPDATE indexed SET body = repeat('x', 120000)");
  }

  private static void assertTooLarge(String... statements) {
    for (String statement : statements) {
      assertThat(stateOf(() -> cluster.execute(PRODUCTION, statement)))
          .as(statement)
          .isEqualTo("54000");
    }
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
