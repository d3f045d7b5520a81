package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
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
  void theBackupIsShownOrItsLack() {
    browser.click("Backup");
    browser.see("#page", "Production has no backup");
    Path folder = cluster.folder().resolve("backup");
    cluster.ok("backup", "start", "--to", folder.toString());
    browser.see("#page", "running");
    assertThat(browser.text("#page")).contains(folder.toString()).doesNotContain("no time");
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
