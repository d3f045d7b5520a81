package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A store that hangs, loses files or damages them, old files that expire, and what is refused. */
class BackupTroubleTest {
  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 1, "--log-retention", "1MB");

  private static final Pattern OLDEST_POSITION =
      Pattern.compile("(?m)^anabranch_log_oldest_position\\{.*shard=\"0\".* (\\S+)$");

  /**
   * It outlasts its test, since a backup that is stopped may finish the file that it is writing.
   */
  private final Path folder =
      Folders.create(CLUSTER.folder().resolve("backup-" + UUID.randomUUID()));

  @AfterEach
  void stopBackup() {
    CLUSTER.run("backup", "stop");
  }

  @Test
  void everyFileThatIsMissingOrDamagedIsNamedAndLeavesTheClusterEmpty() throws Exception {
    CLUSTER.execute(
        PRODUCTION,
        "CREATE TABLE a (id int PRIMARY KEY)",
        "INSERT INTO a SELECT n FROM generate_series(1, 20) n");
    start();
    CLUSTER.execute(PRODUCTION, "INSERT INTO a SELECT n FROM generate_series(21, 40) n");
    Waits.saved(CLUSTER);
    assertThat(CLUSTER.ok("backup", "stop").get("state").asText()).isEqualTo("stopped");

    try (var restored = TestCluster.start(2, 1)) {
      for (String kind : List.of("moments", "generations", "shard-0/bases", "shard-1/log")) {
        Path file = files(kind).getLast();
        byte[] sound = Files.readAllBytes(file);
        byte[] flipped = sound.clone();
        flipped[flipped.length / 2] ^= 1;
        Files.write(file, flipped);
        bothReport(restored, folder.relativize(file).toString(), "is damaged");
        Files.delete(file);
        bothReport(restored, folder.relativize(file.getParent()).toString(), "is missing");
        Files.write(file, sound);
      }
      assertThat(CLUSTER.ok("backup", "status").get("problem").asText()).contains("is missing");
      assertThatThrownBy(() -> restored.query(PRODUCTION, "SELECT * FROM a"))
          .hasMessageContaining("does not exist");

      restored.ok("restore", "--from", folder.toString());
      assertThat(restored.query(PRODUCTION, "SELECT count(*) FROM a")).containsExactly("40");
    }
  }

  private void bothReport(TestCluster empty, String name, String fault) {
    assertFails(CLUSTER.run("backup", "verify"), 4, name, fault);
    assertFails(empty.run("restore", "--from", folder.toString()), 1, name, fault);
  }

  @Test
  void aStoreThatHangsStopsNoWriteAndTheGapCannotBeRestored() throws Exception {
    CLUSTER.execute(PRODUCTION, "CREATE TABLE b (id int PRIMARY KEY, note text)");
    Instant before = Waits.time(start(), "latest");
    Instant inGap;
    try (var hang = CLUSTER.freezeAt("backup.writing").andAllOthers()) {
      hang.awaitReached();
      long position =
          Long.parseLong(
              CLUSTER
                  .query(PRODUCTION, "SELECT position FROM anabranch_positions() WHERE shard = 0")
                  .getFirst());
      CLUSTER.execute(
          PRODUCTION, "INSERT INTO b SELECT n, repeat('x', 1000) FROM generate_series(1, 12000) n");
      inGap = Instant.now();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              OLDEST_POSITION
                  .matcher(CLUSTER.metrics())
                  .results()
                  .anyMatch(found -> Double.parseDouble(found.group(1)) > position + 1));
    }
    Waits.status(
        CLUSTER, status -> Waits.time(status, "earliest").isAfter(inGap) && !status.has("problem"));
    assertThat(CLUSTER.ok("audit").toString()).contains("backup.gap");
    assertThat(CLUSTER.metrics())
        .containsPattern("anabranch_backup_gaps_total.* 1")
        .contains("anabranch_backup_delay_seconds");

    try (var restored = TestCluster.start(2, 1)) {
      assertFails(restoreAt(restored, inGap), 3, "has a gap");
      assertFails(restoreAt(restored, before.minusSeconds(3600)), 3, "begins at");
      assertFails(restoreAt(restored, inGap.plusSeconds(3600)), 3, "ends at");
      restored.ok("restore", "--from", folder.toString());
      assertThat(restored.query(PRODUCTION, "SELECT count(*) FROM b")).containsExactly("12000");
    }
  }

  @Test
  void aNewBaseSendsOnlyWhatIsNewAndOldOnesExpire() throws Exception {
    CLUSTER.execute(
        PRODUCTION,
        "CREATE TABLE c (id int PRIMARY KEY, note text)",
        "INSERT INTO c SELECT n, md5(n::text) FROM generate_series(1, 5000) n");
    start("--keep", "5s");
    Path first = files("generations").getFirst();
    CLUSTER.execute(PRODUCTION, "DELETE FROM c WHERE id > 4990");
    Waits.saved(CLUSTER);
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() ->
            !Files.exists(first) && files("shard-0/log").isEmpty() && holdsPiecesOfAnExpiredBase());
    start("--keep", "1h");
    CLUSTER.ok("backup", "verify");

    try (var restored = TestCluster.start(2, 1)) {
      assertThat(
              restoreAt(restored, Waits.time(CLUSTER.ok("backup", "status"), "earliest"))
                  .exitCode())
          .isZero();
      assertThat(restored.query(PRODUCTION, "SELECT count(*) FROM c")).containsExactly("4990");
    }
  }

  private boolean holdsPiecesOfAnExpiredBase() {
    Archive archive = Archive.at(Location.parse(folder.toString()));
    Generation oldest = archive.generation(Timeline.read(archive).files().getFirst().generation());
    return archive.files(0, oldest.bases().getFirst()).files().stream()
        .max(Comparator.comparingLong(file -> file.entry().bytes()))
        .orElseThrow()
        .pieces()
        .stream()
        .allMatch(piece -> piece.generation() < oldest.id());
  }

  @Test
  void badCommandsAreRefusedAndChangeNothing() throws Exception {
    Path letter = Files.writeString(folder.resolve("letter"), "mine");
    assertFails(CLUSTER.run("backup", "start", "--to", folder.toString()), 3, "not empty");
    assertFails(CLUSTER.run("backup", "start", "--to", letter.toString()), 1, "could not");
    assertFails(CLUSTER.run("backup", "start", "--to", "ftp://127.0.0.1/x"), 2, "absolute path");
    assertFails(
        CLUSTER.run("backup", "start", "--to", folder + "/a", "--keep", "0"), 2, "is kept for");
    assertFails(
        CLUSTER.run("restore", "--from", folder.toString(), "--at", "noon"), 2, "neither a time");
    assertThat(Folders.list(folder)).containsExactly(letter);

    CLUSTER.ok("backup", "start", "--to", folder + "/a");
    assertFails(CLUSTER.run("backup", "start", "--to", folder + "/b"), 3, "backup stop");
    Path token = folder.resolve("token");
    DurableFiles.write(
        token,
        Bytes.utf8(
                CLUSTER
                    .ok("user", "add", "other", "--role", "developer,approver,application")
                    .get("token")
                    .asText())
            .array());
    for (String command :
        List.of(
            "backup status",
            "backup verify",
            "backup stop",
            "backup start --to " + folder,
            "restore --from " + folder)) {
      assertFails(
          CLUSTER.run((command + " --token-file " + token).split(" ")), 1, "lacks the role");
    }
    try (var smaller = TestCluster.start(1, 1)) {
      assertFails(smaller.run("restore", "--from", folder + "/a"), 3, "has 2 shards");
      assertFails(smaller.run("restore", "--from", folder + "/b"), 3, "there is no backup");
    }
  }

  private JsonNode start(String... options) {
    return CLUSTER.ok(
        Stream.concat(Stream.of("backup", "start", "--to", folder.toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  private Outcome restoreAt(TestCluster empty, Instant time) {
    return empty.run("restore", "--from", folder.toString(), "--at", time.toString());
  }

  private static void assertFails(Outcome outcome, int exitCode, String... words) {
    assertThat(outcome.output() + outcome.errors()).contains(words);
    assertThat(outcome.exitCode()).isEqualTo(exitCode);
  }

  private List<Path> files(String under) throws IOException {
    try (Stream<Path> all = Files.walk(folder.resolve(under))) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
