package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real pg_dump reads a cluster, and PostgreSQL loads what it wrote. */
class DumpTest {
  private static final String SCRIPT =
      Path.of("src/test/resources/sql/dumped.sql").toAbsolutePath().toString();
  private static final String BANK = "bank";

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();
  private static final URI production = cluster.url(TestCluster.PRODUCTION);
  private static final AtomicInteger names = new AtomicInteger();

  @TempDir private Path folder;

  @BeforeAll
  static void load() throws Exception {
    run(production, SCRIPT);
    cluster.execute(TestCluster.PRODUCTION, "CREATE SCHEMA " + BANK);
  }

  @Test
  void aDumpOfUnusualTablesLoadsHereAndMeansTheSame() throws Exception {
    cluster.ok("branch", "create", "odd");
    URI branch = cluster.url("odd");
    cluster.execute(
        "odd",
        """
        CREATE DOMAIN fee AS int DEFAULT 0;
        CREATE TABLE databasechangelog (id text, author text, filename text);
        CREATE TABLE odd (body json, id int PRIMARY KEY, tags int[], agreed fee DEFAULT NULL);
        CREATE INDEX ON odd USING "btree" ((tags[1]), (tags[1:2]), (ARRAY[id]), (id = ANY (tags)))
        """);
    String script = dump(branch, "-s", "-t", "odd", "-t", "databasechangelog");
    cluster.execute("odd", "DROP TABLE odd, databasechangelog");

    tool(branch, "psql", "-vON_ERROR_STOP=1", "-c", "SET anabranch.loading = on", "-f", script)
        .succeeded();

    assertThat(cluster.query("odd", "INSERT INTO odd (id) VALUES (1) RETURNING agreed IS NULL"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--inserts", "--column-inserts"})
  void aScriptGivesPostgresTheSameSchemaAndRows(String option) throws Exception {
    URI copy = newDatabase();
    run(copy, dump(production, option, "-N", BANK));
    assertIsOriginal(copy);
  }

  @Test
  void anArchiveIsRestoredByManyJobs() throws Exception {
    URI copy = newDatabase();
    String archive = dump(production, "-Fc", "-N", BANK);
    tool(copy, "pg_restore", "-j4", "--exit-on-error", archive).succeeded();
    assertIsOriginal(copy);
  }

  @Test
  void schemaAndRowsOfOneTableAreDumpedApart() throws Exception {
    URI copy = newDatabase();
    run(copy, dump(production, "--schema-only", "-t", "events"));
    assertThat(rows(copy)).containsOnlyKeys("events").containsValue(List.of());
    run(copy, dump(production, "--data-only", "-t", "events"));
    assertThat(rows(copy).get("events")).hasSize(12).isEqualTo(rows(production).get("events"));
  }

  @Test
  void aBranchGivesCountersThatPassProductionsRows() throws Exception {
    cluster.ok("branch", "create", "dumped");
    URI branch = cluster.url("dumped");
    cluster.ok("branch", "pause", "dumped");
    cluster.ok("branch", "lock", "dumped");
    URI copy = newDatabase();
    run(copy, dump(branch, "-N", BANK));
    assertIsOriginal(copy);
    assertThat(cluster.ok("branch", "status", "dumped").get("state").asText()).isEqualTo("paused");
  }

  /** Each commit raises all rows, so they are equal in any dump of one instant. */
  @ParameterizedTest
  @ValueSource(strings = {TestCluster.PRODUCTION, "live"})
  void noTransactionIsDumpedInPart(String database) throws Exception {
    String table = "bank.ticks_" + database;
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE " + table + " (k int PRIMARY KEY, n int)",
        "INSERT INTO " + table + " SELECT generate_series(1, 30), 0");
    if (database.equals("live")) {
      cluster.ok("branch", "create", database);
    }
    URI url = cluster.url(database);
    Files.writeString(folder.resolve("tick.sql"), "UPDATE " + table + " SET n = n + 1");
    Program writer =
        Program.start(
            production,
            folder,
            Postgres.program("pgbench"),
            "-n",
            "-T300",
            "-ftick.sql",
            production.toString());
    var seen = new HashSet<String>();
    try {
      while (seen.size() < 8) {
        List<String> ticks =
            Files.readAllLines(Path.of(dump(url, "--data-only", "-t", table))).stream()
                .filter(line -> line.contains("\t"))
                .map(line -> line.substring(line.indexOf('\t')))
                .toList();
        assertThat(ticks).hasSize(30).containsOnly(ticks.getFirst());
        assertThat(writer.process().isAlive()).isTrue();
        seen.addAll(ticks);
      }
    } finally {
      writer.process().destroy();
      writer.await();
    }
  }

  @Test
  void aDumpComesBackFromPostgresWithItsPlacement() throws Exception {
    URI copy = newDatabase();
    run(copy, dump(production, "-N", BANK));
    try (TestCluster other = TestCluster.start(2, 1)) {
      URI back = other.url(TestCluster.PRODUCTION);
      Program.psql(
              back,
              "--dbname=" + back,
              "-v",
              "ON_ERROR_STOP=1",
              "-c",
              "SET anabranch.loading = on",
              "-f",
              dump(copy))
          .succeeded();
      assertThat(rows(back)).isEqualTo(rows(copy));
      URI again = newDatabase();
      run(again, dump(back));
      assertThat(schema(again)).contains("anabranch_single_shard").isEqualTo(schema(copy));
      assertCountersGoOn(back);
    }
  }

  @Test
  void aBranchGivesASequenceThatPassesWhatProductionPutInText() throws Exception {
    String insert = "INSERT INTO bank.invoices DEFAULT VALUES";
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE SEQUENCE bank.invoice_numbers",
        "CREATE TABLE bank.invoices (n text PRIMARY KEY DEFAULT 'INV-' || nextval('bank.invoice_numbers'))",
        insert);
    cluster.ok("branch", "create", "invoiced");
    URI copy = newDatabase();
    run(copy, dump(cluster.url("invoiced"), "-n", BANK));
    cluster.ok("branch", "drop", "invoiced");
    try (Connection connection = TestCluster.connect(copy)) {
      Sql.execute(connection, insert);
    }
    assertThat(rows(copy).get("bank.invoices")).hasSize(2).contains("INV-1");
  }

  @Test
  void aTableWithMisfitsIsNotDumpedWithoutThem() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION, "CREATE TABLE bank.codes (k serial PRIMARY KEY, v text)");
    cluster.ok("branch", "create", "misfit");
    cluster.execute("misfit", "ALTER TABLE bank.codes ALTER v TYPE int USING v::int");
    cluster.execute(TestCluster.PRODUCTION, "INSERT INTO bank.codes VALUES (1, '1'), (2, 'two')");
    cluster.ok("branch", "wait", "misfit");
    URI branch = cluster.url("misfit");
    for (String option : List.of("--format=plain", "--inserts")) {
      Program.Ended ended = tool(branch, "pg_dump", option, "-t", "bank.codes").await();
      assertThat(ended.exitCode()).isEqualTo(1);
      assertThat(ended.output()).contains("anabranch branch misfits misfit");
    }
    run(newDatabase(), dump(branch, "-n", BANK, "--exclude-table-data=bank.codes"));
    cluster.ok("branch", "drop", "misfit");
  }

  @Test
  void manyJobsAreRefused() throws Exception {
    Program.Ended ended = tool(production, "pg_dump", "-Fd", "-j2", "-f", "jobs").await();
    assertThat(ended.exitCode()).isEqualTo(1);
    assertThat(ended.output()).contains("Run pg_dump without --jobs");
  }

  /** The dump fills a pipe in its first table, and waits there while the others change. */
  @Test
  void aSlowDumpKeepsItsInstantThroughWritesAndAMerge() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE bank.a (k int PRIMARY KEY, v text)",
        "CREATE TABLE bank.b (k int PRIMARY KEY, cents int)",
        "CREATE TABLE bank.c (k int PRIMARY KEY)",
        "INSERT INTO bank.a SELECT k, repeat('x', 1000) FROM generate_series(1, 3000) k",
        "INSERT INTO bank.b SELECT k, k FROM generate_series(1, 100) k",
        "INSERT INTO bank.c SELECT generate_series(1, 100)");
    Map<String, List<String>> before =
        Maps.filterKeys(rows(production), table -> table.startsWith("bank."));
    Process dump =
        new ProcessBuilder(Postgres.program("pg_dump"), "-n", BANK, production.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    Path script = folder.resolve("slow.sql");
    try (InputStream output = dump.getInputStream()) {
      Files.write(script, output.readNBytes(10_000));
      cluster.execute(
          TestCluster.PRODUCTION,
          "DELETE FROM bank.a WHERE k % 2 = 0",
          "UPDATE bank.b SET cents = cents + 1");
      cluster.ok("branch", "create", "meanwhile");
      cluster.execute(
          "meanwhile",
          "ALTER TABLE bank.b ALTER cents TYPE bigint USING cents * 100",
          "DROP TABLE bank.c");
      cluster.merge("meanwhile");
      cluster.ok("merge", "finish", "meanwhile");
      assertThat(dump.isAlive()).isTrue();
      Files.write(script, output.readAllBytes(), StandardOpenOption.APPEND);
    }
    assertThat(dump.waitFor()).isZero();
    URI copy = newDatabase();
    run(copy, script.toString());
    assertThat(rows(copy)).isEqualTo(before);
  }

  /**
   * Compares a copy with what PostgreSQL makes of the first script, and then draws from its
   * counters.
   */
  private void assertIsOriginal(URI copy) throws Exception {
    URI original = newDatabase();
    run(original, SCRIPT);
    assertThat(rows(copy)).isEqualTo(rows(original));
    assertThat(schemaWithoutPlacement(copy)).isEqualTo(schemaWithoutPlacement(original));
    assertCountersGoOn(copy);
  }

  private static void assertCountersGoOn(URI database) throws SQLException {
    try (Connection connection = TestCluster.connect(database)) {
      assertThat(Sql.query(connection, "INSERT INTO accounts DEFAULT VALUES RETURNING id > 2"))
          .containsExactly("t");
      assertThat(Sql.query(connection, "SELECT nextval('app.numbers'), nextval('untouched')"))
          .containsExactly("120|40");
      assertThat(Sql.query(connection, "INSERT INTO unused DEFAULT VALUES RETURNING id"))
          .containsExactly("1");
    }
  }

  private String schemaWithoutPlacement(URI database) throws Exception {
    try (Connection connection = TestCluster.connect(database)) {
      for (String drop :
          Sql.query(
              connection,
              "SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint WHERE conname ~ '^anabranch_'")) {
        Sql.execute(connection, drop);
      }
    }
    return schema(database);
  }

  private String schema(URI database) throws Exception {
    return Files.readString(Path.of(dump(database, "--schema-only")))
        .replaceAll("(?m)^\\\\(un)?restrict .*", "");
  }

  private static Map<String, List<String>> rows(URI database) throws SQLException {
    var tables = new TreeMap<String, List<String>>();
    try (Connection connection = TestCluster.connect(database)) {
      for (String table :
          Sql.query(
              connection,
              "SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'v') AND oid >= 16384")) {
        tables.put(
            table, Sql.query(connection, "SELECT * FROM " + table).stream().sorted().toList());
      }
    }
    assertThat(tables).isNotEmpty();
    return tables;
  }

  /** Returns the file of a dump that gave no warning. */
  private String dump(URI database, String... options) throws Exception {
    String file = folder.resolve("dump" + names.incrementAndGet()).toString();
    assertThat(
            tool(database, "pg_dump", ObjectArrays.concat(options, "--file=" + file)).succeeded())
        .isEmpty();
    return file;
  }

  private Program tool(URI database, String name, String... options) throws IOException {
    String[] command = {Postgres.program(name), "--dbname=" + database};
    return Program.start(database, folder, ObjectArrays.concat(command, options, String.class));
  }

  private static void run(URI database, String script) throws Exception {
    Program.psql(database, "--dbname=" + database, "-v", "ON_ERROR_STOP=1", "-f", script)
        .succeeded();
  }

  private static URI newDatabase() throws SQLException {
    String name = "copy" + names.incrementAndGet();
    try (Connection connection = postgres.connect()) {
      Sql.execute(connection, "CREATE DATABASE " + name);
    }
    return URI.create(postgres.url()).resolve(name);
  }
}
