package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Runs the same transactions, alone and against each other, here and in PostgreSQL. */
class TransactionsMatchPostgresTest {
  private static final String BRANCH = "work";
  private static final AtomicInteger TABLES = new AtomicInteger();

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  /**
   * A connection. One with ballast follows each statement by an update that costs more than a
   * transaction may hold in memory, so that all its writes and locks are staged on every shard.
   */
  private record Client(Connection connection, int ballast) implements AutoCloseable {
    static final int NO_BALLAST = 0;

    String outcome(String sql) {
      String outcome = TransactionsMatchPostgresTest.outcome(connection, sql);
      if (ballast != NO_BALLAST
          && !outcome.startsWith("error")
          && !List.of("COMMIT", "ROLLBACK").contains(sql)) {
        assertThat(
                TransactionsMatchPostgresTest.outcome(
                    connection, "UPDATE ballast SET n = n + 1 WHERE client = " + ballast))
            .startsWith("count");
      }
      return outcome;
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  @BeforeAll
  static void start() throws SQLException {
    // Each index counts toward a row's cost, though these hold nothing.
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE ballast (id int, client int, n int, PRIMARY KEY (id, client));"
            + IntStream.range(0, 100)
                .mapToObj(i -> "CREATE INDEX ON ballast (n) WHERE n < -" + i + ";")
                .collect(Collectors.joining()),
        "INSERT INTO ballast SELECT i / 2, 1 + i % 2, 0 FROM generate_series(0, 799) i");
    cluster.ok("branch", "create", BRANCH);
  }

