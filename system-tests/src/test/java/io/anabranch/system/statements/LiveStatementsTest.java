package io.anabranch.system.statements;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * What holds a swap and what does not, with three replicas and an application on a second gateway.
 */
class LiveStatementsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);
  private static SecondGateway second;

  @BeforeAll
  static void start() throws IOException {
    second = SecondGateway.addTo(cluster);
  }

  @Test
  void aHoldOutlastsAFailoverAndARestartUntilBreakingIsApprovedAndHoldsNoRevert() throws Exception {
    branch("cents", "ALTER TABLE cents ADD cents bigint NOT NULL DEFAULT 0 USING dollars * 100");
    run("INSERT INTO cents (id, dollars) VALUES (2, 70)");
    JsonNode request = cluster.ok("merge", "request", "cents");
    assertThat(findings(request)).containsExactly("stale false");
    cluster.ok("merge", "approve", "cents");
    assertThat(cluster.ok("merge", "apply", "cents", "--postpone-swap").get("state").asText())
        .isEqualTo("ready");

    run("UPDATE cents SET dollars = 9 WHERE id = 1");
    JsonNode blocked = held("merge", "swap", "cents");
    assertThat(findings(blocked)).containsExactly("stale true", "stale false");
    assertThat(blocked.at("/statements/0/users/0").asText()).isEqualTo("app");
    assertThat(blocked.at("/problem/message").asText())
        .contains("UPDATE cents SET dollars = $1 WHERE id = $2", "--allow-breaking");
    assertThat(blocked.get("revision")).isEqualTo(request.get("revision"));

    Path file = second.file();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(file).content(ISO_8859_1).contains("UPDATE cents"));
    cluster.kill(second.node());
    cluster.kill(cluster.leader("control", 0));
    cluster.up();
    assertThat(findings(cluster.ok("diff", "cents"))).hasSize(2);
    run("UPDATE cents SET dollars = 8 WHERE id = 1");
    assertThat(held("merge", "apply", "cents").at("/statements/0/calls").asInt()).isEqualTo(2);

    JsonNode again = cluster.ok("merge", "request", "cents", "--allow-breaking");
    assertThat(again.get("id")).isEqualTo(request.get("id"));
    assertThat(again.get("revision")).isNotEqualTo(request.get("revision"));
    cluster.kill(cluster.leader("control", 0));
    for (String step : List.of("apply", "swap", "resume", "pause")) {
      assertThat(cluster.run("merge", step, "cents").exitCode()).as(step).isEqualTo(3);
    }
    assertThat(
            cluster
                .run("merge", "approve", "cents", "--revision", request.get("revision").asText())
                .exitCode())
        .isEqualTo(3);
    cluster.ok("merge", "approve", "cents", "--revision", again.get("revision").asText());
    assertThat(cluster.ok("merge", "apply", "cents").get("state").asText()).isEqualTo("merged");
    assertThat(cluster.query(PRODUCTION, "SELECT cents FROM cents ORDER BY id"))
        .containsExactly("800", "7000");
    assertThat(cluster.ok("audit").toString()).contains("live statements", "allow_breaking");

    run("SELECT cents FROM cents WHERE id = 1");
    JsonNode reverted = cluster.ok("merge", "revert", "cents");
    assertThat(reverted.get("state").asText()).isEqualTo("reverted");
    assertThat(findings(reverted)).containsExactly("breaks false", "breaks false");
    cluster.up();
  }

  @Test
  void aJobThatRanBeforeTheRequestOnlyWarnsAndASilentGatewayIsNamed() throws Exception {
    branch(
        "nightly",
        "ALTER TABLE nightly RENAME dollars TO amount",
        "ALTER TABLE nightly ADD note text");
    assertThat(cluster.ok("diff", "nightly").get("warnings").toString())
        .contains("nightly.dollars is renamed to amount");
    run("SELECT sum(dollars) FROM nightly");
    try (Connection app = second.connect()) {
      app.unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY nightly FROM STDIN (DELIMITER ',')", new StringReader("5,5\n"));
    }
    assertThat(findings(cluster.ok("merge", "request", "nightly")))
        .containsExactly("breaks false", "breaks false");
    run("SELECT * FROM nightly");
    cluster.ok("merge", "approve", "nightly");
    assertThat(cluster.ok("merge", "apply", "nightly").get("state").asText()).isEqualTo("merged");

    branch("silent", "ALTER TABLE silent DROP dollars");
    NodeStatus gateway = second.node();
    cluster.ok("merge", "request", "silent");
    run("SELECT dollars FROM silent");
    cluster.pause(gateway);
    try {
      JsonNode approved = cluster.ok("merge", "approve", "silent");
      assertThat(approved.at("/statements_covered/silent/0").asText())
          .isEqualTo(SecondGateway.NAME);
      JsonNode merged = cluster.ok("merge", "apply", "silent");
      assertThat(merged.get("state").asText()).isEqualTo("merged");
      assertThat(merged.get("warnings").toString())
          .contains("could be checked on: " + SecondGateway.NAME);
    } finally {
      cluster.resume(gateway);
    }
  }

  @Test
  void aValueThatMakesAMisfitHoldsUntilThatIsFixedAndOneThatIsRecodedStillHolds() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE codes (id int PRIMARY KEY, code text, state text)");
    cluster.ok("branch", "create", "codes");
    cluster.execute(
        "codes", "ALTER TABLE codes ALTER code TYPE int USING code::int, ALTER code SET NOT NULL");
    cluster.ok("merge", "request", "codes");
    cluster.ok("merge", "approve", "codes");
    run("INSERT INTO codes VALUES (1, NULL)");
    run("INSERT INTO codes VALUES (2, 'none')");
    assertThat(findings(held("merge", "apply", "codes"))).containsOnly("breaks false");
    run("UPDATE codes SET code = '0' WHERE code IS NULL OR code = 'none'");
    cluster.ok("merge", "apply", "codes");

    cluster.execute("codes", "ALTER TABLE codes ALTER state TYPE int USING length(state)");
    cluster.ok("merge", "request", "codes");
    cluster.ok("merge", "approve", "codes");
    run("SELECT id FROM codes WHERE state = 'open'");
    assertThat(findings(held("merge", "apply", "codes"))).containsExactly("breaks true");
    cluster.ok("merge", "cancel", "codes");
  }

  @Test
  void aBlockedMergeSwapsAMinuteAfterTheOldCodeHasGone() throws Exception {
    branch("gone", "ALTER TABLE gone DROP dollars");
    cluster.ok("merge", "request", "gone");
    cluster.ok("merge", "approve", "gone");
    long start = System.nanoTime();
    run("SELECT dollars FROM gone");
    held("merge", "apply", "gone");
    await()
        .atMost(Duration.ofMinutes(3))
        .pollInterval(Duration.ofSeconds(3))
        .until(() -> cluster.run("merge", "apply", "gone").exitCode() == 0);
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMinutes(1));
  }

  private static void branch(String name, String... edits) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + name + " (id bigint PRIMARY KEY, dollars int NOT NULL)",
        "INSERT INTO " + name + " (id, dollars) SELECT 1, 5");
    cluster.ok("branch", "create", name);
    cluster.execute(name, edits);
  }

  private static JsonNode held(String... command) {
    Outcome outcome = cluster.run(command);
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(3);
    assertThat(outcome.json().get("state").asText()).isEqualTo("blocked");
    return outcome.json();
  }

  /** Leaves out the administrator's statement that filled the table. */
  private static List<String> findings(JsonNode report) {
    return report
        .get("statements")
        .valueStream()
        .filter(finding -> !finding.get("sql").asText().endsWith("SELECT $1, $2"))
        .map(finding -> finding.get("finding").asText() + " " + finding.get("live"))
        .toList();
  }

  private static void run(String sql) throws SQLException {
    try (Connection app = second.connect();
        Statement statement = app.createStatement()) {
      statement.execute(sql);
    }
  }
}
