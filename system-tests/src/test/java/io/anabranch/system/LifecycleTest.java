package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.bench.workload.Dataset;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job through the command line, and what is left of it after every kind of stop. */
class LifecycleTest {
  private static final String TOTALS = "SELECT count(*), sum(cents) FROM charges";

  private static String insert(int first, int last) {
    return "INSERT INTO charges (id, cents) VALUES "
        + IntStream.rangeClosed(first, last)
            .mapToObj(id -> "(" + id + ", 10)")
            .collect(Collectors.joining(","));
  }

  @Test
  void dataAndBranchesSurviveDownAndKill() throws IOException, SQLException {
    try (var cluster = TestCluster.start(2, 3)) {
      cluster.execute(
          PRODUCTION, "CREATE TABLE charges (id bigint PRIMARY KEY, cents int)", insert(1, 100));
      cluster.ok("branch", "create", "tax");
      cluster.ok("branch", "create", "still", "--paused");
      cluster.execute(
          "tax",
          "ALTER TABLE charges ALTER cents TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (cents / 5) STORED",
          insert(1001, 1001));
      cluster.execute(PRODUCTION, insert(101, 200));

      cluster.ok("down");
      assertThat(cluster.nodes()).allMatch(node -> !node.up() && node.pid() == 0);
      cluster.up();
      assertHolds(cluster, 200);

      assertThat(cluster.run("merge", "apply", "tax").exitCode()).as("not approved").isEqualTo(3);
      assertThat(cluster.merge("tax").get("state").asText()).isEqualTo("merged");
      cluster.execute(PRODUCTION, insert(201, 300));

      cluster.killAll();
      cluster.up();
      assertHolds(cluster, 300);
      assertThat(cluster.query(PRODUCTION, "SELECT sum(tax) FROM charges")).containsExactly("600");
      cluster.ok("branch", "verify", "tax");
    }
  }

  private static void assertHolds(TestCluster cluster, int rows) throws SQLException {
    assertThat(cluster.query(PRODUCTION, TOTALS)).containsExactly(rows + "|" + 10 * rows);
    cluster.ok("branch", "wait", "tax");
    assertThat(cluster.query("tax", TOTALS)).containsExactly((rows + 1) + "|" + 10 * (rows + 1));
    assertThat(cluster.query("still", TOTALS)).containsExactly("100|1000");
  }

  @Test
  void mistakesGetTheirExitCodesAndChangeNothing(@TempDir Path scratch) throws Exception {
    try (var cluster = TestCluster.start(1, 1)) {
      List<Long> pids = cluster.nodes().stream().map(NodeStatus::pid).toList();
      assertThat(cluster.run("up", "--shards", "2").exitCode()).isEqualTo(2);
      assertThat(cluster.run("up", "--log-retention", "lots").errors())
          .contains("'lots' is not a size");
      assertThat(cluster.run("start-node", "nobody").exitCode()).isEqualTo(2);
      assertThat(cluster.run("branch", "create", "no spaces").exitCode()).isEqualTo(2);
      Outcome missing = cluster.run("branch", "status", "absent");
      assertThat(missing.exitCode()).isEqualTo(1);
      assertThat(missing.json().get("kind").asText()).isEqualTo("not_found");
      cluster.up();
      cluster.ok("start-node", "production-1");
      assertThat(cluster.nodes().stream().map(NodeStatus::pid)).containsExactlyElementsOf(pids);
      theBenchmarkLeavesARealTableAlone(cluster, scratch);
      aCopyOfTheFolderDoesNotReachTheOriginal(cluster, scratch.resolve("copy"));
    }
  }

  private static void theBenchmarkLeavesARealTableAlone(TestCluster cluster, Path results)
      throws SQLException {
    cluster.execute(PRODUCTION, Dataset.definition(Dataset.MAIN_TABLE).toArray(String[]::new));
    for (String step : List.of("load", "traffic --seconds=1", "cycle", "prepare --reuse")) {
      Outcome outcome = cluster.run(("bench " + step + " --rows=1000 --out=" + results).split(" "));
      assertThat(outcome.exitCode()).as(step).isEqualTo(3);
    }
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM charges")).containsExactly("0");
  }

  private static void aCopyOfTheFolderDoesNotReachTheOriginal(TestCluster cluster, Path copy)
      throws Exception {
    cluster.ok("down");
    assertThat(
            new ProcessBuilder("cp", "-a", cluster.folder().toString(), copy.toString())
                .start()
                .waitFor())
        .isZero();
    cluster.up();
    for (String command : List.of("up", "url production", "start-node catalog-1")) {
      Outcome outcome = cluster.run((command + " --dir " + copy).split(" "));
      assertThat(outcome.json().get("message").asText()).as(command).contains("another copy");
    }
  }
}
