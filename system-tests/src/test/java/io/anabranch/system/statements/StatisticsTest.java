package io.anabranch.system.statements;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** The administrator uses one gateway, and an application another. */
class StatisticsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private static SecondGateway second;

  @BeforeAll
  static void start() throws IOException, SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, n int, note text)",
        "CREATE INDEX used ON t (n)",
        "CREATE INDEX unused ON t (note)",
        "INSERT INTO t SELECT i, i, md5(i::text) FROM generate_series(1, 1000) i");
    second = SecondGateway.addTo(cluster);
  }

  @Test
  void countsEveryWayToSendAStatementOnEveryGateway() throws Exception {
    try (Connection app = second.connect();
        Statement plain = app.createStatement();
        PreparedStatement prepared = app.prepareStatement("SELECT id FROM t WHERE id <= ?")) {
      app.setAutoCommit(false);
      prepared.setFetchSize(2);
      prepared.setInt(1, 5);
      try (ResultSet rows = prepared.executeQuery()) {
        while (rows.next()) {
          assertThat(rows.getInt(1)).isPositive();
        }
      }
      app.setAutoCommit(true);
      plain.execute("SELECT id FROM t WHERE id <= 1");
      app.unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.SIMPLE);
      plain.execute("SELECT id FROM t WHERE id <= 2");
      plain.execute("SELECT id FROM t  /* why */ WHERE id <= 3");
      plain.execute("PREPARE p AS SELECT id FROM t WHERE id <= $1; EXECUTE p (4)");
      cluster.execute(PRODUCTION, "SELECT id FROM t WHERE id <= 7");

      String counts =
          """
          SELECT usename, calls, rows, total_exec_time >= max_exec_time AND max_exec_time > 0 AND mean_exec_time > 0
          FROM pg_stat_statements WHERE query = 'SELECT id FROM t WHERE id <= $1' ORDER BY 1\
          """;
      await()
          .atMost(PATIENCE)
          .untilAsserted(() ->
              assertThat(cluster.query(PRODUCTION, counts))
                  .containsExactly("admin|1|7|t", "app|5|15|t"));
      try (ResultSet others =
          plain.executeQuery("SELECT * FROM pg_stat_statements WHERE usename <> 'app'")) {
        assertThat(others.next()).isFalse();
      }
    }
  }

  @Test
  void survivesACrashWithoutValuesAndADamagedFileStopsNothing() throws Exception {
    String counts =
        "SELECT calls, rows FROM pg_stat_statements WHERE query LIKE 'UPDATE t SET note%'";
    String update = "UPDATE t SET note = 'hunter2' WHERE id IN (998, 999, 7654321)";
    run(update);
    Path file = second.file();
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(file).content(ISO_8859_1).contains("UPDATE t SET note"));
    assertThat(file).content(ISO_8859_1).doesNotContain("hunter2", "7654321");

    cluster.kill(second.node());
    cluster.ok("start-node", SecondGateway.NAME);
    run(update);
    expect(counts, List.of("2|4"));

    cluster.kill(second.node());
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    cluster.ok("start-node", SecondGateway.NAME);
    run(update);
    expect(counts, List.of("1|2"));
  }

  @Test
  void showsTheUseOfIndexesAndSizes() throws Exception {
    run("SELECT id FROM t WHERE n = 5");
    cluster.execute(PRODUCTION, "SELECT id FROM t WHERE n = 6");
    expect(
        "SELECT indexrelname, idx_scan FROM pg_stat_user_indexes WHERE indexrelname LIKE '%used' ORDER BY 1",
        List.of("unused|0", "used|2"));
    expect("SELECT relname, n_live_tup FROM pg_stat_user_tables", List.of("t|1000"));
    expect(
        "SELECT count(*), sum(n_live_tup), sum(total_bytes) = pg_total_relation_size('t') FROM pg_stat_user_table_shards",
        List.of("2|1000|t"));
    expect(
        """
        SELECT pg_table_size('t') > 0, pg_relation_size('unused') > 0,
          pg_total_relation_size('t') = pg_table_size('t') + pg_indexes_size('t'),
          pg_database_size(current_database()) = pg_total_relation_size('t')\
        """,
        List.of("t|t|t|t"));
    cluster.ok("branch", "create", "sized");
    assertThat(
            cluster.query("sized", "SELECT n_live_tup, idx_scan IS NULL FROM pg_stat_user_tables"))
        .containsExactly("1000|t");
  }

  private static void run(String sql) throws SQLException {
    try (Connection app = second.connect();
        Statement statement = app.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void expect(String sql, List<String> rows) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(cluster.query(PRODUCTION, sql)).isEqualTo(rows));
  }
}
