package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.base.Folders;
import io.anabranch.base.version.Release;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster under writes to a build with another format, goes back, and finishes. */
class RollingUpgradeTest {
  @Test
  void nodesGoBackUntilTheUpgradeIsFinished(@TempDir Path classes) throws Exception {
    var next = new NextBuild(classes);
    try (var cluster = TestCluster.start(1, 3)) {
      cluster.execute(PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY)");
      assertThat(state(cluster, "status")).isEqualTo("finished");
      next.restart(cluster, List.of("production-gateway"));
      try (var _ = new SteadyWriter(cluster, "t", "INSERT INTO t VALUES (?)")) {
        String old = cluster.leader("control", 0).id();
        next.restart(
            cluster,
            cluster.nodes().stream()
                .map(NodeStatus::id)
                .filter(id -> !id.equals(old) && !id.equals("production-gateway"))
                .toList());
        // That makes a node of the next build the leader, whose entries this one must read.
        cluster.ok("restart", old);
        cluster.ok("branch", "create", "b");
        assertThat(state(cluster, "status")).isEqualTo("mixed");
        try (var browser = Browser.onClusterPage(cluster)) {
          browser.see("#page", "mixed");
        }
        Outcome early = cluster.run("upgrade", "finish");
        assertThat(early.exitCode()).isEqualTo(3);
        assertThat(early.toString()).contains(old);

        next.restart(cluster, List.of(old));
        assertThat(state(cluster, "status")).isEqualTo("ready");
        cluster.execute("b", "ALTER TABLE t ADD COLUMN note text");
        cluster.ok("restart", old, "production-1");
        cluster.merge("b");
        assertThat(logHasNewFormat(cluster, old)).isFalse();

        next.restart(cluster, List.of(old, "production-1"));
        cluster.ok("upgrade", "finish");
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> state(cluster, "status").equals("finished"));
        assertThat(cluster.ok("upgrade", "status").get("nodes"))
            .extracting(node -> node.get("version").asInt())
            .containsOnly(Release.VERSIONS.newest() + 1);
        assertThat(cluster.ok("audit").toString()).contains("upgrade.finish");
        cluster.ok("merge", "revert", "b");
        await().atMost(Duration.ofMinutes(1)).until(() -> logHasNewFormat(cluster, old));
        Outcome back = cluster.run("restart", old);
        assertThat(back.exitCode()).isOne();
        assertThat(back.toString()).contains("but this version reads format");
      }
    }
  }

  private static String state(TestCluster cluster, String command) {
    return cluster.ok("upgrade", command).get("state").asText();
  }

  private static boolean logHasNewFormat(TestCluster cluster, String node) throws IOException {
    for (Path file : Folders.list(cluster.folder().resolve("data", node, "catalog/raft/log"))) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(NextBuild.NEW_FIELD)) {
        return true;
      }
    }
    return false;
  }
}
