package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A reset discards whole transactions, whatever is under way. */
class BranchResetTest {
  private static final String BRANCH = "work";
  private static final int ACCOUNTS = 16;

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);

  @BeforeAll
  static void start() throws SQLException {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO accounts SELECT i, 0 FROM generate_series(0, " + (ACCOUNTS - 1) + ") i",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 30000) i");
    cluster.ok("branch", "create", BRANCH);
  }

  @Test
  void noReaderSeesHalfOfATransferAndNoLoneStatementFails() throws Exception {
    var stop = new AtomicBoolean();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var clients =
          Stream.<Callable<Integer>>of(
                  () -> transfer(1, stop),
                  () -> transfer(2, stop),
                  () -> transfer(3, stop),
                  () -> loneStatements(stop))
              .map(threads::submit)
              .toList();
      try {
        for (int i = 0; i < 12; i++) {
          cluster.ok("branch", "reset", BRANCH);
          assertThat(cluster.query(BRANCH, "SELECT sum(balance) FROM accounts"))
              .containsExactly("0");
        }
      } finally {
        stop.set(true);
      }
      for (Future<Integer> client : clients) {
        assertThat(client.get()).isPositive();
      }
    }
  }

  @Test
  void aTransactionThatUsedDiscardedRowsCannotCommit() throws SQLException {
    cluster.execute(BRANCH, "UPDATE t SET n = 100");
    try (Connection writer = cluster.connect(BRANCH);
        Connection reader = cluster.connect(BRANCH);
        Statement writing = writer.createStatement();
        Statement reading = reader.createStatement()) {
      writer.setAutoCommit(false);
      reader.setAutoCommit(false);
      writing.execute("UPDATE t SET n = n + 1 WHERE id > 1");
      reading.execute("SELECT n FROM t WHERE id = 1");

      cluster.ok("branch", "reset", BRANCH);

      assertThat(catchThrowableOfType(SQLException.class, writer::commit).getSQLState())
          .isEqualTo("40001");
      assertThat(
              catchThrowableOfType(
                      SQLException.class,
                      () -> reading.execute("UPDATE t SET n = 101 WHERE id = 1"))
                  .getSQLState())
          .isEqualTo("40001");
    }
    assertThat(cluster.query(BRANCH, "SELECT DISTINCT n FROM t")).containsExactly("1");
  }

  private static int transfer(int seed, AtomicBoolean stop) throws SQLException {
    var random = new SplittableRandom(seed);
    int commits = 0;
    try (Connection connection = cluster.connect(BRANCH);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      while (!stop.get()) {
        int low = random.nextInt(ACCOUNTS - 2);
        try {
          statement.execute("UPDATE accounts SET balance = balance - 2 WHERE id = " + low);
          statement.execute("UPDATE accounts SET balance = balance + 1 WHERE id = " + (low + 1));
          statement.execute("UPDATE accounts SET balance = balance + 1 WHERE id = " + (low + 2));
          connection.commit();
          commits++;
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
          connection.rollback();
        }
      }
    }
    return commits;
  }

  private static int loneStatements(AtomicBoolean stop) throws SQLException {
    int rounds = 0;
    try (Connection connection = cluster.connect(BRANCH);
        Statement statement = connection.createStatement()) {
      for (; !stop.get(); rounds++) {
        statement.execute("UPDATE t SET n = 1 WHERE id = 1");
        statement.execute("UPDATE t SET n = 1 WHERE id IN (1, 2, 3, 4, 5, 6)");
        var total = statement.executeQuery("SELECT sum(balance) FROM accounts");
        assertThat(total.next()).isTrue();
        assertThat(total.getLong(1)).isZero();
      }
    }
    return rounds;
  }
}
