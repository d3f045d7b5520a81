package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Merges from request to end, on a real cluster. Each test has a table and branches of its own. */
class MergeLifeCycleTest {
  private static final int REFUSED = 3;
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @Test
  void queuedMergesWaitAndAreDiffedAgain() throws SQLException {
    table("queue");
    approved("first", "ALTER TABLE queue ALTER n TYPE bigint; CREATE INDEX behind ON queue (v)");
    approved("clashing", "ALTER TABLE queue ALTER n TYPE numeric");
    approved(
        "unrelated", "ALTER TABLE queue ADD doubled bigint GENERATED ALWAYS AS (id * 2) STORED");
    cluster.execute("unrelated", "UPDATE queue SET n = -1 WHERE id = 1");
    assertThat(state(refused("merge", "wait", "first"))).isEqualTo("approved");
    assertThat(state(cluster.ok("merge", "apply", "first", "--postpone-swap"))).isEqualTo("ready");
    cluster.ok("merge", "apply", "clashing", "--no-wait");
    assertThat(cluster.ok("merge", "apply", "unrelated", "--no-wait").get("waiting_for").toString())
        .isEqualTo("[\"first\",\"clashing\"]");
    assertSqlState("55006", PRODUCTION, "CREATE TABLE behind (id int PRIMARY KEY)");
    cluster.execute(PRODUCTION, "CREATE TABLE beside (id int PRIMARY KEY)");
    assertSqlState("55006", "first", "ALTER TABLE queue ADD late int");

    cluster.ok("merge", "swap", "first");
    assertThat(refused("merge", "wait", "clashing").at("/problem/conflicts")).hasSize(1);
    assertThat(state(cluster.ok("merge", "wait", "unrelated"))).isEqualTo("merged");
    assertThat(columns(PRODUCTION, "queue"))
        .containsExactly("id|bigint", "n|bigint", "v|text", "doubled|bigint")
        .isEqualTo(columns("unrelated", "queue"));
    assertThat(cluster.query("unrelated", "SELECT n, doubled FROM queue WHERE id = 1"))
        .containsExactly("-1|2");
    assertThat(cluster.query(PRODUCTION, "SELECT n, doubled FROM queue WHERE id = 1"))
        .containsExactly("1|2");
    assertThat(cluster.ok("diff", "unrelated").get("changes")).isEmpty();
    refused("branch", "rebase", "clashing");
    assertFed("first", "clashing", "unrelated");
  }

  @Test
  void anEditVoidsApproval() throws SQLException {
    table("voided");
    approved("edited", "ALTER TABLE voided ADD a int");
    cluster.execute("edited", "ALTER TABLE voided DROP v");
    refused("merge", "apply", "edited");
    assertThat(cluster.ok("merge", "request", "edited").get("warnings")).isNotEmpty();
    refused("merge", "apply", "edited");
    assertThat(columns(PRODUCTION, "voided")).hasSize(3).contains("v|text");
    cluster.merge("edited");
    assertThat(columns(PRODUCTION, "voided"))
        .containsExactly("id|bigint", "n|integer", "a|integer");
  }

  @Test
  void aMisfitBlocksTheMergeUntilItIsFixed() throws SQLException {
    table("strict");
    approved("required", "ALTER TABLE strict ALTER v SET NOT NULL");
    cluster.ok("merge", "apply", "required", "--postpone-swap");
    cluster.execute(PRODUCTION, "INSERT INTO strict VALUES (1000, 0, NULL)");
    JsonNode blocked = refused("merge", "swap", "required");
    assertThat(state(blocked)).isEqualTo("blocked");
    assertThat(blocked.at("/problem/misfits/0/key").toString()).isEqualTo("{\"id\":1000}");
    cluster.ok("branch", "wait", "required");
    assertThat(cluster.ok("branch", "misfits", "required").at("/misfits/0/key").toString())
        .isEqualTo("{\"id\":1000}");
    refused("merge", "apply", "required");

    cluster.execute(PRODUCTION, "UPDATE strict SET v = 'fixed' WHERE id = 1000");
    assertThat(state(cluster.ok("merge", "status", "required"))).isEqualTo("blocked");
    assertThat(state(cluster.ok("merge", "apply", "required"))).isEqualTo("merged");
    assertSqlState("23502", PRODUCTION, "INSERT INTO strict VALUES (1001, 0, NULL)");
  }

