package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The versions up to 0.3.0 knew the rows that a branch had replaced by a key of production's. */
class ReleasedKeysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.1.0/keys_killed",
        "0.2.0/keys_stopped",
        "0.2.0/keys_killed",
        "0.3.0/keys_stopped",
        "0.3.0/keys_killed"
      })
  void ownWritesGetTheBranchsKeys(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      folder.assertEveryRow();
      for (String branch : List.of("own", "early", "old", "rebased", "still", "apart")) {
        cluster.ok("branch", "verify", branch);
      }

      cluster.execute(PRODUCTION, "UPDATE kept SET id = -id WHERE id IN (3, 13)");
      cluster.ok("branch", "wait", "own");
      folder.assertRows("own", "kept", "own");
      assertThatThrownBy(() -> cluster.execute("own", "ALTER TABLE kept ALTER code TYPE text"))
          .hasMessageContaining("--table kept");
    }
  }

  @Test
  void aChangeOfKeyThatWasDecidedTakesTheOwnWritesAlong() throws Exception {
    try (var folder = ReleasedFolder.unpack("0.3.0/keys_decided")) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !cluster.ok("diff", "b").get("changes").isEmpty());
      cluster.execute(PRODUCTION, "UPDATE t SET id = -id WHERE id IN (3, 13)");
      cluster.ok("branch", "wait", "b");
      folder.assertEveryRow();
    }
  }
}
