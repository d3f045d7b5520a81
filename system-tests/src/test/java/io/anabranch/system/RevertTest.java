package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What {@code merge revert}, {@code merge finish} and {@code merge apply --keep} do for a user. */
class RevertTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  /** The name of the test's table, and of its branch. */
  private final String name = "r" + NAMES.incrementAndGet();

  @Test
  void droppedValuesFollowTheirRowsAndComeBack() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id bigint PRIMARY KEY, n int CHECK (n < 99), memo text DEFAULT 'none')",
        "CREATE INDEX ON @ (memo)",
        "CREATE TABLE @_gone (id int PRIMARY KEY, v text)",
        "INSERT INTO @ SELECT i, 0, 'memo ' || i FROM generate_series(1, 4) i",
        "INSERT INTO @_gone VALUES (1, 'here')");
    merge("ALTER TABLE @ DROP memo", "DROP TABLE @_gone");
    assertThat(read("SELECT * FROM @ WHERE id = 1")).containsExactly("1|0");
    assertThat(read("SELECT table_name FROM information_schema.tables WHERE table_name LIKE '%@%'"))
        .containsExactly(name);
    assertThatThrownBy(() -> run(PRODUCTION, "UPDATE @ SET n = 99 WHERE id = 1"))
        .hasMessageContaining("Failing row contains (1, 99).");
    run(
        PRODUCTION,
        "INSERT INTO @ VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "BEGIN; DELETE FROM @ WHERE id = 2; INSERT INTO @ VALUES (2, 6); COMMIT",
        "DELETE FROM @ WHERE id = 3");
    for (int moves = 0; moves < 8; moves++) {
      run(PRODUCTION, "UPDATE @ SET id = id + 1 WHERE id >= 4");
    }
    cluster.ok("branch", "drop", name);

    try (var _ =
        new SteadyWriter(cluster, name, "INSERT INTO " + name + " (id, n) VALUES (?, 0)")) {
      assertThat(cluster.ok("merge", "revert", name).get("state").asText()).isEqualTo("reverted");
    }
    assertThat(read("SELECT * FROM @ WHERE id < 99 ORDER BY id"))
        .containsExactly("1|5|memo 1", "2|6|none", "12|0|memo 4");
    assertThat(read("SELECT id FROM @ WHERE memo = 'memo 4'")).containsExactly("12");
    assertThat(read("SELECT * FROM @_gone")).containsExactly("1|here");
    cluster.ok("merge", "revert", name);
  }

  @Test
  void rowsThatTheOldSchemaCannotHoldAreNamed() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, n int, price int, mail text, owner text NOT NULL)",
        "INSERT INTO @ SELECT i, i, i, 'A' || i, 'ann' FROM generate_series(1, 4) i");
    merge(
        "ALTER TABLE @ ALTER n TYPE bigint, ALTER price TYPE bigint USING price * 100, ALTER mail TYPE text USING lower(mail), DROP owner");
    run(
        PRODUCTION,
        "UPDATE @ SET n = 5000000000 WHERE id = 1",
        "UPDATE @ SET price = 250 WHERE id = 2",
        "UPDATE @ SET mail = 'b' WHERE id = 3",
        "UPDATE @ SET price = 700 WHERE id = 4",
        "INSERT INTO @ VALUES (5, 5, 500, NULL)");
    Outcome blocked = cluster.run("merge", "revert", name);
    assertThat(blocked.exitCode()).isEqualTo(3);
    assertThat(blocked.json().findValues("key").stream().map(key -> key.get("id").asInt()))
        .containsExactlyInAnyOrder(1, 2, 3, 5);
    assertThat(cluster.ok("merge", "status", name).get("state").asText()).isEqualTo("merged");
    assertThat(cluster.run("merge", "revert", name, "--fill", "n = 1").exitCode()).isEqualTo(2);

    run(PRODUCTION, "UPDATE @ SET n = 1 WHERE id = 1", "UPDATE @ SET price = 200 WHERE id = 2");
    cluster.ok(
        "merge", "revert", name, "--fill", "owner = 'user ' || id", "--fill", "mail = upper(mail)");
    assertThat(read("SELECT * FROM @ ORDER BY id"))
        .containsExactly(
            "1|1|1|A1|ann", "2|2|2|A2|ann", "3|3|3|B|ann", "4|4|7|A4|ann", "5|5|5|null|user 5");
    assertThat(cluster.run("record-migrations", name).exitCode()).isEqualTo(3);
  }

  @Test
  void narrowerNumbersAreCheckedWhereTheyLieAndWidenAgain() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, n bigint NOT NULL, m bigint, price numeric(12,2))",
        "CREATE INDEX ON @ (n)",
        "INSERT INTO @ SELECT i, i, -i, i / 4.0 FROM generate_series(1, 3) i");
    cluster.ok("branch", "create", name + "_older");
    cluster.ok("branch", "create", name);
    run(
        name,
        "ALTER TABLE @ ALTER n TYPE int, ALTER m TYPE smallint USING m::smallint, ALTER price TYPE numeric(4,2)");
    run(PRODUCTION, "INSERT INTO @ VALUES (4, 5000000000, 0, 0), (5, 0, 40000, 0), (6, 0, 0, 100)");
    assertThat(cluster.ok("merge", "request", name).at("/estimate/work").asText())
        .isEqualTo("scan");
    cluster.ok("merge", "approve", name);
    Outcome blocked = cluster.run("merge", "apply", name);
    assertThat(blocked.exitCode()).isEqualTo(3);
    assertThat(blocked.json().findValues("key").stream().map(key -> key.get("id").asInt()))
        .containsExactlyInAnyOrder(4, 5, 6);

    run(PRODUCTION, "DELETE FROM @ WHERE id > 3");
    cluster.ok("merge", "apply", name);
    assertThatThrownBy(() -> run(PRODUCTION, "UPDATE @ SET n = 5000000000"))
        .hasMessageContaining("integer out of range");
    run(PRODUCTION, "UPDATE @ SET n = 7 WHERE id = 3");
    List<String> rows = List.of("1|1|-1|0.25", "2|2|-2|0.50", "3|7|-3|0.75");
    for (String branch : List.of(name, name + "_older")) {
      cluster.ok("branch", "wait", branch);
      assertThat(cluster.query(branch, "SELECT * FROM " + name + " ORDER BY id")).isEqualTo(rows);
      cluster.ok("branch", "verify", branch);
    }

    cluster.ok("merge", "revert", name);
    assertThat(read("SELECT * FROM @ ORDER BY id")).isEqualTo(rows);
    run(PRODUCTION, "UPDATE @ SET n = 5000000000, m = 40000, price = 100 WHERE n = 7");
    assertThat(read("SELECT id FROM @ WHERE n = 5000000000")).containsExactly("3");
  }

  @Test
  void aFillIsOnlyForValuesThatHaveNoWayBack() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, price int NOT NULL)",
        "INSERT INTO @ SELECT i, i FROM generate_series(1, 5) i");
    merge("ALTER TABLE @ ALTER price TYPE bigint USING price * 100, ALTER price DROP NOT NULL");
    run(
        PRODUCTION,
        "UPDATE @ SET price = 700 WHERE id = 2",
        "UPDATE @ SET price = 250 WHERE id = 3",
        "UPDATE @ SET price = 500000000000 WHERE id = 4",
        "UPDATE @ SET price = NULL WHERE id = 5",
        "INSERT INTO @ VALUES (6, 9900)");

    cluster.ok("merge", "revert", name, "--fill", "price = -id");
    assertThat(read("SELECT price FROM @ ORDER BY id"))
        .containsExactly("1", "7", "-3", "-4", "-5", "99");
  }

  @Test
  void rowsThatFollowEachOtherUnderOneKeyGetTheirOwnRandomDefaults() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, token uuid NOT NULL DEFAULT gen_random_uuid())");
    merge("ALTER TABLE @ DROP token");
    run(PRODUCTION, "INSERT INTO @ VALUES (5)", "UPDATE @ SET id = 6", "INSERT INTO @ VALUES (5)");

    cluster.ok("merge", "revert", name);
    assertThat(read("SELECT token FROM @")).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aWriteThatOnlyComparesEqualIsStillAWrite() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, due int)",
        "INSERT INTO @ VALUES (1, 30), (2, 30), (3, 30)");
    merge(
        "ALTER TABLE @ ALTER due TYPE interval USING due * interval '1 day', ADD grace interval DEFAULT '30 days'");
    run(
        PRODUCTION,
        "UPDATE @ SET due = '1 month' WHERE id = 1",
        "UPDATE @ SET grace = '1 month' WHERE id = 2");

    assertThat(
            cluster.run("merge", "revert", name).json().findValues("key").stream()
                .map(key -> key.get("id").asInt()))
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void newDataIsDiscardedOnlyWhenAskedTo() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, n int)",
        "INSERT INTO @ VALUES (1, 1), (2, 2)");
    merge(
        "ALTER TABLE @ ADD tier int DEFAULT 7",
        "ALTER TABLE @ ADD twice int USING n * 2",
        "CREATE TABLE @_new (id int PRIMARY KEY)");
    run(PRODUCTION, "UPDATE @ SET n = n + 10", "INSERT INTO @ (id, n) VALUES (3, 3)");
    for (List<String> writeAndUndo :
        List.of(
            List.of("UPDATE @ SET tier = 8 WHERE id = 1", "UPDATE @ SET tier = 7"),
            List.of("UPDATE @ SET twice = 0 WHERE id = 2", "UPDATE @ SET twice = 4 WHERE id = 2"),
            List.of("INSERT INTO @_new VALUES (1)", "SELECT 1"))) {
      run(PRODUCTION, writeAndUndo.getFirst());
      Outcome refused = cluster.run("merge", "revert", name);
      assertThat(refused.exitCode()).isEqualTo(3);
      assertThat(refused.json().toString()).contains("--discard-new-data");
      assertThat(refused.json().findValues("key")).hasSize(1);
      run(PRODUCTION, writeAndUndo.getLast());
    }
    run(PRODUCTION, "UPDATE @ SET tier = 9");
    cluster.ok("merge", "revert", name, "--discard-new-data");
    assertThat(read("SELECT * FROM @ ORDER BY id")).containsExactly("1|11", "2|12", "3|3");
  }

  @Test
  void enumsCommentsAndSchemasGoBackToo() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TYPE @_mood AS ENUM ('sad', 'fine')",
        "CREATE TYPE @_size AS ENUM ('small')",
        "CREATE SCHEMA @_old",
        "CREATE TABLE @_old.@_log (id int PRIMARY KEY)",
        "CREATE TABLE @ (id int PRIMARY KEY, mood @_mood, size @_size)",
        "COMMENT ON COLUMN @.size IS 'in stock'",
        "INSERT INTO @ VALUES (1, 'sad', 'small')");
    List<String> schema = schema();
    merge(
        "ALTER TYPE @_mood ADD VALUE 'glad'",
        "ALTER TYPE @_mood RENAME VALUE 'sad' TO 'blue'",
        "ALTER TABLE @ DROP size",
        "DROP TYPE @_size",
        "DROP TABLE @_old.@_log",
        "DROP SCHEMA @_old",
        "COMMENT ON TABLE @ IS 'moods'");
    run(PRODUCTION, "INSERT INTO @ VALUES (2, 'glad'), (3, 'blue')");
    assertThat(cluster.run("merge", "revert", name).json().findValues("key"))
        .hasToString("[{\"id\":2}]");
    run(PRODUCTION, "DELETE FROM @ WHERE id = 2");
    cluster.ok("merge", "revert", name);
    assertThat(read("SELECT * FROM @ ORDER BY id")).containsExactly("1|sad|small", "3|sad|null");
    assertThat(schema()).isEqualTo(schema);
    cluster.ok("branch", "wait", name);
    cluster.ok("branch", "verify", name);
    cluster.ok("branch", "rebase", name);
    assertThat(cluster.query(name, "SELECT * FROM " + name + " WHERE id = 1"))
        .containsExactly("1|sad|small");
  }

  private static List<String> schema() {
    return cluster.ok("schema", PRODUCTION).get("sql").asText().lines().sorted().toList();
  }

  @Test
  void anOpenTransactionIsCarriedOverUnlessItWroteNewData() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, n int, memo text)",
        "INSERT INTO @ VALUES (1, 0, 'a'), (2, 0, 'b')");
    merge("ALTER TABLE @ DROP memo, ADD tier int");
    try (Connection plain = cluster.connect(PRODUCTION);
        Connection adding = cluster.connect(PRODUCTION);
        var first = plain.createStatement();
        var second = adding.createStatement()) {
      first.execute("BEGIN; UPDATE " + name + " SET n = 1 WHERE id = 1");
      second.execute("BEGIN; UPDATE " + name + " SET tier = 1 WHERE id = 2");
      cluster.ok("merge", "revert", name);
      first.execute("COMMIT");
      assertThatThrownBy(() -> second.execute("COMMIT"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
    }
    assertThat(read("SELECT * FROM @ ORDER BY id")).containsExactly("1|1|a", "2|0|b");
  }

  @Test
  void anOpenTransactionGoesOnWritingAfterTheRevertOfNewTypes() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, n int, code smallint)",
        "INSERT INTO @ VALUES (1, 0, 0)");
    merge(
        "ALTER TABLE @ ALTER n TYPE bigint, ALTER code TYPE bigint",
        "ALTER TABLE @ ALTER code TYPE text");
    try (Connection open = cluster.connect(PRODUCTION);
        var statement = open.createStatement()) {
      statement.execute("BEGIN; UPDATE " + name + " SET n = 1, code = '2'");
      cluster.ok("merge", "revert", name);
      statement.execute("INSERT INTO " + name + " VALUES (2, 3, '4'); COMMIT");
    }
    assertThat(read("SELECT * FROM @ ORDER BY id")).containsExactly("1|1|2", "2|3|4");
  }

  @Test
  void theChanceEndsWithAFinishALaterMergeOrItsTime() throws SQLException {
    run(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, a text, b text, c text, d text)",
        "INSERT INTO @ VALUES (1, 'a', 'b', 'c', 'd')");
    merge("ALTER TABLE @ DROP a");
    cluster.ok("merge", "finish", name);
    assertThat(cluster.run("merge", "revert", name).exitCode()).isEqualTo(3);

    run(name, "ALTER TABLE @ DROP b");
    cluster.merge(name);
    String later = name + "_later";
    cluster.ok("branch", "create", later);
    run(later, "ALTER TABLE @ DROP c, ADD b text");
    assertThat(cluster.ok("merge", "request", later).get("warnings").toString())
        .contains("ends the chance to revert the merge of " + name);
    cluster.ok("merge", "approve", later);
    cluster.ok("merge", "apply", later, "--keep", "1s");
    assertThat(cluster.run("merge", "revert", name).exitCode()).isEqualTo(3);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> !cluster.ok("merge", "status", later).hasNonNull("revertible_until"));
    assertThat(cluster.run("merge", "revert", later).exitCode()).isEqualTo(3);
    assertThat(read("SELECT * FROM @")).containsExactly("1|d|null");
    cluster.ok("branch", "wait", later);
    cluster.ok("branch", "verify", later);
  }

  private void merge(String... edits) throws SQLException {
    cluster.ok("branch", "create", name);
    run(name, edits);
    cluster.merge(name);
  }

  private void run(String database, String... statements) throws SQLException {
    cluster.execute(
        database, Stream.of(statements).map(sql -> sql.replace("@", name)).toArray(String[]::new));
  }

  private List<String> read(String sql) throws SQLException {
    return cluster.query(PRODUCTION, sql.replace("@", name));
  }
}
