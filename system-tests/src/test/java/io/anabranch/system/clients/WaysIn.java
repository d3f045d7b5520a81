package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Sends a statement by each way that a client has, as the first after DDL that bears on it. */
final class WaysIn {
  /** DDL, what takes it back, and a statement whose answer tells the two apart. */
  private record Change(String ddl, String back, String probe) {}

  private static final String ROW = "SELECT * FROM (VALUES (1)) v LEFT JOIN ways ON false";
  private static final String INSERT = "INSERT INTO ways VALUES (1, 19.6) RETURNING *";

  private static final List<Change> CHANGES =
      List.of(
          new Change(
              "CREATE TABLE other (k int)", "DROP TABLE other", "SELECT 1 FROM other LIMIT 0"),
          altering("RENAME TO other", "ALTER TABLE other RENAME TO ways", ROW),
          altering("ADD more int", "ALTER TABLE ways DROP more", ROW),
          altering("RENAME n TO m", "ALTER TABLE ways RENAME m TO n", ROW),
          altering("ALTER n TYPE numeric", "ALTER TABLE ways ALTER n TYPE int", INSERT),
          altering("ALTER d SET DEFAULT 1", "ALTER TABLE ways ALTER d DROP DEFAULT", INSERT),
          altering("ADD CONSTRAINT c CHECK (n < 0)", "ALTER TABLE ways DROP CONSTRAINT c", INSERT),
          altering(
              "ADD CONSTRAINT f FOREIGN KEY (k) REFERENCES ways_parent",
              "ALTER TABLE ways DROP CONSTRAINT f",
              INSERT),
          new Change(
              "CREATE UNIQUE INDEX ways_u ON ways (k, n)",
              "DROP INDEX ways_u",
              "INSERT INTO ways VALUES (1) ON CONFLICT (k, n) DO NOTHING RETURNING k"),
          new Change(
              "CREATE OR REPLACE VIEW ways_view AS SELECT 2 AS n",
              "CREATE OR REPLACE VIEW ways_view AS SELECT 1 AS n",
              "SELECT * FROM ways_view"),
          new Change(
              "ALTER TYPE ways_mood RENAME VALUE 'sad' TO 'low'",
              "ALTER TYPE ways_mood RENAME VALUE 'low' TO 'sad'",
              "SELECT 'sad'::ways_mood"),
          new Change(
              "ALTER DOMAIN ways_size ADD CONSTRAINT c CHECK (VALUE < 0)",
              "ALTER DOMAIN ways_size DROP CONSTRAINT c",
              "INSERT INTO ways (k, s) VALUES (1, 1) RETURNING s"),
          altering("ALTER d SET NOT NULL", "ALTER TABLE ways ALTER d DROP NOT NULL", INSERT),
          new Change(
              "ALTER TABLE ways_parent ADD g int GENERATED ALWAYS AS (k + 1) STORED",
              "ALTER TABLE ways_parent DROP g",
              "INSERT INTO ways_parent VALUES (1) RETURNING *"),
          new Change(
              "CREATE TYPE ways_other AS ENUM ('new')",
              "DROP TYPE ways_other",
              "SELECT 'new'::ways_other"),
          new Change(
              "CREATE SCHEMA ways_schema; CREATE TABLE ways_schema.t (k int)",
              "DROP TABLE ways_schema.t; DROP SCHEMA ways_schema",
              "SELECT 1 FROM ways_schema.t"),
          new Change(
              "COMMENT ON TABLE ways IS 'said'",
              "COMMENT ON TABLE ways IS NULL",
              "SELECT obj_description('ways'::regclass, 'pg_class')"),
          new Change(
              "CREATE SEQUENCE ways_ids",
              "DROP SEQUENCE ways_ids",
              "SELECT nextval('ways_ids') > 0"));

  private static final List<List<String>> WAYS =
      List.of(
          List.of("Query %s"),
          List.of("Parse - %s", "Bind - -", "Describe P -", "Execute - 0", "Sync"),
          List.of(
              "Parse s %s", "Describe S s", "Bind p s", "Execute p 1", "Sync", "Close S s", "Sync"),
          List.of("Query PREPARE s AS %s", "Query EXECUTE s"),
          List.of("Query DECLARE c CURSOR FOR %s", "Query FETCH c"),
          List.of("Query COPY (%s) TO STDOUT (FORMAT csv, HEADER)"));

  private WaysIn() {}

  private static Change altering(String action, String back, String probe) {
    return new Change("ALTER TABLE ways " + action, back, probe);
  }

  /** A gateway learns nothing from DDL that it passes on, so the next statement finds it behind. */
  static void crossWithEveryKindOfDdl(TestCluster cluster) throws IOException, SQLException {
    cluster.execute(
        PRODUCTION,
        """
        CREATE TYPE ways_mood AS ENUM ('sad');
        CREATE DOMAIN ways_size AS int;
        CREATE VIEW ways_view AS SELECT 1 AS n;
        CREATE TABLE ways_parent (k int PRIMARY KEY);
        CREATE TABLE ways (k int PRIMARY KEY, n int, d int, s ways_size)
        """);
    try (var client = new RawClient(cluster.url(PRODUCTION))) {
      for (Change change : CHANGES) {
        for (int turn = 0; turn < WAYS.size(); turn++) {
          List<String> way = WAYS.get(turn);
          List<String> before = confirmedAnswer(client, way, change.probe());
          String ddl = turn % 2 == 0 ? change.ddl() : change.back();
          assertThat(say(client, Stream.of("Query " + ddl))).as(ddl).noneMatch(WaysIn::isError);

          List<String> first = answer(client, way, change.probe());
          assertThat(first)
              .as("%s after %s", way, ddl)
              .isEqualTo(confirmedAnswer(client, way, change.probe()));
          if (turn == 0) {
            assertThat(first).as(ddl).isNotEqualTo(before);
          }
        }
      }
    }
  }

  private static List<String> confirmedAnswer(RawClient client, List<String> way, String probe)
      throws IOException {
    say(client, Stream.of("Query SELECT count(*) FROM pg_tables"));
    return answer(client, way, probe);
  }

  private static List<String> answer(RawClient client, List<String> way, String probe)
      throws IOException {
    say(client, Stream.of("Query BEGIN"));
    List<String> answer = say(client, way.stream().map(line -> line.replace("%s", probe)));
    say(client, Stream.of("Query ROLLBACK", "Query DEALLOCATE ALL"));
    // An unnamed statement meets a shard only at Execute, so its error may come that late.
    return answer.stream().filter(each -> !each.equals("1") && !each.equals("2")).toList();
  }

  private static boolean isError(String answer) {
    return answer.startsWith("E");
  }

  private static List<String> say(RawClient client, Stream<String> lines) throws IOException {
    return client.converse(lines.map(ScriptLine::parse).toList());
  }
}
