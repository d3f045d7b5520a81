package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/**
 * Random stories of three connections. One changes rows in a transaction, a second starts a
 * statement that may wait for it, a third inserts rows, and the first ends. A statement has one
 * instant between its start and its end, so its result and the table must be what PostgreSQL gives
 * if the statement starts at one of those three places. No outcome depends on speed.
 */
class InterleavingsMatchPostgresTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final long SEED = Long.getLong("anabranch.seed", 1);
  private static final int MOST_STORIES = 60;
  private static final int MOST_LARGE_STORIES = 20;

  /** No other statement uses these ids, so it never waits. */
  private static final String INSERT_BETWEEN =
      "INSERT INTO t VALUES (K, 6, #, 61), (K, 7, #, 62), (K, 0, #, 63)";

  private static final List<String> CHANGES =
      List.of(
          "UPDATE t SET v = # WHERE k = K AND id = I",
          "UPDATE t SET v = (v + 1) % 4 WHERE v = #",
          "SELECT 1 FROM t WHERE id = I FOR UPDATE",
          "DELETE FROM t WHERE k = K AND id = I",
          "INSERT INTO t VALUES (K, I, #, N) ON CONFLICT DO NOTHING",
          "DELETE FROM t WHERE k = K; INSERT INTO t SELECT K, n, (n + #) % 4, N + n FROM generate_series(1, 5) n",
          "DELETE FROM t WHERE id = 2; INSERT INTO t SELECT n, 2, #, N + n FROM generate_series(1, 3) n",
          "UPDATE t SET id = 9 WHERE k = K AND id = 1; UPDATE t SET id = 1 WHERE k = K AND id = 2; UPDATE t SET id = 2 WHERE k = K AND id = 9",
          "DELETE FROM t WHERE k = K AND id = 4; UPDATE t SET id = 4 WHERE k = K AND id = 3; UPDATE t SET id = 3 WHERE k = K AND id = 2",
          "UPDATE t SET k = N WHERE k = K AND id = I",
          "SAVEPOINT s; DELETE FROM t WHERE k = K; INSERT INTO t VALUES (K, 1, #, N); ROLLBACK TO s");
  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "k = K",
          "v <> #",
          "k = K AND v >= #",
          "k = K AND id = 2",
          "k = K AND id IN (0, 2, I, 5, 6)",
          "k IN (1, 2, 3) AND id IN (1, 2, 6)",
          "v <> (SELECT max(v) FROM t WHERE id = I)",
          "k = K AND id <= (SELECT count(*) FROM t WHERE k = K) - #");
  private static final List<String> WAITERS =
      List.of(
          "DELETE FROM t WHERE @ RETURNING k, id, v, tag",
          "UPDATE t SET v = v + 10 WHERE @ RETURNING k, id, v, tag",
          "SELECT k, id, v, tag FROM t WHERE @ FOR UPDATE",
          "SELECT k, id, v, tag FROM t WHERE @ ORDER BY tag LIMIT I FOR UPDATE");

  private static final List<String> JOINED_WAITERS =
      List.of(
          "DELETE FROM t USING generate_series(1, 2) g WHERE @ RETURNING k, id, v, tag",
          "UPDATE t SET v = v + g FROM generate_series(10, 10) g WHERE @ RETURNING k, id, v, tag",
          "SELECT k, id, v, tag FROM t, generate_series(0, 2) g WHERE v >= 0 * g AND @ FOR UPDATE");

  /** What happens while the first connection's transaction is open. */
  enum Event {
    NOTHING,
    SWAP,
    RESTART
  }

  private record Story(
      String table, List<String> changes, String waiter, String between, String end) {}

  private record Ending(List<String> result, List<String> table) {}

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** A story that is under way in the cluster. */
  private static final class Play implements AutoCloseable {
    final Story story;
    final Connection first = cluster.connect(PRODUCTION);
    final Connection second = cluster.connect(PRODUCTION);
    @Nullable Future<List<String>> waiting;

    Play(Story story) throws SQLException {
      this.story = story;
    }

    @Override
    public void close() throws SQLException {
      first.abort(Runnable::run);
      second.abort(Runnable::run);
    }
  }

  @BeforeAll
  static void createBallast() throws SQLException {
    // Each index counts toward a row's cost, so that few rows make a transaction large.
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE ballast (id int, story int, n int, PRIMARY KEY (id, story));"
            + IntStream.range(0, 100)
                .mapToObj(i -> "CREATE INDEX ON ballast (n) WHERE n < -" + i + ";")
                .collect(Collectors.joining()),
        "INSERT INTO ballast SELECT i / %1$d, i %% %1$d, 0 FROM generate_series(0, 400 * %1$d - 1) i"
            .formatted(MOST_LARGE_STORIES));
  }

  @ParameterizedTest
  @CsvSource({"1, NOTHING", "2, NOTHING", "3, NOTHING", "4, SWAP", "5, RESTART"})
  void aStatementTakesTheRowsOfOneInstant(int round, Event event) throws Exception {
    playRound(round, event, WAITERS);
  }

  @Test
  void aJoinedStatementDoesSoToo() throws Exception {
    playRound(6, Event.NOTHING, JOINED_WAITERS);
  }

  private void playRound(int round, Event event, List<String> waiters) throws Exception {
    var random = new SplittableRandom(100 * SEED + round);
    List<Story> stories =
        IntStream.range(0, MOST_STORIES)
            .mapToObj(i -> story("t" + round + "_" + i, waiters, random))
            .toList();
    cluster.execute(
        PRODUCTION,
        forAll(stories, InterleavingsMatchPostgresTest::create),
        forAll(stories, InterleavingsMatchPostgresTest::fill));
    var plays = new ArrayList<Play>();
    try (Connection third = cluster.connect(PRODUCTION)) {
      for (Story story : stories) {
        var play = new Play(story);
        plays.add(play);
        Sql.execute(play.first, "BEGIN", String.join("; ", story.changes()));
        if (plays.size() <= MOST_LARGE_STORIES) {
          Sql.execute(
              play.first, "UPDATE ballast SET n = n + 1 WHERE story = " + (plays.size() - 1));
        }
      }
      if (event == Event.RESTART) {
        // This gives the shards time to save the transactions, most of which then go on.
        Thread.sleep(Duration.ofSeconds(1));
        cluster.kill(cluster.leader(PRODUCTION, 0));
        cluster.up();
      }
      for (Play play : plays) {
        play.waiting = threads.submit(() -> sorted(play.second, play.story.waiter()));
      }
      if (event == Event.SWAP) {
        cluster.ok("branch", "create", "wider");
        cluster.execute(
            "wider", forAll(stories, table -> "ALTER TABLE " + table + " ADD note text"));
        cluster.merge("wider");
      }
      Thread.sleep(Duration.ofMillis(500));
      for (Play play : plays) {
        finish(play, third, event);
      }
    } finally {
      for (Play play : plays) {
        play.close();
      }
    }
  }

  private void finish(Play play, Connection third, Event event) throws Exception {
    Story story = play.story;
    Sql.execute(third, story.between());
    String end = story.end();
    try {
      Sql.execute(play.first, end);
    } catch (SQLException e) {
      if (event != Event.RESTART || !e.getSQLState().equals("40001")) {
        throw e;
      }
      end = "ROLLBACK";
    }
    var ending = new Ending(play.waiting.get(2, TimeUnit.MINUTES), contents(third, story.table()));
    assertThat(ending).as("%s, ended by %s", story, end).isIn(endingsInPostgres(story, end));
  }

  private Set<Ending> endingsInPostgres(Story story, String end) throws Exception {
    var endings = new HashSet<Ending>();
    try (Connection first = postgres.connect();
        Connection second = postgres.connect();
        Connection third = postgres.connect()) {
      Sql.execute(third, create(story.table()));
      String blocked =
          "SELECT cardinality(pg_blocking_pids(%d)) > 0"
              .formatted(second.unwrap(PGConnection.class).getBackendPID());
      for (int start = 0; start < 3; start++) {
        Sql.execute(third, "DELETE FROM " + story.table(), fill(story.table()));
        Sql.execute(first, "BEGIN", String.join("; ", story.changes()));
        Future<List<String>> waiting = null;
        for (int place = 0; place < 3; place++) {
          if (place == start) {
            waiting = threads.submit(() -> sorted(second, story.waiter()));
            while (!waiting.isDone() && Sql.query(third, blocked).equals(List.of("f"))) {
              Thread.sleep(1);
            }
          }
          if (place < 2) {
            Sql.execute(place == 0 ? third : first, place == 0 ? story.between() : end);
          }
        }
        endings.add(new Ending(waiting.get(2, TimeUnit.MINUTES), contents(third, story.table())));
      }
    }
    return endings;
  }

  /** A story keeps to one value of k where it names one, so that its statements meet. */
  private static Story story(String table, List<String> waiters, RandomGenerator random) {
    int k = random.nextInt(1, 4);
    var changes = new ArrayList<String>();
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      changes.add(
          filled(pick(CHANGES, random), table, k, random).replaceAll("\\bN\\b", "" + 100 * i));
    }
    String waiter = pick(waiters, random).replace("@", pick(CONDITIONS, random));
    return new Story(
        table,
        changes,
        filled(waiter, table, k, random),
        filled(INSERT_BETWEEN, table, k, random),
        random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
  }

  private static String filled(String template, String table, int k, RandomGenerator random) {
    return Pattern.compile("#|\\b[tKI]\\b")
        .matcher(template)
        .replaceAll(found ->
            switch (found.group()) {
              case "t" -> table;
              case "K" -> "" + k;
              case "I" -> "" + random.nextInt(1, 6);
              default -> "" + random.nextInt(4);
            });
  }

  private static String pick(List<String> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String forAll(List<Story> stories, UnaryOperator<String> sql) {
    return stories.stream().map(Story::table).map(sql).collect(Collectors.joining("; "));
  }

  /** The tag tells rows apart, whatever their keys. */
  private static String create(String table) {
    return "CREATE TABLE " + table + " (k int, id int, v int, tag int, PRIMARY KEY (k, id))";
  }

  private static String fill(String table) {
    return "INSERT INTO "
        + table
        + " SELECT 1 + n / 4, 1 + n % 4, n % 3, n FROM generate_series(0, 11) n";
  }

  private static List<String> contents(Connection connection, String table) throws SQLException {
    return sorted(connection, "SELECT k, id, v, tag FROM " + table);
  }

  private static List<String> sorted(Connection connection, String sql) throws SQLException {
    return Sql.query(connection, sql).stream().sorted().toList();
  }
}
