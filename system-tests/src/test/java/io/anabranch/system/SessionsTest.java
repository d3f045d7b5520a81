package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** The administrator uses one gateway, and an application another, which was added later. */
class SessionsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private static URI application;

  @BeforeAll
  static void start() throws IOException, SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 0 FROM generate_series(1, 9) i");
    int first = cluster.url(PRODUCTION).getPort();
    Path file = cluster.folder().resolve("cluster.toml");
    Files.writeString(
        file,
        """

        [[node]]
        id = 'added'
        cluster = 'production'
        role = 'gateway'
        host = '127.0.0.1'
        port = %d
        client_port = %d
        memory = '768MB'
        """
            .formatted(first + 60, first + 62),
        StandardOpenOption.APPEND);
    cluster.ok("config", "credentials", file.toString());
    cluster.ok("start-node", "added");
    var environment = new HashMap<>(cluster.environment());
    environment.put(
        "ANABRANCH_TOKEN",
        cluster.ok("user", "add", "app", "--role", "application").get("token").asText());
    String url =
        CommandLine.run(environment, List.of("url", PRODUCTION, "--json"))
            .json()
            .get("url")
            .asText();
    application = URI.create(url.replace(":" + first + "/", ":" + (first + 62) + "/"));
  }

  @Test
  void noGatewayGivesAValueThatASetvalOrARestartHasPassed() throws Exception {
    String insert = "INSERT INTO drawn DEFAULT VALUES RETURNING id";
    try (Connection other = TestCluster.connect(application);
        Connection own = cluster.connect(PRODUCTION)) {
      run(
          own,
          "CREATE SEQUENCE ids; CREATE TABLE drawn (k int DEFAULT 1, id int DEFAULT nextval('ids'), PRIMARY KEY (k, id))");
      assertThat(run(other, insert)).isEqualTo("1");

      run(own, "SELECT setval('ids', 1000)");
      run(other, "BEGIN");
      assertThat(run(other, insert)).isEqualTo("1001");

      run(own, "ALTER SEQUENCE ids RESTART 5000");
      assertThat(run(other, insert)).isEqualTo("5000");
    }
  }

  @Test
  void aWaitIsTracedToItsHolderWhoCanBeEnded() throws Exception {
    try (Connection holder = TestCluster.connect(application);
        Connection waiter = cluster.connect(PRODUCTION)) {
      String holding = run(holder, "SELECT pg_backend_pid()");
      String waiting = run(waiter, "SELECT pg_backend_pid()");
      run(holder, "SELECT pg_advisory_lock(7, 8)");
      run(holder, "BEGIN; UPDATE t SET n = 100 WHERE id = 1");
      Future<String> update =
          threads.submit(() -> run(waiter, "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n"));

      expect("SELECT pg_blocking_pids(%s)".formatted(waiting), "{" + holding + "}");
      expect(
          "SELECT state, wait_event_type FROM pg_stat_activity WHERE pid = " + waiting,
          "active|Lock");
      expect(
          "SELECT usename, gateway, state, query, xact_start <= now() FROM pg_stat_activity WHERE pid = "
              + holding,
          "app|added|idle in transaction|UPDATE t SET n = 100 WHERE id = 1|t");
      expect(
          "SELECT pid, granted FROM pg_locks WHERE relation = 't'::regclass ORDER BY granted",
          waiting + "|f",
          holding + "|t");
      expect(
          "SELECT pid, classid, objid FROM pg_locks WHERE locktype = 'advisory'", holding + "|7|8");

      expect("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = " + holding, "t");
      assertThat(update.get()).isEqualTo("1");
      assertThat(holder.isValid(10)).isFalse();
      expect("SELECT count(*) FROM pg_locks", "0");
    }
  }

  @Test
  void aSessionShowsItsOwnLiteralsInAStatementOfAKnownShape() throws Exception {
    try (Connection first = simpleSession();
        Connection second = simpleSession()) {
      String pid = run(second, "SELECT pg_backend_pid()");
      first.createStatement().execute("CREATE TABLE secrets (id int PRIMARY KEY, secret text)");
      first.createStatement().execute("UPDATE secrets SET secret = 'theirs' WHERE id = 1");
      String own = "UPDATE secrets SET secret = 'mine' WHERE id = 2";
      second.createStatement().execute(own);
      expect("SELECT query FROM pg_stat_activity WHERE pid = " + pid, own);
    }
  }

  private static Connection simpleSession() throws SQLException {
    Connection connection = cluster.connect(PRODUCTION);
    connection
        .unwrap(BaseConnection.class)
        .getQueryExecutor()
        .setPreferQueryMode(PreferQueryMode.SIMPLE);
    return connection;
  }

  @Test
  void aUserSeesAndStopsOnlyTheirOwnSessions() throws Exception {
    try (Connection own = TestCluster.connect(application);
        Connection asking = TestCluster.connect(application);
        Connection other = cluster.connect(PRODUCTION)) {
      String ownPid = run(own, "SELECT pg_backend_pid()");
      String otherPid = run(other, "SELECT pg_backend_pid()");
      Future<String> sleep = threads.submit(() -> run(own, "SELECT pg_sleep(600)"));
      expect("SELECT state FROM pg_stat_activity WHERE pid = " + ownPid, "active");

      assertThat(run(asking, "SELECT count(*) FROM pg_stat_activity WHERE usename <> 'app'"))
          .isEqualTo("0");
      assertThat(run(asking, "SELECT pg_terminate_backend(%s)".formatted(otherPid)))
          .isEqualTo("42501");
      assertThat(run(asking, "SELECT pg_cancel_backend(5)")).isEqualTo("f");
      assertThat(run(asking, "SELECT pg_cancel_backend(%s)".formatted(ownPid))).isEqualTo("t");
      assertThat(sleep.get()).isEqualTo("57014");
      assertThat(run(own, "SELECT 1")).isEqualTo("1");
      assertThat(run(other, "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void aStatementEndsWithItsClientAndIsLoggedWithoutItsValues() throws Exception {
    try (Connection leaving = TestCluster.connect(application)) {
      String pid = run(leaving, "SELECT pg_backend_pid()");
      Future<String> sleep =
          threads.submit(() -> run(leaving, "SELECT 'secret', /* secret */ pg_sleep(601)"));
      expect(
          "SELECT state FROM pg_stat_activity WHERE query_start < now() - interval '2 s' AND pid = "
              + pid,
          "active");

      leaving.abort(Runnable::run);
      assertThat(sleep.get()).startsWith("08");
      expect("SELECT count(*) FROM pg_stat_activity WHERE pid = " + pid, "0");
    }
    await()
        .atMost(PATIENCE)
        .untilAsserted(() ->
            assertThat(cluster.folder().resolve("logs/added.log"))
                .content()
                .contains("user app, database production: SELECT ?, pg_sleep(?)")
                .doesNotContain("secret"));
  }

  private static void expect(String sql, String... rows) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(cluster.query(PRODUCTION, sql)).containsExactly(rows));
  }

  /** Returns the first value, or the state of the error. */
  private static String run(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return "";
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
