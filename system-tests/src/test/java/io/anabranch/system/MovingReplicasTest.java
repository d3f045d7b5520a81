package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.PortRange;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds, drains and loses machines while a client writes, and allows no error. */
class MovingReplicasTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String INSERT = "INSERT INTO t (id) VALUES (?)";
  private static final String SUMMARY = "SELECT count(*), sum(id) FROM t";

  @AutoClose private final PortRange ports = PortRange.claim();
  private int nextPort = ports.first();

  MovingReplicasTest() throws IOException {}

  @Test
  void growsThroughACrashAtEveryStepAndHeals() throws Exception {
    try (var cluster = TestCluster.start(4, 3)) {
      cluster.execute(PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY, n int DEFAULT 1)");
      try (var _ = new SteadyWriter(cluster, "t", INSERT)) {
        cluster.ok("branch", "create", "b");
        cluster.execute("b", "ALTER TABLE t ALTER n TYPE text");
        String three = Files.readString(file(cluster));
        String four = three + node("production-4", "production");
        Files.writeString(file(cluster), four);
        cluster.up();
        for (var steps :
            List.of(
                List.of("posting", "opened"),
                List.of("adding"),
                List.of("promoting"),
                List.of("removing"),
                List.of("settled", "deleting"))) {
          var crashes = new ArrayList<Failpoint>();
          for (String step : steps) {
            crashes.add(cluster.crashAt("move." + step));
          }
          boolean grow = replicasOn(cluster, "production-4") == 0;
          apply(cluster, grow ? four : three, "--no-wait");
          crashes.forEach(Failpoint::awaitReached);
          await()
              .atMost(PATIENCE)
              .until(() ->
                  cluster.nodes().stream().filter(node -> node.pid() == 0).count() == steps.size());
          cluster.up();
          apply(cluster, grow ? four : three);
          await()
              .atMost(PATIENCE)
              .until(() -> replicasOn(cluster, "production-4") == (grow ? 3 : 0));
        }

        Files.writeString(file(cluster), "rebuild_after_seconds = 5\n" + four);
        cluster.ok("restart", "catalog-1", "catalog-2", "catalog-3");
        kill(cluster, "production-1");
        cluster.merge("b");
        await().atMost(PATIENCE).until(() -> replicasOn(cluster, "production-4") == 4);
        assertThat(cluster.ok("audit").toString()).contains("config.apply", "config.rebuild");
        apply(cluster, without(four, "production-1"));
        // Every shard has three replicas again, and so can spare another.
        kill(cluster, "production-2");
        cluster.ok("merge", "revert", "b");
      }
      assertBranchIsFed(cluster, "b");
      assertConsoleWorksWithoutALeader(cluster);
    }
  }

  private static void assertConsoleWorksWithoutALeader(TestCluster cluster) {
    try (var browser = Browser.onClusterPage(cluster)) {
      cluster.nodes().stream()
          .filter(node -> node.cluster().equals("control") && !node.id().equals("catalog-1"))
          .forEach(cluster::kill);
      browser.reload();
      browser.see("#page .card:last-child .badge.bad", "down");
      browser.see("#page", "production-4");
    }
  }

  @Test
  void onlyCopiesMoveAndAnOldDiskFormsNoSecondGroup(@TempDir Path images) throws Exception {
    try (var cluster = TestCluster.start(2, 1)) {
      cluster.execute(PRODUCTION, "CREATE TABLE t (id bigint PRIMARY KEY, n int DEFAULT 1)");
      try (var _ = new SteadyWriter(cluster, "t", INSERT)) {
        cluster.ok("branch", "create", "b");
        cluster.execute("b", "CREATE TABLE own (id int PRIMARY KEY)", "INSERT INTO own VALUES (7)");
        Path data = cluster.folder().resolve("data/production-1");
        NodeStatus first = cluster.leader(PRODUCTION, 0);
        cluster.pause(first);
        assertThat(
                new ProcessBuilder("cp", "-a", data.toString(), images.toString())
                    .start()
                    .waitFor())
            .isZero();
        cluster.resume(first);

        String both =
            Files.readString(file(cluster))
                + node("production-9", "production")
                + node("branch-9", "branch");
        assertRefused(cluster, both, "start the added nodes first");
        assertRefused(cluster, both.replace("shards = 2", "shards = 3"), "must keep 2 shards");
        Files.writeString(file(cluster), both);
        cluster.up();
        assertThat(replicasOn(cluster, "production-9"))
            .as("what its own file would give it")
            .isZero();
        String drained = without(without(both, "production-1"), "branch-1");
        try (var browser = Browser.onClusterPage(cluster);
            Failpoint _ = cluster.freezeAt("move.posting")) {
          apply(cluster, drained, "--no-wait");
          browser.see("#page", "Replicas that move");
        }
        apply(cluster, drained);
        await()
            .atMost(PATIENCE)
            .until(
                () -> replicasOn(cluster, "production-1") + replicasOn(cluster, "branch-1") == 0);

        kill(cluster, "production-1");
        assertThat(cluster.nodes())
            .filteredOn(node -> node.id().equals("production-1"))
            .singleElement()
            .satisfies(down -> assertThat(down.shards()).isEmpty());
        DurableFiles.delete(data);
        Files.move(images.resolve("production-1"), data);
        cluster.up();
        await().atMost(PATIENCE).until(() -> replicasOn(cluster, "production-1") == 0);
        String log = Files.readString(cluster.folder().resolve("logs/production-1.log"));
        assertThat(log.substring(log.lastIndexOf("Starting production-1")))
            .doesNotContain("leads group");
      }
      List<String> rows = cluster.query(PRODUCTION, SUMMARY);
      cluster.killAll();
      cluster.up();
      assertThat(cluster.query(PRODUCTION, SUMMARY)).isEqualTo(rows);
      assertThat(cluster.query("b", "SELECT * FROM own")).containsExactly("7");
      assertBranchIsFed(cluster, "b");
    }
  }

  private static void assertBranchIsFed(TestCluster cluster, String branch) throws SQLException {
    cluster.ok("branch", "wait", branch);
    assertThat(cluster.query(branch, SUMMARY)).isEqualTo(cluster.query(PRODUCTION, SUMMARY));
    cluster.ok("branch", "verify", branch);
  }

  private static void assertRefused(TestCluster cluster, String text, String reason)
      throws IOException {
    Outcome outcome = cluster.run("config", "apply", draft(cluster, text));
    assertThat(outcome.toString()).contains(reason);
    assertThat(outcome.exitCode()).isEqualTo(3);
  }

  static void apply(TestCluster cluster, String text, String... options) throws IOException {
    cluster.ok(
        Stream.concat(Stream.of("config", "apply", draft(cluster, text)), Stream.of(options))
            .toArray(String[]::new));
  }

  private static String draft(TestCluster cluster, String text) throws IOException {
    return Files.writeString(cluster.folder().resolve("next.toml"), text).toString();
  }

  static Path file(TestCluster cluster) {
    return cluster.folder().resolve("cluster.toml");
  }

  private static long replicasOn(TestCluster cluster, String node) throws IOException {
    return Folders.list(cluster.folder().resolve("data", node)).stream()
        .filter(path -> path.getFileName().toString().startsWith("shard-"))
        .count();
  }

  private static void kill(TestCluster cluster, String id) {
    cluster.kill(
        cluster.nodes().stream().filter(node -> node.id().equals(id)).findAny().orElseThrow());
  }

  private String node(String id, String cluster) {
    nextPort += 2;
    return "\n[[node]]\nid = '%s'\ncluster = '%s'\nrole = 'shard'\nhost = '127.0.0.1'\nport = %d\nmemory = '768MB'\n"
        .formatted(id, cluster, nextPort);
  }

  static String without(String text, String id) {
    return text.replaceFirst("\\[\\[node]]\nid = '" + id + "'\n(.+\n)*", "");
  }
}
