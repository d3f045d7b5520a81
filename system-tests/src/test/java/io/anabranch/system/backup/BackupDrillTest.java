package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Transfers, large commits, merges and faults under a running backup. Then every node is destroyed,
 * and new clusters are restored to random times and checked against what the clients were told.
 */
class BackupDrillTest {
  private static final int SHARDS = 2;
  private static final int PRICES = 40_000;
  private static final String PRICE_RANGE = "SELECT count(*), min(cents), max(cents) FROM prices";

  /** Every price is this from some time after the change began. */
  private record Price(long cents, Instant began) {}

  @TempDir Path folder;
  private final List<Price> prices = new ArrayList<>();
  private final List<Instant> times = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private Bank bank;
  private String token;

  @BeforeEach
  void backUpAnEventfulLife() throws Exception {
    try (var cluster = TestCluster.start(SHARDS, 3)) {
      try (var clients = new Bank(cluster)) {
        bank = clients;
        token = live(cluster);
      }
      Waits.saved(cluster);
      assertThat(cluster.ok("backup", "verify").get("files").asInt()).isPositive();
      assertThat(cluster.ok("audit").toString()).doesNotContain("backup.gap");
    }
  }

  @Test
  void everyTimeRestoresWhatTheClientsWereTold() throws Exception {
    for (Instant time : times) {
      try (var restored = TestCluster.start(SHARDS, 1)) {
        Instant at =
            Waits.time(restored.ok("restore", "--from", location(), "--at", time.toString()), "at");
        assertThat(at).isBeforeOrEqualTo(time);
        assertThat(bank.check(restored, at)).isPositive();
        checkPrices(restored, at);
      }
    }
  }

  @Test
  void theLatestTimeRestoresThroughCrashesAndTheClusterGoesOn() throws Exception {
    try (var restored = TestCluster.start(SHARDS, 3)) {
      assertThat(bank.check(restored, restoreThroughCrashes(restored))).isZero();
      goesOn(restored, token);
    }
  }

  /** Returns the token of a user who is added on the way. */
  private String live(TestCluster cluster) throws Exception {
    prices.add(new Price(1, Instant.now()));
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE prices (id int PRIMARY KEY, cents int, note text)",
        "INSERT INTO prices SELECT n, 1, 'note ' || n FROM generate_series(1, " + PRICES + ") n");
    try (var crash = cluster.crashAt("backup.exported")) {
      cluster.ok("backup", "start", "--to", location());
      crash.awaitReached();
    }
    cluster.up();

    Instant from = Instant.now();
    prices.add(new Price(2, from));
    cluster.execute(PRODUCTION, "UPDATE prices SET cents = cents + 1");
    drawTimeSince(from);
    Waits.saved(cluster);

    from = Instant.now();
    cluster.ok("branch", "create", "wide");
    cluster.execute(
        "wide",
        "ALTER TABLE accounts ALTER balance TYPE numeric",
        "ALTER TABLE transfers ADD fee int GENERATED ALWAYS AS (amount / 5) STORED");
    cluster.merge("wide");
    cluster.kill(cluster.leader("production", 0));
    cluster.up();
    cluster.ok("merge", "revert", "wide");
    drawTimeSince(from);

