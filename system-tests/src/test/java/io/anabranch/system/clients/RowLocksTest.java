package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The four row locks: which conflict, and that they last through waits, swaps and failovers. */
class RowLocksTest {
  private static final List<String> TAKERS =
      List.of(
          "SELECT * FROM @ WHERE id = 1 FOR KEY SHARE",
          "SELECT * FROM @ WHERE id = 1 FOR SHARE",
          "SELECT * FROM @ ORDER BY u LIMIT 1 FOR KEY SHARE FOR SHARE",
          "SELECT * FROM @ WHERE id = 1 FOR NO KEY UPDATE",
          "SELECT * FROM @ WHERE id = 1 FOR UPDATE",
          "UPDATE @ SET v = v + 1, u = u WHERE id = 1",
          "SELECT * FROM @ a JOIN @ b ON b.id = a.u + 1 WHERE a.id = 1 FOR SHARE OF a",
          "UPDATE @ a SET v = b.v FROM @ b WHERE a.id = 1 AND b.id = 2",
          "UPDATE @ SET u = -1 WHERE id = 1",
          "UPDATE @ SET id = -1 WHERE id = 1",
          "INSERT INTO @ VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET v = 5",
          "DELETE FROM @ WHERE id = 1");

  private static final AtomicInteger TABLES = new AtomicInteger();
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  private final String table = "t" + TABLES.incrementAndGet();
  @AutoClose private final Connection first = cluster.connect(PRODUCTION);
  @AutoClose private final Connection second = cluster.connect(PRODUCTION);
  @AutoClose private final Connection prober = cluster.connect(PRODUCTION);

  RowLocksTest() throws SQLException {
    create(first);
  }

