package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Stopping and starting, also after the store or the cluster has lost its past. */
class BackupLifeTest {
  @AutoClose static final TestCluster CLUSTER = TestCluster.start(1, 1);

  private final String location =
      CLUSTER.folder().resolve("backup-" + UUID.randomUUID()).toString();

  @AfterEach
  void stopBackup() {
    CLUSTER.run("backup", "stop");
  }

  @Test
  void stopSavesAllThatWasAcknowledged() throws Exception {
    startKeeping("1h");
    CLUSTER.execute(PRODUCTION, "CREATE TABLE a (id int PRIMARY KEY)", "INSERT INTO a VALUES (1)");
    addAdministrator(CLUSTER);

    Instant latest = Waits.time(CLUSTER.ok("backup", "stop"), "latest");

    try (var restored = TestCluster.start(1, 1)) {
      // Neither a past branch nor a name that the backup has too is in the way.
      restored.ok("branch", "create", "smoke");
      restored.ok("branch", "drop", "smoke");
      Path token = restored.folder().resolve("token");
      DurableFiles.write(token, Bytes.utf8(addAdministrator(restored)).array());
      restored.ok(
          "restore",
          "--from",
          location,
          "--at",
          latest.toString(),
          "--token-file",
          token.toString());
      assertThat(restored.query(PRODUCTION, "SELECT id FROM a")).containsExactly("1");
      assertThat(restored.run("user", "list", "--token-file", token.toString()).exitCode())
          .isEqualTo(1);
    }
  }

  private static String addAdministrator(TestCluster cluster) {
    return cluster.ok("user", "add", "ana", "--role", "administrator").get("token").asText();
  }

  @Test
  void aCopyWritesNothingUntilItIsToldToAndRemembersDamage() throws Exception {
    startKeeping("1h");
    Path index =
        Path.of(
            location,
            Timeline.read(Archive.at(Location.parse(location))).files().getFirst().name());
    Waits.saved(CLUSTER);
    Files.writeString(index, "damage");
    assertThat(CLUSTER.run("backup", "verify").exitCode()).isEqualTo(4);
    CLUSTER.ok("down");
    for (Path node : Folders.list(CLUSTER.folder().resolve("data"))) {
      Path elsewhere = Files.move(node, node.resolveSibling(node.getFileName() + "-elsewhere"));
      Files.createSymbolicLink(node, elsewhere.getFileName());
    }
    byte[] latest = Files.readAllBytes(Path.of(location, "latest"));

    CLUSTER.up();

    Waits.status(CLUSTER, status -> status.path("problem").asText().contains("may be a copy"));
    assertThat(Path.of(location, "latest")).hasBinaryContent(latest);
    CLUSTER.ok("backup", "start", "--to", location);
    Waits.saved(CLUSTER);
    Waits.status(CLUSTER, status -> status.path("problem").asText().contains("is damaged"));
  }

  @Test
  void aBackupWhoseFilesAreGoneNeitherStartsNorStopsAsIfItWereWhole() throws Exception {
    startKeeping("1h");
    // A round that was under way would leave files, and a location with some is refused anyway.
    CLUSTER.ok("down");
    Folders.delete(Path.of(location));
    CLUSTER.up();

    Outcome again = CLUSTER.run("backup", "start", "--to", location);
    assertThat(again.output()).contains("files are gone");
    assertThat(again.exitCode()).isEqualTo(3);

    Outcome stop = CLUSTER.run("backup", "stop");
    assertThat(stop.output()).contains("cut_short");
    assertThat(stop.exitCode()).isEqualTo(1);

    startKeeping("1h");
    CLUSTER.ok("backup", "verify");
  }

  @Test
  void aClusterThatIsPutBackSpoilsNoEarlierTime() throws Exception {
    Path data = CLUSTER.folder().resolve("data");
    Path copy = CLUSTER.folder().resolve("copy");
    CLUSTER.execute(PRODUCTION, "CREATE TABLE b (id int PRIMARY KEY)");
    startKeeping("1h");
    CLUSTER.ok("down");
    assertThat(new ProcessBuilder("cp", "-a", data.toString(), copy.toString()).start().waitFor())
        .isZero();
    CLUSTER.up();
    CLUSTER.execute(PRODUCTION, "INSERT INTO b VALUES (1)", "INSERT INTO b VALUES (2)");
    // This has several new bases sent, and then keeps them.
    Instant first = startKeeping("5s");
    Waits.status(CLUSTER, status -> Waits.time(status, "earliest").isAfter(first));
    startKeeping("1h");
    Instant before = Waits.saved(CLUSTER);

    CLUSTER.ok("down");
    Folders.delete(data);
    Files.move(copy, data);
    CLUSTER.up();
    CLUSTER.execute(PRODUCTION, "INSERT INTO b VALUES (3)");
    Instant after = Waits.saved(CLUSTER);

    CLUSTER.ok("backup", "verify");
    // Nothing tells those times from a clone's, so they must be asked for.
    try (var restored = TestCluster.start(1, 1)) {
      var refusal = restored.run("restore", "--from", location, "--at", before.toString());
      assertThat(refusal.toString()).contains("exitCode=3", "abandoned history");
      restored.ok("restore", "--from", location, "--at", before.toString(), "--abandoned");
      assertThat(restored.query(PRODUCTION, "SELECT id FROM b ORDER BY id"))
          .containsExactly("1", "2");
    }
    assertThat(restored(after, "b")).containsExactly("3");
  }

  private Instant startKeeping(String keep) {
    return Waits.time(CLUSTER.ok("backup", "start", "--to", location, "--keep", keep), "latest");
  }

  private List<String> restored(Instant time, String table) throws SQLException {
    try (var restored = TestCluster.start(1, 1)) {
      restored.ok("restore", "--from", location, "--at", time.toString());
      return restored.query(PRODUCTION, "SELECT id FROM " + table + " ORDER BY id");
    }
  }
}