  @Test
  void aRequestWarnsOnlyOfTheMisfitsThatWouldBlockItsMerge() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TYPE mood AS ENUM ('calm')",
        "CREATE TABLE moods (id int PRIMARY KEY, m mood, n int CONSTRAINT small CHECK (n < 9), v text)",
        "INSERT INTO moods VALUES (1, 'calm', 1, 'a')");
    approved(
        "older", "ALTER TABLE moods ALTER v SET NOT NULL; CREATE UNIQUE INDEX ON moods (id, v)");
    approved("looser", "ALTER TYPE mood ADD VALUE 'wild'; ALTER TABLE moods DROP CONSTRAINT small");
    cluster.ok("merge", "apply", "looser");
    cluster.execute(
        PRODUCTION, "INSERT INTO moods VALUES (2, 'wild', 2, 'b'), (3, 'calm', 99, 'c')");
    cluster.ok("branch", "wait", "older");
    assertThat(cluster.ok("branch", "misfits", "older").get("misfits")).hasSize(2);

    assertThat(cluster.ok("merge", "request", "older").get("warnings").toString())
        .doesNotContain("misfits");

    cluster.execute(
        PRODUCTION, "INSERT INTO moods VALUES (4, 'wild', 4, NULL), (5, 'calm', 5, NULL)");
    JsonNode request = cluster.ok("merge", "request", "older");
    assertThat(request.get("warnings").toString()).contains("Production holds misfits (2)");
    assertThat(request.get("misfits").findValuesAsText("id")).containsExactlyInAnyOrder("4", "5");
    cluster.execute(PRODUCTION, "DELETE FROM moods WHERE v IS NULL");
    assertThat(state(cluster.ok("merge", "apply", "older"))).isEqualTo("merged");
  }

  @Test
  void cancelChangesNothingInEachStateBeforeTheDecision() throws Exception {
    table("kept");
    approved("undone", "ALTER TABLE kept ALTER n TYPE smallint");
    try (var _ = new SteadyWriter(cluster, "kept", "INSERT INTO kept VALUES (?, 0, 'new')")) {
      cancelAndApproveAgain();
      for (String step : List.of("catalog.switch.begun", "catalog.switch.armed")) {
        CompletableFuture<Outcome> cancel;
        try (Failpoint frozen = cluster.freezeAt(step)) {
          cluster.ok("merge", "apply", "undone", "--no-wait");
          frozen.awaitReached();
          cancel = CompletableFuture.supplyAsync(() -> cluster.run("merge", "cancel", "undone"));
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() ->
                  cluster.ok("audit").findValuesAsText("action").stream()
                      .filter(action -> !action.equals("login"))
                      .findFirst()
                      .orElseThrow()
                      .equals("merge.cancel"));
        }
        assertThat(cancel.join().exitCode()).isZero();
        cancelAndApproveAgain();
      }
      cluster.ok("merge", "apply", "undone", "--postpone-swap");
      cancelAndApproveAgain();
      cluster.execute(PRODUCTION, "UPDATE kept SET n = 100000 WHERE id = 1");
      assertThat(state(refused("merge", "apply", "undone"))).isEqualTo("blocked");
      cancelAndApproveAgain();
      cluster.execute(PRODUCTION, "DELETE FROM kept WHERE id = 1");
      cluster.ok("merge", "apply", "undone");
    }
    refused("merge", "cancel", "undone");
    assertThat(columns(PRODUCTION, "kept")).contains("n|smallint");
  }

  private static void cancelAndApproveAgain() throws SQLException {
    assertThat(state(cluster.ok("merge", "cancel", "undone"))).isEqualTo("cancelled");
    assertThat(columns(PRODUCTION, "kept")).contains("n|integer");
    refused("merge", "apply", "undone");
    cluster.ok("merge", "request", "undone");
    cluster.ok("merge", "approve", "undone");
  }

  @Test
  void aRewriteHoldsOtherBranchesUntilTheyRebase() throws SQLException {
    table("priced");
    approved("cents", "ALTER TABLE priced ALTER n TYPE bigint USING n * 100");
    approved("bystander", "ALTER TABLE priced ADD a int DEFAULT 7");
    cluster.ok("merge", "apply", "cents");
    assertFed("cents");
    refused("branch", "wait", "bystander");
    assertThat(state(cluster.ok("branch", "status", "bystander"))).isEqualTo("needs_rebase");
    refused("branch", "pause", "bystander");

    cluster.ok("branch", "rebase", "bystander");
    assertFed("bystander");
    cluster.ok("merge", "apply", "bystander");
    for (String database : List.of(PRODUCTION, "bystander")) {
      assertThat(cluster.query(database, "SELECT n, a FROM priced WHERE id = 3"))
          .containsExactly("300|7");
    }
  }

  @Test
  void aPausedBranchMergesAndStaysStill() throws SQLException {
    table("still");
    approved("held", "ALTER TABLE still ALTER n TYPE bigint USING n + 1");
    cluster.ok("branch", "pause", "held");
    cluster.execute(PRODUCTION, "UPDATE still SET n = 50 WHERE id = 1");
    cluster.ok("merge", "apply", "held");
    assertThat(state(cluster.ok("branch", "status", "held"))).isEqualTo("paused");
    assertThat(cluster.query("held", "SELECT n FROM still WHERE id = 1")).containsExactly("2");
    cluster.ok("branch", "resume", "held");
    assertFed("held");
    assertThat(cluster.query("held", "SELECT n FROM still WHERE id = 1")).containsExactly("51");
  }

  @Test
  void ddlThatDoesNotFitChangesNothing() throws SQLException {
    table("direct");
    assertSqlState("0A000", PRODUCTION, "ALTER TABLE direct ADD a int");
    assertSqlState("0A000", PRODUCTION, "DROP TABLE direct");
    cluster.ok("branch", "create", "unfit");
    assertSqlState("22P02", "unfit", "ALTER TABLE direct ALTER v TYPE int USING v::int");
    assertSqlState("23514", "unfit", "ALTER TABLE direct ADD CHECK (n < 50)");
    assertThat(cluster.ok("diff", "unfit").get("changes")).isEmpty();
    assertThat(cluster.ok("schema", "unfit").get("sql"))
        .isEqualTo(cluster.ok("schema", PRODUCTION).get("sql"));
  }

  @Test
  void aBranchExpires() throws SQLException {
    // Asking for the brief branch's own URL could take longer than it lives.
    cluster.ok("branch", "create", "lasting");
    URI brief = URI.create(cluster.url("lasting").toString().replace("/lasting", "/brief"));
    cluster.ok("branch", "create", "brief", "--expires", "5s");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThatThrownBy(() -> TestCluster.connect(brief).close())
                .isInstanceOfSatisfying(
                    SQLException.class,
                    error -> assertThat(error.getSQLState()).isEqualTo("3D000")));
    assertThat(cluster.ok("branch", "list").findValuesAsText("name")).doesNotContain("brief");
    assertThat(cluster.query("lasting", "SELECT 1")).containsExactly("1");
  }

  private static void table(String name) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + name + " (id bigint PRIMARY KEY, n int, v text)",
        IntStream.rangeClosed(1, 100)
            .mapToObj("(%1$d, %1$d, 'row %1$d')"::formatted)
            .collect(Collectors.joining(",", "INSERT INTO " + name + " VALUES ", "")));
  }

  private static void approved(String branch, String ddl) throws SQLException {
    cluster.ok("branch", "create", branch);
    cluster.execute(branch, ddl);
    cluster.ok("merge", "request", branch);
    cluster.ok("merge", "approve", branch);
  }

  private static void assertFed(String... branches) {
    for (String branch : branches) {
      cluster.ok("branch", "wait", branch);
      cluster.ok("branch", "verify", branch);
    }
  }

  private static JsonNode refused(String... arguments) {
    Outcome outcome = cluster.run(arguments);
    assertThat(outcome.exitCode()).as("%s: %s", List.of(arguments), outcome).isEqualTo(REFUSED);
    return outcome.json();
  }

  private static void assertSqlState(String state, String database, String sql) {
    assertThatThrownBy(() -> cluster.execute(database, sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state));
  }

  private static List<String> columns(String database, String table) throws SQLException {
    return cluster.query(
        database,
        "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = '"
            + table
            + "' ORDER BY ordinal_position");
  }

  private static String state(JsonNode status) {
    return status.get("state").asText();
  }
}
