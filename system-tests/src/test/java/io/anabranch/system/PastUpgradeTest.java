package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The last release knows of no missing table, and would show such a table's rows wrongly. */
class PastUpgradeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String PAST = "past";
  private static final String KEPT = "SELECT id FROM kept";

  @AutoClose private final TestCluster cluster = TestCluster.empty();

  @Test
  void aBranchOfThePastThatLacksATableIsRefusedWholeUntilTheFinish() throws Exception {
    new LastRelease().ok(cluster, cluster.upArguments(1, 1));
    cluster.ok("down");
    cluster.up();
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE cut (id int PRIMARY KEY, v int)",
        "CREATE TABLE moved (id int PRIMARY KEY, v int NOT NULL)",
        "CREATE TABLE kept (id int PRIMARY KEY)",
        "INSERT INTO cut VALUES (1, 1)",
        "INSERT INTO moved VALUES (1, 1)",
        "INSERT INTO kept VALUES (1)");
    cluster.ok("branch", "create", "edits");
    Instant before = await().atMost(PATIENCE).until(this::timeWithTheRows, Objects::nonNull);
    cluster.execute(PRODUCTION, "DELETE FROM kept", "UPDATE moved SET v = 2");

    // Only a shard finds this one, as it undoes its log.
    merge("ALTER TABLE moved DROP CONSTRAINT moved_pkey, ADD PRIMARY KEY (id, v)");
    assertRefused(before, "table \"moved\"", "another primary key");
    // The catalog knows of this one.
    merge("ALTER TABLE cut DROP v");
    assertRefused(before, "table \"cut\"", "dropped or rewritten");

    cluster.ok("upgrade", "finish");
    await()
        .atMost(PATIENCE)
        .until(() -> cluster.ok("upgrade", "status").get("state").asText().equals("finished"));
    JsonNode status = cluster.ok("branch", "create", PAST, "--at", before.toString());
    assertThat(status.get("missing").findValuesAsText("table")).containsExactly("cut", "moved");
    assertThat(cluster.query(PAST, KEPT)).containsExactly("1");
  }

  /** The newest moment may be older than the rows, or there may be none yet. */
  private @Nullable Instant timeWithTheRows() throws SQLException {
    Outcome created = cluster.run("branch", "create", PAST, "--at", Instant.now().toString());
    boolean hasThem =
        created.exitCode() == 0
            && cluster.query(PAST, "SELECT tablename FROM pg_tables").contains("kept")
            && !cluster.query(PAST, KEPT).isEmpty();
    if (created.exitCode() == 0) {
      cluster.ok("branch", "drop", PAST);
    } else {
      assertThat(created.toString()).contains("no moment that early");
    }
    awaitNoPast();
    return hasThem ? Instant.parse(created.json().get("at").asText()) : null;
  }

  private void merge(String edit) throws SQLException {
    cluster.execute("edits", edit);
    cluster.merge("edits");
  }

  private void assertRefused(Instant time, String... words) {
    Outcome outcome = cluster.run("branch", "create", PAST, "--at", time.toString());
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(3);
    assertThat((outcome.output() + outcome.errors()).replace("\\", "")).contains(words);
    awaitNoPast();
  }

  /** A branch that was refused is dropped in the background. */
  private void awaitNoPast() {
    await()
        .atMost(PATIENCE)
        .until(() -> !cluster.ok("branch", "list").findValuesAsText("name").contains(PAST));
  }
}
