package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Every metric that the manual and the alert rules name exists, and a misfit shows in them. */
class MetricsTest {
  @Test
  void nodesServeWhatIsDocumented() throws Exception {
    String documents =
        Files.readString(Path.of("../docs/operating.md"))
            + Files.readString(Path.of("../deploy/alerts.yml"));
    List<String> names =
        Pattern.compile("\\b(anabranch|disk)_\\w+")
            .matcher(documents)
            .results()
            .map(MatchResult::group)
            .toList();
    try (var cluster = TestCluster.start(1, 1)) {
      cluster.execute(
          PRODUCTION, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)");
      cluster.ok("branch", "create", "b");
      cluster.execute("b", "ALTER TABLE t ALTER v SET NOT NULL");
      cluster.execute(PRODUCTION, "INSERT INTO t VALUES (2, NULL)");

      await()
          .atMost(Duration.ofMinutes(1))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> {
            String metrics = cluster.metrics();
            assertThat(names)
                .isNotEmpty()
                .filteredOn(name -> !metrics.contains("\n" + name + "{"))
                .isEmpty();
            assertThat(metrics)
                .containsPattern("anabranch_branch_misfits\\{.*} 1.0")
                .containsPattern("anabranch_log_newest_position\\{.*} [1-9]");
          });
    }
  }
}
