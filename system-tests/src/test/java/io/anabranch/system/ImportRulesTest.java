package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.base.Secrets;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What an import refuses, and how it goes on after DDL, a lost slot or a difference. */
class ImportRulesTest {
  @AutoClose static TestCluster cluster = TestCluster.start(2, 1);

  private final Importing importing = new Importing(cluster);
  private final String url = importing.source.url();

  ImportRulesTest() throws IOException {}

  @AfterEach
  void forget() throws IOException {
    importing.close();
    assertThat(importing.said()).doesNotContain(URI.create(url).getUserInfo().split(":")[1]);
    cluster.run("import", "cancel");
    assertThat(importing.state()).isEqualTo("none");
  }

  @Test
  void theCheckPlacesTablesAndNamesWhatWouldBeLost() throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE taken (id int)");
    importing.execute(
        """
        CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, tags jsonb);
        CREATE INDEX by_tags ON users USING gin (tags);
        CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES users);
        CREATE TABLE lines (n int, cart int, PRIMARY KEY (n, cart), UNIQUE (cart));
        CREATE TABLE keyless (n int);
        CREATE TABLE places (id int PRIMARY KEY, at point);
        CREATE TABLE odd (id int PRIMARY KEY, n numeric); INSERT INTO odd VALUES (1, 'NaN');
        CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
        CREATE TABLE taken (id int PRIMARY KEY)
        """);
    Outcome check = cluster.run("import", "check", url);
    assertThat(check.exitCode()).as(check.errors()).isEqualTo(3);
    List<String> blocked = List.of("keyless", "places", "odd", "cache", "taken");
    assertThat(check.json().get("blockers").findValuesAsText("name"))
        .hasSameElementsAs(blocked.stream().map(name -> "table public." + name).toList());
    assertThat(check.json().get("left_out").findValuesAsText("name"))
        .containsExactly("index public.users.by_tags");
    assertThat(cluster.run("import", "run", url).exitCode()).isEqualTo(3);
    assertThat(importing.ask("SELECT pubname FROM pg_publication")).isEmpty();
    assertThat(importing.state()).isEqualTo("none");

    assertThat(placements(blocked)).containsExactly("lines cart", "posts ", "users ");
    assertThat(placements(blocked, "--placement=single"))
        .containsExactly("lines ", "posts ", "users ");
    assertThat(placements(blocked, "--placement=sharded"))
        .containsExactly("lines cart", "posts id", "users id");
    assertThat(cluster.run("import", "check", url, "--exclude=misspelt").exitCode()).isEqualTo(2);

