package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A locked branch stays as it was when the lock returned. */
class BranchLockTest {
  private static final String SUM = "SELECT sum(n) FROM t";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @BeforeAll
  static void start() throws SQLException {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 0 FROM generate_series(0, 39) i");
  }

  @Test
  void nothingChangesItUntilItIsUnlockedEvenAfterACrash() throws SQLException {
    cluster.ok("branch", "create", "kept", "--paused");
    cluster.execute("kept", "ALTER TABLE t ADD note text");
    try (Connection early = cluster.connect("kept");
        Statement statement = early.createStatement()) {
      early.setAutoCommit(false);
      statement.execute("DELETE FROM t");
      assertThat(cluster.ok("branch", "lock", "kept").get("locked").asBoolean()).isTrue();
      assertLocked(early::commit);
    }
    cluster.kill(cluster.leader("branch", 0));
    cluster.up();

    for (String change :
        List.of(
            "INSERT INTO t VALUES (100, 1)",
            "UPDATE t SET n = 1 WHERE id = 1",
            "UPDATE t SET n = 1 WHERE n = 7",
            "DELETE FROM t",
            "TRUNCATE t",
            "DROP TABLE t")) {
      assertLocked(() -> cluster.execute("kept", change));
    }
    cluster.ok("merge", "request", "kept");
    cluster.ok("merge", "approve", "kept");
    for (String command :
        List.of("branch reset", "branch resume", "branch rebase", "merge apply")) {
      assertThat(cluster.run((command + " kept").split(" ", -1)).errors())
          .contains("anabranch branch unlock kept");
    }
    assertThat(cluster.query("kept", "SELECT count(*) FROM t WHERE n = 0")).containsExactly("40");
    assertThat(cluster.query("kept", "SELECT pg_try_advisory_lock(1)")).containsExactly("t");

    cluster.ok("branch", "unlock", "kept");
    cluster.execute("kept", "UPDATE t SET n = 1");
    assertThat(cluster.query("kept", SUM)).containsExactly("40");
  }

  @Test
  void commitsUnderWayAreWholeOrRefusedWhenTheLockReturns() throws Exception {
    cluster.ok("branch", "create", "busy");
    var writing = new CountDownLatch(4);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var writers =
          IntStream.range(0, 4)
              .mapToObj(i -> threads.submit(() -> writeUntilLocked(i, writing)))
              .toList();
      writing.await();
      cluster.ok("branch", "lock", "busy");
      List<String> atLock = cluster.query("busy", SUM);
      long written = 0;
      for (Future<Long> writer : writers) {
        written += writer.get();
      }
      assertThat(cluster.query("busy", SUM))
          .isEqualTo(atLock)
          .containsExactly(Long.toString(written));
    }
  }

  @Test
  void itsCountersStayToo() throws SQLException {
    cluster.ok("branch", "create", "counted");
    cluster.execute("counted", "CREATE TABLE s (id serial PRIMARY KEY)");
    cluster.ok("branch", "lock", "counted");
    assertLocked(() -> cluster.execute("counted", "SELECT setval('s_id_seq', 2147483647)"));
    assertLocked(() -> cluster.execute("counted", "INSERT INTO s DEFAULT VALUES"));

    cluster.ok("branch", "unlock", "counted");
    assertThat(cluster.query("counted", "INSERT INTO s DEFAULT VALUES RETURNING id"))
        .containsExactly("2000000001");
  }

  @Test
  void aBlockThatTheGatewayHoldsDoesNotGetRoundIt() throws SQLException {
    cluster.ok("branch", "create", "drawn");
    cluster.execute("drawn", "CREATE SEQUENCE held", "SELECT nextval('held')");
    cluster.ok("branch", "lock", "drawn");
    assertLocked(() -> cluster.execute("drawn", "SELECT nextval('held')"));
    assertLocked(() -> cluster.execute("drawn", "SELECT setval('held', 5, false)"));

    cluster.ok("branch", "unlock", "drawn");
    assertThat(cluster.query("drawn", "SELECT nextval('held')"))
        .containsExactly("8000000000000002");
  }

  @Test
  void itsHistoryOfMigrationsMovesOnlyOnceItIsUnlockedAndRebased() throws SQLException {
    String table = "flyway_schema_history";
    String scripts = "SELECT script FROM " + table + " ORDER BY installed_rank";
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE " + table + " (installed_rank int PRIMARY KEY, version text, script text)");
    for (String name : List.of("mine", "theirs")) {
      cluster.ok("branch", "create", name);
      cluster.execute(
          name,
          "CREATE TABLE " + name + " (id int PRIMARY KEY)",
          "INSERT INTO %s VALUES (1, '%s', '%s')".formatted(table, name, name));
    }
    cluster.ok("branch", "lock", "mine");
    cluster.merge("theirs");
    cluster.ok("branch", "wait", "mine");
    assertThat(cluster.query("mine", scripts)).containsExactly("mine");

    cluster.ok("branch", "unlock", "mine");
    cluster.ok("branch", "rebase", "mine");
    assertThat(cluster.query("mine", scripts)).containsExactly("theirs", "mine");
  }

  @Test
  void aLockedBranchRecordsItsMigrationsWhateverTheirTableIsCalled() throws SQLException {
    String table = "\"odd\"\"steps\"";
    cluster.execute(
        TestCluster.PRODUCTION, "CREATE TABLE " + table + " (id serial PRIMARY KEY, name text)");
    cluster.ok("branch", "create", "recorded");
    cluster.execute(
        "recorded",
        "CREATE TABLE recorded (id int PRIMARY KEY)",
        "INSERT INTO " + table + " (name) VALUES ('first')");
    cluster.ok("merge", "request", "recorded", "--history-table", "odd\"steps");
    cluster.ok("merge", "approve", "recorded");
    cluster.ok("merge", "apply", "recorded");
    cluster.ok("branch", "lock", "recorded");
    cluster.ok("record-migrations", "recorded", "--table", "odd\"steps");
    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT name FROM " + table))
        .containsExactly("first");
  }

  private static long writeUntilLocked(int part, CountDownLatch writing) {
    String update = "UPDATE t SET n = n + 1 WHERE id / 10 = " + part;
    long rows = 0;
    try (Connection connection = cluster.connect("busy");
        Statement statement = connection.createStatement()) {
      writing.countDown();
      while (true) {
        rows += statement.executeUpdate(update);
      }
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("25006");
      return rows;
    }
  }

  private static void assertLocked(ThrowingCallable change) {
    SQLException refusal = catchThrowableOfType(SQLException.class, change);
    assertThat(refusal.getMessage()).contains("is locked");
    assertThat(refusal.getSQLState()).isEqualTo("25006");
  }
}
