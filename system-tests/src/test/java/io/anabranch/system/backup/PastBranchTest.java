package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Branches of production as it was at an earlier time. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PastBranchTest {
  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 3, "--log-retention", "16MB");

  private static final String PAST = "past";

  @BeforeAll
  static void createMarks() throws SQLException {
    CLUSTER.execute(PRODUCTION, "CREATE TABLE marks (id uuid PRIMARY KEY)");
  }

  @AfterEach
  void dropBranches() {
    for (JsonNode branch : CLUSTER.ok("branch", "list").get("branches")) {
      CLUSTER.ok("branch", "drop", branch.get("name").asText());
    }
  }

  @Test
  void theManualUndoesAWrongDeleteAndKeepsLaterWrites() throws Exception {
    CLUSTER.execute(
        PRODUCTION,
        "CREATE TABLE invoices (id int PRIMARY KEY, account_id int, note text)",
        "INSERT INTO invoices VALUES (1, 7, 'it''s; \\ x'), (2, 7, NULL), (3, 7, 'old'), (4, 8, 'old'), (5, 8, 'old')");
    Instant before = mark();
    CLUSTER.execute(
        PRODUCTION,
        "DELETE FROM invoices WHERE account_id = 7",
        "INSERT INTO invoices VALUES (3, 7, 'again'), (6, 7, 'new')",
        "UPDATE invoices SET note = 'paid' WHERE id = 4",
        "DELETE FROM invoices WHERE id = 5");

    createAt(before);
    Matcher recipe =
        Pattern.compile("(?s)-Atc \"(SELECT format.*?)\"")
            .matcher(Files.readString(Path.of("../docs/past.md")));
    assertThat(recipe.find()).isTrue();
    CLUSTER.execute(PRODUCTION, String.join("\n", CLUSTER.query(PAST, recipe.group(1))));

    assertThat(
            CLUSTER.query(PRODUCTION, "SELECT id, coalesce(note, '-') FROM invoices ORDER BY id"))
        .containsExactly("1|it's; \\ x", "2|-", "3|again", "4|paid", "6|new");
    assertThatThrownBy(() -> CLUSTER.execute(PAST, "DELETE FROM invoices"))
        .hasMessageContaining("is locked");
    assertThat(CLUSTER.ok("audit").toString()).contains("at " + before);
  }

  @Test
  void everyTimeShowsWhatTheClientsWereToldThroughCrashes() throws Exception {
    List<Instant> times = new ArrayList<>();
    var bank = new Bank(CLUSTER);
    try (bank) {
      times.add(mark());
      CLUSTER.kill(CLUSTER.leader("production", 0));
      times.add(Instant.now());
      CLUSTER.up();
      times.add(Instant.now().minusMillis(200));
    }
    for (Instant time : times) {
      assertThat(bank.check(CLUSTER, PAST, createAt(time))).isPositive();
      assertThat(CLUSTER.ok("branch", "verify", PAST).get("direct").asBoolean()).isTrue();
      CLUSTER.ok("branch", "drop", PAST);
    }
    for (String point : List.of("past.undone", "catalog.branch.started")) {
      try (var crash = CLUSTER.crashAt(point)) {
        assertThat(bank.check(CLUSTER, PAST, createAt(times.getFirst()))).isPositive();
        crash.awaitReached();
      }
      CLUSTER.up();
      CLUSTER.ok("branch", "verify", PAST);
      CLUSTER.ok("branch", "drop", PAST);
    }
  }

  @Test
  void itShowsTheSchemaOfThenAndCanGoOnFromThere() throws Exception {
    CLUSTER.execute(
        PRODUCTION,
        "CREATE TYPE mood AS ENUM ('low', 'high')",
        "CREATE TABLE items (id int PRIMARY KEY, code int, cents int, note text, mood mood)",
        "CREATE INDEX by_note ON items (note)",
        "CREATE TABLE tags (id int PRIMARY KEY, gone text, tag text, rank int DEFAULT 3)",
        "CREATE INDEX ON tags (rank)",
        "INSERT INTO tags SELECT n, 'gone', 'tag ' || n FROM generate_series(1, 50) n",
        "INSERT INTO items SELECT n, nullif(n % 5, 0), n, 'note ' || n % 9, 'low' FROM generate_series(1, 40000) n");
    migrate("ALTER TABLE tags DROP gone");
    List<String> queries =
        List.of(
            "SELECT * FROM items ORDER BY id",
            "SELECT id FROM items WHERE note = 'note 3' ORDER BY id",
            "SELECT count(*) FROM items",
            "SELECT * FROM tags ORDER BY id",
            "SELECT count(*) FROM tags WHERE rank = 3",
            "SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns"
                + " WHERE table_schema = 'public' ORDER BY 1, 2");
    List<List<String>> then = answers(PRODUCTION, queries);
    Instant before = mark();

    CLUSTER.execute(
        PRODUCTION, "UPDATE items SET cents = cents + 1", "DELETE FROM items WHERE code IS NULL");
    migrate(
        "ALTER TABLE items ALTER code SET NOT NULL, ADD extra int DEFAULT 4, ALTER cents TYPE numeric",
        "ALTER TABLE items ADD share int GENERATED ALWAYS AS (100 / coalesce(code, 0)) STORED");
    CLUSTER.execute(PRODUCTION, "UPDATE items SET cents = 1.5, note = 'note 3' WHERE id < 100");
    migrate(
        "ALTER TYPE mood ADD VALUE 'wild'",
        "DROP INDEX by_note",
        "ALTER TABLE items RENAME TO goods");
    CLUSTER.execute(
        PRODUCTION,
        "INSERT INTO goods VALUES (5, 1, 2.5, 'new', 'wild', 9)",
        "CREATE TABLE later (id int PRIMARY KEY)",
        "INSERT INTO later VALUES (1)",
        "CREATE TABLE passing (id int PRIMARY KEY)",
        "INSERT INTO passing VALUES (1)",
        "DELETE FROM passing",
        "DROP TABLE passing",
        "UPDATE tags SET tag = 'early' WHERE id < 9");
    CLUSTER.ok("branch", "create", "oops");
    CLUSTER.execute("oops", "ALTER TABLE tags DROP tag");
    CLUSTER.merge("oops");
    CLUSTER.execute(PRODUCTION, "DELETE FROM tags WHERE id BETWEEN 5 AND 20");
    assertLacks(before, "tags", "values have been dropped");
    CLUSTER.ok("merge", "revert", "oops");
    CLUSTER.ok("branch", "drop", "oops");

    createAt(before);
    assertThat(answers(PAST, queries)).isEqualTo(then);
    CLUSTER.ok("branch", "verify", PAST);
    CLUSTER.execute(PRODUCTION, "UPDATE goods SET cents = 3 WHERE id < 200");
    migrate("ALTER TABLE goods DROP extra");
    CLUSTER.kill(CLUSTER.leader("branch", 0));
    assertThat(answers(PAST, queries)).isEqualTo(then);
    CLUSTER.up();

    CLUSTER.ok("branch", "unlock", PAST);
    CLUSTER.execute(PAST, "CREATE INDEX ON tags (tag)");
    assertThat(CLUSTER.query(PAST, "SELECT id FROM tags WHERE tag = 'tag 6'")).containsExactly("6");
    CLUSTER.ok("branch", "rebase", PAST);
    assertThat(CLUSTER.query(PAST, "SELECT count(*) FROM later")).containsExactly("0");
    assertThat(CLUSTER.query(PAST, "SELECT count(*) FROM goods")).containsExactly("40000");
    assertThat(CLUSTER.ok("branch", "resume", PAST).has("at")).isFalse();
    CLUSTER.ok("branch", "wait", PAST);
    assertThat(CLUSTER.query(PAST, "SELECT count(*) FROM goods")).containsExactly("32001");
    CLUSTER.merge(PAST);
  }

  @Test
  void aTimeThatCannotBeShownExactlyIsRefused() throws Exception {
    CLUSTER.execute(
        PRODUCTION,
        "CREATE TABLE a (id int PRIMARY KEY, v int NOT NULL, note text, cents int)",
        "INSERT INTO a VALUES (1, 1)");
    assertRefused(Instant.parse("2001-01-01T00:00:00Z"), "no moment that early");
    assertThat(CLUSTER.run("branch", "create", PAST, "--at", "2999-01-01T00:00:00Z").toString())
        .contains("in the future");

    Instant before = mark();
    CLUSTER.execute(PRODUCTION, "UPDATE a SET v = 2");
    migrate("ALTER TABLE a DROP CONSTRAINT a_pkey, ADD PRIMARY KEY (id, v)");
    assertLacks(before, "a", "another primary key");
    before = mark();
    migrate("ALTER TABLE a ALTER v TYPE int USING v / 10");
    assertLacks(before, "a", "rewritten since");
    CLUSTER.ok("branch", "create", "wider");
    CLUSTER.execute("wider", "ALTER TABLE a ALTER cents TYPE numeric");
    CLUSTER.merge("wider");
    CLUSTER.execute(PRODUCTION, "UPDATE a SET cents = 2.0");
    before = mark();
    CLUSTER.ok("merge", "revert", "wider");
    assertLacks(before, "a", "rewritten since");

    before = mark();
    migrate("DROP TABLE a");
    assertLacks(before, "a", "it has been dropped");

    CLUSTER.execute(PRODUCTION, "CREATE TABLE b (id int PRIMARY KEY, note text)");
    Instant trimmed = mark();
    CLUSTER.execute(
        PRODUCTION,
        "INSERT INTO b SELECT n, repeat('x', 10000) FROM generate_series(1, 2500) n",
        "DELETE FROM b");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          dropBranches();
          assertRefused(trimmed, "no longer reaches back");
        });
  }

  /** It comes last, since its mask would hide the other tests' new columns. */
  @Test
  @Order(Integer.MAX_VALUE)
  void onlyTheTablesThatCannotBeShownAreMissing() throws Exception {
    CLUSTER.execute(
        PRODUCTION,
        "CREATE TABLE owners (id int PRIMARY KEY, secret text, n int)",
        "CREATE INDEX ON owners (n)",
        "CREATE TABLE pets (id int PRIMARY KEY REFERENCES owners, owner int, name text)",
        "CREATE TABLE moved (id int PRIMARY KEY, v int NOT NULL)",
        "CREATE TABLE scaled (id int PRIMARY KEY, v int)",
        "CREATE TABLE gone (id int PRIMARY KEY)",
        "CREATE VIEW owned AS SELECT p.name, o.n FROM pets p JOIN owners o ON o.id = p.owner",
        "INSERT INTO owners SELECT n, 'secret', n FROM generate_series(1, 20) n",
        "INSERT INTO pets SELECT n, n, 'secret ' || n FROM generate_series(1, 20) n",
        "INSERT INTO moved SELECT n, n FROM generate_series(1, 20) n",
        "INSERT INTO scaled SELECT n, n FROM generate_series(1, 20) n",
        "INSERT INTO gone VALUES (1)");
    String pets = "SELECT * FROM pets ORDER BY id";
    List<String> then = CLUSTER.query(PRODUCTION, pets);
    Instant before = mark();
    CLUSTER.execute(
        PRODUCTION,
        "DELETE FROM pets",
        "UPDATE owners SET n = 0",
        "UPDATE moved SET v = 0 WHERE id = 1");
    migrate(
        "ALTER TABLE owners DROP secret",
        "ALTER TABLE moved DROP CONSTRAINT moved_pkey, ADD PRIMARY KEY (v, id)",
        "ALTER TABLE scaled ALTER v TYPE int USING v / 10",
        "DROP TABLE gone");

    createAt(before);
    assertThat(CLUSTER.query(PAST, pets)).isEqualTo(then);
    assertOnlyPetsAnswer();
    assertThat(CLUSTER.ok("branch", "verify", PAST).path("missing").findValuesAsText("table"))
        .containsExactly("gone", "moved", "owners", "scaled");
    for (String change : List.of("DELETE FROM pets", "ALTER TABLE pets ADD age int")) {
      assertThatThrownBy(() -> CLUSTER.execute(PAST, change)).hasMessageContaining("stays locked");
    }
    assertThat(CLUSTER.run("branch", "unlock", PAST).toString()).contains("stays locked");
    assertThat(CLUSTER.run("branch", "resume", PAST).toString()).contains("stays locked");
    CLUSTER.kill(CLUSTER.leader("branch", 0));
    assertThat(CLUSTER.query(PAST, pets)).isEqualTo(then);
    assertOnlyPetsAnswer();
    CLUSTER.up();

    CLUSTER.ok("mask", "set", "pets.name", "--as", "null");
    try {
      assertThat(CLUSTER.query(PAST, "SELECT count(*), count(name) FROM pets"))
          .containsExactly("20|0");
      assertOnlyPetsAnswer();
      CLUSTER.ok("branch", "drop", PAST);
      createAt(before);
      assertThat(CLUSTER.query(PAST, "SELECT count(*), count(name) FROM pets"))
          .containsExactly("20|0");
      assertOnlyPetsAnswer();
    } finally {
      CLUSTER.ok("mask", "set", "pets.name", "--as", "clear");
    }
  }

  private static void assertOnlyPetsAnswer() {
    assertThat(CLUSTER.ok("branch", "status", PAST).get("missing").findValuesAsText("table"))
        .containsExactly("gone", "moved", "owners", "scaled");
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT * FROM owned",
                "SELECT id FROM owners WHERE n = 3",
                "SELECT * FROM gone",
                "SELECT count(*) FROM scaled"));
    for (int id = 1; id <= 8; id++) {
      queries.add("SELECT v FROM moved WHERE id = " + id);
    }
    queries.forEach(PastBranchTest::assertMissing);
  }

  private static void assertMissing(String query) {
    assertThatThrownBy(() -> CLUSTER.query(PAST, query), query)
        .hasMessageContaining("cannot show table")
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));
  }

  private static void assertLacks(Instant time, String table, String reason) {
    JsonNode missing = CLUSTER.ok("branch", "create", PAST, "--at", time.toString()).get("missing");
    assertThat(missing.findValuesAsText("table")).containsExactly(table);
    assertThat(missing.get(0).get("reason").asText()).contains(reason);
    assertMissing("SELECT * FROM " + table);
    CLUSTER.ok("branch", "drop", PAST);
  }

  /** Otherwise one write during a failover would make all of the spell before it doubtful. */
  @Test
  void aQuietSpellHasMomentsOfItsOwn() throws SQLException {
    Instant began = mark();
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> Instant.now().isAfter(began.plusSeconds(20)));
    Instant wanted = began.plusSeconds(19);
    assertThat(createAt(wanted)).isAfter(wanted.minusSeconds(10));
  }

  private static void migrate(String... statements) throws SQLException {
    CLUSTER.ok("branch", "create", "migration");
    CLUSTER.execute("migration", statements);
    CLUSTER.merge("migration");
    CLUSTER.ok("branch", "drop", "migration");
  }

  private static List<List<String>> answers(String database, List<String> queries)
      throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (String query : queries) {
      answers.add(CLUSTER.query(database, query));
    }
    return answers;
  }

  private static void assertRefused(Instant time, String reason) {
    Outcome outcome = CLUSTER.run("branch", "create", PAST, "--at", time.toString());
    assertThat((outcome.output() + outcome.errors()).replace("\\", ""))
        .contains(reason, "anabranch restore");
    assertThat(outcome.exitCode()).isEqualTo(3);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !CLUSTER.ok("branch", "list").toString().contains(PAST));
  }

  private static Instant createAt(Instant time) {
    JsonNode status = CLUSTER.ok("branch", "create", PAST, "--at", time.toString());
    assertThat(status.get("state").asText()).isEqualTo("paused");
    assertThat(Waits.time(status, "at")).isBeforeOrEqualTo(time);
    return Waits.time(status, "at");
  }

  /** Returns the time of a kept moment that holds all that has been acknowledged. */
  private static Instant mark() throws SQLException {
    String id = UUID.randomUUID().toString();
    CLUSTER.execute(PRODUCTION, "INSERT INTO marks VALUES ('" + id + "')");
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsMatching(
            e -> Pattern.compile("no moment that early|being dropped").matcher(e.toString()).find())
        .until(() -> momentWith(id), Optional::isPresent)
        .orElseThrow();
  }

  private static Optional<Instant> momentWith(String mark) throws SQLException {
    Instant at = createAt(Instant.now());
    boolean holds = CLUSTER.query(PAST, "SELECT id FROM marks").contains(mark);
    CLUSTER.ok("branch", "drop", PAST);
    return Optional.of(at).filter(_ -> holds);
  }
}
