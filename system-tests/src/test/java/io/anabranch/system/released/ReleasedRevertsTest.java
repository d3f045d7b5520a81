package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverts merges that the released versions made. */
class ReleasedRevertsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.2.0/revertible_stopped",
        "0.2.0/revertible_killed",
        "0.4.0/revertible_stopped",
        "0.5.0/revertible_killed"
      })
  void itsMergesCanStillBeReverted(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      folder.assertEveryRow();
      cluster.ok("branch", "verify", "own");

      cluster.ok("merge", "revert", "cents");
      assertThat(
              cluster.query(PRODUCTION, "SELECT * FROM prices WHERE id IN (1, 2, 51) ORDER BY 1"))
          .containsExactly("1|7|note 1", "2|2|note 2", "51|51|none");

      cluster.ok("merge", "revert", "rekeyed");
      folder.assertRows(PRODUCTION, "stops", PRODUCTION);
      cluster.ok("branch", "wait", "own");
      folder.assertRows("own", "stops", "own");
      cluster.ok("branch", "verify", "own");
    }
  }
}
