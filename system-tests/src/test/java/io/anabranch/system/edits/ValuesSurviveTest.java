package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The ways in which online schema changes are known to damage values, and what branches see of each
 * other's merges.
 */
class ValuesSurviveTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  /** The name of the test's table, and of its branch. */
  private final String name = "v" + NAMES.incrementAndGet();

  private final String other = name + "_other";

  @Test
  void copiedAndReplayedRowsKeepTimesTextAndLargeValues() throws SQLException {
    String insert =
        "INSERT INTO @ VALUES (%d, 0, '2026-07-01 12:00+02', 'żółć 😀', repeat('ab', 500000))";
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, n int, at timestamptz, words text, large text)",
        insert.formatted(1));
    run(
        name,
        "SET TIME ZONE 'Asia/Tokyo'",
        "ALTER TABLE @ ALTER n TYPE numeric, ALTER WORDS TYPE varchar(99)",
        "ALTER TABLE @ RENAME large TO big");
    build(name);
    run(PRODUCTION, "SET TIME ZONE 'America/Lima'", insert.formatted(2), "UPDATE @ SET n = 5");
    String read = "SELECT n, at AT TIME ZONE 'UTC', words, big = repeat('ab', 500000) FROM @";
    assertThat(read(name, read)).hasSize(2).containsOnly("5|2026-07-01 10:00:00|żółć 😀|t");
    cluster.ok("merge", "swap", name);
    assertThat(read(PRODUCTION, read)).hasSize(2).containsOnly("5|2026-07-01 10:00:00|żółć 😀|t");
  }

  @Test
  void convertsTimesInTheZoneOfTheSessionThatAsked() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, at timestamp)",
        "INSERT INTO @ VALUES (1, '2026-07-01 12:00')");
    run(name, "SET TIME ZONE 'Asia/Tokyo'", "ALTER TABLE @ ALTER at TYPE timestamptz");
    run(PRODUCTION, "INSERT INTO @ VALUES (2, '2026-07-01 12:00')");
    cluster.merge(name);
    assertThat(read(PRODUCTION, "SELECT at AT TIME ZONE 'UTC' FROM @"))
        .hasSize(2)
        .containsOnly("2026-07-01 03:00:00");
  }

  @Test
  void aCounterGoesOnWhenProductionGetsTheSameTable() throws SQLException {
    String create = "CREATE TABLE @_new (k int, id serial, PRIMARY KEY (k, id))";
    begin("CREATE TABLE @ (id int PRIMARY KEY)");
    run(name, create, "INSERT INTO @_new VALUES (1)");
    run(PRODUCTION, create);
    cluster.ok("branch", "rebase", name);
    run(name, "INSERT INTO @_new VALUES (2)");
    assertThat(read(name, "SELECT id FROM @_new")).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aMergeReadsWhatProductionWroteAfterTheEditsThatBothSidesMade() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, total int, net int, tax int GENERATED ALWAYS AS (net / 5) STORED, code varchar(3), rate numeric(6,2) DEFAULT 0.125)",
        "INSERT INTO @ (id, total, net) VALUES (1, 100, 100)");
    cluster.ok("branch", "create", other);
    String fee = "ALTER TABLE @ ADD fee int DEFAULT 0";
    String stored = "ALTER TABLE @ ALTER tax DROP EXPRESSION";
    run(other, fee, stored, "ALTER TABLE @ ALTER code TYPE varchar(10)");
    run(
        name,
        fee,
        "ALTER TABLE @ ALTER total TYPE int USING total + fee",
        "ALTER TABLE @ ALTER net TYPE bigint, ALTER rate TYPE numeric(8,4)",
        stored,
        "ALTER TABLE @ ADD short text USING code::varchar(3)");
    cluster.merge(other);
    run(PRODUCTION, "UPDATE @ SET fee = 7, tax = 0, code = 'abcdefg'");
    String read = "SELECT total, tax, short, rate FROM @";
    cluster.ok("branch", "rebase", name);
    cluster.ok("branch", "wait", name);
    assertThat(read(name, read)).containsExactly("107|0|abc|0.1300");
    cluster.merge(name);
    assertThat(read(PRODUCTION, read)).containsExactly("107|0|abc|0.1300");
    assertThat(read(PRODUCTION, "INSERT INTO @ (id) VALUES (2) RETURNING rate"))
        .containsExactly("0.1250");
  }

  @Test
  void anOlderBranchHoldsAtAConversionThatConfusesTwoInstants() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, n int, at timestamptz)",
        "INSERT INTO @ VALUES (1, 0, '2024-11-03 05:30+00')");
    run(name, "CREATE INDEX ON @ (n)");
    cluster.ok("branch", "create", other);
    run(other, "SET TIME ZONE 'America/New_York'", "ALTER TABLE @ ALTER at TYPE timestamp");
    assertThat(cluster.ok("diff", other).get("warnings").toString()).contains("destroyed");
    cluster.merge(other);
    run(PRODUCTION, "UPDATE @ SET n = 1");
    assertThat(cluster.run("branch", "wait", name).exitCode()).isEqualTo(3);
    assertThat(cluster.query(name, "SELECT at AT TIME ZONE 'UTC' FROM " + name))
        .containsExactly("2024-11-03 05:30:00");
  }

  @Test
  void aCounterNeverGoesBack() throws SQLException {
    begin(
        "CREATE TABLE @ (id serial PRIMARY KEY, v int)",
        "INSERT INTO @ (v) VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)");
    long last =
        Long.parseLong(read(PRODUCTION, "DELETE FROM @ WHERE v = 9 RETURNING id").getFirst());
    run(
        name,
        "ALTER TABLE @ ALTER id TYPE bigint, ALTER v TYPE text",
        "INSERT INTO @ (v) VALUES ('own')");
    cluster.merge(name);
    assertThat(
            Long.parseLong(
                read(PRODUCTION, "INSERT INTO @ (v) VALUES ('new') RETURNING id").getFirst()))
        .isGreaterThan(last);
    assertThat(read(name, "SELECT v FROM @")).hasSize(10).contains("own", "new");
  }

  @Test
  void randomAndTimedDefaultsMergeAsTheBranchShowedThem() throws SQLException {
    begin("CREATE TABLE @ (id int PRIMARY KEY, v int)", "INSERT INTO @ VALUES (1, 1), (2, 2)");
    run(
        name,
        "ALTER TABLE @ ADD token uuid NOT NULL DEFAULT gen_random_uuid(), ADD at timestamptz DEFAULT now()");
    List<String> shown = read(name, "SELECT id, token, at FROM @");
    run(PRODUCTION, "UPDATE @ SET v = 0");
    cluster.merge(name);
    assertThat(read(PRODUCTION, "SELECT id, token, at FROM @")).isEqualTo(shown);
  }

  @Test
  void aRandomFillDiffersInRowsThatShareAKeyWhichBothSidesGaveUp() throws SQLException {
    String rekey = "ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, code)";
    begin(
        "CREATE TABLE @ (id int, k int, code int NOT NULL, PRIMARY KEY (id, k))",
        "INSERT INTO @ VALUES (1, 1, 10)");
    run(name, "ALTER TABLE @ ADD u uuid DEFAULT gen_random_uuid()", rekey);
    cluster.ok("branch", "create", other);
    run(other, rekey);
    cluster.merge(other);
    run(PRODUCTION, "INSERT INTO @ VALUES (1, 1, 20)");

    cluster.merge(name);
    assertThat(read(PRODUCTION, "SELECT count(*), count(DISTINCT u) FROM @"))
        .containsExactly("2|2");
  }

  @Test
  void aBackfillFollowsProductionUntilTheSwap() throws SQLException {
    begin("CREATE TABLE @ (id int PRIMARY KEY, v int)", "INSERT INTO @ VALUES (1, 1)");
    run(name, "ALTER TABLE @ ADD twice int NOT NULL DEFAULT -1 USING v * 2");
    // What a write of v alone does before the swap and after it is the point.
    cluster.ok("merge", "request", name, "--allow-breaking");
    build(name);
    run(PRODUCTION, "UPDATE @ SET v = 4");
    cluster.ok("merge", "swap", name);
    run(PRODUCTION, "UPDATE @ SET v = 5", "INSERT INTO @ VALUES (2, 2)");
    assertThat(read(PRODUCTION, "TABLE @")).containsExactly("1|5|8", "2|2|-1");
    assertThat(read(name, "TABLE @")).containsExactly("1|5|8", "2|2|-1");
  }

  @Test
  void aColumnMergedDuringAnotherBuildIsNotLost() throws SQLException {
    begin("CREATE TABLE @ (id int PRIMARY KEY, v int)", "INSERT INTO @ VALUES (1, 1)");
    run(name, "ALTER TABLE @ ALTER v TYPE text");
    build(name);
    cluster.ok("branch", "create", other);
    run(other, "ALTER TABLE @ ADD z int USING id + 8");
    approve(other);
    cluster.ok("merge", "apply", other, "--no-wait");
    cluster.ok("merge", "swap", name);
    cluster.ok("merge", "wait", other);
    assertThat(read(PRODUCTION, "SELECT v || '!', z FROM @")).containsExactly("1!|9");
  }

  @Test
  void aBranchKeepsItsSchemaAndRowsThroughAnotherMergeAndARebase() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, v int, gone text NOT NULL DEFAULT 'default')",
        "INSERT INTO @ VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c')");
    run(
        name,
        "ALTER TABLE @ ADD mine int USING v + 10",
        "CREATE INDEX ON @ (v)",
        "UPDATE @ SET v = 20 WHERE id = 2",
        "DELETE FROM @ WHERE id = 3",
        "INSERT INTO @ VALUES (9, 9, 'own', 9)");
    mergeOther(
        "ALTER TABLE @ ALTER id TYPE bigint, ALTER v TYPE bigint, DROP gone, ADD theirs int DEFAULT 7",
        "ALTER TABLE @ RENAME v TO w");
    run(
        PRODUCTION,
        "INSERT INTO @ VALUES (4, 4, 0), (5, 5000000000, 0)",
        "UPDATE @ SET w = w + 100 WHERE id < 4");
    assertThat(read(name, "TABLE @"))
        .containsExactly("1|101|default|111", "2|20|b|12", "4|4|default|14", "9|9|own|9");
    assertThat(cluster.ok("branch", "misfits", name).get("misfits")).hasSize(1);
    cluster.ok("branch", "verify", name);
    run(PRODUCTION, "DELETE FROM @ WHERE id = 5");
    cluster.ok("branch", "wait", name);
    cluster.ok("branch", "rebase", name);
    assertThat(read(name, "TABLE @"))
        .containsExactly("1|101|7|111", "2|20|7|12", "4|4|0|14", "9|9|7|9");
    assertThat(read(name, "SELECT id FROM @ WHERE w = 20")).containsExactly("2");
    cluster.merge(name);
    assertThat(read(PRODUCTION, "TABLE @"))
        .containsExactly("1|101|7|111", "2|102|7|112", "3|103|7|113", "4|4|0|14");
  }

  @Test
  void aBranchHoldsWhenAnotherMergeRewritesValues() throws SQLException {
    begin("CREATE TABLE @ (id int PRIMARY KEY, v int)", "INSERT INTO @ VALUES (1, 1)");
    run(name, "ALTER TABLE @ ADD mine int", "INSERT INTO @ VALUES (9, 9, 9)");
    mergeOther("ALTER TABLE @ ALTER v TYPE bigint USING v * 100");
    run(PRODUCTION, "INSERT INTO @ VALUES (2, 200)");
    assertThat(cluster.run("branch", "wait", name).exitCode()).isEqualTo(3);
    assertThat(cluster.ok("branch", "status", name).get("state").asText())
        .isEqualTo("needs_rebase");
    assertThat(cluster.query(name, "TABLE " + name)).containsExactlyInAnyOrder("1|1|null", "9|9|9");
    cluster.ok("branch", "rebase", name);
    assertThat(read(name, "TABLE @")).containsExactly("1|100|null", "2|200|null", "9|900|9");
  }

  @Test
  void aBystanderIsRebasedByAnotherMergesRewriteAndKeepsItsOwnWork() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, v int); CREATE TABLE @_own (id int PRIMARY KEY)",
        "INSERT INTO @ SELECT i, i FROM generate_series(1, 4) i");
    run(name, "ALTER TABLE @_own ADD mine int", "INSERT INTO @_own VALUES (9, 9)");
    mergeOther("ALTER TABLE @ ALTER v TYPE bigint USING v * 100");
    run(PRODUCTION, "INSERT INTO @ VALUES (5, 500)", "INSERT INTO @_own VALUES (1)");

    assertThat(read(name, "SELECT v FROM @")).containsExactly("100", "200", "300", "400", "500");
    assertThat(read(name, "TABLE @_own")).containsExactly("1|null", "9|9");
    JsonNode status = cluster.ok("branch", "status", name);
    assertThat(status.get("state").asText()).isEqualTo("live");
    assertThat(status.at("/rebased/tables/0").asText()).isEqualTo(name);
    cluster.merge(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM @", "UPDATE @_own SET gone = 2", "pause"})
  void aBystanderHoldsIfARebaseWouldTakeSomethingFromIt(String work) throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, v int); CREATE TABLE @_own (id int PRIMARY KEY, gone int)",
        "INSERT INTO @ VALUES (1, 1); INSERT INTO @_own VALUES (1, 1)");
    if (work.equals("pause")) {
      cluster.ok("branch", "pause", name);
    } else {
      run(name, work);
    }
    mergeOther("ALTER TABLE @ ALTER v TYPE bigint USING v * 100; ALTER TABLE @_own DROP gone");
    cluster.ok("branch", "resume", name);

    assertThat(cluster.run("branch", "wait", name).exitCode()).isEqualTo(3);
    assertThat(cluster.query(name, "SELECT count(gone) FROM " + name + "_own"))
        .containsExactly("1");
  }

  @Test
  void ownRowsOutliveAnotherMergesNewKey() throws SQLException {
    begin(
        "CREATE TABLE @ (k int, id int, v int, PRIMARY KEY (k, id))",
        "INSERT INTO @ VALUES (1, 1, 1), (1, 2, 2), (1, 3, 3)");
    run(name, "UPDATE @ SET v = 20 WHERE id = 2", "DELETE FROM @ WHERE id = 3");
    mergeOther("ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, k)");
    run(PRODUCTION, "UPDATE @ SET v = v + 100");
    assertThat(read(name, "TABLE @")).containsExactly("1|1|101", "1|2|20");
    assertThat(cluster.run("branch", "rebase", name).exitCode()).isEqualTo(3);
    assertThat(read(name, "TABLE @")).containsExactly("1|1|101", "1|2|20");
    cluster.ok("branch", "reset", name, "--table", name);
    cluster.ok("branch", "rebase", name);
    assertThat(read(name, "TABLE @")).containsExactly("1|1|101", "1|2|102", "1|3|103");
  }

  @Test
  void ownRowsMoveToProductionsTableWhenBothCreatedIt() throws SQLException {
    String create = "CREATE TABLE @ (id int PRIMARY KEY, v int)";
    begin();
    run(name, create, "INSERT INTO @ VALUES (1, 1), (9, 9)");
    run(PRODUCTION, create, "INSERT INTO @ VALUES (1, 100), (2, 200)");
    cluster.ok("branch", "rebase", name);
    assertThat(read(name, "TABLE @")).containsExactly("1|1", "2|200", "9|9");
  }

  @Test
  void aConflictAppliesNothing() throws SQLException {
    begin(
        "CREATE TABLE @ (id int PRIMARY KEY, v int)",
        "CREATE TABLE @_second (id int PRIMARY KEY)",
        "INSERT INTO @ VALUES (1, 1)",
        "INSERT INTO @_second VALUES (1)");
    run(name, "ALTER TABLE @_second ADD fine int", "CREATE INDEX ON @ (v)");
    approve(name);
    mergeOther("ALTER TABLE @ DROP v");
    assertThat(cluster.run("diff", name).json().get("conflicts"))
        .singleElement()
        .asString()
        .contains("which production dropped");
    assertThat(cluster.run("merge", "apply", name).exitCode()).isEqualTo(3);
    assertThat(read(PRODUCTION, "TABLE @_second")).containsExactly("1");
  }

  private void begin(String... statements) throws SQLException {
    run(PRODUCTION, statements);
    cluster.ok("branch", "create", name);
  }

  private void approve(String branch) {
    cluster.ok("merge", "request", branch);
    cluster.ok("merge", "approve", branch);
  }

  private void build(String branch) {
    approve(branch);
    cluster.ok("merge", "apply", branch, "--postpone-swap");
  }

  private void mergeOther(String... edits) throws SQLException {
    cluster.ok("branch", "create", other);
    run(other, edits);
    cluster.merge(other);
  }

  private void run(String database, String... statements) throws SQLException {
    cluster.execute(
        database, Stream.of(statements).map(sql -> sql.replace("@", name)).toArray(String[]::new));
  }

  private List<String> read(String database, String sql) throws SQLException {
    if (!database.equals(PRODUCTION)) {
      cluster.ok("branch", "wait", database);
    }
    return cluster.query(database, sql.replace("@", name)).stream().sorted().toList();
  }
}
