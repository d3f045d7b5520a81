package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A change of key over own writes is refused, and a reset of that one table allows it. */
class BranchKeysTest {
  private static final String BY_CODE =
      "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey, ADD PRIMARY KEY (a, code)";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(2, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aResetOfTheTableAllowsTheKeyAndLeavesAllElse() throws Exception {
    create("t", "side");
    cluster.ok("branch", "create", "b");
    cluster.execute("b", "DELETE FROM t WHERE id = 1", "DELETE FROM side WHERE id = 1");
    assertRefused(() -> cluster.execute("b", BY_CODE.formatted("t")), "branch reset b --table t");
    assertThat(cluster.run("branch", "reset", "b", "--table", "t", "--table", "typo").exitCode())
        .isNotZero();
    assertThat(ids("b", "t")).containsExactly("2", "3", "4");

    try (Connection inTable =
            begin("b", "DELETE FROM t WHERE id = 2; DELETE FROM side WHERE id = 4");
        Connection beside = begin("b", "DELETE FROM side WHERE id IN (2, 3)")) {
      cluster.ok("branch", "reset", "b", "--table", "t");
      assertThatThrownBy(inTable::commit)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
      beside.commit();
    }
    cluster.execute("b", BY_CODE.formatted("t"));
    assertThat(ids("b", "t")).containsExactly("1", "2", "3", "4");
    assertThat(ids("b", "side")).containsExactly("4");
    assertThat(cluster.ok("audit").toString()).contains("branch.reset", "only t");
    cluster.ok("branch", "verify", "b");
  }

  @Test
  void aMergeEndsWithoutItsRebaseIfThatWouldChangeTheKey() throws Exception {
    create("rekeyed", "edited");
    cluster.ok("branch", "create", "late");
    cluster.ok("branch", "create", "first");
    cluster.execute("late", "ALTER TABLE edited ADD note text", "DELETE FROM rekeyed WHERE id = 1");
    cluster.execute("first", BY_CODE.formatted("rekeyed"));
    cluster.merge("first");
    assertThat(cluster.merge("late").get("warnings").toString()).contains("primary key", "rekeyed");
    assertThat(cluster.run("branch", "rebase", "late").toString()).contains("--table rekeyed");

    cluster.execute(PRODUCTION, "UPDATE rekeyed SET code = -code");
    cluster.ok("branch", "wait", "late");
    assertThat(ids("late", "rekeyed")).containsExactly("2", "3", "4");
    cluster.ok("branch", "reset", "late", "--table", "rekeyed");
    cluster.ok("branch", "rebase", "late");
    assertThat(ids("late", "rekeyed")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void aDeleteThatMeetsTheArmedSwitchStopsIt() throws Exception {
    create("raced");
    cluster.ok("branch", "create", "race");
    Future<Void> ddl;
    try (Failpoint armed = cluster.freezeAt("catalog.switch.armed")) {
      var task =
          new FutureTask<Void>(() -> {
            cluster.execute("race", BY_CODE.formatted("raced"));
            return null;
          });
      ddl = task;
      Thread.ofVirtual().start(task);
      armed.awaitReached();
      cluster.execute("race", "DELETE FROM raced WHERE a = 1 AND id = 1");
    }
    assertThatThrownBy(ddl::get).hasMessageContaining("--table raced");
    assertThat(ids("race", "raced")).containsExactly("2", "3", "4");
  }

  private static void assertRefused(ThrowingCallable change, String hint) {
    assertThatThrownBy(change)
        .hasMessageContaining(hint)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("55000"));
  }

  private static void create(String... tables) throws SQLException {
    for (String table : tables) {
      cluster.execute(
          PRODUCTION,
          "CREATE TABLE %s (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))"
              .formatted(table),
          "INSERT INTO %s SELECT n, n, 10 * n FROM generate_series(1, 4) n".formatted(table));
    }
  }

  private static Connection begin(String branch, String sql) throws SQLException {
    Connection connection = cluster.connect(branch);
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
    return connection;
  }

  private static List<String> ids(String branch, String table) throws SQLException {
    return cluster.query(branch, "SELECT id FROM %s ORDER BY id".formatted(table));
  }
}