    String type = "CREATE TYPE \"Left.over\" AS ENUM ('a')";
    cluster.execute(PRODUCTION, type);
    importing.execute(type);
    assertThat(cluster.run("import", "check", url).json().get("blockers").findValuesAsText("name"))
        .contains("type public.\"Left.over\"");
  }

  private List<String> placements(List<String> excluded, String... options) {
    JsonNode report =
        cluster.ok(
            Stream.of(
                    Stream.of("import", "check", url),
                    excluded.stream().map(name -> "--exclude=" + name),
                    Stream.of(options))
                .flatMap(words -> words)
                .toArray(String[]::new));
    return report
        .get("tables")
        .valueStream()
        .map(table ->
            table.get("name").asText().substring(7) + " " + table.path("shard_key").asText())
        .toList();
  }

  @Test
  void onlyTheSourceChangesItsTablesUntilTheEnd() throws Exception {
    importing.execute(
        "CREATE TABLE bills (id serial PRIMARY KEY, n int); INSERT INTO bills (n) VALUES (1), (2); CREATE TABLE bare (id int PRIMARY KEY)");
    importing.run();
    importing.untilEqual("SELECT sum(n) FROM bills");
    for (String write :
        List.of(
            "INSERT INTO bills VALUES (9, 9)",
            "UPDATE bills SET n = 0",
            "WITH gone AS (DELETE FROM bills RETURNING id) SELECT * FROM gone",
            "TRUNCATE bills",
            "COPY bills FROM STDIN",
            "DROP TABLE bare",
            "CREATE TABLE child (id int PRIMARY KEY REFERENCES bare)",
            "DELETE FROM anabranch.anabranch_import",
            "COMMENT ON TABLE anabranch.anabranch_import IS NULL")) {
      assertThatThrownBy(() -> cluster.execute(PRODUCTION, write), write)
          .hasMessageContaining("follows PostgreSQL");
    }
    cluster.execute(PRODUCTION, "CREATE TABLE own (id int)", "INSERT INTO own VALUES (1)");

    cluster.ok("branch", "create", "indexed");
    cluster.execute(
        "indexed",
        "CREATE INDEX by_n ON bills (n)",
        "CREATE TABLE fees (id int PRIMARY KEY) WITH (placement = 'single')",
        "UPDATE bills SET n = 7");
    Outcome refused = cluster.run("merge", "request", "indexed", "--without-rows");
    assertThat(refused.exitCode()).isEqualTo(3);
    String sql = refused.errors().substring(refused.errors().indexOf("CREATE "));
    importing.execute(sql);
    importing.untilEqual("SELECT count(*) FROM pg_indexes WHERE indexname = 'by_n'");

    cluster.ok("branch", "create", "seeded");
    cluster.execute("seeded", "SET anabranch.migration = on", "INSERT INTO bare VALUES (5)");
    Outcome seeded = cluster.run("merge", "request", "seeded");
    assertThat(seeded.exitCode()).as(seeded.output()).isEqualTo(3);
    importing.execute(seeded.errors().substring(seeded.errors().indexOf("INSERT INTO")));
    importing.untilEqual("SELECT id FROM bare");
    cluster.ok("branch", "drop", "seeded");

    String token = cluster.ok("user", "add", "ana", "--role", "developer").get("token").asText();
    Path file = cluster.folder().resolve("ana.token");
    Secrets.write(file, token);
    assertThat(cluster.run("import", "status", "--token-file", file.toString()).exitCode())
        .isZero();
    assertThat(cluster.run("import", "cancel", "--token-file", file.toString()).errors())
        .contains("lacks the role");

    cluster.ok("import", "finish", url);
    cluster.execute(PRODUCTION, "INSERT INTO bills (n) VALUES (3)");
    cluster.ok("branch", "create", "later");
    cluster.execute("later", "ALTER TABLE bills ADD note text");
    cluster.merge("later");
    assertThat(cluster.ok("audit").toString())
        .contains("import.run", "import.finish")
        .doesNotContain(URI.create(url).getUserInfo().split(":")[1]);
    cluster.ok("branch", "drop", "later");
    cluster.ok("branch", "drop", "indexed");
  }

  @Test
  void ddlIsFollowedOrStopsTheImportBeforeAnyWrongRow() throws Exception {
    importing.execute(
        """
        CREATE TYPE size AS ENUM ('small', 'large');
        CREATE TABLE prices (id serial PRIMARY KEY, n int NOT NULL CHECK (n < 5), s size DEFAULT 'small');
        CREATE VIEW dear AS SELECT id FROM prices WHERE n > 1;
        INSERT INTO prices (n) VALUES (1), (2)
        """);
    String rows = "SELECT string_agg(concat(id, ':', n, ':', s), ' ' ORDER BY id) FROM prices";
    Process command = importing.run();
    importing.untilEqual(rows);
    importing.execute(
        """
        ALTER TABLE prices DROP CONSTRAINT prices_n_check, ALTER n DROP NOT NULL, ALTER s SET DEFAULT 'large';
        INSERT INTO prices (n) VALUES (9), (NULL);
        CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (4)
        """);
    importing.untilEqual(rows);
    importing.untilEqual("SELECT id FROM added");

    for (String ddl :
        List.of(
            "ALTER TABLE prices ADD m int DEFAULT 3",
            "DROP VIEW dear; ALTER TABLE prices ALTER n TYPE int USING n * 100",
            "ALTER TYPE size RENAME VALUE 'small' TO 'tiny'; DROP TABLE added")) {
      List<String> before = importing.ask(rows);
      importing.execute(ddl + "; INSERT INTO prices (n) VALUES (7)");
      assertThat(importing.exitOf(command)).as(importing.said()).isEqualTo(3);
      assertThat(cluster.query(PRODUCTION, rows)).isEqualTo(before);
      command = importing.run("--recopy");
      importing.untilEqual(rows);
    }
    assertThat(importing.said()).contains("public.prices cannot be followed", "slot anabranch_");
    cluster.ok("import", "finish", url);
  }

  @Test
  void aLostSlotOrADifferenceNeedsANewCopy() throws Exception {
    importing.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, n numeric); INSERT INTO notes VALUES (1, 1)");
    Process command = importing.run();
    importing.untilEqual("SELECT sum(n) FROM notes");

    // Another database's log is let go, though none of it is for the import.
    importing.execute("CREATE DATABASE other");
    String end = importing.ask("SELECT pg_current_wal_lsn()").getFirst();
    importing.until(() ->
        importing
            .ask("SELECT confirmed_flush_lsn >= '" + end + "' FROM pg_replication_slots")
            .equals(List.of("t")));
    importing.until(() -> importing.status().get("lag_ms").asLong() == 0);

    command.destroy();
    importing.exitOf(command);
    assertThat(importing.said()).contains("is left on the source");
    importing.execute("UPDATE notes SET n = 2");
    dropSlot();
    assertThat(importing.exitOf(importing.run())).isEqualTo(3);
    assertThat(importing.status().get("lag_ms").asLong()).isPositive();
    command = importing.run("--recopy");
    importing.untilEqual("SELECT sum(n) FROM notes");

    importing.execute("UPDATE notes SET n = 'NaN'");
    assertThat(importing.exitOf(command)).isEqualTo(3);
    assertThat(importing.said()).contains("NaN");
    importing.execute("UPDATE notes SET n = 5");
    importing.run("--recopy", "--placement=single");
    importing.untilEqual("SELECT sum(n) FROM notes");

    cluster.execute(PRODUCTION, "SET anabranch.loading = on", "UPDATE notes SET n = 3");
    Outcome finish = cluster.run("import", "finish", url);
    assertThat(finish.exitCode()).isEqualTo(4);
    assertThat(finish.json().findValuesAsText("table")).containsExactly("public.notes");
    importing.run("--recopy");
    importing.untilEqual("SELECT sum(n) FROM notes");
    cluster.ok("import", "finish", url);
  }

  @Test
  void theEndWaitsForOpenWritesAndWorksOnASourceMadeReadOnly() throws Exception {
    importing.execute(
        "CREATE SCHEMA anabranch; CREATE TABLE anabranch.late (id int PRIMARY KEY); INSERT INTO anabranch.late VALUES (1)");
    String rows = "SELECT count(*) FROM anabranch.late";
    importing.run();
    importing.untilEqual(rows);
    try (var open = importing.source.connect();
        var statement = open.createStatement()) {
      statement.execute("BEGIN; INSERT INTO anabranch.late VALUES (2)");
      Outcome early = cluster.run("import", "finish", url);
      assertThat(early.exitCode()).as(early.errors()).isEqualTo(4);
      assertThat(early.json().get("still_written").asBoolean()).isTrue();
      statement.execute("COMMIT");
    }
    importing.execute("ALTER ROLE CURRENT_USER SET default_transaction_read_only = on");
    cluster.ok("import", "finish", url);
    assertThat(cluster.query(PRODUCTION, rows)).containsExactly("2");
    assertThat(importing.ask("SELECT pubname FROM pg_publication")).isEmpty();
    assertThat(cluster.run("import", "run", url).errors()).doesNotContain("slot");

    // As a command leaves it that dies between freeing the tables and dropping the slot.
    cluster.execute(PRODUCTION, "UPDATE anabranch.anabranch_import SET position = 1");
    assertThat(cluster.run("import", "run", url).errors()).contains("pg_drop_replication_slot");
    assertThat(cluster.run("import", "cancel").errors()).contains("pg_drop_replication_slot");
  }

  @Test
  void nothingIsSkippedIfEitherSideMovesDuringACopy() throws Exception {
    importing.execute("CREATE TABLE first (id int PRIMARY KEY); INSERT INTO first VALUES (1)");
    Process command = importing.run();
    importing.untilEqual("SELECT count(*) FROM first");

    // As if production had lost a chunk.
    duringTheCopyOf(
        "second", () -> load("UPDATE anabranch.anabranch_import_copiers SET step = -1"));
    importing.untilEqual("SELECT count(*) FROM second");

    duringTheCopyOf(
        "third",
        () -> {
          importing.execute("INSERT INTO first VALUES (2)");
          importing.execute(
              "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE NOT temporary");
        });
    assertThat(importing.exitOf(command)).as(importing.said()).isEqualTo(3);

    importing.execute("CREATE DATABASE mistyped");
    Outcome mistyped =
        cluster.run("import", "run", URI.create(url).resolve("/mistyped").toString(), "--recopy");
    assertThat(mistyped.errors()).contains("follows another database");
    assertThat(cluster.query(PRODUCTION, "SELECT count(*) FROM second")).containsExactly("1");

    // As if the source had been put back to an earlier time, with its slot.
    load("UPDATE anabranch.anabranch_import SET position = position + 1000000000");
    assertThat(importing.exitOf(importing.run())).as(importing.said()).isEqualTo(3);
  }

  private static void load(String sql) throws SQLException {
    cluster.execute(PRODUCTION, "SET anabranch.loading = on", sql);
  }

  /** Adds a table, whose snapshot waits for an open transaction until the step is done. */
  private void duringTheCopyOf(String table, Step step) throws Exception {
    try (var open = importing.source.connect();
        var statement = open.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      importing.execute(
          "CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1)".formatted(table));
      importing.until(() ->
          importing
              .ask("SELECT temporary FROM pg_replication_slots WHERE active")
              .equals(List.of("t")));
      step.run();
    }
  }

  private interface Step {
    void run() throws SQLException;
  }

  @Test
  void theUrlMeansWhatItDoesToLibpq() throws Exception {
    importing.execute("CREATE DATABASE \"a+b\"");
    URI given = URI.create(url);
    String server = "postgresql://" + given.getUserInfo() + "@" + given.getHost();
    cluster.ok("import", "check", server + ":1/none?dbname=a+b&port=" + given.getPort());
    cluster.ok("import", "check", given.resolve("/a+b").toString());
    assertThat(
            cluster
                .run("import", "check", given.resolve("/a+b?channel_binding=require").toString())
                .exitCode())
        .isEqualTo(1);
    assertThat(
            cluster
                .run("import", "check", given.resolve("/a+b?sslmod=require").toString())
                .exitCode())
        .isEqualTo(2);

    importing.execute("CREATE ROLE few LOGIN REPLICATION PASSWORD 'few' CONNECTION LIMIT 5");
    assertThat(
            cluster
                .run("import", "check", given.resolve("/a+b?user=few&password=few").toString())
                .output())
        .contains("CONNECTION LIMIT");
  }

  private void dropSlot() throws SQLException {
    importing.execute("SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots");
    importing.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
  }
}
