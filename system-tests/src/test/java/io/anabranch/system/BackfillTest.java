package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.cli.backfill.Backfill;
import io.anabranch.system.edits.Control;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A backfill changes each row exactly once, whatever stops it on the way. */
class BackfillTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 3);

  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          uneven;  (a int, b int, c int, PRIMARY KEY (a, b, c), n int);           greatest(g - 700, 0) / 9, g % 3, g
          texts;   (a char(9), b timestamptz, PRIMARY KEY (a, b), n int);         chr(39) || '?\\{' || g % 7, to_timestamp(g / 7.0)
          scales;  (a numeric, b bytea, PRIMARY KEY (a, b), n int);               round(g % 2, g % 5), convert_to(g::text, 'UTF8')
          single;  (a float8 PRIMARY KEY, n int) WITH (placement = 'single');     g / 7.0
          keyless; (a int, n int);                                                nullif(g % 4, 0)
          """)
  void everyKindOfKeyIsPassedOnce(String table, String definition, String key) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + table + definition,
        "INSERT INTO %s SELECT %s, 0 FROM generate_series(1, 1500) g".formatted(table, key));
    assertThat(changedBy("UPDATE " + table + " SET n = n + 1 -- all")).isEqualTo(1500);
    assertThat(counts(table)).containsExactly("1|1500");
  }

  @Test
  void itFillsFromAnotherTableDeletesAndRunsAgainOnlyWhenTold() throws SQLException {
    create("filled");
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE rates (id int PRIMARY KEY, rate int)",
        "INSERT INTO rates VALUES (0, 10), (1, 20)");
    String fill = "UPDATE filled f SET n = n + r.rate FROM rates r WHERE r.id = f.id % 3 OR false";
    assertThat(changedBy(fill)).isEqualTo(2000);
    assertThat(
            cluster
                .ok("backfill", fill.replace("SET", " set ") + ";")
                .get("already_finished")
                .asBoolean())
        .isTrue();
    assertThat(counts("filled")).containsExactly("0|1000", "10|1000", "20|1000");
    cluster.ok("backfill", fill, "--repeat");
    assertThat(changedBy("DELETE FROM filled WHERE n IN (SELECT rate FROM rates WHERE id = 1)"))
        .isEqualTo(1000);
    assertThat(counts("filled")).containsExactly("0|1000", "40|1000");
    assertThat(cluster.ok("audit").get("entries"))
        .anyMatch(entry -> entry.get("detail").asText().equals(fill));
  }

  @Test
  void itsProgressCarriesOnFromWhatAllShardsHadPassed() throws Exception {
    create("counted");
    ApiClient api = Control.client(cluster);
    String add = "UPDATE counted SET n = n + 1";
    changedBy(add);
    cluster.execute(
        PRODUCTION,
        "UPDATE anabranch.anabranch_backfills SET finished = false WHERE part <= 0 AND statement LIKE 'UPDATE counted%'");
    List<Long> reported = new CopyOnWriteArrayList<>();
    new Backfill(api.planBackfill(add), () -> cluster.connect(PRODUCTION))
        .run(false, reported::add);

    assertThat(reported).isNotEmpty().allMatch(rows -> rows >= 3000);
  }

  @Test
  void aFinishedStatementThatReadsTheClockIsRefusedUntilItIsRepeated() throws SQLException {
    create("aging");
    cluster.execute(PRODUCTION, "CREATE VIEW aging_limit AS SELECT current_date AS day");
    for (String sql :
        List.of(
            "UPDATE aging SET n = n + 1 WHERE now() > '2020-01-01'",
            "UPDATE aging SET n = n + 1 FROM aging_limit WHERE day > '2020-01-01'")) {
      assertThat(changedBy(sql)).isEqualTo(3000);
      Outcome again = cluster.run("backfill", sql);
      assertThat(again.exitCode()).isEqualTo(3);
      assertThat(again.output()).contains("--repeat");
      cluster.ok("backfill", sql, "--repeat");
    }
    assertThat(counts("aging")).containsExactly("4|3000");
  }

  @Test
  void itGivesWayAtALockedRowAndOutlivesItsClientALeaderAndTheGateway() throws Exception {
    create("busy");
    String add = "UPDATE busy SET n = n + 1";
    try (Connection holder = cluster.connect(PRODUCTION);
        Statement statement = holder.createStatement()) {
      statement.execute("BEGIN; SELECT id FROM busy WHERE id = 1500 FOR UPDATE");
      Process first = start(add);
      await()
          .atMost(PATIENCE)
          .until(
              () -> cluster.query(PRODUCTION, "SELECT min(id) FROM busy WHERE n = 0"),
              List.of("1500")::equals);
      cluster.execute(PRODUCTION, "UPDATE busy SET n = n + 10 WHERE id <> 1500");
      first.destroyForcibly().waitFor();
      start(add);
      start(add);
      await()
          .atMost(PATIENCE)
          .until(() ->
              cluster
                      .query(
                          PRODUCTION,
                          "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
                      .size()
                  >= 2);
      cluster.kill(
          cluster.leader(
              PRODUCTION,
              Integer.parseInt(
                  cluster.query(PRODUCTION, "SELECT anabranch_shard_of(1500)").getFirst())));
      cluster.nodes().stream().filter(node -> node.role().equals("gateway")).forEach(cluster::kill);
    }
    cluster.up();
    for (Process process : started.subList(1, 3)) {
      assertThat(process.waitFor(PATIENCE)).isTrue();
      assertThat(process.exitValue()).isZero();
    }
    assertThat(counts("busy")).containsExactly("1|1", "11|2999");
  }

  @Test
  void aSecondCommandDoesNotJudgeTheEndByTheKeysThatItSawAtItsStart() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE shared (id int PRIMARY KEY, n int) WITH (placement = 'single')",
        "INSERT INTO shared SELECT g, 0 FROM generate_series(1, 20) g");
    String add = "UPDATE shared SET n = n + 1";
    String ofThis = " FROM anabranch.anabranch_backfills WHERE statement LIKE 'UPDATE shared%'";
    try (Connection mover = cluster.connect(PRODUCTION);
        Connection timer = cluster.connect(PRODUCTION);
        Statement moves = mover.createStatement();
        Statement times = timer.createStatement()) {
      moves.execute("BEGIN; SELECT 1 FROM shared WHERE id = 20 FOR UPDATE");
      Process first = start(add);
      await().atMost(PATIENCE).until(() -> counts("shared").contains("0|1"));
      times.execute("BEGIN; SELECT 1" + ofThis + " AND part = -1 FOR UPDATE");
      Process second = start(add);
      String waiters =
          "SELECT 1 FROM pg_stat_activity WHERE pg_blocking_pids(pid)::text = '{%d}'"
              .formatted(timer.unwrap(PGConnection.class).getBackendPID());
      await().atMost(PATIENCE).until(() -> !cluster.query(PRODUCTION, waiters).isEmpty());
      moves.execute("UPDATE shared SET id = 0 WHERE id = 20; COMMIT");
      await()
          .atMost(PATIENCE)
          .until(() -> cluster.query(PRODUCTION, "SELECT finished" + ofThis).contains("t"));
      times.execute("ROLLBACK");
      assertThat(List.of(first.waitFor(), second.waitFor())).containsOnly(3);
    }
  }

  @Test
  void itTakesNoIndexForItsConditionInPlaceOfABatchsKeys() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE indexed (id int PRIMARY KEY, status text, n int) WITH (placement = 'single')",
        "CREATE INDEX by_status ON indexed (status)",
        "INSERT INTO indexed SELECT g, 'x', 0 FROM generate_series(1, 9) g");
    String running = "SELECT query FROM pg_stat_activity WHERE query LIKE 'UPDATE indexed%'";
    Process command;
    try (Connection holder = cluster.connect(PRODUCTION);
        Statement holds = holder.createStatement()) {
      holds.execute("BEGIN; SELECT 1 FROM indexed WHERE id = 5 FOR UPDATE");
      command = start("UPDATE indexed SET n = n + 1 WHERE status = 'x'");
      List<String> batch =
          await()
              .atMost(PATIENCE)
              .until(() -> cluster.query(PRODUCTION, running), found -> !found.isEmpty());
      assertThat(cluster.query(PRODUCTION, "EXPLAIN " + batch.getFirst()))
          .isNotEmpty()
          .noneMatch(line -> line.contains("by_status"));
    }
    assertThat(command.waitFor()).isZero();
    assertThat(counts("indexed")).containsExactly("1|9");
  }

  @Test
  void itStopsAtARowThatFailsAndCarriesOnOnceThatIsFixed() throws SQLException {
    create("failing");
    cluster.execute(PRODUCTION, "UPDATE failing SET n = 2147483647 WHERE id = 2000");
    String add = "UPDATE failing SET n = n + 1";
    Outcome stopped = cluster.run("backfill", add);
    assertThat(stopped.exitCode()).isOne();
    assertThat(stopped.output()).contains("out of range");
    cluster.execute(PRODUCTION, "UPDATE failing SET n = 0 WHERE id = 2000");
    assertThat(changedBy(add)).isEqualTo(3000);
    assertThat(counts("failing")).containsExactly("1|3000");
  }

  @ParameterizedTest
  @CsvSource({
    "widened, int, bigint, 0",
    "narrowed, bigint, int, 0",
    "renumbered, int, int USING id + 100, 3",
    "rounded, numeric, numeric USING id::int, 3"
  })
  void itOutlivesAMergeUnlessThatMovesItsRows(String table, String old, String type, int exitCode)
      throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + table + " (k int, id " + old + ", n int, PRIMARY KEY (k, id))",
        "INSERT INTO " + table + " SELECT 1, g - 0.25, 0 FROM generate_series(1, 200) g");
    assertEndAfterMerge(
        table,
        "k = 1 AND ceil(id) = 150",
        "ALTER TABLE " + table + " ALTER id TYPE " + type,
        exitCode);
  }

  /** Merges while a backfill waits at the 150th of 200 rows. */
  private void assertEndAfterMerge(
      String table, String row, String ddl, int exitCode, String... options) throws Exception {
    cluster.ok("branch", "create", table);
    cluster.execute(table, ddl);
    cluster.ok(
        ObjectArrays.concat(new String[] {"merge", "request", table}, options, String.class));
    cluster.ok("merge", "approve", table);
    Process backfill;
    try (Connection holder = cluster.connect(PRODUCTION);
        Statement statement = holder.createStatement()) {
      statement.execute("BEGIN; SELECT n FROM " + table + " WHERE " + row + " FOR UPDATE");
      backfill = start("UPDATE " + table + " SET n = n + 1");
      await().atMost(PATIENCE).until(() -> counts(table).contains("1|149"));
      cluster.ok("merge", "apply", table);
    }
    assertThat(backfill.waitFor(PATIENCE)).isTrue();
    assertThat(counts(table))
        .isEqualTo(exitCode == 0 ? List.of("1|200") : List.of("0|51", "1|149"));
    assertThat(backfill.exitValue()).isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          unkeyed; (k int, id int, n int)
          derived; (k int, id int, n int, twice int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (k, twice))
          """)
  void itKeepsItsPlaceWhenAMergeRewritesOtherColumns(String table, String definition)
      throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + table + definition,
        "INSERT INTO " + table + " SELECT 1, g, 0 FROM generate_series(1, 200) g");
    String add = "UPDATE " + table + " SET n = n + 1 + id / 200 * 2147483647";
    assertThat(cluster.run("backfill", add).exitCode()).isOne();
    cluster.ok("branch", "create", table);
    cluster.execute(table, "ALTER TABLE " + table + " ALTER n TYPE numeric");
    cluster.ok("merge", "request", table);
    cluster.ok("merge", "approve", table);
    cluster.ok("merge", "apply", table);

    assertThat(changedBy(add)).isEqualTo(200);
    assertThat(counts(table)).containsExactly("1|199", "2147483648|1");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      textBlock =
          """
          column_name, ALTER TABLE column_name RENAME k TO kind,              0
          type_name,   ALTER TYPE type_name_kind RENAME TO sort,              0
          label,       ALTER TYPE label_kind RENAME VALUE 'old' TO 'renamed', 3
          """)
  void itPlansAgainWhenAMergeTakesANameThatItsRangesUse(String table, String ddl, int exitCode)
      throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TYPE " + table + "_kind AS ENUM ('old')",
        "CREATE TABLE %1$s (k %1$s_kind, id int, n int, PRIMARY KEY (k, id))".formatted(table),
        "INSERT INTO " + table + " SELECT 'old', g, 0 FROM generate_series(1, 200) g");
    assertEndAfterMerge(table, "k = 'old' AND id = 150", ddl, exitCode, "--allow-breaking");
  }

  @ParameterizedTest
  @CsvSource({"halfway, 2000, 1", "complete, 0, 0"})
  void itsPlaceDoesNotCountForAColumnThatIsAddedAgain(String table, int failing, int exitCode)
      throws SQLException {
    create(table);
    String add = "ALTER TABLE " + table + " ADD f int";
    String fill = "UPDATE %s SET f = 0 / (id - %d)".formatted(table, failing);
    cluster.ok("branch", "create", table);
    cluster.execute(table, add);
    cluster.merge(table);
    assertThat(cluster.run("backfill", fill).exitCode()).isEqualTo(exitCode);
    cluster.ok("merge", "revert", table, "--discard-new-data");
    cluster.ok("branch", "rebase", table);
    cluster.execute(table, add);
    cluster.merge(table);
    cluster.execute(PRODUCTION, "DELETE FROM " + table + " WHERE id = 2000");

    Outcome refused = cluster.run("backfill", fill);
    assertThat(refused.exitCode()).isEqualTo(3);
    Matcher advice = Pattern.compile("DELETE FROM .*'").matcher(refused.output());
    assertThat(advice.find()).isTrue();
    cluster.execute(PRODUCTION, advice.group());
    assertThat(changedBy(fill)).isEqualTo(2999);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ahead;   single;  id = 2000 WHERE id = 1
          behind;  single;  id = 0 WHERE id = 1000
          abroad;  sharded; id = (SELECT min(g) FROM generate_series(2000, 2100) g WHERE anabranch_shard_of(g) <> anabranch_shard_of(1)) WHERE id = 1
          """)
  void aRowWithANewKeyIsChangedNeitherTwiceNorNever(String table, String placement, String move)
      throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE %s (id int PRIMARY KEY, n int, m int) WITH (placement = '%s')"
            .formatted(table, placement),
        "INSERT INTO " + table + " SELECT g, 0 FROM generate_series(1, 1000) g");
    String add = "UPDATE " + table + " SET n = n + 1";
    try (Connection holder = cluster.connect(PRODUCTION);
        Statement statement = holder.createStatement()) {
      statement.execute("BEGIN; SELECT n FROM " + table + " WHERE id = 500 FOR UPDATE");
      start(add);
      start("UPDATE " + table + " SET m = 7 WHERE m IS NULL");
      await()
          .atMost(PATIENCE)
          .until(
              () -> cluster.query(PRODUCTION, "SELECT n, m FROM " + table + " WHERE id = 1"),
              List.of("1|7")::equals);
      statement.execute("UPDATE " + table + " SET " + move + "; COMMIT");
    }
    for (Process process : started) {
      assertThat(process.waitFor(PATIENCE)).isTrue();
    }
    assertThat(started).extracting(Process::exitValue).containsExactly(3, 0);
    assertThat(cluster.run("backfill", add).exitCode()).isEqualTo(3);
    assertThat(cluster.query(PRODUCTION, "SELECT max(n), count(m) FROM " + table))
        .containsExactly("1|1000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          unit_set  | ALTER TABLE unit_set ALTER n TYPE bigint USING n * 100
          unit_read | ALTER TABLE unit_read ALTER a TYPE int USING a * 100
          crossed   | ALTER TABLE crossed RENAME a TO c; ALTER TABLE crossed RENAME b TO a
          """)
  void itDoesNotGoOnAfterAMergeChangesWhatItsNamesMean(String table, String ddl)
      throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + table + " (id int PRIMARY KEY, n int, a int, b int)",
        "INSERT INTO " + table + " SELECT g, 0, sign(400 - g), 1 FROM generate_series(1, 400) g");
    String add = "UPDATE " + table + " SET n = 5 / a";
    assertThat(cluster.run("backfill", add).exitCode()).isOne();
    cluster.ok("branch", "create", table);
    cluster.execute(table, ddl);
    cluster.merge(table);
    cluster.execute(PRODUCTION, "DELETE FROM " + table + " WHERE id = 400");
    List<String> before = counts(table);

    assertThat(cluster.run("backfill", add).exitCode()).isEqualTo(3);
    assertThat(counts(table)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"dumped_finished, true, 0", "dumped_halfway, false, 3"})
  void itHeedsProgressThatAClusterWithOtherShardsWrote(String table, boolean finished, int exit)
      throws SQLException {
    create(table);
    String add = "UPDATE " + table + " SET n = n + 1";
    changedBy(add);
    String rows = " WHERE statement LIKE '" + add + "%'";
    cluster.execute(
        PRODUCTION,
        "DELETE FROM anabranch.anabranch_backfills" + rows + " AND part <> 0",
        "UPDATE anabranch.anabranch_backfills SET slot = 99, finished = " + finished + rows);

    assertThat(cluster.run("backfill", add).exitCode()).isEqualTo(exit);
    assertThat(counts(table)).containsExactly("1|3000");
  }

  @Test
  void itCarriesOnPartsThatTheEarlierReleaseStartedAgain() throws SQLException {
    create("restarted");
    String add = "UPDATE restarted SET n = n + 1";
    changedBy(add);
    cluster.execute(
        PRODUCTION,
        "UPDATE anabranch.anabranch_backfills SET finished = false WHERE part >= 0 AND statement LIKE 'UPDATE restarted%'");
    changedBy(add);

    assertThat(counts("restarted")).containsExactly("2|3000");
  }

  @Test
  void itRefusesToReadInOtherRowsWhatItWrites() throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = 'single'",
        "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE SET NULL, n int, m int)",
        "CREATE TABLE leaves (id int PRIMARY KEY, tree int REFERENCES tree ON DELETE CASCADE)",
        "CREATE VIEW lowest AS SELECT min(n) AS low FROM tree");
    ApiClient api = Control.client(cluster);
    for (String sql :
        List.of(
            "DELETE FROM tree WHERE n = (SELECT min(n) FROM tree)",
            "DELETE FROM tree WHERE up IS NULL",
            "DELETE FROM tree WHERE n < (SELECT count(*) FROM leaves)",
            "UPDATE tree SET n = n - low FROM lowest",
            "UPDATE tree t SET n = u.n + 1 FROM tree u WHERE u.id = t.up")) {
      assertThatThrownBy(() -> api.planBackfill(sql), sql)
          .hasMessageContaining("would see the earlier ones");
    }
    assertThat(
            api.planBackfill("UPDATE tree t SET n = t.n + u.m FROM tree u WHERE u.id = t.up")
                .parts())
        .hasSize(1);
  }

  @Test
  void itRefusesWhatItCouldNotRunOnceForEachRowAndThoseWhoMayNotWrite() throws Exception {
    create("kept");
    ApiClient api = Control.client(cluster);
    for (String sql :
        List.of(
            "",
            "UPDATE",
            "SELECT 1",
            "INSERT INTO kept VALUES (0)",
            "DELETE FROM kept; DELETE FROM kept",
            "DELETE FROM kept RETURNING id",
            "DELETE FROM missing",
            "UPDATE kept SET id = id + 5000")) {
      assertThatThrownBy(() -> api.planBackfill(sql), sql)
          .isInstanceOfSatisfying(
              ApiException.class,
              e -> assertThat(e.problem().kind()).isEqualTo(Problem.Kind.BAD_REQUEST));
    }
    Map<String, String> developer = new HashMap<>(cluster.environment());
    developer.put(
        "ANABRANCH_TOKEN",
        cluster.ok("user", "add", "dev", "--role", "developer").get("token").asText());
    assertThat(CommandLine.run(developer, List.of("backfill", "DELETE FROM kept")).errors())
        .contains("lacks the role");
    assertThat(counts("kept")).containsExactly("0|3000");
  }

  private Process start(String sql) throws IOException {
    started.add(
        CommandLine.prepare(cluster.environment(), List.of("backfill", sql))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(new File("target/backfill.log")))
            .start());
    return started.getLast();
  }

  private static void create(String table) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE " + table + " (id int PRIMARY KEY, n int)",
        "INSERT INTO " + table + " SELECT g, 0 FROM generate_series(1, 3000) g");
  }

  private static long changedBy(String sql) {
    return cluster.ok("backfill", sql).get("rows_changed").asLong();
  }

  private static List<String> counts(String table) throws SQLException {
    return cluster.query(PRODUCTION, "SELECT n, count(*) FROM " + table + " GROUP BY n ORDER BY n");
  }
}
