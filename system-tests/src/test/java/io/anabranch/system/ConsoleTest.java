package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(browser.text("#merge")).doesNotContain("would block it", "are shown");
    cluster.execute(
        PRODUCTION,
        "INSERT INTO drafts VALUES (2, NULL, 7)",
        "UPDATE drafts SET body = 'text' WHERE id = 1");
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(browser.text("#merge")).contains("id = 2").doesNotContain("id = 1"));
    cluster.execute(PRODUCTION, "DELETE FROM drafts WHERE id = 2");
    browser.see("#merge", "have been fixed");
    browser.click("Apply again");
    browser.click("Confirm");
    browser.see("#merge .badge", "ready");
    assertThat(cluster.query(PRODUCTION, "SELECT spare FROM drafts")).containsExactly("7");
    cluster.ok("merge", "cancel", "careful");
  }

  @Test
  void aMergeIsPausedAndResumed() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE rests (id int PRIMARY KEY)");
    for (String branch : List.of("ahead", "resting")) {
      cluster.ok("branch", "create", branch);
      cluster.execute(branch, "ALTER TABLE rests ADD " + branch + " int");
      cluster.ok("merge", "request", branch);
      cluster.ok("merge", "approve", branch);
    }
    cluster.ok("merge", "apply", "ahead", "--postpone-swap");
    cluster.ok("merge", "apply", "resting", "--no-wait");

    browser.click("resting");
    browser.see("#merge", "Waiting for ahead");
    browser.click("Pause");
    browser.see("#merge .badge", "paused");
    browser.clickSecondOfTwo("Resume");
    cluster.ok("merge", "swap", "ahead");
    assertThat(cluster.ok("merge", "status", "resting").get("state").asText()).isEqualTo("paused");

    browser.click("Resume");
    browser.see("#merge .badge", "merged");
    assertThat(cluster.query(PRODUCTION, "SELECT ahead, resting FROM rests")).isEmpty();
  }

  @Test
  void aMergeIsRevertedOrFinished() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE memos (id int PRIMARY KEY, body text NOT NULL)",
        "INSERT INTO memos VALUES (1, 'kept')");
    cluster.ok("branch", "create", "regret");
    cluster.execute("regret", "ALTER TABLE memos DROP body");
    cluster.merge("regret");
    cluster.execute(PRODUCTION, "INSERT INTO memos VALUES (2)");

    browser.click("regret");
    browser.see("#merge", "It can be reverted until");
    browser.click("Revert");
    browser.click("Confirm");
    browser.click("Merges");
    browser.see("#alert", "The revert of regret");
    browser.reload();
    browser.see("#alert", "memos {\"id\":2}");
    browser.back();
    browser.see("#merge", "are destroyed");
    browser.click("Revert");
    browser.fill("dialog textarea", "body = 'memo ' || id");
    browser.click("Confirm");
    browser.see("#merge .badge", "reverted");
    assertThat(browser.text("#merge")).doesNotContain("are destroyed");
    assertThat(browser.text("#alert")).isEmpty();
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM memos ORDER BY id"))
        .containsExactly("1|kept", "2|memo 2");

    cluster.ok("branch", "rebase", "regret");
    cluster.execute("regret", "ALTER TABLE memos ADD pinned boolean");
    cluster.merge("regret");
    browser.click("Finish");
    browser.click("Confirm");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !cluster.ok("merge", "status", "regret").hasNonNull("revertible_until"));
    assertThat(cluster.run("merge", "revert", "regret").exitCode()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Finish", "Revert"})
  void aQuestionLeftOpenEndsTheMergeThatItShowedAndNoNewerOne(String verb) throws Exception {
    String name = verb.toLowerCase(Locale.ROOT) + "ed";
    try (var _ = tableUnderWrites(name)) {
      cluster.execute(name, "ALTER TABLE " + name + " DROP spare");
      cluster.merge(name);
      long shown = cluster.ok("merge", "status", name).get("id").asLong();
      browser.click(name);
      browser.click(verb);
      browser.see("dialog", "the merge of " + name);

      cluster.execute(name, "ALTER TABLE " + name + "_too DROP spare");
      cluster.merge(name);
      long newer = cluster.ok("merge", "status", name).get("id").asLong();
      browser.click("Confirm");
      await().atMost(Duration.ofMinutes(2)).until(() -> revertible(name).size() == 1);
      assertThat(revertible(name)).containsExactly(newer).doesNotContain(shown);
    }
  }

  @Test
  void anEarlierMergeIsRevertedFromTheListOfMerges() throws Exception {
    try (var _ = tableUnderWrites("twice")) {
      cluster.execute("twice", "ALTER TABLE twice_too DROP spare");
      long earlier = cluster.merge("twice").get("id").asLong();
      cluster.execute("twice", "ALTER TABLE twice ADD extra int");
      long later = cluster.merge("twice").get("id").asLong();
      browser.click("Merges");
      browser.click("Revert " + earlier);
      browser.see("dialog", "DROP COLUMN spare");
      browser.click("Confirm");
      await().atMost(Duration.ofMinutes(2)).until(() -> revertible("twice").size() == 1);
      assertThat(revertible("twice")).containsExactly(later);
      assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT spare FROM twice_too")).isEmpty();
    }
  }

  @Test
  void aQuestionLeftOpenAppliesSwapsOrCancelsNoNewerMerge() throws Exception {
    try (var _ = tableUnderWrites("pushed")) {
      cluster.execute("pushed", "ALTER TABLE pushed ADD harmless int");
      approve("pushed");
      browser.click("pushed");
      browser.click("Apply");
      cluster.execute("pushed", "ALTER TABLE pushed DROP spare");
      approve("pushed");
      confirmInVain("pushed", "approved");

      cluster.ok("merge", "apply", "pushed", "--postpone-swap");
      for (String verb : List.of("Swap", "Cancel merge")) {
        browser.see("#merge .badge", "ready");
        browser.click(verb);
        cluster.ok("merge", "cancel", "pushed");
        cluster.run("merge", "wait", "pushed");
        approve("pushed");
        cluster.ok("merge", "apply", "pushed", "--postpone-swap");
        confirmInVain("pushed", "ready");
      }
      cluster.ok("merge", "cancel", "pushed");
    }
  }

  @Test
  void aMergeThatGrowsIsShownAsItIsEverywhereAndNotAppliedByAnOlderQuestion() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE grown (id int PRIMARY KEY, lost int)");
    cluster.ok("branch", "create", "g1");
    cluster.ok("branch", "create", "g2");
    cluster.execute("g1", "ALTER TABLE grown DROP lost");
    cluster.execute("g2", "ALTER TABLE grown DROP lost, ADD y int");
    cluster.merge("g1");
    approve("g2");
    browser.click("g2");
    browser.click("Apply");
    browser.see("dialog", "ADD COLUMN y");

    cluster.ok("merge", "revert", "g1");
    try (var other = new Browser()) {
      other.open(cluster.ok("console").get("url").asText());
      assertListed(other, "g2", "requested");
      assertThat(other.text(rowOf("g2"))).contains("DROP COLUMN lost");
    }
    approve("g2");
    browser.click("Confirm");

    browser.see("#alert", "has changed since you saw it");
    assertThat(state("g2")).isEqualTo("approved");
    cluster.execute(PRODUCTION, "ALTER TABLE grown ADD y text");
    browser.see("#merge .badge", "conflicts");
    browser.click("Branches");
    assertListed(browser, "g2", "conflicts");
  }

  private static void assertListed(Browser onBranches, String branch, String state) {
    onBranches.see(rowOf(branch), state);
    onBranches.click("Merges");
    onBranches.see("#page h2", "Merges");
    assertThat(onBranches.text(rowOf(branch) + " .badge")).isEqualTo(state);
  }

  private static String rowOf(String branch) {
    return "#page tr:has(a[href$='/" + branch + "'])";
  }

  @Test
  void aCommandEndsAtSignOutAndIsNotSentAsTheNextUser() throws Exception {
    cluster.ok("branch", "create", "left");
    cluster.execute("left", "CREATE TABLE leftover (id int PRIMARY KEY)");
    cluster.ok("merge", "request", "left");
    String next = cluster.ok("user", "add", "next", "--role", "approver").get("token").asText();
    browser.click("left");
    browser.cutOff("merge/approve");
    browser.click("Approve");

    browser.click("Sign out");
    browser.type(next + "\n");
    browser.see("#account", "next");
    browser.reconnect();

    // No button is enabled for as long as a command is being sent.
    browser.see("button[name='Cancel merge']:enabled", "Cancel merge");
    assertThat(state("left")).isEqualTo("requested");
    assertThat(browser.text("#alert")).isEmpty();
  }

  @Test
  void aQuestionShowsItsSqlAndWhatItDestroysAndGoesWithItsPage() throws Exception {
    try (var _ = tableUnderWrites("asked")) {
      cluster.execute("asked", "ALTER TABLE asked DROP spare");
      cluster.merge("asked");
      cluster.execute("asked", "ALTER TABLE asked ADD later int");
      approve("asked");
      browser.click("asked");
      browser.click("Apply");
      browser.see("dialog", "Build the merge of asked");
      assertThat(browser.text("dialog")).contains("later", "chance to revert");
      browser.back();
      browser.see("#page", "Branches");
      assertThat(browser.count("dialog")).isZero();
      assertThat(state("asked")).isEqualTo("approved");
    }
  }

  @Test
  void aWaiverCoversOnlyTheFindingThatWasShown() throws Exception {
    try (var _ = tableUnderWrites("waived")) {
      cluster.execute(
          "waived",
          "ALTER TABLE waived ADD fee int, ADD tax int",
          "UPDATE waived SET fee = 1 WHERE spare = 7");
      browser.click("waived");
      browser.click("Request merge");
      browser.see("dialog", "waived.fee");
      cluster.execute("waived", "UPDATE waived SET tax = 2 WHERE spare = 7");
      browser.click("Confirm");
      browser.see("dialog", "waived.tax");
      assertThat(state("waived")).isEqualTo("refused");
      browser.click("Confirm");
      browser.see("#merge .badge", "requested");
    }
  }

  @Test
  void sqlThatChangesWhileItIsBeingReadMustBeReadAgain() throws Exception {
    try (var _ = tableUnderWrites("reread")) {
      cluster.execute("reread", "ALTER TABLE reread ADD one int");
      cluster.ok("merge", "request", "reread");
      browser.click("reread");
      browser.see("#merge", "Approve");
      cluster.execute("reread", "ALTER TABLE reread ADD two int");
      cluster.ok("merge", "request", "reread");
      browser.see("#merge", "edited since you opened it");
      cluster.execute("reread", "ALTER TABLE reread DROP spare");
      cluster.ok("merge", "request", "reread");
      browser.see("#changes", "spare");
      browser.click("I have read the new SQL");
      browser.see("#merge", "changed again");
      assertThat(browser.count("button[name=Approve]")).isZero();
      browser.click("I have read the new SQL");
      browser.click("Approve");
      browser.see("#merge .badge", "approved");
    }
  }

  @Test
  void aCommandWithoutAnAnswerIsNotShownAsFailed() throws Exception {
    try (var _ = tableUnderWrites("unheard")) {
      cluster.execute("unheard", "ALTER TABLE unheard DROP spare");
      cluster.merge("unheard");
      browser.click("unheard");
      browser.click("Revert");
      browser.see("dialog", "Revert the merge");
      browser.loseNextAnswer("merge/revert");
      browser.click("Confirm");
      browser.see("#merge .badge", "reverted");
      assertThat(browser.text("#alert")).isEmpty();
    }
  }

  @Test
  void aRefusalStaysWhileTheLatencyOfWritesChanges() throws Exception {
    try (var _ = tableUnderWrites("kept")) {
      cluster.execute("kept", "ALTER TABLE kept ADD fresh text");
      cluster.merge("kept");
      cluster.execute(PRODUCTION, "UPDATE kept SET fresh = 'new'");
      browser.click("kept");
      browser.click("Revert");
      browser.click("Confirm");
      browser.see("#alert", "fresh");
      Thread.sleep(4000);

      assertThat(browser.text("#alert")).contains("fresh");
      cluster.ok("merge", "finish", "kept");
    }
  }

  /** Makes a table and a branch of one name, and keeps inserting into production's table. */
  private static SteadyWriter tableUnderWrites(String name) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + name + " (id bigint PRIMARY KEY, spare int)",
        "CREATE TABLE " + name + "_too (id int PRIMARY KEY, spare int)",
        "INSERT INTO " + name + " VALUES (1, 7)");
    cluster.ok("branch", "create", name);
    return new SteadyWriter(cluster, name, "INSERT INTO " + name + " (id) VALUES (?)");
  }

  private static void approve(String branch) {
    cluster.ok("merge", "request", branch);
    cluster.ok("merge", "approve", branch);
  }

  private static String state(String branch) {
    return cluster.ok("merge", "status", branch).get("state").asText();
  }

  private static List<Long> revertible(String branch) {
    return cluster
        .ok("merge", "history")
        .get("merges")
        .valueStream()
        .filter(merge -> merge.get("branch").asText().equals(branch))
        .filter(merge -> merge.hasNonNull("revertible_until"))
        .map(merge -> merge.get("id").asLong())
        .toList();
  }

  private void confirmInVain(String branch, String state) {
    browser.click("Confirm");
    browser.see("#alert", "not the one that you saw");
    assertThat(state(branch)).isEqualTo(state);
  }

  @Test
  void aBackfillOrARepeatIsRequestedOnlyAfterItsFindingIsConfirmed() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE bills (id int PRIMARY KEY, amount int)",
        "INSERT INTO bills VALUES (1, 12)");
    String rewrite = "ALTER TABLE bills ALTER amount TYPE int USING amount * 100";
    cluster.ok("branch", "create", "again");
    cluster.execute("again", rewrite);
    cluster.merge("again");
    cluster.execute("again", rewrite, "ALTER TABLE bills ADD fee int", "UPDATE bills SET fee = 1");

    browser.click("again");
    browser.see("#merge", "The changes below are not merged");
    browser.click("Request merge");
    browser.see("dialog", "bills.fee");
    browser.see("dialog", "rewrite those values a second time");
    browser.click("Go back");
    browser.see("#alert", "ran a backfill");
    assertThat(cluster.ok("merge", "status", "again").get("state").asText()).isEqualTo("refused");

    browser.click("Request merge");
    browser.click("Confirm");
    browser.see("#merge .badge", "requested");
    assertThat(browser.count("#alert .note")).isZero();
    cluster.ok("merge", "cancel", "again");
  }

  @Test
  void whoeverMayNotActIsToldWhoCanAndTheAuditRecordsNoFalseSwap() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE gaps (id int PRIMARY KEY, body text)");
    cluster.ok("branch", "create", "roles");
    cluster.execute("roles", "ALTER TABLE gaps ALTER body SET NOT NULL");
    cluster.execute(PRODUCTION, "INSERT INTO gaps SELECT generate_series(1, 30)");

    signInAs("olga", "approver");
    browser.click("roles");
    browser.see("#merge", "A developer can request a merge");
    signInAs("both", "developer,approver");
    browser.click("Request merge");
    browser.see("#merge", "waits for another approver");
    browser.see("#merge", "Only 20 of 30 are shown");
    assertThat(browser.count("button[name=Approve]")).isZero();
    signInAs("dev", "developer");
    browser.see("#merge", "Only admin, who owns the branch");
    assertThat(browser.count("#merge button")).isZero();

    cluster.ok("merge", "approve", "roles");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cluster.run("merge", "apply", "roles").exitCode()).isEqualTo(3);
    }
    cluster.ok("merge", "cancel", "roles");
    assertThat(cluster.ok("audit").get("entries"))
        .filteredOn(entry -> entry.get("subject").asText().equals("roles"))
        .extracting(entry -> entry.get("action").asText())
        .contains("merge.apply")
        .doesNotContain("merge.swap");
  }

  @Test
  void anOutageNeverLooksHealthy() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE waits (id int PRIMARY KEY)");
    cluster.ok("branch", "create", "outage");
    cluster.execute("outage", "ALTER TABLE waits ADD note text");
    cluster.ok("merge", "request", "outage");
    cluster.ok("merge", "approve", "outage");
    NodeStatus catalog = cluster.leader("control", 0);
    NodeStatus production = cluster.leader("production", 0);
    try {
      cluster.kill(cluster.leader("branch", 0));
      browser.see("#page", "no answer from 4 of 4 branch shards");
      browser.see("#page", "unknown");
      browser.click("outage");
      browser.see("#page", "The branch cluster does not answer");
      cluster.up();

      browser.see("#page", "Applied position P");
      NodeStatus silent = cluster.leader("branch", 0);
      cluster.pause(silent);
      try {
        browser.see("#page", "The branch cluster does not answer");
        browser.see("#health", silent.id());
      } finally {
        cluster.resume(silent);
      }
      browser.see("#page", "Applied position P");
      browser.click("Apply");
      cluster.kill(production);
      browser.click("Confirm");
      browser.see("#merge .note.bad", "shard");

      browser.click("Cluster");
      browser.see("#page", "no shard has answered for 10 s");
      browser.see("#page", "3 of 5");
      cluster.kill(catalog);
      browser.see("#alert", "The catalog node does not answer");
      browser.see("#alert", "out of date");
    } finally {
      cluster.up();
    }
    cluster.ok("merge", "wait", "outage");
  }

  private void signInAs(String name, String roles) {
    browser.click("Sign out");
    browser.type(cluster.ok("user", "add", name, "--role", roles).get("token").asText() + "\n");
    browser.see("#account", name);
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
