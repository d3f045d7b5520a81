package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Rectangle;

/** What the console says is true, and stays only while it is. In a real browser. */
class ConsoleReportsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private static final Browser browser = new Browser();
  private static String approver;

  @BeforeAll
  static void start() {
    approver =
        cluster.ok("user", "add", "ana", "--role", "approver,developer").get("token").asText();
  }

  @BeforeEach
  void signIn() {
    browser.open(cluster.ok("console").get("url").asText());
    browser.see("#account", "admin");
  }

  private static void tableAndBranch(String name, String edit) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + name + " (id int PRIMARY KEY, body text NOT NULL, n int)",
        "INSERT INTO " + name + " SELECT i, 'x', i FROM generate_series(1, 500) i");
    cluster.ok("branch", "create", name);
    cluster.execute(name, edit);
  }

  private static void signInAsApprover() {
    browser.click("Sign out");
    browser.type(approver + "\n");
    browser.see("#account", "ana");
  }

  private static void awaitNoAlert() {
    await().atMost(Duration.ofMinutes(2)).until(() -> browser.text("#alert"), String::isEmpty);
  }

  @Test
  void theListMarksABuildAndEditsAndIsFiltered() throws SQLException, IOException {
    tableAndBranch("indexed", "SELECT 1");
    cluster.ok("branch", "create", "plain");
    try (Failpoint _ = cluster.freezeAt("build.verified")) {
      cluster.execute("indexed", "CREATE INDEX ON indexed (n)");
      browser.fill("input[type=search]", "building");
      browser.see("#page tbody", "indexed");
      browser.see("#page", "Only 1 of");
      assertThat(browser.text("#page tbody")).contains("edited").doesNotContain("plain");
      browser.click("indexed");
      browser.see("#page", "It is building a table or an index");
    }
  }

  @Test
  void aUsersOwnBranchesComeFirst() throws IOException {
    String token =
        Files.writeString(Files.createTempFile(cluster.folder(), "ana", ""), approver).toString();
    cluster.ok("branch", "create", "older");
    cluster.ok("--token-file", token, "branch", "create", "anas");
    cluster.ok("branch", "create", "newer");
    browser.see("#page tbody tr", "newer");
    signInAsApprover();
    browser.see("#page tbody tr", "anas");
  }

  @Test
  void aBlockedMergePointsToItsButtonAndOnceCancelledWarnsOfNothing() throws SQLException {
    tableAndBranch("strict", "ALTER TABLE strict ALTER n SET NOT NULL");
    cluster.execute(PRODUCTION, "UPDATE strict SET n = NULL WHERE id = 1");
    cluster.ok("merge", "request", "strict");
    cluster.ok("merge", "approve", "strict");
    assertThat(cluster.run("merge", "apply", "strict").exitCode()).isEqualTo(3);
    browser.click("strict");
    browser.see("#merge .note.bad", "then apply it again");
    cluster.ok("merge", "cancel", "strict");
    browser.see("#merge .badge", "cancelled");
    assertThat(browser.text("#merge")).doesNotContain("would block it");
  }

  @Test
  void aLiveStatementIsShownAsTextAndBreakingItCanBeAllowed() throws SQLException, IOException {
    tableAndBranch("breaking", "ALTER TABLE breaking DROP n");
    cluster.ok("merge", "request", "breaking");
    cluster.ok("merge", "approve", "breaking");
    browser.click("breaking");
    cluster.execute(PRODUCTION, "SELECT n AS \"<b>bold</b>\" FROM breaking WHERE body = 'secret'");
    assertThat(cluster.run("merge", "apply", "breaking").exitCode()).isEqualTo(3);
    browser.see("#statements", "SELECT n AS \"<b>bold</b>\" FROM breaking WHERE body = $1");
    browser.see("#statements", "live");
    browser.click("Allow breaking");
    browser.screenshot("statements");
    browser.click("Confirm");
    browser.see("#merge .badge", "requested");
    browser.click("I have read the new SQL");
    browser.click("Approve");
    browser.click("Apply");
    browser.click("Confirm");
    browser.see("#merge .badge", "merged");
  }

  @Test
  void aForeignKeyCountsTheRowsThatItScanned() throws SQLException {
    tableAndBranch("nested", "ALTER TABLE nested ADD FOREIGN KEY (id) REFERENCES nested");
    cluster.merge("nested");
    browser.click("nested");
    browser.see("#merge .figures", "500 of 500");
  }

  @Test
  void anApproverIsToldFirstWhatFillsNeedAndARefusalGoesWithItsCause() throws SQLException {
    tableAndBranch("slim", "ALTER TABLE slim DROP body");
    cluster.merge("slim");
    cluster.execute(PRODUCTION, "INSERT INTO slim VALUES (0, 0)");
    signInAsApprover();
    browser.click("slim");
    browser.click("Revert");
    browser.see("dialog", "need the role application");
    assertThat(browser.count("dialog textarea:disabled")).isOne();
    browser.click("Confirm");
    browser.see("#alert", "column \"body\"");
    assertThat(browser.text("#merge .row")).doesNotContain("finished");

    cluster.ok("merge", "finish", "slim");
    browser.see("#merge .row", "finished");
    awaitNoAlert();
  }

  @Test
  void aRefusalIsNotLeftForTheNextUser() throws SQLException {
    tableAndBranch("held", "ALTER TABLE held ADD fee int");
    cluster.execute("held", "UPDATE held SET fee = 1 WHERE id = 1");
    browser.click("held");
    browser.click("Request merge");
    browser.click("Go back");
    browser.see("#alert", "ran a backfill");
    browser.click("Sign out");
    browser.see("#page", "Sign in");
    assertThat(browser.text("#alert")).isEmpty();
  }

  @Test
  void aRevertOutlastsALongOutageOfTheCatalogAndLeavesNoError() throws Exception {
    tableAndBranch("slow", "ALTER TABLE slow ADD fee int");
    cluster.merge("slow");
    browser.click("slow");
    browser.click("Revert");
    var catalog = cluster.leader("control", 0);
    try {
      cluster.kill(cluster.leader(PRODUCTION, 0));
      browser.click("Confirm");
      browser.see("#merge .badge", "reverting");
      // The answer waits for the gateways' findings, and a command that lost it rightly warns.
      await().atMost(Duration.ofMinutes(1)).until(browser::followsClosing);
      cluster.kill(catalog);
      browser.click("Merges");
      browser.see("#alert", "The catalog node does not answer");
      assertThat(browser.text("#alert")).doesNotContain("shown below");
      // A command is given up after 15 s.
      Thread.sleep(Duration.ofSeconds(17));
    } finally {
      cluster.up();
    }
    browser.see("#page tr:has(a[href$='/slow']) .badge", "reverted");
    awaitNoAlert();
  }

  @Test
  void aPhoneReachesEveryPageAndShowsWholeWordsOfSql() throws SQLException, IOException {
    tableAndBranch("narrow", "ALTER TABLE narrow ADD remark varchar(200)");
    cluster.ok("merge", "request", "narrow");
    try (var phone = new Browser()) {
      phone.open(cluster.ok("console").get("url").asText());
      phone.resize(390);
      phone.click("Merges");
      phone.see("#page code", "ALTER TABLE");
      phone.screenshot("console-phone");
      Rectangle last = phone.place("nav a:last-child");
      assertThat((long) last.getX() + last.getWidth()).isLessThanOrEqualTo(phone.width());
      assertThat(phone.place("#page td:has(code)").getWidth()).isGreaterThan(200);
    }
  }
}
