package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens folders that the released versions wrote, checks every row, and carries on their work. */
class ReleasedFolderTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.1.0/stopped",
        "0.1.0/killed",
        "0.2.0/stopped",
        "0.2.0/killed",
        "0.3.0/stopped",
        "0.3.0/killed"
      })
  void opensWholeAndCarriesOn(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      folder.assertEveryRow();
      assertStates(cluster);
      assertUserLogsIn(cluster);
      assertRulesHold(cluster);
      assertThat(cluster.run("merge", "request", "own").json().path("message").asText())
          .contains("rows of accounts before its merge was requested", "--without-rows");

      cluster.ok("branch", "resume", "paused");
      cluster.ok("branch", "wait", "paused");
      folder.assertRows("paused", "accounts", PRODUCTION);
      folder.assertRows("paused", "entries", PRODUCTION);

      // After another change, the stored plan is compared with this version's diff.
      cluster.execute(PRODUCTION, "CREATE TABLE unrelated (id int PRIMARY KEY)");
      cluster.ok("merge", "swap", "postponed");
      folder.assertRows(PRODUCTION, "entries", "postponed");
      assertThat(cluster.query(PRODUCTION, "SELECT account_id FROM entries WHERE memo = 'entry 9'"))
          .containsExactly("9");

      cluster.execute(
          PRODUCTION,
          "INSERT INTO entries (account_id, amount) VALUES (1, 5)",
          "UPDATE accounts SET cents = 77 WHERE id IN (2, 9, 800001)");
      assertThat(cluster.query(PRODUCTION, "SELECT count(*), count(DISTINCT id) FROM entries"))
          .containsExactly("601|601");
      cluster.ok("branch", "create", "later");
      assertThat(folder.rows("later", "entries")).isEqualTo(folder.rows(PRODUCTION, "entries"));
      cluster.ok("branch", "verify", "later");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0/revertible_stopped", "0.2.0/revertible_killed"})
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

  private static void assertStates(TestCluster cluster) {
    assertThat(cluster.ok("branch", "list").get("branches"))
        .extracting(branch -> branch.get("name").asText() + " " + branch.get("state").asText())
        .containsExactlyInAnyOrder("merged live", "own live", "paused paused", "postponed live");
    assertThat(cluster.ok("merge", "status", "merged").get("state").asText()).isEqualTo("merged");
    assertThat(cluster.ok("branch", "misfits", "own").get("misfits"))
        .extracting(misfit -> misfit.at("/key/id").asText())
        .containsExactly("800001");
    cluster.ok("branch", "verify", "own");
  }

  private static void assertUserLogsIn(TestCluster cluster) throws IOException, SQLException {
    var environment = new HashMap<>(cluster.environment());
    environment.put(
        "ANABRANCH_TOKEN",
        new ObjectMapper()
            .readTree(cluster.folder().resolve("ana.json").toFile())
            .get("token")
            .asText());
    String url = CommandLine.run(environment, List.of("url", PRODUCTION)).output().strip();
    try (var connection = TestCluster.connect(URI.create(url))) {
      assertThat(connection.getMetaData().getUserName()).isEqualTo("ana");
    }
  }

  private static void assertRulesHold(TestCluster cluster) throws SQLException {
    assertThatThrownBy(() -> cluster.execute(PRODUCTION, "UPDATE accounts SET cents = -1"))
        .hasMessageContaining("violates check constraint");
    assertThat(
            cluster.query(
                "own", "INSERT INTO notes (body) VALUES ('after the upgrade') RETURNING id > 31"))
        .containsExactly("t");
  }
}