  /**
   * A step names its session. One marked with an ampersand must wait, until a step "N&" joins it.
   */
  static Stream<String> schedules() {
    return Stream.of(
        "1 UPDATE t SET v = v + 1 WHERE k = 1 AND id = 1; 2& UPDATE t SET v = v * 2 WHERE k = 1 AND id = 1 RETURNING v; 1 COMMIT; 2&",
        "1 UPDATE t SET v = v + 1 WHERE v = 10; 2& DELETE FROM t WHERE v = 10; 1 COMMIT; 2&",
        "1 UPDATE t SET v = v + 1 WHERE v = 10; 2& DELETE FROM t WHERE v = 10; 1 ROLLBACK; 2&",
        "1 UPDATE t SET v = 11 WHERE v = 10; 2 UPDATE t SET v = 0 WHERE k = 1 AND id = 1 AND v = 11; 2 SELECT v FROM t ORDER BY v",
        "1 DELETE FROM t WHERE id = 1; 2& UPDATE t SET v = 0; 1 COMMIT; 2&",
        "1 INSERT INTO t VALUES (1, 9, 9, 9); 2& INSERT INTO t VALUES (1, 9, 8, 8); 1 COMMIT; 2&",
        "1 INSERT INTO t VALUES (1, 9, 9, 9); 2& INSERT INTO t VALUES (1, 9, 8, 8); 1 ROLLBACK; 2&",
        "1 INSERT INTO t VALUES (1, 9, 9, 9); 2& INSERT INTO t VALUES (1, 8, 9, 8); 1 COMMIT; 2&",
        "1 UPDATE t SET u = 7 WHERE k = 1 AND id = 1; 2& INSERT INTO t VALUES (1, 8, 1, 8); 1 COMMIT; 2&",
        "1 DELETE FROM t WHERE k = 1 AND id = 1; 2& UPDATE t SET u = 1 WHERE k = 1 AND id = 2; 1 ROLLBACK; 2&",
        "1 INSERT INTO t VALUES (1, 9, NULL, 9); 2 INSERT INTO t VALUES (1, 8, NULL, 8)",
        "1 INSERT INTO t VALUES (1, 9, 9, 9); 2& INSERT INTO t VALUES (1, 8, 9, 8) ON CONFLICT (k, u) DO UPDATE SET v = t.v + excluded.v RETURNING id, v; 1 COMMIT; 2&",
        "1 DELETE FROM t WHERE k = 1 AND id = 1; 2& INSERT INTO t VALUES (1, 1, 5, 5) ON CONFLICT DO NOTHING; 1 COMMIT; 2&",
        "1 INSERT INTO t VALUES (1, 1, 5, 5) ON CONFLICT DO NOTHING; 2 UPDATE t SET v = 0 WHERE k = 1 AND id = 1",
        "1 SELECT v FROM t WHERE k = 1 AND id = 1 FOR UPDATE; 2 SELECT v FROM t WHERE k = 1 AND id = 1 FOR UPDATE NOWAIT",
        "1 SELECT id FROM t WHERE k = 1 ORDER BY v LIMIT 1 FOR UPDATE SKIP LOCKED; 2 SELECT id FROM t WHERE k = 1 ORDER BY v LIMIT 1 FOR UPDATE SKIP LOCKED",
        "1 UPDATE t SET v = 99 WHERE v = 10; 2& SELECT id FROM t WHERE k = 1 AND v < 50 ORDER BY v LIMIT 1 FOR UPDATE; 1 COMMIT; 2&",
        "1 SELECT v FROM t WHERE k = 1 AND id = 1 FOR UPDATE; 1 UPDATE t SET v = 0 WHERE k > 1; 2& SELECT v FROM t WHERE k = 1 AND id = 1 FOR UPDATE; 1 COMMIT; 2&; 2 SELECT sum(v) FROM t",
        "1 UPDATE t SET id = 7 WHERE v = 10; 2& UPDATE t SET v = v + 1 WHERE k = 1 AND u = 1 RETURNING id; 1 COMMIT; 2&; 1 INSERT INTO t VALUES (1, 1, 8, 8)",
        "1 UPDATE t SET id = 7 WHERE v = 10; 1 UPDATE t SET id = 1 WHERE v = 20; 1 UPDATE t SET id = 2 WHERE v = 10; 2& SELECT id, v FROM t WHERE k = 1 ORDER BY id FOR UPDATE; 1 COMMIT; 2&",
        "1 UPDATE t SET v = 11 WHERE v = 10; 1 UPDATE t SET id = 0 WHERE v = 20; 1 INSERT INTO t VALUES (1, 2, 9, 9); 2& DELETE FROM t WHERE k = 1; 1 COMMIT; 2&",
        "1 UPDATE t SET id = 7 WHERE v = 10; 2& SELECT id FROM t WHERE v < 50 ORDER BY v LIMIT 2 FOR UPDATE; 1 COMMIT; 2&",
        "1 DELETE FROM t WHERE k = 1; 1 INSERT INTO t SELECT 1, n, n, n * 10 FROM generate_series(1, 4) n; 2& DELETE FROM t WHERE k = 1; 1 COMMIT; 2&",
        "1 DELETE FROM t WHERE v = 10; 1 INSERT INTO t VALUES (1, 1, 1, 10), (4, 9, 9, 9); 2& UPDATE t SET v = 0; 1 COMMIT; 2&",
        "1 UPDATE t SET v = 0 WHERE v = 20; 1 INSERT INTO t VALUES (1, 0, 8, 8), (1, 3, 9, 9); 2& DELETE FROM t WHERE k = 1 AND id IN (0, 2, 3) RETURNING id; 1 COMMIT; 2&",
        "1 UPDATE t SET id = 3 WHERE v = 20; 1 UPDATE t SET id = 2 WHERE v = 10; 2& SELECT id, v FROM t ORDER BY v LIMIT 10 FOR UPDATE; 1 COMMIT; 2&",
        "1 UPDATE t SET v = 51 WHERE k = 4; 1 INSERT INTO t VALUES (1, 9, 9, 51); 2& DELETE FROM t WHERE k = 1 AND v <> (SELECT v FROM t WHERE k = 4 FOR UPDATE) - 1; 1 COMMIT; 2&",
        "1 INSERT INTO t VALUES (1, 1, 5, 5) ON CONFLICT (k, id) DO UPDATE SET v = 0 WHERE false; 1 UPDATE t SET v = 0 WHERE k = 1 AND id = 2; 2& UPDATE t SET v = 1 WHERE k = 1 AND id = 1; 1 COMMIT; 2&",
        "1 SAVEPOINT s; 1 UPDATE t SET v = 0; 2& UPDATE t SET v = v + 1; 1 SELECT 1 / (v - v) FROM t; 2&",
        "1 SELECT pg_advisory_xact_lock(1); 2& SELECT pg_advisory_lock(1); 1 SELECT pg_advisory_lock(1); 1 COMMIT; 1 SELECT pg_advisory_unlock(1); 2&; 2 SELECT pg_advisory_unlock(1)",
        "1 SELECT pg_advisory_lock(2); 1 SELECT pg_advisory_xact_lock(2); 1 SELECT pg_advisory_unlock(2); 2 SELECT pg_try_advisory_lock(2); 2& SELECT pg_advisory_xact_lock(2); 1 COMMIT; 2&",
        "1 SELECT v FROM (SELECT v FROM t ORDER BY v FOR UPDATE) s LIMIT 1; 1 WITH s AS (SELECT v FROM t ORDER BY v DESC FOR UPDATE) SELECT v FROM s LIMIT 1; 2 SELECT v FROM t ORDER BY v FOR UPDATE SKIP LOCKED",
        "1 SELECT w FROM (SELECT v + 1, k FROM t WHERE id > 1 FOR UPDATE) s (w) WHERE s.w < 45 AND k > (SELECT 0) AND random() < 2 ORDER BY w; 2 SELECT v FROM t ORDER BY v FOR UPDATE SKIP LOCKED",
        "1 SELECT EXISTS (SELECT 1 FROM t WHERE k = 1 FOR UPDATE); 2 SELECT count(*) FROM (SELECT 1 FROM t FOR UPDATE SKIP LOCKED) s",
        "1 UPDATE t SET v = v + 1 WHERE random() < 2; 2& UPDATE t SET v = v * 2 WHERE k = 1 AND v <> 11 AND random() < 2 RETURNING v; 1 COMMIT; 2&; 2 UPDATE t SET v = v + u WHERE random() < 2",
        "1 UPDATE t SET k = k + 10; 2& UPDATE t SET v = v + 1; 1 COMMIT; 2&",
        "1 UPDATE t SET v = 0; 1 INSERT INTO t SELECT n, 9, 9, 9 FROM generate_series(1, 8) n; 2& DELETE FROM t; 1 COMMIT; 2&",
        "1 SAVEPOINT s; 1 DELETE FROM t; 2& UPDATE t SET v = v + 1; 1 ROLLBACK TO s; 2&",
        "1 UPDATE t SET v = 0; 2& UPDATE t SET v = v + 1; 1 SELECT 1 / (v - v) FROM t; 2&",
        "1 INSERT INTO t SELECT 1, n, n, n FROM generate_series(10, 3000) n; 2& INSERT INTO t VALUES (1, 2999, 9, 9); 1 COMMIT; 2&",
        "1 INSERT INTO t VALUES (1, 9, 2000, 9); 2& INSERT INTO t SELECT 1, n, n, n FROM generate_series(10, 3000) n; 1 ROLLBACK; 2&",
        "1 INSERT INTO t VALUES (1, 2000, 9, 9); 2& INSERT INTO t SELECT 1, n, n, n FROM generate_series(10, 3000) n; 1 COMMIT; 2&",
        "1 SAVEPOINT s; 1 INSERT INTO t SELECT 1, n, n, n FROM generate_series(10, 3000) n; 2& INSERT INTO t VALUES (1, 9, 2999, 9); 1 ROLLBACK TO s; 2&; 1 INSERT INTO t SELECT 1, n, n, n FROM generate_series(10, 2000) n",
        "1 INSERT INTO t SELECT 1, n, n, n FROM generate_series(10, 1000) n; 1 SAVEPOINT s; 1 INSERT INTO t SELECT 1, n, -n, n FROM generate_series(1000, 2000) n; 1 ROLLBACK TO s; 1 INSERT INTO t SELECT 1, n, 3000 - n, n FROM generate_series(1001, 2000) n; 1 ROLLBACK TO s; 1 SELECT id FROM t WHERE k = 1 AND v > 990 ORDER BY v, id",
        "1 INSERT INTO t SELECT 1, n, 1001 - n, n FROM generate_series(3, 1000) n; 2 INSERT INTO t SELECT 1, n, n - n % 1500 / 1499, n FROM generate_series(1001, 2000) n",
        "1 DELETE FROM t WHERE k = 1; 1 INSERT INTO t SELECT 1, n, n, n FROM generate_series(1, 1000) n; 1 UPDATE t SET v = v + 1 WHERE k = 1 AND u > 900; 2 INSERT INTO t SELECT 1, n, NULL, n FROM generate_series(1001, 2000) n");
  }

