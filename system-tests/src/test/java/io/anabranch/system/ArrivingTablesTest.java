package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A first branch answers from its small tables, while statements on the large ones wait. */
class ArrivingTablesTest {
  private static final int ROWS = 9000;
  private static final String BEGUN = "seed.part-begun";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 3);

  /** Each large table has 36 MB or more that do not compress. */
  @BeforeAll
  static void load() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE small (id int PRIMARY KEY, n int)",
        "CREATE TABLE large (id bigint PRIMARY KEY, n int DEFAULT 1, words text, owner int REFERENCES small)",
        "CREATE TABLE larger (id bigint PRIMARY KEY, n int DEFAULT 1, words text)",
        "CREATE TABLE notes (id int PRIMARY KEY, about bigint REFERENCES large DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO small VALUES (1, 1), (2, 2)");
    fill("large", 3000);
    fill("larger", 3500);
    cluster.execute(PRODUCTION, "UPDATE large SET owner = 1 WHERE id = -1");
  }

  private static void fill(String table, int bytes) throws SQLException {
    var random = new Random(1);
    try (Connection connection = cluster.connect(PRODUCTION);
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO " + table + " (id, words) VALUES (?, ?)")) {
      for (int id = 1; id <= ROWS; id++) {
        byte[] words = new byte[bytes];
        random.nextBytes(words);
        insert.setLong(1, -id);
        insert.setString(2, Base64.getEncoder().encodeToString(words));
        insert.addBatch();
        if (id % 500 == 0) {
          insert.executeBatch();
        }
      }
    }
  }

  @AfterEach
  void dropTheMirror() {
    cluster
        .ok("branch", "list")
        .get("branches")
        .forEach(branch -> cluster.ok("branch", "drop", branch.get("name").asText()));
  }

  @Test
  void statementsAndConstraintChecksWaitThroughTheLossOfTheLenderAndTheReceiver() throws Exception {
    CompletableFuture<List<String>> union;
    CompletableFuture<Void> up;
    CompletableFuture<String> delete;
    CompletableFuture<String> note;
    CompletableFuture<String> duplicate;
    try (Failpoint held = cluster.freezeAt(BEGUN).andAllOthers()) {
      cluster.ok("branch", "create", "early");
      held.awaitReached();
      assertThat(toCome("early")).containsExactlyInAnyOrder("large", "larger");

      cluster.execute("early", "UPDATE small SET n = 7 WHERE id = 2");
      assertThat(attempt("early", "SET statement_timeout = 300; SELECT count(*) FROM large"))
          .isEqualTo("57014");
      assertThat(attempt("early", "SET statement_timeout = 300; DELETE FROM large WHERE id = -5"))
          .isEqualTo("57014");

      cluster.execute(PRODUCTION, "UPDATE large SET n = n + 1 WHERE id = -2");
      cluster.killAll();
      // It returns only once the followers have their copies.
      up = CompletableFuture.runAsync(cluster::up);
      for (String database : List.of(PRODUCTION, "early")) {
        await()
            .atMost(Duration.ofMinutes(2))
            .ignoreExceptions()
            .until(() -> !cluster.query(database, "SELECT n FROM small").isEmpty());
      }
      cluster.execute(PRODUCTION, "UPDATE large SET n = n - 1 WHERE id = -3");
      cluster.ok("branch", "wait", "early");
      assertThat(cluster.query("early", "SELECT sum(n) FROM small")).containsExactly("8");

      union =
          later(() ->
              cluster.query(
                  "early",
                  "SELECT n FROM small WHERE id = 2 UNION ALL SELECT sum(n) FROM large WHERE id < 0"));
      delete = later(() -> attempt("early", "DELETE FROM small WHERE id = 1"));
      note = later(() -> attempt("early", "BEGIN; INSERT INTO notes VALUES (1, -4); COMMIT"));
      duplicate = later(() -> attempt("early", "INSERT INTO larger (id) VALUES (-1)"));
      var any = CompletableFuture.anyOf(union, delete, note, duplicate);
      await().during(Duration.ofSeconds(1)).until(() -> !any.isDone());
    }
    up.join();
    assertThat(union.join()).containsExactly("7", "" + ROWS);
    assertThat(List.of(delete.join(), note.join(), duplicate.join()))
        .containsExactly("23503", "00000", "23505");
    cluster.ok("branch", "verify", "early");
    outlivesItsLeader("early");
  }

  @Test
  void aTableInDemandComesFirstAndIsMergedBeforeTheOthersHaveCome() throws Exception {
    try (var _ = new SteadyWriter(cluster, "large", "INSERT INTO large (id) VALUES (?)")) {
      Failpoint last;
      CompletableFuture<String> alter;
      try (Failpoint first = cluster.freezeAt("seed.part-copied")) {
        try (Failpoint held = cluster.freezeAt(BEGUN)) {
          cluster.ok("branch", "create", "change");
          held.awaitReached();
          alter = later(() -> attempt("change", "ALTER TABLE larger ALTER n TYPE numeric"));
          await().until(() -> toCome("change"), List.of("larger", "large")::equals);
        }
        first.awaitReached();
        last = cluster.freezeAt(BEGUN);
      }
      try (last) {
        last.awaitReached();
        assertThat(alter.join()).isEqualTo("00000");
        cluster.merge("change");
        cluster.execute(PRODUCTION, "INSERT INTO larger (id, n) VALUES (1, 0.5)");
        cluster.ok("branch", "wait", "change");
        assertThat(cluster.query("change", "SELECT sum(n) FROM larger"))
            .containsExactly(ROWS + ".5");
        assertThat(toCome("change")).containsExactly("large");
      }
    }
    cluster.ok("branch", "verify", "change");
    outlivesItsLeader("change");
  }

  @Test
  void aLeaderThatLacksAWrittenTableDoesNotCallItFreeOfMisfits() throws Exception {
    Failpoint held;
    try (var _ = cluster.freezeAt("seed.filling").andAllOthers()) {
      cluster.ok("branch", "create", "own");
      cluster.execute(
          "own", "DELETE FROM larger WHERE id = -1", "UPDATE larger SET n = 7 WHERE id = -2");
      await().atMost(Duration.ofMinutes(1)).until(() -> toCome("own").isEmpty());
      held = cluster.freezeAt(BEGUN).andAllOthers();
    }
    try (held) {
      held.awaitReached();
      cluster.kill(cluster.leader("branch", 0));
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(cluster.run("branch", "misfits", "own").output())
                  .contains("larger", "is still being copied"));
      assertThat(cluster.ok("branch", "status", "own").get("counting").asBoolean()).isTrue();
    }
    assertThat(cluster.query("own", "SELECT id, n FROM larger WHERE id IN (-1, -2)"))
        .containsExactly("-2|7");
    cluster.up();
  }

  @Test
  void aBranchOfThePastWaitsForEveryTable() throws Exception {
    String sum = "SELECT count(*), sum(n) FROM large";
    List<String> then = cluster.query(PRODUCTION, sum);
    await().pollDelay(Duration.ofSeconds(3)).until(() -> true);
    String time = Instant.now().toString();
    cluster.execute(PRODUCTION, "INSERT INTO large (id) VALUES (1000000000000)");
    CompletableFuture<?> past;
    try (Failpoint held = cluster.freezeAt(BEGUN)) {
      past = later(() -> cluster.ok("branch", "create", "past", "--at", time));
      held.awaitReached();
      await().during(Duration.ofSeconds(1)).until(() -> !past.isDone());
    }
    past.join();
    assertThat(cluster.query("past", sum)).isEqualTo(then);
  }

  /** A pause waits until a second replica has every table. */
  private static void outlivesItsLeader(String branch) {
    cluster.ok("branch", "pause", branch);
    cluster.kill(cluster.leader("branch", 0));
    cluster.ok("branch", "verify", branch);
    cluster.up();
  }

  private static List<String> toCome(String branch) {
    return cluster
        .ok("branch", "status", branch)
        .at("/copy/tables")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  private static String attempt(String branch, String sql) {
    try {
      cluster.execute(branch, sql);
      return "00000";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static <T> CompletableFuture<T> later(Callable<T> work) {
    var result = new CompletableFuture<T>();
    Thread.startVirtualThread(() -> {
      try {
        result.complete(work.call());
      } catch (Exception | AssertionError e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }
}
