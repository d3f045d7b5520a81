package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens folders that the released versions wrote, checks every row, and carries on their work. */
class ReleasedFolderTest {
  @ParameterizedTest
  @ValueSource(strings = {"stopped", "killed"})
  void of010(String end) throws Exception {
    opensWholeAndCarriesOn("0.1.0/" + end);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "killed"})
  void of020(String end) throws Exception {
    opensWholeAndCarriesOn("0.2.0/" + end);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "killed"})
  void of030(String end) throws Exception {
    opensWholeAndCarriesOn("0.3.0/" + end);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "killed"})
  void of040(String end) throws Exception {
    opensWholeAndCarriesOn("0.4.0/" + end);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stopped", "killed"})
  void of050(String end) throws Exception {
    opensWholeAndCarriesOn("0.5.0/" + end);
  }

  @Test
  void of050BeforeItsFinish() throws Exception {
    opensWholeAndCarriesOn("0.5.0/unfinished");
  }

  private static void opensWholeAndCarriesOn(String name) throws Exception {
    try (var folder = ReleasedFolder.unpack(name)) {
      TestCluster cluster = folder.cluster();
      cluster.up();
      folder.assertEveryRow();
      assertStates(cluster);
      folder.assertUserLogsIn();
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

  private static void assertRulesHold(TestCluster cluster) throws SQLException {
    assertThatThrownBy(() -> cluster.execute(PRODUCTION, "UPDATE accounts SET cents = -1"))
        .hasMessageContaining("violates check constraint");
    assertThat(
            cluster.query(
                "own", "INSERT INTO notes (body) VALUES ('after the upgrade') RETURNING id > 31"))
        .containsExactly("t");
  }
}
