package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.system.statements.SecondGateway;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway and a catalog of this build, beside a gateway and shards of the last release. */
class StatementsUpgradeTest {
  private final LastRelease last = new LastRelease();
  @AutoClose private final TestCluster cluster = TestCluster.empty();

  @Test
  void statementsAreCountedFromTheStartAndHoldMergesFromTheFinish() throws Exception {
    last.ok(cluster, cluster.upArguments(1, 1));
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int)",
        "INSERT INTO t (id) VALUES (1)");
    cluster.ok("restart", "catalog-1");
    SecondGateway second = SecondGateway.addTo(cluster);
    cluster.ok("branch", "create", "drops");
    cluster.execute("drops", "ALTER TABLE t DROP a");
    assertThat(cluster.run("merge", "request", "drops", "--overlap").toString())
        .contains("no merge can overlap yet");
    JsonNode request = cluster.ok("merge", "request", "drops", "--allow-breaking");
    assertThat(request.at("/statements_covered/summary").asText()).contains("upgrade finish");
    try (Connection app = second.connect();
        Statement statement = app.createStatement()) {
      statement.execute("SELECT a FROM t");
      statement.execute("SELECT b FROM t");
      ResultSet counted =
          statement.executeQuery("SELECT count(*), pg_table_size('t') FROM pg_stat_statements");
      counted.next();
      assertThat(counted.getInt(1)).isEqualTo(2);
      assertThat(counted.getString(2)).isNull();
      assertThat(statement.getWarnings().getMessage()).contains("upgrade finish");
    }
    // The last release must be able to read the request.
    last.ok(cluster, "restart", "catalog-1");
    cluster.ok("merge", "approve", "drops");
    cluster.ok("restart", "catalog-1");
    cluster.ok("merge", "apply", "drops");
    assertThat(second.file()).doesNotExist();

    cluster.ok("restart", "production-1", "branch-1", "production-gateway", "branch-gateway");
    assertThatThrownBy(() ->
            cluster.execute("drops", "SET anabranch.migration = on", "INSERT INTO t VALUES (2)"))
        .as("a seed row, which the last release's catalog could not keep")
        .hasMessageContaining("upgrade finish");
    cluster.ok("upgrade", "finish");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.ok("upgrade", "status").get("state").asText().equals("finished"));
    cluster.execute("drops", "ALTER TABLE t DROP b");
    assertThat(cluster.ok("merge", "request", "drops").at("/statements/0/users/0").asText())
        .isEqualTo("app");
    cluster.ok("merge", "approve", "drops");
    cluster.execute(PRODUCTION, "SELECT b FROM t");
    assertThat(cluster.run("merge", "apply", "drops").json().at("/statements/0/calls").asInt())
        .isEqualTo(2);
    assertThat(cluster.ok("merge", "status", "drops").get("state").asText()).isEqualTo("blocked");
  }
}
