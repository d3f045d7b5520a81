package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a branch does between the return of its DDL and the end of the build. */
class OneBuildTest {
  private static final String CANCELLED = "57014";
  private static final String BY_INDEX = "SELECT id FROM @ WHERE tax = 4 ORDER BY id";
  private static final AtomicInteger NAMES = new AtomicInteger();

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);

  /** The name of the test's table, and of its branch. */
  private final String name = "b" + NAMES.incrementAndGet();

  private Session production;
  private Session branch;

  @BeforeEach
  void createBranch() throws SQLException {
    production = new Session(cluster, TestCluster.PRODUCTION);
    production.execute(
        sql("CREATE TABLE @ (id int PRIMARY KEY, n int, v text)"),
        sql("CREATE UNIQUE INDEX ON @ (id, v)"),
        sql("CREATE INDEX ON @ (n)"),
        sql("INSERT INTO @ VALUES (1, 10, '1'), (2, 20, '2'), (3, 21, NULL)"));
    cluster.ok("branch", "create", name);
    branch = new Session(cluster, name);
  }

  @AfterEach
  void disconnect() throws SQLException {
    production.close();
    branch.close();
  }

  @Test
  void answersAllButTheNewIndexUntilTheBuildEnds() throws Exception {
    CompletableFuture<List<String>> waiting;
    try (Session other = new Session(cluster, name)) {
      try (Failpoint _ = alterAndStopTheBuild()) {
        feed("INSERT INTO @ VALUES (4, 22, '4')");
        branch.execute(sql("UPDATE @ SET n = 24 WHERE id = 1"), sql("DELETE FROM @ WHERE id = 3"));
        assertThat(branch.rows(name)).containsExactly("1|24|1|4", "2|20|2|4", "4|22|4|4");
        assertThat(branch.query(sql("SELECT tax FROM @ WHERE n = 22"))).containsExactly("4");
        assertThat(isBuilding()).isTrue();

        waiting = CompletableFuture.supplyAsync(() -> other.query(sql(BY_INDEX)));
        branch.execute("SET statement_timeout = 200");
        assertThat(branch.attempt(sql(BY_INDEX))).isEqualTo(CANCELLED);
        assertThat(branch.attempt(sql("DELETE FROM @ WHERE tax = 4"))).isEqualTo(CANCELLED);
        assertThat(branch.attempt(sql("SELECT id FROM @ UNION ALL SELECT id FROM @ WHERE tax = 4")))
            .isEqualTo(CANCELLED);
        branch.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(branch.attempt(sql("SELECT count(*) FROM @"))).isEqualTo(CANCELLED);
        branch.execute("ROLLBACK");
        assertThat(waiting).isNotDone();
      }
      assertThat(waiting.get()).containsExactly("1", "2", "4");
    }
    assertThat(isBuilding()).isFalse();
    cluster.ok("branch", "verify", name);
  }

  @Test
  void refusesAndListsMisfitsBeforeTheTableIsBuilt() throws Exception {
    try (Failpoint _ = alterAndStopTheBuild()) {
      assertThat(branch.attempt(sql("ALTER TABLE @ ALTER v SET NOT NULL"))).isEqualTo("23502");
      assertThat(branch.attempt(sql("CREATE INDEX ON @ ((1 / (tax - 4)))"))).isEqualTo("22012");

      branch.execute(sql("ALTER TABLE @ ADD CHECK (tax < 100)"));
      feed("INSERT INTO @ VALUES (4, 1000, '4')");
      assertThat(cluster.ok("branch", "status", name).get("misfit_rows").asInt()).isEqualTo(1);
    }
    cluster.ok("branch", "verify", name);
    assertThat(cluster.ok("branch", "status", name).get("misfit_rows").asInt()).isEqualTo(1);
  }

  @Test
  void buildsFromThePausedRowsAndThenFromTheLiveOnes() throws Exception {
    try (Failpoint _ = alterAndStopTheBuild()) {
      cluster.ok("branch", "pause", name);
      production.execute(sql("INSERT INTO @ VALUES (4, 22, '4')"));
      assertThat(branch.query(sql(BY_INDEX))).containsExactly("2", "3");
      cluster.ok("branch", "verify", name);
      cluster.ok("branch", "resume", name);
      cluster.ok("branch", "wait", name);
      assertThat(branch.rows(name)).hasSize(4);
    }
    assertThat(branch.query(sql(BY_INDEX))).containsExactly("2", "3", "4");
    cluster.ok("branch", "verify", name);
  }

  @Test
  void followsAnotherMergeOfTheTable() throws Exception {
    String other = name + "x";
    cluster.ok("branch", "create", other);
    cluster.execute(other, sql("ALTER TABLE @ ADD flag boolean USING id > 0"));
    // This waits for the other branch's own build, which must not be the one that is stopped.
    cluster.ok("branch", "verify", other);
    try (Failpoint _ = alterAndStopTheBuild()) {
      cluster.merge(other);
      feed("INSERT INTO @ VALUES (4, 22, '4', true)");
      assertThat(branch.query(sql(BY_INDEX))).containsExactly("2", "3", "4");
    }
    cluster.ok("branch", "verify", name);
  }

  /** Returns what holds the one build that takes in both statements. */
  private Failpoint alterAndStopTheBuild() throws IOException {
    Failpoint stopped = cluster.freezeAt("build.verified");
    branch.execute(
        sql(
            "ALTER TABLE @ ALTER n TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (n / 5) STORED;"
                + " CREATE INDEX ON @ (tax)"));
    stopped.awaitReached();
    return stopped;
  }

  private boolean isBuilding() {
    return cluster.ok("branch", "status", name).get("building").asBoolean();
  }

  private void feed(String... statements) {
    production.execute(Stream.of(statements).map(this::sql).toArray(String[]::new));
    cluster.ok("branch", "wait", name);
  }

  private String sql(String text) {
    return text.replace("@", name);
  }
}
