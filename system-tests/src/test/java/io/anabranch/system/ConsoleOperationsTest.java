package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What the console tells an operator, in a real browser. */
class ConsoleOperationsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private static final Browser browser = new Browser();

  @BeforeAll
  static void start() throws SQLException {
    cluster.execute(
        PRODUCTION, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)");
    browser.open(cluster.ok("console").get("url").asText());
  }

  @Test
  void anOpenTransactionIsShownAndEnded() throws SQLException {
    try (Connection holder = cluster.connect(PRODUCTION);
        Statement statement = holder.createStatement()) {
      statement.execute("BEGIN; DELETE FROM t WHERE '<b>' <> ''");
      String pid = cluster.query(PRODUCTION, "SELECT pid FROM pg_locks").getFirst();
      browser.click("Sessions");
      browser.see("#page", "DELETE FROM t WHERE '<b>'");
      browser.click("End " + pid);
      browser.click("Confirm");
      browser.see("#page", "None that you may see");
      assertThat(holder.isValid(10)).isFalse();
    }
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM t")).containsExactly("1");
    browser.click("Audit");
    browser.see("#page", "session.terminate");
  }

  @Test
  void aRefusedRequestIsListedOnlyUntilTheNext() throws SQLException {
    cluster.ok("branch", "create", "waived");
    cluster.execute("waived", "ALTER TABLE t ADD fee int", "UPDATE t SET fee = 1");
    assertThat(cluster.run("merge", "request", "waived").errors()).contains("--without-rows");
    browser.click("Merges");
    browser.see("#page", "refused");
    cluster.ok("merge", "request", "waived", "--without-rows");
    browser.see("#page", "ADD COLUMN fee");
    assertThat(browser.text("#page")).doesNotContain("refused");
    cluster.ok("branch", "drop", "waived");
  }

  @Test
  void aLockHidesApplyAndAFinishTellsOfAnothersRevert() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE kids (id int PRIMARY KEY, parent int)",
        "CREATE VIEW few AS SELECT id FROM kids WHERE id < 77",
        "INSERT INTO kids VALUES (1, 1)");
    cluster.ok("branch", "create", "held");
    cluster.execute(
        "held",
        "ALTER TABLE kids ADD FOREIGN KEY (parent) REFERENCES t",
        "CREATE OR REPLACE VIEW few AS SELECT id FROM kids");
    cluster.ok("merge", "request", "held");
    cluster.ok("merge", "approve", "held");
    browser.click("Branches");
    browser.click("held");
    browser.see("#page .changed.bad", "77");
    browser.see("#merge", "Rows scanned");

    browser.click("Apply");
    cluster.ok("branch", "lock", "held");
    browser.see("#merge", "once the branch is unlocked");
    browser.click("Confirm");
    browser.see("#alert", "is locked");
    cluster.ok("branch", "unlock", "held");
    browser.see("#merge", "Apply");
    assertThat(browser.text("#alert")).isEmpty();

    cluster.ok("merge", "apply", "held");
    browser.click("Finish");
    cluster.ok("merge", "revert", "held");
    browser.click("Confirm");
    browser.see("#alert", "had been reverted meanwhile");
    browser.click("Dismiss");
    cluster.ok("branch", "drop", "held");
  }

  @Test
  void aBranchOfThePastNamesTheTableThatItLacks() throws SQLException {
    cluster.execute(PRODUCTION, "CREATE TABLE gone (id int PRIMARY KEY)");
    String before =
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> momentWith("gone"), Objects::nonNull);
    cluster.execute(PRODUCTION, "DROP TABLE gone");
    cluster.ok("branch", "create", "partial", "--at", before);
    browser.click("Branches");
    browser.click("partial");
    browser.see("#page", "Missing tables");
    browser.see("#page", "gone");
    cluster.ok("branch", "drop", "partial");
  }

  /** Returns the latest kept moment, and throws if that does not have the table yet. */
  private static String momentWith(String table) throws SQLException {
    JsonNode status = cluster.ok("branch", "create", "probe", "--at", Instant.now().toString());
    try {
      cluster.query("probe", "SELECT * FROM " + table);
      return status.get("at").asText();
    } finally {
      cluster.ok("branch", "drop", "probe");
    }
  }

  @Test
  void aBranchThatConflictsIsNotToldToRebase() throws SQLException {
    cluster.execute(PRODUCTION, "CREATE TABLE prices (id int PRIMARY KEY, amount int)");
    for (int factor : List.of(10, 100)) {
      cluster.ok("branch", "create", "by" + factor);
      cluster.execute(
          "by" + factor, "ALTER TABLE prices ALTER amount TYPE int USING amount * " + factor);
    }
    cluster.ok("merge", "request", "by10");
    cluster.merge("by100");
    browser.click("Branches");
    browser.see("#page", "cannot be rebased while it conflicts");
    browser.click("Merges");
    browser.see("#page", "They conflict with production");
    cluster.ok("branch", "drop", "by10");
  }

  @Test
  void theBackupIsShownOrItsLack() throws IOException {
    browser.click("Backup");
    browser.see("#page", "Production has no backup");
    Path folder = cluster.folder().resolve("backup");
    cluster.ok("backup", "start", "--to", folder.toString());
    browser.see("#page", "running");
    assertThat(browser.text("#page")).contains(folder.toString()).doesNotContain("no time");

    Path away = Files.move(folder, folder.resolveSibling("away"));
    Files.writeString(folder, "no folder");
    browser.see("#page .badge", "failing");
    assertThat(browser.text("#page")).doesNotContain("Exception");
    Files.delete(folder);
    Files.move(away, folder);
    browser.see("#page .badge", "running");
  }

  @Test
  void aRevertNamesTheNodeThatItWaitsForAndItsRefusalSpeaksOfTheForm() throws SQLException {
    cluster.ok("branch", "create", "b");
    cluster.execute("b", "ALTER TABLE t ADD fresh int");
    long id = cluster.merge("b").get("id").asLong();
    cluster.execute(PRODUCTION, "UPDATE t SET fresh = 1");
    browser.click("Merges");
    browser.click("Revert " + id);
    browser.click("Confirm");
    browser.see("#alert", "Discard what was written");

    cluster.kill(cluster.leader(PRODUCTION, 0));
    browser.click("Revert " + id);
    browser.fill("dialog input[name=discard]", " ");
    browser.click("Confirm");
    browser.see("#page .badge", "reverting");
    browser.see("#health", "production-1: it does not answer");
    cluster.up();
    browser.see("#page .badge", "reverted");
  }
}
