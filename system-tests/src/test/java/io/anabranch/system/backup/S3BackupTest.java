package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up to a real S3 server, which goes down for a while, and restores from it. */
class S3BackupTest {
  private static final String SUMS = "SELECT count(*), sum(id), min(note), max(note) FROM notes";

  @Test
  void aBackupOutlastsAnOutageOfItsStore(@TempDir Path folder) throws Exception {
    try (var s3 = new S3Server(folder)) {
      List<String> expected;
      try (var cluster = startWithKeys()) {
        cluster.execute(
            PRODUCTION,
            "CREATE TABLE notes (id int PRIMARY KEY, note text)",
            "INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, 100000) n");
        assertThat(cluster.run("backup", "start", "--to", s3.location("absent")).toString())
            .contains("exitCode=1", "bucket does not exist");
        cluster.ok("backup", "start", "--to", s3.location("backups"));

        s3.kill();
        cluster.execute(PRODUCTION, "DELETE FROM notes WHERE id % 100 = 0");
        Waits.status(cluster, status -> status.path("problem").asText().contains("could not"));
        s3.start();
        Waits.saved(cluster);
        cluster.ok("backup", "verify");
        expected = cluster.query(PRODUCTION, SUMS);
      }
      try (var restored = startWithKeys()) {
        restored.ok("restore", "--from", s3.location("backups"));
        assertThat(restored.query(PRODUCTION, SUMS)).isEqualTo(expected);
      }
    }
  }

  private static TestCluster startWithKeys() {
    return TestCluster.startWith(S3Server.KEYS, 1, 1);
  }
}