  @ParameterizedTest
  @MethodSource("schedules")
  void twoSessionsSeeWhatTheyWouldInPostgres(String schedule) throws Exception {
    String table = "t" + TABLES.incrementAndGet();
    List<String> expected =
        run(_ -> new Client(postgres.connect(), Client.NO_BALLAST), table, schedule);
    assertThat(
            run(
                _ -> new Client(cluster.connect(TestCluster.PRODUCTION), Client.NO_BALLAST),
                table,
                schedule))
        .isEqualTo(expected);
    assertThat(
            run(
                number -> new Client(cluster.connect(TestCluster.PRODUCTION), number),
                table + "_large",
                schedule))
        .as("as large transactions")
        .isEqualTo(expected);
  }

  static Stream<String> schedulesWithASnapshot() {
    return Stream.of(
            "1 UPDATE t SET v = v + 1 WHERE k = 1 AND id = 1; 2& UPDATE t SET v = v * 2 WHERE k = 1 AND id = 1; 1 COMMIT; 2&",
            "1 UPDATE t SET v = v + 1 WHERE k = 1 AND id = 1; 2& UPDATE t SET v = v * 2 WHERE k = 1 AND id = 1; 1 ROLLBACK; 2&; 2 SELECT sum(v) FROM t",
            "1 UPDATE t SET v = v WHERE k = 1 AND id = 1; 1 COMMIT; 2 DELETE FROM t WHERE v = 10",
            "1 UPDATE t SET v = 11 WHERE k = 1 AND id = 1; 1 COMMIT; 1 UPDATE t SET v = 10 WHERE k = 1 AND id = 1; 2 SELECT v FROM t WHERE k = 1 ORDER BY v FOR SHARE",
            "1 SELECT v FROM t WHERE k = 1 AND id = 1 FOR UPDATE; 2& UPDATE t SET v = 0; 1 COMMIT; 2&",
            "1 DELETE FROM t WHERE k = 1 AND id = 1; 1 COMMIT; 2 SELECT v FROM t WHERE k = 1 AND id = 1; 2 UPDATE t SET v = 0 WHERE k = 1 AND id = 1",
            "1 UPDATE t SET k = 7 WHERE v = 10; 1 COMMIT; 2 SELECT v FROM t WHERE v < 20 FOR UPDATE SKIP LOCKED",
            "1 UPDATE t SET v = 20 WHERE v = 10; 1 INSERT INTO t VALUES (1, 0, 9, 20); 1 COMMIT; 2 UPDATE t SET v = 21 WHERE v = 20; 2 SELECT id, v FROM t WHERE k = 1 ORDER BY v; 2 DELETE FROM t WHERE k = 1 AND id = 0",
            "1 INSERT INTO t VALUES (1, 9, 9, 9); 2& INSERT INTO t VALUES (1, 9, 8, 8); 1 COMMIT; 2&",
            "1 INSERT INTO t VALUES (1, 9, 9, 9); 2& INSERT INTO t VALUES (1, 8, 9, 8) ON CONFLICT DO NOTHING; 1 COMMIT; 2&",
            "1 UPDATE t SET v = 11 WHERE k = 1 AND id = 1; 1 COMMIT; 2 INSERT INTO t VALUES (1, 2, 0, 0) ON CONFLICT (k, id) DO UPDATE SET v = t.v + 1; 2 INSERT INTO t VALUES (1, 1, 0, 0) ON CONFLICT (k, id) DO UPDATE SET v = 0",
            "1 UPDATE t SET v = 0 WHERE k = 2; 1 COMMIT; 2 UPDATE t SET v = (SELECT sum(v) FROM t) WHERE k = 3; 2 UPDATE t a SET v = a.v + b.v FROM t b WHERE b.k = 2 AND a.k > 2; 2 INSERT INTO t SELECT 9, k, k, v FROM t WHERE k > 1",
            "1 UPDATE t SET v = 0 WHERE k = 2; 1 COMMIT; 2 DELETE FROM t a USING t b WHERE a.k = b.id AND b.k = 1",
            "1 UPDATE t SET v = 0 WHERE k = 2; 1 COMMIT; 2 UPDATE t SET k = k + 10 WHERE k > 2; 2 SAVEPOINT s; 2 UPDATE t SET v = 1; 2 ROLLBACK TO s; 2 UPDATE t SET v = 2 WHERE k > 10; 2 SELECT k, v FROM t ORDER BY 1, 2",
            "2 COMMIT; 2 SET default_transaction_isolation = 'repeatable read'; 1 UPDATE t SET v = 11 WHERE k = 1 AND id = 1; 2& UPDATE t SET v = v + 1 WHERE k = 1 AND id = 1; 1 COMMIT; 2&; 2 UPDATE t SET v = v + 1")
        .map("2 COMMIT; 2 BEGIN ISOLATION LEVEL REPEATABLE READ; 2 SELECT 1; "::concat);
  }

