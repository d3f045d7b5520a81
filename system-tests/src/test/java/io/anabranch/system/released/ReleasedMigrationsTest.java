package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens folders with a migration in each state, one of them in the middle of its merge. */
class ReleasedMigrationsTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.4.0/migrations_stopped", "0.5.0/migrations_stopped"})
  void aPostponedMergeSwaps(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      folder.cluster().up();
      folder.assertEveryRow();
      folder.cluster().ok("merge", "swap", "cents");
      carryOn(folder);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.4.0/migrations_building",
        "0.5.0/migrations_building",
        "0.5.0/migrations_decided"
      })
  void aMergeThatACrashCutShortEndsByItself(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> cluster.ok("merge", "status", "cents").get("state").asText().equals("merged"));
      folder.assertEveryRow();
      carryOn(folder);
    }
  }

  private static void carryOn(ReleasedFolder folder) throws Exception {
    TestCluster cluster = folder.cluster();
    folder.assertRows(PRODUCTION, "orders", "cents");
    assertThat(cluster.query(PRODUCTION, "SELECT dollars FROM orders WHERE cents = 700"))
        .containsExactly("7");

    cluster.ok("upgrade", "finish");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.ok("upgrade", "status").get("state").asText().equals("finished"));
    cluster.ok("merge", "request", "ran");
    cluster.ok("merge", "approve", "ran");
    cluster.ok("merge", "apply", "ran");
    cluster.ok("record-migrations", "ran");
    folder.assertRows(PRODUCTION, "tags", "ran");
    assertThat(cluster.query(PRODUCTION, "SELECT version FROM schema_migrations"))
        .contains("001", "002", "003");

    cluster.execute(PRODUCTION, "DELETE FROM customers WHERE id = 1");
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM orders")).containsExactly("195");
    assertThat(
            cluster.query(
                PRODUCTION, "INSERT INTO orders (customer) VALUES (2) RETURNING id >= 1200"))
        .containsExactly("t");
  }
}
