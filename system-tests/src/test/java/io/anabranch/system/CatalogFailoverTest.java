package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills the catalog's leader at each step of its work, under writes. The command must still
 * succeed.
 */
class CatalogFailoverTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);
  private static SteadyWriter writer;

  @BeforeAll
  static void start() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY)");
    cluster.ok("branch", "create", "work");
    writer = new SteadyWriter(cluster, "t", "INSERT INTO t (id) VALUES (?)");
  }

  @AfterAll
  static void stop() throws SQLException {
    writer.close();
    cluster.ok("branch", "wait", "work");
    cluster.ok("branch", "verify", "work");
  }

  @ParameterizedTest
  @ValueSource(strings = {"planned", "begun", "built", "opened", "armed", "decided", "finished"})
  void aMergeIsAppliedOnce(String step) throws Exception {
    cluster.execute(
        "work", "ALTER TABLE t ADD " + step + " bigint GENERATED ALWAYS AS (id + 1) STORED");
    long version = version(PRODUCTION);
    crashAt("switch." + step, () -> cluster.merge("work"));
    assertThat(version(PRODUCTION)).isEqualTo(version + 1);
    assertThat(
            cluster.query(
                PRODUCTION,
                "SELECT count(*) FROM t WHERE " + step + " IS NULL OR " + step + " <> id + 1"))
        .containsExactly("0");
    assertThat(cluster.ok("diff", "work").get("changes")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"armed", "decided"})
  void ddlRunsOnce(String step) throws Exception {
    long version = version("work");
    crashAt(
        "switch." + step,
        () -> {
          cluster.execute("work", "CREATE INDEX " + step + "_ids ON t ((id % 7))");
          return null;
        });
    assertThat(version("work")).isEqualTo(version + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancelling", "cancelled"})
  void aCancelIsCarriedThrough(String step) throws Exception {
    cluster.execute("work", "CREATE INDEX " + step + "_ids ON t ((id % 5))");
    cluster.ok("merge", "request", "work");
    cluster.ok("merge", "approve", "work");
    cluster.ok("merge", "apply", "work", "--postpone-swap");
    crashAt("switch." + step, () -> cluster.ok("merge", "cancel", "work"));
    assertThat(cluster.query(PRODUCTION, "SELECT indexname FROM pg_indexes"))
        .contains("t_pkey")
        .doesNotContain(step + "_ids");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "branch.seeded",
        "cut.announced",
        "cut.held",
        "cut.marked",
        "branch.started",
        "branch.dropped"
      })
  void aBranchIsCreatedAndDropped(String step) throws Exception {
    crashAt(
        step,
        () -> {
          assertThat(cluster.ok("branch", "create", "brief", "--paused").get("state").asText())
              .isEqualTo("paused");
          cluster.ok("branch", "verify", "brief");
          return cluster.ok("branch", "drop", "brief");
        });
    assertThat(cluster.ok("branch", "list").findValuesAsText("name")).containsExactly("work");
  }

  @Test
  void aLeaderThatFreezesWithEveryShardArmedIsReplacedAndDoesNoHarm() throws Exception {
    cluster.execute("work", "ALTER TABLE t ADD thawed bigint GENERATED ALWAYS AS (id + 2) STORED");
    long version = version(PRODUCTION);
    NodeStatus leader = cluster.leader("control", 0);
    try (Failpoint frozen = cluster.freezeAt("catalog.switch.armed")) {
      var merge = CompletableFuture.supplyAsync(() -> cluster.merge("work"));
      assertThat(frozen.awaitReached()).isEqualTo(leader.pid());
      cluster.pause(leader);
      assertThat(merge.join().get("swap_attempts").asInt()).isGreaterThan(1);
    } finally {
      cluster.resume(leader);
    }
    cluster.up();
    assertThat(version(PRODUCTION)).isEqualTo(version + 1);
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t WHERE thawed IS NULL"))
        .containsExactly("0");
  }

  @Test
  void gatewaysRestartWhileTheWholeCatalogIsDown() throws Exception {
    cluster.url("work");
    cluster.nodes().stream().filter(node -> node.role().equals("catalog")).forEach(cluster::kill);
    NodeStatus gateway =
        cluster.nodes().stream()
            .filter(node -> node.role().equals("gateway") && node.cluster().equals("branch"))
            .findFirst()
            .orElseThrow();
    cluster.kill(gateway);
    cluster.ok("start-node", gateway.id());
    for (String database : List.of(PRODUCTION, "work")) {
      assertThat(cluster.query(database, "SELECT count(*) FROM t WHERE id < 0"))
          .containsExactly("0");
    }
    cluster.up();
    cluster.ok("branch", "wait", "work");
  }

  private static void crashAt(String step, Callable<?> work) throws Exception {
    try (Failpoint crash = cluster.crashAt("catalog." + step)) {
      work.call();
      long pid = crash.awaitReached();
      assertThat(cluster.nodes()).noneMatch(node -> node.up() && node.pid() == pid);
    } finally {
      cluster.up();
    }
  }

  private static long version(String database) {
    return cluster.ok("schema", database).get("version").asLong();
  }
}