  @ParameterizedTest
  @MethodSource("schedulesWithASnapshot")
  void writesAtRepeatableReadEndAsInPostgres(String schedule) throws Exception {
    String table = "t" + TABLES.incrementAndGet();
    List<String> expected =
        run(_ -> new Client(postgres.connect(), Client.NO_BALLAST), table, schedule);
    for (String database : List.of(TestCluster.PRODUCTION, BRANCH)) {
      assertThat(
              run(
                  _ -> new Client(cluster.connect(database), Client.NO_BALLAST),
                  table + database,
                  schedule))
          .as(database)
          .isEqualTo(expected);
    }
    // A large commit counts as writing all keys in its range, so only one of them may be large,
    // and not one that just locks.
    for (int large : schedule.contains("; 1 SELECT") ? List.of(2) : List.of(1, 2)) {
      assertThat(
              run(
                  number ->
                      new Client(
                          cluster.connect(TestCluster.PRODUCTION),
                          number == large ? number : Client.NO_BALLAST),
                  table + "_large" + large,
                  schedule))
          .as("with session %d large", large)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"production, 0, 400", "work, 0, 400", "production, 1, 40", "work, 1, 20"})
  void randomTransactionsReadTheirOwnWritesAsInPostgres(
      String database, int ballast, int transactions) throws Exception {
    String table = "t" + TABLES.incrementAndGet();
    var random = new SplittableRandom(database.hashCode());
    try (var ours = new Client(cluster.connect(database), ballast);
        Connection theirs = postgres.connect()) {
      create(ours.connection(), table);
      create(theirs, table);
      for (int i = 0; i < transactions; i++) {
        var history = new ArrayList<String>();
        for (String template : randomTransaction(random)) {
          String sql = named(template, table);
          String expected = outcome(theirs, sql);
          history.add(sql);
          assertThat(ours.outcome(sql)).as("transaction %d: %s", i, history).isEqualTo(expected);
          if (expected.startsWith("error")) {
            ours.outcome("ROLLBACK TO s");
            outcome(theirs, "ROLLBACK TO s");
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = 0 WHERE random() < 0.5 RETURNING k",
        "SELECT k FROM t WHERE random() < 0.5 FOR UPDATE",
        "SELECT k FROM t WHERE random() < 0.5 ORDER BY v LIMIT 1000 FOR UPDATE",
        "DELETE FROM t WHERE random() < 0.5 RETURNING k"
      })
  void aConditionIsTestedOnceOnARowThatNobodyChanges(String sql) throws Exception {
    String table = "t" + TABLES.incrementAndGet();
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      create(connection, table);
      outcome(
          connection,
          named("INSERT INTO t SELECT n, 9, 9, 9 FROM generate_series(6, 1000) n", table));

      // The bounds are seven standard deviations from a half, and ten from a quarter.
      assertThat(outcome(connection, named(sql, table)).chars().filter(c -> c == ' ').count())
          .isBetween(390L, 610L);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT pg_advisory_lock(11), SELECT pg_advisory_lock(12)",
    "SELECT pg_advisory_lock(13), UPDATE t SET v = 0"
  })
  void aDeadlockThroughASessionsAdvisoryLockFailsOneStatement(String one, String other)
      throws Exception {
    String table = "t" + TABLES.incrementAndGet();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection first = cluster.connect(TestCluster.PRODUCTION);
        Connection second = cluster.connect(TestCluster.PRODUCTION)) {
      create(first, table);
      outcome(first, named("BEGIN; " + one, table));
      outcome(second, named("BEGIN; " + other, table));
      var outcomes = new ArrayList<Future<String>>();
      Map.of(first, other, second, one)
          .forEach((connection, sql) ->
              outcomes.add(
                  threads.submit(() -> {
                    String outcome = outcome(connection, named(sql, table));
                    outcome(connection, "ROLLBACK; SELECT pg_advisory_unlock_all()");
                    return outcome;
                  })));

      assertThat(
              List.of(
                  outcomes.getFirst().get(30, TimeUnit.SECONDS),
                  outcomes.getLast().get(30, TimeUnit.SECONDS)))
          .filteredOn(outcome -> outcome.startsWith("error"))
          .containsExactly("error 40P01");
    }
  }

  @Test
  void theIsolationLevelIsFixedByACopyAndByDdl() throws Exception {
    String table = "t" + TABLES.incrementAndGet();
    String change = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      create(connection, table);
      outcome(connection, "BEGIN");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(named("COPY t FROM STDIN", table), new StringReader("9\t9\t9\t9\n"));
      assertThat(outcome(connection, change)).isEqualTo("error 25001");

      outcome(connection, "ROLLBACK; BEGIN; CREATE TABLE never (k int PRIMARY KEY)");
      assertThat(outcome(connection, change)).isEqualTo("error 25001");
    }
  }