    from = Instant.now();
    cluster.kill(cluster.leader("control", 0));
    cluster.up();
    cluster.ok("branch", "create", "cents");
    cluster.execute(
        "cents", "ALTER TABLE prices ALTER cents TYPE bigint USING cents * 100, DROP note");
    prices.add(new Price(200, Instant.now()));
    cluster.merge("cents");
    NodeStatus frozen = cluster.leader("production", 1);
    cluster.pause(frozen);
    Waits.savedAfter(cluster, Instant.now());
    cluster.resume(frozen);
    drawTimeSince(from);
    return cluster.ok("user", "add", "auditor", "--role", "application").get("token").asText();
  }

  private void drawTimeSince(Instant from) {
    times.add(from.plusMillis(random.nextLong(Duration.between(from, Instant.now()).toMillis())));
  }

  /** The last change that had begun may not have committed, but the one before it has. */
  private void checkPrices(TestCluster restored, Instant at) throws SQLException {
    List<String> possible =
        prices.reversed().stream()
            .filter(price -> price.began().isBefore(at))
            .limit(2)
            .map(price -> PRICES + "|" + price.cents() + "|" + price.cents())
            .toList();
    assertThat(restored.query(PRODUCTION, PRICE_RANGE).getFirst())
        .as("prices at " + at)
        .isIn(possible);
  }

  private Instant restoreThroughCrashes(TestCluster cluster) throws Exception {
    try (var fetched = cluster.crashAt("restore.fetched");
        var rebuilt = cluster.freezeAt("restore.rebuilt");
        var opening = cluster.crashAt("restore.opening")) {
      var restore =
          CompletableFuture.supplyAsync(
              () -> cluster.ok("restore", "--from", location()), Thread.ofPlatform()::start);
      awaitCrash(fetched);
      cluster.up();
      rebuilt.awaitReached();
      assertThatThrownBy(() -> cluster.query(PRODUCTION, PRICE_RANGE))
          .hasMessageContaining("does not exist");
      assertThatThrownBy(() -> cluster.execute(PRODUCTION, "CREATE TABLE t (id int PRIMARY KEY)"))
          .hasMessageContaining("being restored");
      assertThat(cluster.run("branch", "create", "early").exitCode()).isEqualTo(3);
      NodeStatus emptied = cluster.leader("production", 1);
      cluster.kill(emptied);
      Folders.delete(emptied.dataDir());
      cluster.up();
      rebuilt.close();
      awaitCrash(opening);
      Instant at = Waits.time(restore.join(), "at");
      cluster.up();
      return at;
    }
  }

  private static void awaitCrash(Failpoint point) {
    ProcessHandle.of(point.awaitReached())
        .ifPresent(node ->
            await().atMost(Duration.ofMinutes(1)).until(() -> node.info().commandLine().isEmpty()));
  }

  private void goesOn(TestCluster cluster, String token) throws Exception {
    assertThat(cluster.query(PRODUCTION, PRICE_RANGE)).containsExactly(PRICES + "|200|200");
    int highest =
        Integer.parseInt(cluster.query(PRODUCTION, "SELECT max(id) FROM transfers").getFirst());
    assertThat(
            cluster.query(
                PRODUCTION, "INSERT INTO transfers (client) VALUES (9) RETURNING id > " + highest))
        .containsExactly("t");
    Path tokenFile = cluster.folder().resolve("auditor.token");
    DurableFiles.write(tokenFile, Bytes.utf8(token).array());
    assertThat(cluster.ok("user", "me", "--token-file", tokenFile.toString()).get("name").asText())
        .isEqualTo("auditor");
    assertThat(cluster.ok("audit").toString())
        .contains("backup.start", "merge.revert", "restore.start", "restore.finished");

    cluster.ok("merge", "revert", "cents");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM prices WHERE id = 7"))
        .containsExactly("7|2|note 7");
    cluster.ok("branch", "create", "after");
    cluster.execute("after", "CREATE INDEX ON prices (note)");
    cluster.ok("branch", "verify", "after");
    cluster.merge("after");

    Outcome overwrite = cluster.run("backup", "start", "--to", location());
    assertThat(overwrite.exitCode()).isEqualTo(3);
    assertThat(overwrite.toString()).contains("the backup of another cluster");
    assertThat(cluster.run("restore", "--from", location()).toString())
        .contains("only a new cluster");
    cluster.killAll();
    cluster.up();
    assertThat(cluster.query(PRODUCTION, PRICE_RANGE)).containsExactly(PRICES + "|2|2");
  }

  private String location() {
    return folder.toString();
  }
}
