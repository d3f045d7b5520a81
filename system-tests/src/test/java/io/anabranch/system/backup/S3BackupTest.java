package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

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

  @Test
  void whatExpiresInABucketWithVersionsIsGoneAndNothingElse(@TempDir Path folder) throws Exception {
    try (var s3 = new S3Server(folder);
        S3Client client = s3.client();
        var cluster = startWithKeys()) {
      client.putBucketVersioning(bucket ->
          bucket.bucket("backups").versioningConfiguration(versions -> versions.status("Enabled")));
      Supplier<List<String>> kept =
          () -> {
            var all = client.listObjectVersionsPaginator(list -> list.bucket("backups"));
            return Stream.concat(
                    all.versions().stream().map(ObjectVersion::key),
                    all.deleteMarkers().stream().map(DeleteMarkerEntry::key))
                .toList();
          };
      cluster.execute(PRODUCTION, "CREATE TABLE notes (id int PRIMARY KEY, note text)");
      cluster.ok("backup", "start", "--to", s3.location("backups"));
      cluster.execute(PRODUCTION, "INSERT INTO notes VALUES (1, 'secret')", "DELETE FROM notes");
      Waits.saved(cluster);
      String theirs = "billing/main/records/invoice.pdf";
      for (String content : List.of("old", "new")) {
        client.putObject(put -> put.bucket("backups").key(theirs), RequestBody.fromString(content));
      }
      List<String> early =
          kept.get().stream()
              .filter(key -> key.matches(".*/(log|moments|generations|turns)/.*"))
              .toList();
      assertThat(early).anyMatch(key -> key.contains("/log/"));

      cluster.ok("backup", "start", "--to", s3.location("backups"), "--keep", "5s");

      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> assertThat(kept.get()).doesNotContainAnyElementsOf(early));
      assertThat(kept.get()).filteredOn(theirs::equals).hasSize(2);
      cluster.ok("backup", "start", "--to", s3.location("backups"), "--keep", "1h");
      Waits.status(cluster, status -> !status.has("problem"));
      cluster.ok("backup", "verify");
    }
  }

  private static TestCluster startWithKeys() {
    return TestCluster.startWith(S3Server.KEYS, 1, 1);
  }
}
