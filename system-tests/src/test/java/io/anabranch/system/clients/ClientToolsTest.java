package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.configuration.FluentConfiguration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Uses a cluster through the real psql, pgbench, JDBC driver, node-postgres and Flyway. */
class ClientToolsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);
  private static final URI production = cluster.url(TestCluster.PRODUCTION);

  @Test
  void psqlListsDatabasesAndCopiesFiles(@TempDir Path folder) throws Exception {
    Path in = Files.writeString(folder.resolve("in.csv"), "k,v\r\n1,\"a,b\"\r\n2,\r\n");
    Path out = folder.resolve("out.csv");
    String output =
        Program.psql(
                production,
                "-c",
                "CREATE TABLE files (k int PRIMARY KEY, v text)",
                "-c",
                "\\copy files FROM '" + in + "' CSV HEADER",
                "-c",
                "\\copy (SELECT * FROM files ORDER BY k) TO '" + out + "' CSV",
                "-c",
                "\\d+ files",
                "-c",
                "\\dt+",
                "-c",
                "\\l")
            .succeeded();
    assertThat(out).hasContent("1,\"a,b\"\n2,\n");
    assertThat(output)
        .contains("COPY 2", "Access method: heap", " permanent ", " production ", " C.UTF-8 ");
    cluster.ok("branch", "create", "listed");
    assertThat(Program.psql(cluster.url("listed"), "-c", "\\l", "-c", "\\dt").succeeded())
        .contains(" listed ", " files ");
  }

  /** It looks up each type that it does not know, with a recursive query of the catalogs. */
  @Test
  void asyncpgSendsArraysAndEnums() throws Exception {
    assertThat(
            Program.start(
                    production,
                    Program.RESOURCES,
                    "/usr/bin/python3",
                    "-B",
                    "asyncpg-types.py",
                    production.toString())
                .succeeded())
        .contains("(2, [3, None], 'wet', ['wet', 'dry'])");
  }

  @Test
  void psqlDescribesAView() throws Exception {
    cluster.execute(TestCluster.PRODUCTION, "CREATE VIEW described AS SELECT 7 AS seven");
    assertThat(Program.psql(production, "-c", "\\dv", "-c", "\\d+ described").succeeded())
        .containsSubsequence(" described ", "View definition:", "SELECT 7 AS seven");
  }

  @Test
  void psqlDescribesWhereATableLives() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE spread (a int, b int) WITH (shard_key = b)",
        "CREATE TABLE whole (a int) WITH (placement = single)");
    assertThat(Program.psql(production, "-c", "\\d spread", "-c", "\\d whole").succeeded())
        .containsSubsequence("sharded by b", "single shard")
        .doesNotContain("row_id", "Indexes");
  }

  @Test
  void pgbenchRunsItsOwnWorkload(@TempDir Path folder) throws Exception {
    String pgbench = Postgres.program("pgbench");
    Program.start(production, folder, pgbench, "-i", "-I", "dtpg", production.toString())
        .succeeded();
    Program.start(production, folder, pgbench, "-n", "-c", "4", "-t", "25", production.toString())
        .succeeded();
    assertThat(
            cluster.query(
                TestCluster.PRODUCTION,
                "SELECT count(*), sum(delta) - (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history"))
        .containsExactly("100|0");
  }

  @Test
  void controlCEndsAWaitForALock() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE locked (k int PRIMARY KEY, v int)",
        "INSERT INTO locked VALUES (1, 0)");
    try (Connection holder = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(holder, "BEGIN", "SELECT * FROM locked FOR UPDATE");
      Program psql =
          Program.psql(
              production, "-c", "SELECT 'connected'", "-c", "UPDATE locked SET v = 1 WHERE k = 1");
      await().until(() -> psql.outputSoFar().contains("connected"));
      // A cancel that overtakes its statement is ignored, so press again as a user would.
      await()
          .pollInterval(Duration.ofMillis(500))
          .until(() -> {
            if (psql.process().isAlive()) {
              new ProcessBuilder("sh", "-c", "kill -INT " + psql.process().pid()).start().waitFor();
            }
            return !psql.process().isAlive();
          });
      assertThat(psql.await().output()).contains("canceling statement due to user request");
    }
    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT v FROM locked FOR UPDATE"))
        .containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended", "prepared"})
  void pgbenchTransfersConserveMoney(String mode, @TempDir Path folder) throws Exception {
    String table = "accounts_" + mode;
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE " + table + " (id int PRIMARY KEY, balance bigint, moves int)",
        "INSERT INTO " + table + " SELECT g, 0, 0 FROM generate_series(1, 40) g");
    Files.writeString(
        folder.resolve("transfer.sql"),
        """
        \\set source random(1, 20)
        \\set target random(21, 40)
        BEGIN;
        UPDATE accounts SET balance = balance - 7, moves = moves + 1 WHERE id = :source;
        UPDATE accounts SET balance = balance + 7 WHERE id = :target;
        END;
        """
            .replace("accounts", table));
    Program.start(
            production,
            folder,
            Postgres.program("pgbench"),
            "-n",
            "-M",
            mode,
            "-c",
            "4",
            "-t",
            "50",
            "-f",
            "transfer.sql")
        .succeeded();
    assertThat(
            cluster.query(TestCluster.PRODUCTION, "SELECT sum(balance), sum(moves) FROM " + table))
        .containsExactly("0|200");
  }

  @Test
  void nodePostgresWorks(@TempDir Path folder) throws Exception {
    for (String file : List.of("package.json", "client.js")) {
      Files.copy(Program.RESOURCES.resolve("node").resolve(file), folder.resolve(file));
    }
    Program.npmInstall(production, folder);
    assertThat(Program.start(production, folder, "node", "client.js").succeeded()).contains("done");
  }

  @Test
  void jdbcFetchesAcrossErrorsInSavepoints() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE fetched (k int PRIMARY KEY)",
          "INSERT INTO fetched SELECT generate_series(1, 9)");
      connection.setAutoCommit(false);
      Statement reader = connection.createStatement();
      reader.setFetchSize(2);
      var rows = reader.executeQuery("SELECT k FROM fetched ORDER BY k");
      while (rows.next()) {
        var savepoint = connection.setSavepoint();
        try {
          Sql.execute(connection, "INSERT INTO fetched VALUES (" + 2 * rows.getInt(1) + ")");
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("23505");
          connection.rollback(savepoint);
        }
      }
      connection.commit();
      assertThat(Sql.query(connection, "SELECT k FROM fetched WHERE k > 9 ORDER BY k"))
          .containsExactly("10", "12", "14", "16", "18");
    }
  }

  @Test
  void jdbcReadsMetadata() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE meta (k bigint, id serial, label varchar(9) NOT NULL, PRIMARY KEY (id, k))",
          "CREATE INDEX meta_label ON meta (label DESC)");
      var metadata = connection.getMetaData();
      assertThat(
              Sql.rows(
                  metadata.getTables(null, "public", "met_", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("meta");
      assertThat(
              Sql.rows(
                  metadata.getColumns(null, null, "meta", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "ORDINAL_POSITION"))
          .containsExactly("k|int8|19|1", "id|serial|10|2", "label|varchar|9|3");
      assertThat(Sql.rows(metadata.getPrimaryKeys(null, null, "meta"), "COLUMN_NAME", "KEY_SEQ"))
          .containsExactly("id|1", "k|2");
      assertThat(
              Sql.rows(
                  metadata.getIndexInfo(null, null, "meta", false, false),
                  "INDEX_NAME",
                  "COLUMN_NAME",
                  "ASC_OR_DESC"))
          .containsExactly("meta_pkey|id|A", "meta_pkey|k|A", "meta_label|label|D");
      assertThat(Sql.rows(metadata.getImportedKeys(null, null, "meta"))).isEmpty();
      assertThat(Sql.rows(metadata.getSchemas(), "TABLE_SCHEM")).contains("public");
      assertThat(Sql.rows(metadata.getCatalogs())).containsExactly("production");
      assertThat(Sql.rows(metadata.getTypeInfo(), "TYPE_NAME")).contains("int8", "jsonb");
      assertThat(metadata.getSQLKeywords()).contains("returning");
      assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      try (var select = connection.prepareStatement("SELECT * FROM meta")) {
        assertThat(select.getMetaData().getTableName(2)).isEqualTo("meta");
        assertThat(select.getMetaData().isAutoIncrement(2)).isTrue();
      }
    }
  }

  @Test
  void aJdbcBatchIsAtomicAndReturnsItsKeys() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE batch (id serial PRIMARY KEY, n numeric CHECK (n < 20), u uuid)");
      String sql = "INSERT INTO batch (n, u) VALUES (?, ?)";
      try (var insert =
          batchOfTen(connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS), 1)) {
        assertThat(insert.executeBatch()).hasSize(10).containsOnly(1);
        assertThat(Sql.rows(insert.getGeneratedKeys(), "id", "n"))
            .startsWith("1|1", "2|2")
            .endsWith("10|10");
      }
      try (var insert = batchOfTen(connection.prepareStatement(sql), 11)) {
        Sql.assertFails("23514", "violates check constraint", insert::executeBatch);
      }
      assertThat(Sql.query(connection, "SELECT count(*) FROM batch")).containsExactly("10");
    }
  }

  /** The rows are too many for a sort's memory, and are fetched through a suspended portal. */
  @Test
  void aLargeSortSpillsAndStreams() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(connection, "CREATE TABLE large (k int PRIMARY KEY, pad text)");
      for (int part = 1; part <= 4; part++) {
        Sql.execute(
            connection,
            "INSERT INTO large SELECT g, repeat('x', 500) FROM generate_series("
                + part
                + ", 100000, 4) g");
      }
      connection.setAutoCommit(false);
      try (var select = connection.createStatement()) {
        select.setFetchSize(999);
        var result = select.executeQuery("SELECT k, pad FROM large ORDER BY -k");
        for (int k = 100_000; k > 0; k--) {
          assertThat(result.next()).isTrue();
          assertThat(result.getInt(1)).isEqualTo(k);
        }
        assertThat(result.next()).isFalse();
      }
    }
  }

  /** The pause is longer than a shard keeps the transactions and scans of a silent gateway. */
  @Test
  void aSlowReaderKeepsItsScan() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(
          connection,
          "CREATE TABLE slow (k int PRIMARY KEY, pad text)",
          "INSERT INTO slow SELECT g, repeat('x', 1000) FROM generate_series(1, 15000) g");
      connection.setAutoCommit(false);
      try (var select = connection.createStatement()) {
        select.setFetchSize(100);
        var result = select.executeQuery("SELECT k, pad FROM slow ORDER BY k");
        cluster.execute(TestCluster.PRODUCTION, "DELETE FROM slow");
        Thread.sleep(Duration.ofSeconds(8));
        assertThat(Sql.rows(result, "k")).hasSize(15_000);
      }
    }
  }

  @Test
  void binaryCopyRoundTripsAndALateDuplicateLoadsNothing() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(connection, "CREATE TABLE bulk (k int PRIMARY KEY, v text)");
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      String lines =
          IntStream.range(0, 50_000)
              .mapToObj(k -> k + "\tsome value of row " + k + "\n")
              .collect(Collectors.joining());
      Sql.assertFails(
          "23505",
          "COPY bulk, line 50001",
          () ->
              copy.copyIn("COPY bulk FROM STDIN", new java.io.StringReader(lines + "7\tagain\n")));
      assertThat(copy.copyIn("COPY bulk FROM STDIN", new java.io.StringReader(lines)))
          .isEqualTo(50_000);
      var binary = new java.io.ByteArrayOutputStream();
      copy.copyOut("COPY bulk TO STDOUT (FORMAT binary)", binary);
      Sql.execute(connection, "DELETE FROM bulk");
      copy.copyIn(
          "COPY bulk FROM STDIN (FORMAT binary)",
          new java.io.ByteArrayInputStream(binary.toByteArray()));
      assertThat(
              Sql.query(
                  connection, "SELECT count(*) FROM bulk WHERE v = 'some value of row ' || k"))
          .containsExactly("50000");
    }
  }

  @Test
  void workersThatSkipLockedRowsEachGetTheNextJob() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE jobs (id int PRIMARY KEY)",
        "INSERT INTO jobs SELECT generate_series(1, 9)");
    try (Connection first = cluster.connect(TestCluster.PRODUCTION);
        Connection second = cluster.connect(TestCluster.PRODUCTION)) {
      String take = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
      first.setAutoCommit(false);
      assertThat(Sql.query(first, take)).containsExactly("1");
      assertThat(Sql.query(second, take)).containsExactly("2");
      Sql.assertFails(
          "55P03", "lock", () -> Sql.execute(second, "SET lock_timeout = 50; DELETE FROM jobs"));
      assertThat(Sql.query(first, "SELECT pg_try_advisory_xact_lock(5)")).containsExactly("t");
      assertThat(Sql.query(second, "SELECT pg_try_advisory_xact_lock(5)")).containsExactly("f");
    }
  }

  @Test
  void anIdleSessionKeepsItsAdvisoryLockThroughACrash() throws Exception {
    try (Connection holder = cluster.connect(TestCluster.PRODUCTION);
        Connection other = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(holder, "SELECT pg_advisory_lock(66)");
      Thread.sleep(Duration.ofSeconds(2));
      cluster.kill(cluster.leader(TestCluster.PRODUCTION, 0));
      cluster.up();

      assertThat(Sql.query(other, "SELECT pg_try_advisory_lock(66)")).containsExactly("f");
      assertThat(Sql.query(holder, "SELECT pg_advisory_unlock(66)")).containsExactly("t");
      assertThat(Sql.query(other, "SELECT pg_try_advisory_lock(66)")).containsExactly("t");
    }
  }

  @Test
  void aSessionThatLosesItsAdvisoryLockIsEnded() throws Exception {
    try (Connection holder = cluster.connect(TestCluster.PRODUCTION);
        Connection loader = cluster.connect(TestCluster.PRODUCTION);
        Connection other = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(holder, "SELECT pg_advisory_lock(6)");
      Sql.execute(other, "CREATE TABLE guarded (k int PRIMARY KEY)");
      Sql.execute(holder, "INSERT INTO guarded VALUES (1)");
      assertThat(Sql.query(other, "SELECT pg_try_advisory_lock(6)")).containsExactly("f");

      Sql.execute(loader, "SELECT pg_advisory_lock(7)");
      CopyIn underWay =
          loader.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY guarded FROM STDIN");

      // A shard frees the locks of a gateway that is silent for 50 ticks of 100 ms. Ticks run late
      // on a busy machine, so one pause may not be enough.
      NodeStatus gateway =
          cluster.nodes().stream()
              .filter(node -> node.id().equals("production-gateway"))
              .findFirst()
              .orElseThrow();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            cluster.pause(gateway);
            Thread.sleep(Duration.ofSeconds(7));
            cluster.resume(gateway);
            return Sql.query(other, "SELECT pg_try_advisory_lock(6), pg_try_advisory_lock(7)")
                .equals(List.of("t|t"));
          });
      underWay.writeToCopy(new byte[] {'3', '\n'}, 0, 2);
      assertThatThrownBy(underWay::endCopy).isInstanceOf(SQLException.class);
      Sql.assertFails(
          "08006",
          "advisory locks were lost",
          () -> Sql.execute(holder, "INSERT INTO guarded VALUES (2)"));
      assertThat(holder.isValid(5)).isFalse();
      assertThat(Sql.query(other, "SELECT k FROM guarded")).containsExactly("1");
    }
  }

  @Test
  void oversizedWorkIsRefusedAndTheSessionLivesOn() throws Exception {
    try (Connection connection = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(connection, "CREATE TABLE wide (k int PRIMARY KEY, v text)");
      Sql.assertFails(
          "54000",
          "row is too big",
          () -> Sql.execute(connection, "INSERT INTO wide VALUES (1, repeat('x', 9000000))"));
      Sql.assertFails(
          "54000",
          "computed row",
          () ->
              Sql.execute(
                  connection,
                  "SELECT "
                      + String.join(", ", Collections.nCopies(1000, "repeat('x', 9000000)"))));
      Sql.assertFails(
          "53200",
          "an aggregate",
          () ->
              Sql.execute(
                  connection,
                  "SELECT array_agg(repeat('x', 10000) || g) FROM generate_series(1, 100000000) g GROUP BY g % 2"));
      Sql.execute(connection, "SET statement_timeout = 100");
      Sql.assertFails(
          "57014",
          "statement timeout",
          () -> Sql.execute(connection, "SELECT count(*) FROM generate_series(1, 1000000000000)"));
      Sql.execute(connection, "RESET ALL", "INSERT INTO wide VALUES (1, repeat('x', 8000000))");
      assertThat(Sql.query(connection, "SELECT v FROM wide").getFirst()).hasSize(8_000_000);
    }
  }

  @Test
  void flywayMigratesABranchWhichMerges() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE invoices (id bigint PRIMARY KEY, cents int)",
        "INSERT INTO invoices VALUES (1, 500)");
    flyway("production").baselineVersion("0").load().baseline();
    cluster.ok("branch", "create", "release");
    assertThat(flyway("release").load().migrate().migrationsExecuted).isEqualTo(2);
    cluster.merge("release");
    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT tax FROM invoices"))
        .containsExactly("100");

    flyway("production").skipExecutingMigrations(true).load().migrate();
    cluster.ok("branch", "create", "next");
    assertThat(flyway("next").load().migrate().migrationsExecuted).isZero();
    assertThat(flyway("next").load().info().current().getVersion()).hasToString("2");
  }

  private static PreparedStatement batchOfTen(PreparedStatement insert, int first)
      throws SQLException {
    for (int n = first; n < first + 10; n++) {
      insert.setBigDecimal(1, BigDecimal.valueOf(n));
      insert.setObject(2, new UUID(n, n));
      insert.addBatch();
    }
    return insert;
  }

  private static FluentConfiguration flyway(String database) {
    URI url = cluster.url(database);
    String[] user = url.getUserInfo().split(":", 2);
    return Flyway.configure()
        .dataSource(
            "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath(),
            user[0],
            user[1])
        .locations("classpath:clients/migrations");
  }
}
