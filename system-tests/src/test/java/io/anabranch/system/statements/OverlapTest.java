package io.anabranch.system.statements;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** Old code goes on after a merge with an overlap, on three replicas. */
class OverlapTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);

  @Test
  void oldCodeWorksFromTheSwapThroughAFailoverAndTheLapseUntilTheFinish() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE bills (id int PRIMARY KEY, dollars int NOT NULL, memo text)",
        "INSERT INTO bills VALUES (1, 5, 'first')");
    branch(
        "cents",
        "ALTER TABLE bills ADD cents bigint NOT NULL USING dollars * 100",
        "ALTER TABLE bills RENAME memo TO note",
        "ALTER TABLE bills RENAME TO invoices");
    JsonNode plain = cluster.ok("merge", "request", "cents");
    JsonNode request = cluster.ok("merge", "request", "cents", "--overlap");
    assertThat(request.get("revision")).isNotEqualTo(plain.get("revision"));
    assertThat(request.get("statements")).isEmpty();
    cluster.ok("merge", "approve", "cents");

    try (Connection app = cluster.connect(PRODUCTION);
        PreparedStatement upsert =
            app.prepareStatement(
                "INSERT INTO bills (id, dollars, memo) VALUES (?, ?, 'old') ON CONFLICT (id) DO UPDATE SET dollars = excluded.dollars, memo = bills.memo || excluded.memo RETURNING memo")) {
      upsert.unwrap(PGStatement.class).setPrepareThreshold(1);
      run(upsert, 2, 20);
      assertThat(cluster.ok("merge", "apply", "cents").get("overlapping").asBoolean()).isTrue();
      cluster.kill(cluster.leader("control", 0));
      run(upsert, 2, 21);
      run(upsert, 3, 30);
      app.unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY bills (id, dollars, memo) FROM STDIN (FORMAT csv, HEADER match)",
              new StringReader("id,dollars,memo\n4,40,copied\n"));
      cluster.execute(PRODUCTION, "INSERT INTO invoices VALUES (5, 50, 'new', 5001)");
      cluster.ok("backfill", "UPDATE bills SET dollars = 6 WHERE memo = 'first'");
      assertThat(rows("SELECT id || note || cents FROM invoices ORDER BY id"))
          .containsExactly("1first600", "2oldold2100", "3old3000", "4copied4000", "5new5001");
      assertThat(rows("SELECT count(*) FROM bills a JOIN bills b USING (memo)"))
          .containsExactly("5");
      try (PreparedStatement all = app.prepareStatement("SELECT * FROM bills")) {
        ResultSetMetaData columns = all.getMetaData();
        assertThat(columns.getColumnCount()).isEqualTo(4);
        assertThat(columns.getColumnLabel(3)).isEqualTo("note");
      }

      cluster.ok("merge", "apply", "cents", "--keep", "0s");
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> !cluster.ok("merge", "status", "cents").hasNonNull("revertible_until"));
      refused("can no longer be reverted", "merge", "revert", "cents");
      branch("more", "ALTER TABLE invoices ADD extra int");
      refused("merge finish cents", "merge", "request", "more");
      assertThatThrownBy(() -> cluster.execute(PRODUCTION, "CREATE TABLE bills (id int)"))
          .hasMessageContaining("merge finish cents");
      run(upsert, 3, 31);
      refused("INSERT INTO bills", "merge", "finish", "cents");

      assertThat(
              cluster
                  .ok("merge", "finish", "cents", "--allow-breaking")
                  .get("overlapping")
                  .asBoolean())
          .isFalse();
      assertThatThrownBy(() -> run(upsert, 3, 32)).hasMessageContaining("\"bills\" does not exist");
    }
    assertThat(rows("SELECT cents FROM invoices WHERE id = 3")).containsExactly("3100");
    cluster.ok("merge", "request", "more");
    assertThat(cluster.ok("audit").toString())
        .contains(", overlap", "merge.lapse", "allow_breaking");
    cluster.up();
  }

  @Test
  void aCascadeFillsAndARevertTakesOnlyComputedValuesForTheMergesOwn() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE teams (code int PRIMARY KEY) WITH (placement = 'single')",
        "CREATE TABLE players (id int PRIMARY KEY, team int REFERENCES teams ON UPDATE CASCADE) WITH (placement = 'single')",
        "INSERT INTO teams VALUES (1); INSERT INTO players VALUES (1, 1), (2, 1)");
    branch("labels", "ALTER TABLE players ADD label text USING 'team ' || team");
    cluster.ok("merge", "request", "labels", "--overlap");
    cluster.ok("merge", "approve", "labels");
    cluster.ok("merge", "apply", "labels");
    cluster.execute(
        PRODUCTION, "UPDATE teams SET code = 7", "UPDATE players SET label = 'own' WHERE id = 2");
    assertThat(rows("SELECT label FROM players ORDER BY id")).containsExactly("team 7", "own");

    refused("written since the merge", "merge", "revert", "labels");
    cluster.execute(PRODUCTION, "UPDATE players SET team = team WHERE id = 2");
    assertThat(cluster.ok("merge", "revert", "labels").get("overlapping").asBoolean()).isFalse();
    assertThat(rows("SELECT team FROM players")).containsExactly("7", "7");
  }

  @Test
  void aMigrationsUpdatesFillTooAndARevertKeepsWhatTheyGaveAnOldColumn() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE sums (id int PRIMARY KEY, n int, twice int, other int NOT NULL DEFAULT 0)",
        "INSERT INTO sums VALUES (1, 1), (2, 2)");
    cluster.ok("branch", "create", "sums");
    try (Connection tool =
            TestCluster.connect(
                URI.create(cluster.ok("url", "sums", "--migration").get("url").asText()));
        Statement statement = tool.createStatement()) {
      statement.execute("UPDATE sums SET twice = n * 2");
      statement.execute("ALTER TABLE sums ADD next int CHECK (next > other)");
      statement.execute("UPDATE sums SET next = n + 1 WHERE next IS NULL");
    }
    cluster.ok("merge", "request", "sums", "--overlap");
    cluster.ok("merge", "approve", "sums");
    cluster.ok("merge", "apply", "sums");
    cluster.execute(
        PRODUCTION,
        "UPDATE sums SET n = 5 WHERE id = 2",
        "INSERT INTO sums VALUES (3, 7)",
        "INSERT INTO sums (id, n, next) VALUES (4, 1, 9)",
        "UPDATE sums SET other = 1");
    assertThat(rows("SELECT twice || ' ' || next FROM sums ORDER BY id"))
        .containsExactly("2 2", "10 6", "14 8", "2 9");

    cluster.execute(PRODUCTION, "DELETE FROM sums WHERE id = 4");
    cluster.ok("merge", "revert", "sums");
    assertThat(rows("SELECT coalesce(twice, -1) FROM sums ORDER BY id"))
        .containsExactly("-1", "10", "14");
  }

  @Test
  void aRevertLosesNoWriteToAFilledColumnThatHasAnotherType() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE totals (id int PRIMARY KEY, n int, total int)",
        "INSERT INTO totals VALUES (1, 1, 2), (2, 2, 4)");
    branch("totals", "ALTER TABLE totals ALTER total TYPE bigint USING n::bigint * 2");
    cluster.ok("merge", "request", "totals", "--overlap");
    cluster.ok("merge", "approve", "totals");
    cluster.ok("merge", "apply", "totals");
    cluster.execute(
        PRODUCTION,
        "UPDATE totals SET n = 5, total = 10 WHERE id = 2",
        "INSERT INTO totals VALUES (3, 7, 14)");

    refused("--fill", "merge", "revert", "totals");
    cluster.ok("merge", "revert", "totals", "--fill", "total = total::int");
    assertThat(rows("SELECT total FROM totals ORDER BY id")).containsExactly("2", "10", "14");
  }

  @Test
  void whatCannotOverlapIsRefusedAtTheRequest() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE odd (id int PRIMARY KEY, a int, b int, price int, gone int)");
    branch(
        "odd",
        "ALTER TABLE odd RENAME a TO c",
        "ALTER TABLE odd RENAME b TO a",
        "ALTER TABLE odd ALTER price TYPE bigint USING price * 100",
        "ALTER TABLE odd ADD twice int USING gone * 2",
        "ALTER TABLE odd DROP gone");
    Outcome outcome = cluster.run("merge", "request", "odd", "--overlap");
    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.toString())
        .contains(
            "odd.a is renamed, and another",
            "odd.price is rewritten",
            "odd.twice is filled from gone");
  }

  private static void branch(String name, String... edits) throws SQLException {
    cluster.ok("branch", "create", name);
    cluster.execute(name, edits);
  }

  private static void refused(String reason, String... command) {
    Outcome outcome = cluster.run(command);
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(3);
    assertThat(outcome.toString()).contains(reason);
  }

  private static List<String> rows(String sql) throws SQLException {
    return cluster.query(PRODUCTION, sql);
  }

  private static void run(PreparedStatement upsert, int id, int dollars) throws SQLException {
    upsert.setInt(1, id);
    upsert.setInt(2, dollars);
    upsert.execute();
  }
}
