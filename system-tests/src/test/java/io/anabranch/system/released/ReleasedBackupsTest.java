package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores backups that the released versions wrote, with merges and a revert in their logs. */
class ReleasedBackupsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.4.0/backup_stopped",
        "0.4.0/backup_killed",
        "0.5.0/backup_stopped",
        "0.5.0/backup_killed"
      })
  void restoresEveryRow(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      cluster.ok("restore", "--from", cluster.folder().resolve("backup").toString());
      folder.assertEveryRow();
      folder.assertUserLogsIn();
      assertThat(cluster.query(PRODUCTION, "SELECT amount FROM entries WHERE memo = 'entry 8'"))
          .containsExactly("1000");

      cluster.execute(PRODUCTION, "INSERT INTO entries (account_id) VALUES (1)");
      assertThat(cluster.query(PRODUCTION, "SELECT count(*), count(DISTINCT id) FROM entries"))
          .containsExactly("601|601");
    }
  }
}