  @BeforeAll
  static void createBallast() throws SQLException {
    // Each index counts toward a row's cost, so that few rows make a transaction large.
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE ballast (id int PRIMARY KEY, n int);"
            + IntStream.range(0, 100)
                .mapToObj(i -> "CREATE INDEX ON ballast (n) WHERE n < -" + i + ";")
                .collect(Collectors.joining()),
        "INSERT INTO ballast SELECT i, 0 FROM generate_series(1, 400) i");
  }

  @Test
  void aJoinedUpdateChangesKeysInTheirOrder() throws Exception {
    run(first, "UPDATE @ SET id = id - gap FROM (VALUES (1), (1)) g (gap)");

    assertThat(Sql.query(first, "SELECT min(id), max(id) FROM " + table)).containsExactly("0|11");
  }

  @Test
  void aJoinedWriteTakesTheRowsThatAnotherTransactionRenumbers() throws Exception {
    run(
        first,
        "CREATE TABLE lines (invoice int, line int, product int, price int, PRIMARY KEY (invoice, line))",
        "INSERT INTO lines SELECT 1, n, n, 0 FROM generate_series(1, 4) n");
    for (String numbers :
        List.of("-line - 1", "CASE line WHEN -1 THEN 2 WHEN -2 THEN 1 ELSE -line END")) {
      run(
          first,
          "UPDATE lines SET price = 0",
          "BEGIN",
          "DELETE FROM lines WHERE product = 1",
          "UPDATE lines SET line = -line",
          "UPDATE lines SET line = " + numbers);
      Future<String> writer =
          start(second, "UPDATE lines SET price = p.u FROM @ p WHERE p.id = product");
      assertStillWaits(writer);
      run(first, "COMMIT");

      assertThat(writer.get(1, MINUTES)).isEqualTo("done");
      assertThat(Sql.query(first, "SELECT price FROM lines ORDER BY product"))
          .containsExactly("2", "3", "4");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM @_l WHERE line = 1; UPDATE @_l SET line = -line; UPDATE @_l SET line = -line - 1",
        "UPDATE @_l SET line = -line WHERE line < 3; UPDATE @_l SET line = line + 3 WHERE line < 0"
      })
  void aJoinedWriteTellsRowsApartThatLookAlikeUnderEachOthersKeys(String renumber)
      throws Exception {
    run(
        first,
        "CREATE TABLE @_l (k int, line int, price int, PRIMARY KEY (k, line))",
        "INSERT INTO @_l SELECT 1, n FROM generate_series(1, 3) n",
        "CREATE TABLE @_p (k int, line int, price int, PRIMARY KEY (k, line))",
        "INSERT INTO @_p VALUES (1, 1, 10), (1, 2, 20)",
        "BEGIN",
        renumber,
        "UPDATE @_p SET price = price + 1");
    Future<String> writer =
        start(second, "UPDATE @_l l SET price = p.price FROM @_p p WHERE p.line = l.line");
    assertStillWaits(writer);
    run(first, "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
    assertThat(Sql.query(first, "SELECT price FROM " + table + "_l WHERE line < 3 ORDER BY line"))
        .containsExactly("11", "21");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJoinedWriteThatWaitsOnOneShardHoldsNothingOnAnother(int shard) throws Exception {
    run(first, "BEGIN", "UPDATE @ SET v = 1 WHERE id = " + idOn(shard));
    Future<String> writer =
        start(second, "UPDATE @ SET v = v + n FROM generate_series(1, 12) n WHERE id = n");
    assertStillWaits(writer);
    run(first, "UPDATE @ SET v = 1 WHERE id = " + idOn(1 - shard), "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
  }

  @Test
  void anUpdateLocksItsSubquerysRowBeforeItsOwn() throws Exception {
    run(first, "BEGIN", "UPDATE @ SET v = 7 WHERE id = 1");
    Future<String> writer =
        start(second, "UPDATE @ SET v = (SELECT v FROM @ WHERE id = 1 FOR SHARE) WHERE id = 2");
    assertStillWaits(writer);
    run(first, "UPDATE @ SET v = 1 WHERE id = 2", "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
  }

  @Test
  void aSubqueryForEachRowLocksFirstAndSeesTheRowsNewestValues() throws Exception {
    run(first, "BEGIN", "UPDATE @ SET v = 7 WHERE id = 1");
    Future<String> writer =
        start(
            second,
            "UPDATE @ a SET v = (SELECT v + a.v FROM @ WHERE id = a.id - 1 FOR SHARE) WHERE id = 2");
    assertStillWaits(writer);
    run(first, "UPDATE @ SET v = 1 WHERE id = 2", "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
    assertThat(Sql.query(first, "SELECT v FROM " + table + " WHERE id = 2")).containsExactly("8");
  }

  @Test
  void aRecursionReadsTheSecondSideOfItsJoinOnce() throws SQLException {
    String query =
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT id FROM r JOIN %s ON u - 1 = n) SELECT n FROM r"
            .formatted(table);

    assertThat(Sql.query(first, "EXPLAIN ANALYZE " + query))
        .filteredOn(line -> line.contains("Full Scan"))
        .singleElement()
        .asString()
        .contains("runs=1 ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pg_try_advisory_xact_lock(88)::int",
        "(SELECT id FROM @ WHERE id = a.id - 1 FOR UPDATE SKIP LOCKED)"
      })
  void aTryAtALockComesAfterTheWaitForItsRow(String value) throws Exception {
    run(first, "BEGIN", "SELECT pg_advisory_xact_lock(88)", "UPDATE @ SET v = 7 WHERE id < 3");
    Future<String> writer = start(second, "UPDATE @ a SET v = " + value + " WHERE id = 2");
    assertStillWaits(writer);
    run(first, "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
    assertThat(Sql.query(first, "SELECT v FROM " + table + " WHERE id = 2")).containsExactly("1");
  }

  /** The table has no row 99. Only a subquery that gives a key must run before any row is found. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE @ SET v = 1 WHERE id = 99 AND v = %s            | 12
          UPDATE @ SET v = 1 WHERE u = 99 AND v < %s             | 12
          UPDATE @ SET v = %s WHERE id = 99                      | 12
          DELETE FROM ballast WHERE id = 999 RETURNING %s        | 12
          DELETE FROM @ WHERE id > 99 AND v = %s                 | 12
          SELECT count(*) FROM @ WHERE id > 99 AND v = %s        | 12
          SELECT 1 FROM @ WHERE id > 99 AND v = %s FOR UPDATE    | 12
          SELECT 1 FROM @ a, @ b WHERE a.id > 99 AND a.v = %s    | 12
          UPDATE @ SET v = 1 WHERE id = 1 AND v = %s             | 11
          UPDATE @ SET v = 1 WHERE id = 1 AND v < %s             | 10
          UPDATE @ SET v = 1 WHERE u = 99 AND id = %s            | 11
          UPDATE @ SET v = 1 WHERE id = 99 AND %s > 0            | 11
          """)
  void aSubqueryLocksOnlyIfARowNeedsItsValue(String statement, int free) throws SQLException {
    String sql = statement.formatted("(SELECT u FROM @ WHERE id = 5 FOR UPDATE)");
    run(first, "BEGIN", sql);

    assertThat(Sql.query(prober, "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED"))
        .hasSize(free);
    if (statement.contains("id = %s")) {
      assertThat(Sql.query(prober, "EXPLAIN " + sql.replace("@", table)))
          .noneMatch(line -> line.contains("Full Scan"));
    }
  }

  @Test
  void anArrayLocksAllItsRows() throws SQLException {
    run(
        first,
        "BEGIN",
        "SELECT 1 FROM @ WHERE id = 2 AND id = ANY(ARRAY(SELECT id FROM @ WHERE id < 6 FOR UPDATE))");

    assertThat(Sql.query(prober, "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED")).hasSize(7);
  }

  @ParameterizedTest
  @CsvSource({"id = %s, 10", "id = 99 AND v = %s, 11"})
  void aLockingSubqueryAmongAlternativesNeedsNoFullScan(String alternative, int free)
      throws SQLException {
    String update =
        "UPDATE @ SET v = 1 WHERE id = 1 OR "
            + alternative.formatted("(SELECT u FROM @ WHERE id = 5 FOR UPDATE)");
    run(first, "BEGIN", update);

    assertThat(Sql.query(prober, "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED"))
        .hasSize(free);
    assertThat(Sql.query(prober, "EXPLAIN " + update.replace("@", table)))
        .noneMatch(line -> line.contains("Full Scan"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", lastval()"})
  void aRefusedUpdateTakesNoLockOfItsReturning(String beside) throws SQLException {
    run(first, "CREATE SEQUENCE @_turns");
    String update = "UPDATE @ SET id = 2, v = nextval('@_turns') WHERE id = 1";

    assertThat(outcome(first, update + " RETURNING pg_advisory_lock(77)" + beside))
        .isEqualTo("23505");
    assertThat(Sql.query(second, "SELECT pg_try_advisory_xact_lock(77)")).containsExactly("t");
  }

  @Test
  void aTruncateTakesAlongAChildThatComesMeanwhile() throws Exception {
    run(
        first,
        "CREATE TABLE @_c (parent int REFERENCES @, id int, PRIMARY KEY (parent, id))",
        "INSERT INTO @_c VALUES (1, 1)",
        "BEGIN",
        "SELECT * FROM @_c FOR UPDATE",
        "INSERT INTO @_c VALUES (1, 2)");
    Future<String> truncate = start(second, "TRUNCATE @ CASCADE");
    assertStillWaits(truncate);
    run(first, "COMMIT");

    assertThat(truncate.get(1, MINUTES)).isEqualTo("done");
    assertThat(Sql.query(first, "SELECT * FROM " + table + "_c")).isEmpty();
  }

  @Test
  void aCascadeThatWaitsOutlivesANewIndexOfItsTable() throws Exception {
    run(
        first,
        "CREATE TABLE @_t (k int, id int, up int, PRIMARY KEY (k, id), FOREIGN KEY (k, up) REFERENCES @_t ON DELETE CASCADE)",
        "INSERT INTO @_t VALUES (1, 1, NULL), (1, 2, 1), (1, 99, NULL)",
        "BEGIN",
        "SELECT * FROM @_t WHERE id = 2 FOR UPDATE");
    run(second, "BEGIN");
    Future<String> writer =
        start(second, "DELETE FROM @_t t USING @ o WHERE o.id = 1 AND t.id = o.id");
    assertStillWaits(writer);
    run(prober, "SET anabranch.loading = on", "CREATE INDEX ON @_t (up)");
    run(first, "ROLLBACK");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
    run(second, "COMMIT");
    assertThat(Sql.query(first, "SELECT id FROM " + table + "_t")).containsExactly("99");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void aCommitWaitsForTheParentOfAKeyThatCameMeanwhile(int children) throws Exception {
    run(first, "CREATE TABLE @_c (parent int PRIMARY KEY)");
    run(second, "BEGIN", "INSERT INTO @_c SELECT generate_series(1, " + children + ")");
    run(
        prober,
        "SET anabranch.loading = on",
        "ALTER TABLE @_c ADD FOREIGN KEY (parent) REFERENCES @");
    run(first, "BEGIN", "SELECT * FROM @ WHERE id = 1 FOR UPDATE");
    Future<String> commit = start(second, "COMMIT");
    assertThatExceptionOfType(TimeoutException.class)
        .isThrownBy(() -> commit.get(1500, MILLISECONDS));
    run(first, "COMMIT");

    assertThat(commit.get(1, MINUTES)).isEqualTo("done");
  }

  @Test
  void aNewEnumFailsNoWriteOfASnapshot() throws SQLException {
    run(first, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM @");
    run(second, "CREATE TYPE @_mood AS ENUM ('glad')");

    assertThat(outcome(first, "UPDATE @ SET v = 1; COMMIT")).isEqualTo("done");
  }

  @Test
  void aCascadeGoesOnAfterASwapOfAnotherTableOfItsTransaction() throws Exception {
    run(
        first,
        "CREATE TABLE sections (book int, id int, number int, parent int, PRIMARY KEY (book, id), UNIQUE (book, number),"
            + " FOREIGN KEY (book, parent) REFERENCES sections (book, number) ON UPDATE CASCADE)",
        "INSERT INTO sections VALUES (1, 1, 2, NULL), (1, 2, 3, NULL), (1, 3, 10, 2)",
        "CREATE TABLE audit (id int PRIMARY KEY)",
        "BEGIN",
        "SELECT * FROM sections WHERE book = 1 AND id = 3 FOR UPDATE");
    run(second, "BEGIN", "INSERT INTO audit VALUES (1)");
    Future<String> writer =
        start(
            second,
            "UPDATE sections s SET number = v.id FROM (VALUES (1), (2)) v (id) WHERE book = 1 AND s.id = v.id");
    assertStillWaits(writer);
    run(prober, "ALTER TABLE audit ADD note text");
    run(first, "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
    run(second, "COMMIT");
    assertThat(Sql.query(first, "SELECT parent FROM sections WHERE id = 3")).containsExactly("1");
  }

  @Test
  void childrenOnSeveralShardsWaitForALockedParent() throws Exception {
    run(
        first,
        "CREATE TABLE children (id int PRIMARY KEY REFERENCES @)",
        "BEGIN",
        "SELECT * FROM @ WHERE id = 1 FOR UPDATE");
    Future<String> writer = start(second, "INSERT INTO children SELECT generate_series(1, 12)");
    assertStillWaits(writer);
    run(first, "COMMIT");

    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSamePairsConflictAsInPostgres(boolean large) throws Exception {
    try (var postgres = Postgres.start();
        Connection holder = postgres.connect();
        Connection asker = postgres.connect()) {
      create(holder);
      for (String held : TAKERS) {
        run(holder, "BEGIN", held);
        run(first, "BEGIN", "SAVEPOINT s", held);
        growIf(large);
        for (String wanted : TAKERS) {
          assertThat(waits(prober, wanted))
              .as("%s, then %s", held, wanted)
              .isEqualTo(waits(asker, wanted));
        }
        run(first, "ROLLBACK TO s");
        run(prober, "BEGIN", "DELETE FROM @", "ROLLBACK");
        run(holder, "ROLLBACK");
        run(first, "ROLLBACK");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterWaitsForEverySharer(boolean large) throws Exception {
    run(first, "BEGIN", "SELECT * FROM @ FOR SHARE");
    growIf(large);
    run(second, "BEGIN", "SELECT * FROM @ FOR SHARE");
    Future<String> writer = start(prober, "UPDATE @ SET v = 1");
    assertStillWaits(writer);
    run(second, "COMMIT");
    assertStillWaits(writer);
    run(first, "COMMIT");
    assertThat(writer.get(1, MINUTES)).isEqualTo("done");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM @ WHERE id = 1",
        "DELETE FROM @ a USING @ b WHERE a.id = 1 AND b.id = 2",
        "UPDATE @ SET u = -1 WHERE id = 1"
      })
  void aSharerUpdatesItsRowPastThoseWhoWaitForIt(String sql) throws Exception {
    run(first, "BEGIN", "SELECT * FROM @ FOR KEY SHARE");
    Future<String> waiter = start(second, sql);
    assertStillWaits(waiter);
    run(first, "UPDATE @ SET v = 1", "SELECT * FROM @ FOR UPDATE", "COMMIT");
    assertThat(waiter.get(1, MINUTES)).isEqualTo("done");
  }

  /** A staged delete has no entry for the lock of its keys. */
  @Test
  void aRowThatIsDeletedAndMadeAgainKeepsKeySharersOut() throws Exception {
    String share = "SELECT * FROM @ WHERE id = 1 FOR KEY SHARE";
    run(first, "BEGIN", "SAVEPOINT a", "DELETE FROM @ WHERE id = 1");
    growIf(true);
    run(first, "SAVEPOINT b", "INSERT INTO @ VALUES (1, 1, 0)");
    growIf(true);
    assertThat(waits(prober, share)).isTrue();
    run(first, "ROLLBACK TO b");
    assertThat(waits(prober, share)).isTrue();
    run(first, "ROLLBACK TO a");
    assertThat(waits(prober, share)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "1, true"})
  void twoSharersThatBothWriteAreADeadlock(int otherShard, boolean large) throws Exception {
    run(first, "BEGIN", "SELECT * FROM @ FOR SHARE");
    growIf(large);
    run(second, "BEGIN", "SELECT * FROM @ FOR SHARE");
    Future<String> one = start(first, "UPDATE @ SET v = 1 WHERE id = " + idOn(0));
    Future<String> other = start(second, "UPDATE @ SET v = 2 WHERE id = " + idOn(otherShard));
    assertThat(List.of(one.get(1, MINUTES), other.get(1, MINUTES)))
        .containsExactlyInAnyOrder("done", "40P01");
  }

  /** The transaction is idle all along, so its leader has saved it for the next. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedLocksLastThroughASwapAndARestart(boolean large) throws Exception {
    run(
        first,
        "BEGIN",
        "SELECT * FROM @ WHERE id = 1 FOR SHARE",
        "SELECT * FROM @ WHERE id = 2 FOR KEY SHARE");
    growIf(large);
    cluster.ok("branch", "create", table);
    cluster.execute(
        table, "ALTER TABLE " + table + " ADD w int GENERATED ALWAYS AS (v + 1) STORED");
    cluster.merge(table);
    assertKeptAndShared();
    cluster.kill(cluster.leader(PRODUCTION, 0));
    cluster.up();
    assertKeptAndShared();
    run(first, "UPDATE @ SET v = 7 WHERE id = 1", "COMMIT");
    run(prober, "DELETE FROM @");
  }

  private void assertKeptAndShared() throws SQLException {
    assertThat(waits(prober, "SELECT * FROM @ FOR SHARE")).isFalse();
    assertThat(waits(prober, "UPDATE @ SET v = 1 WHERE id = 1")).isTrue();
    assertThat(waits(prober, "UPDATE @ SET v = 1 WHERE id = 2")).isFalse();
    assertThat(waits(prober, "DELETE FROM @ WHERE id = 2")).isTrue();
  }

  /** The writers commit on two shards, so that they pass their hot rows on early. */
  @Test
  void aLockingSubqueryTakesOnlyTheRowThatItsQueryNames() throws SQLException {
    run(
        first,
        "BEGIN",
        "UPDATE @ SET v = 1 WHERE id = 2 AND id IN (SELECT id FROM @ WHERE v = 0 FOR UPDATE SKIP LOCKED)");
    assertThat(Sql.query(prober, "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED"))
        .hasSize(11);
  }

  @Test
  void aLockingSubqueryThatIsNotNeededLocksNothing() throws SQLException {
    String next = "(SELECT id FROM @ ORDER BY id LIMIT 1 FOR UPDATE)";
    String update = "UPDATE @ SET v = 1 WHERE id = coalesce(2, " + next + ")";
    run(first, "BEGIN", update, "SELECT n FROM (SELECT 1 AS n, " + next + " AS unread) s");
    assertThat(Sql.query(prober, "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED"))
        .hasSize(11);
    assertThat(Sql.query(prober, "EXPLAIN " + update.replace("@", table)))
        .noneMatch(line -> line.contains("Filter"));
  }

  @Test
  void whatIsSharedDoesNotChangeAmongHotWriters() throws Exception {
    int hot = idOn(0);
    int far = idOn(1);
    var tasks = new ArrayList<Callable<Void>>();
    for (String column : List.of("v", "v", "v", "u")) {
      tasks.add(
          repeated(connection ->
              run(
                  connection,
                  "UPDATE @ SET %1$s = %1$s + 1 WHERE id = %2$d".formatted(column, hot),
                  "INSERT INTO @ VALUES ("
                      + far
                      + ", 0, 0) ON CONFLICT (id) DO UPDATE SET v = @.v + 1")));
    }
    for (String query :
        List.of(
            "SELECT u, v FROM %s WHERE id = %d FOR SHARE",
            "SELECT u FROM %s WHERE id = %d FOR KEY SHARE")) {
      String locking = query.formatted(table, hot);
      tasks.add(
          repeated(connection -> {
            List<String> locked = Sql.query(connection, locking);
            assertThat(Sql.query(connection, locking.replaceAll(" FOR .*", ""))).isEqualTo(locked);
          }));
    }
    for (Future<Void> task : threads.invokeAll(tasks, 3, MINUTES)) {
      task.get();
    }
    assertThat(Sql.query(first, "SELECT u - id, v FROM " + table + " WHERE id = " + hot))
        .containsExactly("100|300");
  }

  private Callable<Void> repeated(ThrowingConsumer<Connection> transaction) {
    return () -> {
      try (Connection connection = cluster.connect(PRODUCTION)) {
        for (int i = 0; i < 100; i++) {
          run(connection, "BEGIN");
          transaction.accept(connection);
          run(connection, "COMMIT");
        }
      }
      return null;
    };
  }

  private void create(Connection connection) throws SQLException {
    run(
        connection,
        "CREATE TABLE @ (id int PRIMARY KEY, u int, v int, UNIQUE (id, u))",
        "INSERT INTO @ SELECT i, i, 0 FROM generate_series(1, 12) i");
  }

  private int idOn(int shard) throws SQLException {
    return Integer.parseInt(
        Sql.query(
                prober, "SELECT min(id) FROM " + table + " WHERE anabranch_shard_of(id) = " + shard)
            .getFirst());
  }

  private void growIf(boolean large) throws SQLException {
    if (large) {
      run(first, "UPDATE ballast SET n = n + 1");
    }
  }

  /** The timeout runs only while a statement waits for a lock, so slowness alone never trips it. */
  private boolean waits(Connection connection, String sql) throws SQLException {
    run(connection, "BEGIN", "SET LOCAL lock_timeout = 100", "SAVEPOINT s");
    String outcome = outcome(connection, sql);
    run(connection, "ROLLBACK TO s", "ROLLBACK");
    assertThat(outcome).as(sql).isIn("done", "55P03");
    return outcome.equals("55P03");
  }

  private static void assertStillWaits(Future<String> statement) {
    assertThatExceptionOfType(TimeoutException.class)
        .isThrownBy(() -> statement.get(300, MILLISECONDS));
  }

  private Future<String> start(Connection connection, String sql) {
    return threads.submit(() -> outcome(connection, sql));
  }

  private String outcome(Connection connection, String sql) {
    try {
      run(connection, sql);
      return "done";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private void run(Connection connection, String... statements) throws SQLException {
    for (String sql : statements) {
      Sql.execute(connection, sql.replace("@", table));
    }
  }
}
