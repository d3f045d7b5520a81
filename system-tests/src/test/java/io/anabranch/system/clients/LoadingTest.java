package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads what PostgreSQL's pg_dump writes, and changes filled tables of production as a dump does.
 */
class LoadingTest {
  private static final String LOADING = "SET anabranch.loading = on";

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);

  @Test
  void aPlainDumpLoadsUnchangedAndBehavesAsOnPostgres(@TempDir Path folder) throws Exception {
    try (var postgres = Postgres.start()) {
      URI source = URI.create(postgres.url());
      String dump = folder.resolve("dump.sql").toString();
      Program.psql(source, "-vON_ERROR_STOP=1", "-f", "ordinary.sql").succeeded();
      Program.start(source, folder, Postgres.program("pg_dump"), "-f", dump).succeeded();

      assertThat(Program.psql(loadingUrl(), "-vON_ERROR_STOP=1", "-f", dump).succeeded())
          .contains("WARNING:  privileges are not kept");

      assertThat(behaviour(cluster.url(PRODUCTION)))
          .contains("B-6000|501", "23505", "23514", "23503")
          .isEqualTo(behaviour(source));
      assertThat(
              Program.start(cluster.url(PRODUCTION), folder, Postgres.program("pg_dump"), "-s")
                  .succeeded())
          .contains(
              "UNIQUE NULLS NOT DISTINCT (customer, due)", "SEQUENCE NAME public.people_id_seq");
      assertThat(cluster.ok("audit").toString()).contains("merge.load", "bills_replaces_fkey");
    }
  }

  @Test
  void pgbenchAddsItsKeysAfterItsRowsAndRunsUnderThem() throws Exception {
    String pgbench = Postgres.program("pgbench");
    Program.start(loadingUrl(), Program.RESOURCES, pgbench, "-i", "--foreign-keys").succeeded();

    assertThat(
            Program.start(cluster.url(PRODUCTION), Program.RESOURCES, pgbench, "-c4", "-t25")
                .succeeded())
        .contains("100/100")
        .doesNotContain("error");
    Sql.assertFails("23503", "pgbench_history", () -> load("DELETE FROM pgbench_tellers"));
  }

  @Test
  void commentsThatNothingKeepsStopNoLoad() throws Exception {
    load(
        "CREATE DOMAIN positive AS int CONSTRAINT above CHECK (value > 0)",
        "CREATE TABLE domain (k int GENERATED ALWAYS AS IDENTITY CONSTRAINT above CHECK (k > 0))",
        "COMMENT ON CONSTRAINT above ON domain IS 'of a table'");
    for (String comment :
        List.of(
            "COMMENT ON SEQUENCE public.domain_k_seq IS 'skipped'",
            "COMMENT ON CONSTRAINT above ON DOMAIN public.positive IS 'skipped'")) {
      load(comment);
      Sql.assertFails(
          "0A000",
          "a comment on",
          () -> cluster.execute(PRODUCTION, "RESET anabranch.loading", comment));
    }

    assertThat(cluster.ok("schema", PRODUCTION).get("sql").asText()).contains("of a table");
  }

  private static URI loadingUrl() {
    return URI.create(
        cluster.url(PRODUCTION)
            + "?options=-c%20anabranch.loading%3Don%20-c%20anabranch.placement%3Dsingle");
  }

  private static String behaviour(URI database) throws Exception {
    Stream<String> statements =
        Stream.of(
            "SET TimeZone = UTC",
            "SELECT * FROM customers ORDER BY id",
            "SELECT * FROM bills ORDER BY id",
            "SELECT * FROM audit.events",
            "INSERT INTO customers (address) VALUES ('new@example.com') RETURNING id, kind, tags, token IS NULL",
            "INSERT INTO bills (customer, net) VALUES (51, 5) RETURNING *",
            "INSERT INTO bills (customer) VALUES (51)",
            "INSERT INTO bills (customer) VALUES (99)",
            "UPDATE bills SET net = 100",
            "INSERT INTO customers (address) VALUES ('NEW@example.com')",
            "INSERT INTO customers (address) VALUES ('nobody')",
            "DELETE FROM customers WHERE id = 51",
            "SELECT * FROM balances ORDER BY id");
    return Program.psql(
            database,
            Stream.concat(
                    Stream.of("-A", "-vVERBOSITY=sqlstate"), statements.map(sql -> "-c" + sql))
                .toArray(String[]::new))
        .await()
        .output();
  }

  @Test
  void aPrimaryKeyChoosesTheShardKeyUnlessRowsCameFirst() throws Exception {
    for (String table : List.of("unfilled", "filled")) {
      load("CREATE TABLE " + table + " (id int, tenant int)");
    }
    load(
        "CREATE TABLE stated (id int, tenant int) WITH (shard_key = 'id')",
        "COMMENT ON TABLE unfilled IS 'kept'",
        "CREATE VIEW tenants AS SELECT tenant FROM unfilled",
        "INSERT INTO filled SELECT n, n FROM generate_series(1, 9) n");
    Sql.assertFails(
        "0A000", "--schema-only", () -> load("ALTER TABLE filled ADD PRIMARY KEY (tenant)"));
    for (String table : List.of("unfilled", "filled", "stated")) {
      load("ALTER TABLE ONLY public." + table + " ADD PRIMARY KEY (tenant, id)");
    }
    load("INSERT INTO unfilled SELECT * FROM filled");

    assertThat(cluster.ok("schema", PRODUCTION).get("sql").asText())
        .contains(
            "by tenant\nCREATE TABLE unfilled",
            "by id\nCREATE TABLE filled",
            "by id\nCREATE TABLE stated",
            "unfilled IS 'kept'");
    assertThat(cluster.query(PRODUCTION, "SELECT * FROM tenants WHERE tenant = 7"))
        .containsExactly("7");
  }

  @Test
  void rowsThatDoNotFitFailTheStatementAsOnPostgres() throws Exception {
    load(
        "CREATE TABLE twice (k int, v int)",
        "INSERT INTO twice VALUES (1, NULL), (1, NULL)",
        "CREATE TABLE parents (k int PRIMARY KEY)",
        "CREATE UNIQUE INDEX ON twice (k, v)");
    cluster.ok("branch", "create", "older");

    Sql.assertFails("23505", "twice_pkey", () -> load("ALTER TABLE twice ADD PRIMARY KEY (k)"));
    Sql.assertFails("23502", "null", () -> load("ALTER TABLE twice ALTER v SET NOT NULL"));
    Sql.assertFails(
        "23503",
        "twice_k_fkey",
        () -> load("ALTER TABLE twice ADD FOREIGN KEY (k) REFERENCES parents"));
    for (String database : List.of(PRODUCTION, "older")) {
      Sql.assertFails(
          "23505",
          "strict",
          () ->
              cluster.execute(
                  database,
                  LOADING,
                  "DROP INDEX twice_k_v_idx; CREATE UNIQUE INDEX strict ON twice (k, v) NULLS NOT DISTINCT"));
    }
    Sql.assertFails(
        "0A000",
        "holds rows",
        () -> cluster.execute(PRODUCTION, LOADING, "RESET ALL", "ALTER TABLE twice ADD w int"));
    load("ALTER TABLE twice ADD w int", "INSERT INTO twice VALUES (2, 2, 2)");
    cluster.ok("branch", "wait", "older");
    assertThat(cluster.query("older", "SELECT * FROM twice WHERE k = 2")).containsExactly("2|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TYPE t OWNER TO u | OWNER TO
          ALTER TABLE t OWNER TO u | OWNER TO
          COMMENT ON SCHEMA public IS NULL | COMMENT ON SCHEMA
          GRANT ALL ON t TO u | GRANT
          """)
  void whatIsNotKeptIsSkippedOnlyInALoad(String sql, String construct) throws Exception {
    Sql.assertFails("0A000", construct, () -> cluster.execute(PRODUCTION, sql));
    load(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t OWNER TO u, DROP a",
        "ALTER TABLE t SET (placement = 'single')",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "CREATE EXTENSION timescaledb",
        "CREATE TRIGGER g BEFORE INSERT ON t EXECUTE FUNCTION f()",
        "SET default_tablespace = fast"
      })
  void whatCannotBeHonouredIsRefusedEvenThere(String sql) {
    Sql.assertFails("0A000", "not supported", () -> load(sql));
  }

  @Test
  void onlyAnAdministratorMayLoad(@TempDir Path folder) throws Exception {
    String token = cluster.ok("user", "add", "app", "--role", "application").get("token").asText();
    URI url =
        URI.create(
            cluster
                .ok(
                    "url",
                    PRODUCTION,
                    "--token-file",
                    Files.writeString(Files.createTempFile(folder, "token", ""), token).toString())
                .get("url")
                .asText());
    try (Connection connection = TestCluster.connect(url)) {
      for (String sql : List.of(LOADING, "SELECT set_config('anabranch.loading', 'on', false)")) {
        Sql.assertFails("42501", "administrator", () -> Sql.execute(connection, sql));
      }
    }
    assertThat(
            Program.psql(URI.create(url + "?options=-c%20anabranch.loading%3Don"), "-cSELECT 1")
                .await()
                .output())
        .contains("only an administrator");
  }

  private static void load(String... statements) throws SQLException {
    cluster.execute(
        PRODUCTION,
        Stream.concat(Stream.of(LOADING), Stream.of(statements)).toArray(String[]::new));
  }
}
