package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.TestCluster;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Opens folders that a released version left in trouble, or in the middle of a copy. */
class ReleasedTroubleTest {
  /** That version's seeds held all of production's records. */
  @Test
  void aSeedThatWasUnderWayEndsAndLeavesNoVerifierOfProduction() throws Exception {
    try (var folder = ReleasedFolder.unpack("0.1.0/seeding")) {
      TestCluster cluster = folder.cluster();
      Path seeds = cluster.folder().resolve("data/branch-1/shard-0/role/seeds");
      assertThat(seeds).isNotEmptyDirectory();
      cluster.up();
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.run("url", "b").exitCode() == 0);
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> folder.assertRows("b", "t", PRODUCTION));
      await().atMost(Duration.ofMinutes(1)).until(() -> Folders.list(seeds).isEmpty());
    }
  }

  /** The mirror knows production's log by a checksum of its bytes. */
  @Test
  void changesWithALongEnumAreLoggedAgainInTheSameBytes() throws Exception {
    try (var folder = ReleasedFolder.unpack("0.3.0/long_enum")) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      folder.assertEveryRow();
      cluster.ok("merge", "apply", "b");
      cluster.execute(PRODUCTION, "INSERT INTO t (k) VALUES ('new')");
      cluster.ok("branch", "wait", "b");
      assertThat(cluster.query("b", "SELECT * FROM t ORDER BY k"))
          .containsExactly("v2|v1", "v249|v1", "new|v1");
    }
  }

  @Test
  void aCommitThatKilledThatVersionAtEveryStartIsAppliedWhole() throws Exception {
    try (var folder = ReleasedFolder.unpack("0.1.0/crashing")) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      assertThat(
              cluster.query(
                  PRODUCTION,
                  "SELECT n, count(*), sum(id) FROM t WHERE words = repeat('w', 2000) GROUP BY n"))
          .containsExactly("1|20000|200010000");
      assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t WHERE n + 12 = 13"))
          .containsExactly("20000");
      assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t WHERE n + 12 = 12"))
          .containsExactly("0");
    }
  }

  @Test
  void aFolderThatCannotBeReadStaysOpenToItsOwnRelease() throws Exception {
    try (var folder = ReleasedFolder.unpack("0.2.0/stopped")) {
      Path data = folder.cluster().folder().resolve("data/catalog-1");
      byte[] label = Files.readAllBytes(data.resolve("label"));
      folder
          .cluster()
          .ok(
              "config",
              "credentials",
              folder.cluster().folder().resolve("cluster.toml").toString());
      // A sound file, with no content, in a format that no release has.
      Files.write(
          Files.createDirectories(data.resolve("catalog/state")).resolve("catalog.state"),
          ByteBuffer.allocate(8).putInt(-1).array());
      assertThat(folder.cluster().run("start-node", "catalog-1").toString())
          .contains("catalog-1 exited", "catalog.state");
      assertThat(data.resolve("label")).hasBinaryContent(label);
    }
  }
}
