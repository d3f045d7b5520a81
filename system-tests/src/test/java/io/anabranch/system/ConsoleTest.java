package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The web console in a real browser, against a real cluster. */
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final int PLOTTED_SECONDS = Integer.getInteger("console.plotted", 3);
  @AutoClose private static final TestCluster cluster = TestCluster.start(4, 1);
  private Browser browser;

  @BeforeAll
  static void start() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE charges (id bigint PRIMARY KEY, invoice_id bigint, amount_cents int, status varchar(16))",
        "CREATE INDEX by_invoice ON charges (invoice_id)",
        IntStream.range(0, 20_000)
            .mapToObj("(%1$d, %1$d / 9, %1$d, 'open')"::formatted)
            .collect(Collectors.joining(",", "INSERT INTO charges VALUES ", "")));
  }

  @BeforeEach
  void signIn() {
    browser = new Browser();
    browser.open(cluster.ok("console").get("url").asText());
    browser.see("#account", "admin");
    assertThat(browser.address()).doesNotContain("token");
  }

  @AfterEach
  void closeBrowser() {
    browser.close();
  }

  @Test
  void aReviewerApprovesAppliesAndSwapsUnderWrites() throws Exception {
    cluster.ok("branch", "create", "add-tax");
    cluster.execute(
        "add-tax",
        "ALTER TABLE charges ALTER amount_cents TYPE bigint, ADD tax_cents bigint GENERATED ALWAYS AS (amount_cents / 5) STORED",
        "DROP INDEX by_invoice",
        "CREATE INDEX by_status ON charges (status, invoice_id)");
    browser.click("add-tax");
    browser.click("Request merge");
    browser.see("#merge", "requested");

    browser.click("Sign out");
    browser.type("not-a-token\n");
    browser.see("#alert", "not valid");
    browser.type(
        cluster.ok("user", "add", "ana", "--role", "approver").get("token").asText() + "\n");
    browser.see("#changes", "tax_cents");
    try (var _ =
        new SteadyWriter(
            cluster,
            "charges",
            "INSERT INTO charges (id, invoice_id, amount_cents, status) VALUES (?, 1, 100, 'open')")) {
      browser.click("Approve");
      browser.awaitAttribute(
          "#latency path", "d", line -> line.split("[ML]").length > PLOTTED_SECONDS);
      browser.click("Apply, postpone swap");
      browser.click("Confirm");
      browser.see("#merge .badge", "ready");
      browser.screenshot("console");
      browser.click("Swap");
      browser.click("Confirm");
      browser.see("#merge .badge", "merged");
    }
    assertThat(cluster.query(PRODUCTION, "SELECT tax_cents FROM charges WHERE id = 50"))
        .containsExactly("10");
    browser.click("Merges");
    browser.see("#page table", "ana");
    browser.click("Cluster");
    browser.see("#page", cluster.nodes().getLast().id());
    browser.screenshot("console-cluster");
  }

  @Test
  void noPressApprovesUnreadSqlOrSwapsUnasked() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE drafts (id int PRIMARY KEY, body text, spare int)");
    cluster.ok("branch", "create", "careful");
    cluster.execute("careful", "ALTER TABLE drafts ALTER body SET NOT NULL");
    cluster.ok("merge", "request", "careful");
    browser.click("careful");
    browser.see("#merge", "Approve");

    cluster.execute("careful", "ALTER TABLE drafts DROP spare");
    cluster.ok("merge", "request", "careful");
    browser.see("#merge", "edited since you opened it");
    assertThat(browser.count("button[name=Approve]")).isZero();
    browser.click("I have read the new SQL");
    browser.click("Approve");

    browser.pressEnterTwice("Apply");
    browser.see("#merge .badge", "approved");
    assertThat(browser.count("dialog[open]")).isZero();
    assertThat(cluster.ok("merge", "status", "careful").get("state").asText())
        .isEqualTo("approved");

    cluster.execute(PRODUCTION, "INSERT INTO drafts VALUES (1, NULL, 7)");
    browser.see("#merge", "would block it");
    browser.click("Apply, postpone swap");
    browser.click("Confirm");
    browser.see("#merge .badge", "blocked");
    cluster.execute(PRODUCTION, "UPDATE drafts SET body = 'text'");
    browser.click("Apply again");
    browser.click("Confirm");
    browser.see("#merge .badge", "ready");
    assertThat(cluster.query(PRODUCTION, "SELECT spare FROM drafts")).containsExactly("7");
    cluster.ok("merge", "cancel", "careful");
  }

  @Test
  void conflictsAndMisfitsShowUsersTextAsText() throws Exception {
    cluster.execute(
        PRODUCTION, "CREATE TABLE notes (id bigint, tag text, body text, PRIMARY KEY (id, tag))");
    cluster.ok("branch", "create", "markup");
    cluster.execute(
        "markup", "ALTER TABLE notes ADD \"" + MARKUP + "\" int, ALTER body SET NOT NULL");
    browser.click("markup");
    browser.click("Request merge");
    browser.click("Cancel merge");
    browser.click("Confirm");
    browser.see("#merge .badge", "cancelled");

    cluster.execute(
        PRODUCTION,
        "ALTER TABLE notes ADD \"" + MARKUP + "\" text",
        "INSERT INTO notes VALUES (9007199254740993, '" + MARKUP + "')");
    browser.see(".conflict", MARKUP);
    browser.see("#page", "id = 9007199254740993, tag = " + MARKUP);
    assertThat(browser.count("#page img")).isZero();
    browser.screenshot("console-conflict");
    browser.click("Audit");
    browser.see("#page table", MARKUP);
    assertThat(browser.count("#page img")).isZero();
  }
}