  private static List<String> randomTransaction(RandomGenerator random) {
    List<String> statements =
        List.of(
            "INSERT INTO t VALUES (#, #, #, #)",
            "INSERT INTO t VALUES (#, #, NULL, #), (#, #, #, #)",
            "INSERT INTO t VALUES (#, #, #, #), (#, #, #, #) ON CONFLICT DO NOTHING",
            "INSERT INTO t VALUES (#, #, #, #) ON CONFLICT (k, id) DO UPDATE SET u = excluded.u WHERE t.v <> # RETURNING *",
            "INSERT INTO t VALUES (#, #, #, #) ON CONFLICT (k, u) DO UPDATE SET v = t.v + excluded.v RETURNING *",
            "UPDATE t SET u = # WHERE k = # AND id = #",
            "UPDATE t SET id = #, v = # WHERE k = # AND u = # RETURNING id",
            "UPDATE t SET k = # WHERE k = # AND id = #",
            "UPDATE t SET v = (v + 1) % 6 WHERE k = # AND v >= #",
            "UPDATE t SET v = v - 1 WHERE id = #",
            "DELETE FROM t WHERE k = # AND u = #",
            "DELETE FROM t WHERE v = # AND id > #",
            "SELECT * FROM t ORDER BY k, id",
            "SELECT * FROM t WHERE k = # AND id <= # ORDER BY id DESC LIMIT 2",
            "SELECT id, u FROM t WHERE k = # AND u > # ORDER BY u DESC",
            "SELECT id FROM t WHERE k = # AND v BETWEEN 1 AND # ORDER BY v, id FOR UPDATE",
            "SELECT k, id FROM t ORDER BY u NULLS FIRST, k DESC, id LIMIT #",
            "SELECT v, count(*), sum(u), count(DISTINCT id) FROM t GROUP BY v ORDER BY v",
            "SAVEPOINT s",
            "ROLLBACK TO s");
    var chosen = new ArrayList<>(List.of("BEGIN", "SAVEPOINT s"));
    for (int i = random.nextInt(1, 12); i > 0; i--) {
      chosen.add(
          Pattern.compile("#")
              .matcher(statements.get(random.nextInt(statements.size())))
              .replaceAll(_ -> "" + random.nextInt(6)));
    }
    chosen.add(random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT");
    return chosen;
  }

  private interface Clients {
    Client open(int number) throws SQLException;
  }

  private static List<String> run(Clients clients, String table, String schedule) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Client first = clients.open(1);
        Client second = clients.open(2)) {
      create(first.connection(), table);
      var outcomes = new ArrayList<String>();
      Future<String> waiting = null;
      for (String step :
          ("1 BEGIN; 2 BEGIN; "
                  + schedule
                  + "; 1 COMMIT; 2 COMMIT; 1 SELECT * FROM t ORDER BY k, id")
              .split("; ")) {
        Client client = step.startsWith("1") ? first : second;
        String sql = named(step.substring(2), table);
        if (sql.isEmpty()) {
          outcomes.add(waiting.get(30, TimeUnit.SECONDS));
        } else if (step.charAt(1) == '&') {
          waiting = threads.submit(() -> client.outcome(sql));
          Thread.sleep(200);
          outcomes.add(waiting.isDone() ? "did not wait" : "waits");
        } else {
          outcomes.add(threads.submit(() -> client.outcome(sql)).get(30, TimeUnit.SECONDS));
        }
      }
      return outcomes;
    }
  }

  private static void create(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          named(
              "CREATE TABLE t (k int, id int, u int, v int CHECK (v >= 0), PRIMARY KEY (k, id), UNIQUE (k, u)); CREATE INDEX ON t (k, v)",
              table));
      statement.execute(
          named(
              "INSERT INTO t VALUES (1, 1, 1, 10), (1, 2, 2, 20), (2, 1, 1, 30), (3, 3, 3, 40), (4, 4, 4, 50)",
              table));
    }
  }

  private static String named(String sql, String table) {
    return sql.replaceAll("\\bt\\b", table);
  }

  private static String outcome(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "count " + statement.getUpdateCount();
      }
      var text = new StringBuilder("rows");
      ResultSet rows = statement.getResultSet();
      while (rows.next()) {
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          text.append(column == 1 ? ' ' : '|').append(rows.getString(column));
        }
      }
      return text.toString();
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }
}
