package io.anabranch.system.clients;

import static io.anabranch.system.clients.Sql.assertFails;
import static io.anabranch.system.clients.Sql.execute;
import static io.anabranch.system.clients.Sql.query;
import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins beside other sessions, merges and failovers, and at the limits of a small gateway. */
class JoinsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  private interface Work {
    void run(Connection connection) throws SQLException;
  }

  @BeforeAll
  static void createTables() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE big (id int PRIMARY KEY, filler text)",
        "INSERT INTO big SELECT g, g || repeat('x', 1000) FROM generate_series(1, 30000) g",
        "CREATE TABLE heads (k int, id int, PRIMARY KEY (k, id))",
        "CREATE TABLE lines (k int, id int, n int, PRIMARY KEY (k, id, n))",
        "INSERT INTO heads VALUES (1, 1), (2, 1)",
        "INSERT INTO lines SELECT k, id, n FROM heads, generate_series(1, 3) n");
  }

  @ParameterizedTest
  @ValueSource(strings = {PRODUCTION, "linked"})
  void aJoinWithinOneKeyIsOneRequestUntilItIsLarge(String database) throws Exception {
    if (!database.equals(PRODUCTION)) {
      cluster.ok("branch", "create", database);
    }
    try (Connection connection = cluster.connect(database)) {
      for (String join :
          List.of(
              "SELECT sum(n) FROM heads JOIN lines USING (k, id) WHERE k = 1",
              "SELECT sum((SELECT sum(n) FROM lines l WHERE (l.k, l.id) = (h.k, h.id))) FROM heads h WHERE k = 1")) {
        execute(
            connection,
            "BEGIN",
            "INSERT INTO heads VALUES (1, 2)",
            "UPDATE lines SET id = 2, n = 30 WHERE k = 1 AND n = 3",
            "DELETE FROM lines WHERE k = 1 AND n = 1");
        assertThat(query(connection, join)).containsExactly("32");
        // A shard that is short of processors may decline.
        await()
            .untilAsserted(() ->
                assertThat(query(connection, "EXPLAIN ANALYZE " + join))
                    .endsWith("All reads went in one request"));

        execute(
            connection,
            "INSERT INTO lines SELECT 1, 1, g FROM generate_series(-2500, 0) g UNION ALL SELECT 1, 2, -g FROM generate_series(1, 2500) g");
        assertThat(query(connection, join)).containsExactly(String.valueOf(32 - 2500 * 2501));
        assertThat(query(connection, "EXPLAIN ANALYZE " + join))
            .endsWith("The reads went one by one");
        execute(connection, "ROLLBACK");
      }
      assertThat(
              query(
                  connection,
                  "SELECT CASE WHEN id > 1 THEN (SELECT sum(n / (h.id - 1)) FROM lines WHERE k = h.k) ELSE 7 END FROM heads h WHERE k = 1"))
          .containsExactly("7");
    }
  }

  /** The keys take 400 MB, which is more than any statement may hold. */
  @Test
  void groupsThatOutgrowMemoryKeepTheirRowsInOrder() throws SQLException {
    assertThat(
            cluster.query(
                PRODUCTION,
"""
SELECT count(*), bool_and(members = ARRAY[low, low + 20000, low + 40000] AND late = low + 40000)
FROM (SELECT min(g) AS low, array_agg(g) AS members, sum(g) FILTER (WHERE g >= 40000) AS late
      FROM generate_series(0, 59999) g GROUP BY g % 20000 || repeat('x', 10000)) s
"""))
        .containsExactly("20000|t");
  }

  @Test
  void joinedUpdatesLoseNoChangeAndTestTheNewestRow() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE stock (id int PRIMARY KEY, units int)",
        "INSERT INTO stock SELECT g, 100 FROM generate_series(1, 3) g");
    var taken = new AtomicInteger();
    together(connection -> {
      for (int i = 0; i < 30; i++) {
        taken.addAndGet(
            query(
                    connection,
                    "UPDATE stock SET units = units - 1 FROM lines WHERE k = 1 AND stock.id = n AND units > 0 RETURNING n")
                .size());
      }
    });
    assertThat(taken).hasValue(300);
    assertThat(cluster.query(PRODUCTION, "SELECT units FROM stock")).containsExactly("0", "0", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM jobs WHERE state = 1",
        "SELECT j.id FROM jobs j JOIN heads h ON h.id = j.state AND h.k = 1",
        "SELECT id FROM jobs WHERE state IN (SELECT id FROM heads)"
      })
  void eachJobIsTakenOnce(String ready) throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE IF NOT EXISTS jobs (id int PRIMARY KEY, state int)",
        "DELETE FROM jobs",
        "INSERT INTO jobs SELECT g, 1 FROM generate_series(1, 60) g");
    String take =
        "UPDATE jobs SET state = state + 1 WHERE id IN (%s ORDER BY 1 LIMIT 2 FOR UPDATE OF %s SKIP LOCKED) RETURNING id"
            .formatted(ready, ready.contains("JOIN") ? "j" : "jobs");
    together(connection -> {
      List<String> taken;
      do {
        taken = query(connection, take);
        assertThat(taken).hasSizeLessThan(3);
      } while (!taken.isEmpty());
    });
    assertThat(cluster.query(PRODUCTION, "SELECT DISTINCT state FROM jobs")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM big a, big b, big c",
        "SELECT * FROM big a, big b ORDER BY a.filler || b.filler",
        "SELECT count(*) OVER () FROM big a, big b",
        "SELECT * FROM big a WHERE NOT EXISTS (SELECT FROM big b WHERE b.filler > a.filler || 'x' AND b.id + a.id < 0) ORDER BY -id",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r"
      })
  void anEndlessQueryHeedsItsTimeout(String sql) throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      execute(connection, "SET statement_timeout = '1s'");
      assertFails("57014", "timeout", () -> query(connection, sql));
      execute(connection, "RESET statement_timeout");
      assertThat(query(connection, "SELECT count(*) FROM heads")).containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT array_agg(a.filler || b.filler) FROM big a, big b GROUP BY b.id % 2",
        "SELECT count(t) FROM (SELECT repeat('x', 12000000 + g) AS t FROM generate_series(1, 100) g ORDER BY 1) s",
        "SELECT jsonb_agg(a.filler || b.id) FROM big a, big b",
        "WITH RECURSIVE r (n, t) AS (SELECT 1, '' UNION SELECT n + 1, repeat('x', 9000) FROM r) SELECT count(*) FROM r"
      })
  void whatCannotSpillIsRefusedAndFreesItsMemory(String sql) throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      assertFails("53200", "out of memory", () -> query(connection, sql));
      assertThat(query(connection, "SELECT count(*) FROM big a JOIN big b USING (id) GROUP BY id"))
          .hasSize(30_000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'a' IN (SELECT t FROM %s)",
        "'a' = (SELECT t FROM %s LIMIT 1)",
        "0 = (SELECT min(length(t)) FROM %s)"
      })
  void theLongValuesThatManySubqueriesKeepAreCounted(String condition) {
    String rows = "(SELECT repeat('x', 4000000 + g) AS t FROM generate_series(1, 5) g) s";
    String sql = "SELECT " + String.join(", ", Collections.nCopies(150, condition.formatted(rows)));
    assertFails("53200", "out of memory", () -> cluster.query(PRODUCTION, sql));
  }

  /** As objects, the elements of either row would take 750 MB. */
  @Test
  void manyLongArraysInOneRowEndNoNode() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE letters (id int PRIMARY KEY, a text[])",
        "INSERT INTO letters VALUES (1, string_to_array(repeat('x', 50000), NULL))");
    List<String> slices = IntStream.rangeClosed(1, 300).mapToObj("a[%d:]"::formatted).toList();
    String all = String.join(", ", slices);
    assertThat(cluster.query(PRODUCTION, "SELECT " + all + " FROM letters").size()).isOne();
    for (String sql :
        List.of(
            "SELECT 1 FROM letters GROUP BY " + all,
            "SELECT max(" + String.join("), max(", slices) + ") FROM letters")) {
      assertFails("53200", "out of memory", () -> cluster.query(PRODUCTION, sql));
    }
  }

  @Test
  void aJoinedDeleteWaitsAtOnceForAKeyThatIsShared() throws Exception {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE shared (id int PRIMARY KEY, v int)",
        "INSERT INTO shared VALUES (1, 0)");
    String delete = "DELETE FROM shared s USING heads h WHERE h.k = s.id RETURNING v";
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection sharer = cluster.connect(PRODUCTION)) {
      sharer.setAutoCommit(false);
      query(sharer, "SELECT * FROM shared FOR KEY SHARE");
      Future<List<String>> deleted = threads.submit(() -> cluster.query(PRODUCTION, delete));
      assertThatThrownBy(() -> deleted.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      execute(sharer, "UPDATE shared SET v = 7");
      sharer.commit();
      assertThat(deleted.get()).containsExactly("7");
    }
  }

  @Test
  void joinsThatAreTogetherLargerThanTheHeapSpill() throws Exception {
    together(connection ->
        assertThat(
                query(
                    connection,
                    "SELECT count(*) FROM big a JOIN big b ON repeat(a.filler, 3) = repeat(b.filler, 3) WHERE a.id % 100 = 0"))
            .containsExactly("300"));
  }

  @Test
  void explainShowsWhichShardsDoWhat() throws SQLException {
    String join = "SELECT * FROM lines JOIN heads h USING (k, id) WHERE h.k = 1 AND h.id % 2 = 1";
    assertThat(cluster.query(PRODUCTION, "EXPLAIN " + join))
        .containsExactly(
            "Join, by batches of keys",
            " -> Range Scan using lines_pkey on lines (one shard)",
            " -> Key Lookup using heads_pkey on heads (one shard)",
            "All reads go in one request, if they are small and on one shard");
    assertThat(cluster.query(PRODUCTION, "EXPLAIN ANALYZE " + join).getFirst())
        .contains("rows=3 runs=1");
  }

  @Test
  void aJoinKeepsItsRowsAndColumnsAcrossAMergeARevertAndARestart() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE prices (id int PRIMARY KEY, cents int)",
        "INSERT INTO prices SELECT g, 5 FROM generate_series(1, 1000) g");
    cluster.ok("branch", "create", "wider");
    cluster.execute("wider", "ALTER TABLE prices ALTER cents TYPE bigint, ADD note text");
    String sql =
        "SELECT * FROM generate_series(1, 1000) g JOIN prices ON id = g JOIN heads h ON h.k = 1";
    List<String> expected =
        IntStream.rangeClosed(1, 1000).mapToObj(g -> g + "|" + g + "|5|1|1").toList();
    try (Connection reader = cluster.connect(PRODUCTION);
        Connection other = cluster.connect(PRODUCTION);
        Statement statement = reader.createStatement();
        PreparedStatement prepared = other.prepareStatement(sql)) {
      prepared.unwrap(org.postgresql.PGStatement.class).setPrepareThreshold(1);
      assertThat(Sql.rows(prepared.executeQuery())).hasSameElementsAs(expected);
      reader.setAutoCommit(false);
      statement.setFetchSize(1);
      ResultSet cursor = statement.executeQuery(sql);
      cluster.merge("wider");
      assertThat(Sql.rows(prepared.executeQuery())).hasSameElementsAs(expected);
      cluster.execute(PRODUCTION, "UPDATE prices SET cents = cents + k FROM heads WHERE k = 2");
      assertThat(Sql.rows(cursor)).containsExactlyInAnyOrderElementsOf(expected);
      reader.commit();
      cluster.ok("merge", "revert", "wider");
      cluster.kill(cluster.leader(PRODUCTION, 0));
      cluster.up();
      assertThat(Sql.rows(prepared.executeQuery(), "cents")).hasSize(1000).containsOnly("7");
    }
  }

  /** An advisory lock holds the query at its second row. */
  @Test
  void aQueryOfItsTransactionsWritesOutlivesAMerge() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE drafts (id int PRIMARY KEY, v int)");
    cluster.ok("branch", "create", "noted");
    cluster.execute("noted", "ALTER TABLE drafts ADD note text");
    String sql =
        """
        SELECT CASE WHEN id = 2 THEN pg_advisory_xact_lock(7)::text ELSE '' END
          || (SELECT v FROM drafts d WHERE d.id = s.id)
        FROM (SELECT id FROM drafts ORDER BY id) s
        """;
    try (Connection writer = cluster.connect(PRODUCTION);
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection holder = cluster.connect(PRODUCTION)) {
      query(holder, "SELECT pg_advisory_lock(7)");
      execute(writer, "BEGIN", "INSERT INTO drafts VALUES (1, 10), (2, 20), (3, 30)");
      Future<List<String>> rows = threads.submit(() -> query(writer, sql));
      await()
          .until(() ->
              !cluster.query(PRODUCTION, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      cluster.merge("noted");
      query(holder, "SELECT pg_advisory_unlock(7)");
      assertThat(rows.get()).containsExactly("10", "20", "30");
      execute(writer, "COMMIT");
    }
  }

  @Test
  void aJoinedWriteOnABranchStaysThere() throws SQLException {
    cluster.ok("branch", "create", "own");
    cluster.execute(
        "own",
        "DELETE FROM lines l USING heads h WHERE h.k = l.k AND n = h.k",
        "UPDATE lines l SET n = n + 10 * h.k FROM heads h WHERE h.k = l.k");
    String sum = "SELECT sum(n) FROM heads JOIN lines USING (k, id)";
    assertThat(cluster.query("own", sum)).containsExactly("69");
    assertThat(cluster.query(PRODUCTION, sum)).containsExactly("12");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT max(h.id) FROM lines) FROM heads h",
        "SELECT sum(n) OVER (ORDER BY n RANGE 1 PRECEDING) FROM lines",
        "SELECT * FROM (SELECT * FROM heads) h FOR UPDATE",
        "WITH i AS (INSERT INTO heads VALUES (9, 9)) DELETE FROM heads",
        "INSERT INTO heads VALUES (9, 9) RETURNING (SELECT max(n) FROM lines WHERE lines.k = heads.k)",
        "SELECT (jsonb_build_array(k, id))[1] FROM heads",
        "SELECT (jsonb_build_object('a', id))['a'] FROM heads",
        "SELECT (ARRAY[id])[1][1] FROM big",
        "EXPLAIN ANALYZE DELETE FROM heads"
      })
  void whatIsNotSupportedIsRefused(String sql) {
    assertFails("0A000", "not supported", () -> cluster.execute(PRODUCTION, sql));
  }

  private static void together(Work work) throws Exception {
    Callable<Boolean> session =
        () -> {
          try (Connection connection = cluster.connect(PRODUCTION)) {
            work.run(connection);
            return true;
          }
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> each : threads.invokeAll(Collections.nCopies(4, session))) {
        each.get();
      }
    }
  }
}
