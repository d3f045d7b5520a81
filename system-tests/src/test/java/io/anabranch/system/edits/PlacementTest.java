package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.anabranch.api.Misfits;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Tables on a single shard and tables without a primary key, on a real cluster. */
class PlacementTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 3);

  private final Tables t = new Tables(cluster);
  private final Control control = t.control;

  @Test
  void aSingleTableTakesAnyUniqueIndexThroughMergesAndReverts() throws SQLException {
    t.run(
        PRODUCTION,
        "SET anabranch.placement = single",
        "CREATE TABLE @ (id int PRIMARY KEY, email text UNIQUE, nick text)",
        "INSERT INTO @ SELECT g, 'e' || g, 'n' || g FROM generate_series(1, 20) g");
    for (int id = 21; id < 27; id++) {
      t.fails(PRODUCTION, "INSERT INTO @ VALUES (" + id + ", 'e7')", "23505", "@_email_key");
    }
    String nick = t.branch("nick", "CREATE UNIQUE INDEX @_nick ON @ (lower(nick))");
    t.merge(t.branch("other", "ALTER TABLE @ ADD age int"));
    t.run(PRODUCTION, "UPDATE @ SET nick = 'N1' WHERE id = 2");
    assertThat(control.merge(nick)).isFalse();
    t.run(PRODUCTION, "UPDATE @ SET nick = 'n2' WHERE id = 2");
    t.merge(nick);
    t.fails(PRODUCTION, "UPDATE @ SET nick = 'N1' WHERE id = 3", "23505", "@_nick");
    control.verify(nick);

    String key = t.branch("key", "ALTER TABLE @ DROP id, ADD PRIMARY KEY (email)");
    t.merge(key);
    assertThat(t.read(PRODUCTION, "SELECT nick FROM @ WHERE email = 'e9' FOR UPDATE"))
        .containsExactly("n9");
    assertThat(control.revert(key, List.of(), false)).isEmpty();
    assertThat(t.read(PRODUCTION, "SELECT email FROM @ WHERE id = 9")).containsExactly("e9");
  }

  @Test
  void aRefusalNamesTheWayOut() throws SQLException {
    t.fails(
        PRODUCTION,
        "CREATE TABLE @ (id int PRIMARY KEY, v int UNIQUE)",
        "0A000",
        "anabranch.placement = 'single'");
    t.fails(PRODUCTION, "SET anabranch.placement = everywhere", "22023", "sharded, single");
    t.fails(
        PRODUCTION,
        "CREATE TABLE @ (a int) WITH (placement = single, shard_key = a)",
        "22023",
        "no shard key");
    t.run(PRODUCTION, "CREATE TABLE @ (a int, b int)");
    t.fails(PRODUCTION, "ALTER TABLE @ ADD PRIMARY KEY (b)", "0A000", "Include the column \"a\"");
    t.fails(
        PRODUCTION, "UPDATE @ SET anabranch_row_id = gen_random_uuid()", "42703", "does not exist");
    t.fails(
        PRODUCTION,
        "INSERT INTO @ (anabranch_row_id) VALUES (gen_random_uuid())",
        "42703",
        "does not exist");
    t.fails(PRODUCTION, "ALTER TABLE @ ADD anabranch_row_id int", "42701", "system column");
  }

  @Test
  void thePlacementShowsInTheDiffAndConflicts() throws SQLException {
    String single = t.branch("single", "CREATE TABLE @ (a int, b int) WITH (placement = single)");
    String same =
        t.branch(
            "same",
            "BEGIN; SET LOCAL anabranch.placement = single; CREATE TABLE @ (a int, b int); INSERT INTO @ VALUES (1, 2); COMMIT");
    String sharded = t.branch("sharded", "CREATE TABLE @ (a int, b int)");
    assertThat(t.diff(single))
        .containsExactly(
            "CREATE TABLE @ (\n  a integer,\n  b integer\n) WITH (placement = 'single')");
    t.merge(single);
    assertThat(control.diff(sharded).conflicts()).hasSize(1);
    assertThat(control.diff(same).conflicts()).isEmpty();
    assertThat(t.diff(same)).isEmpty();
    assertThat(control.rebase(same)).isTrue();
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, 2)");
    assertThat(t.read(same, "SELECT * FROM @")).containsExactly("1|2", "1|2");
  }

  @Test
  void aNewKeySaysThatTheShardKeyStays() throws SQLException {
    t.run(PRODUCTION, "CREATE TABLE @ (id int PRIMARY KEY, customer int)");
    String branch =
        t.branch("key", "ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (customer, id)");
    assertThat(control.diff(branch).warnings())
        .anyMatch(warning -> warning.contains("stays sharded by id"));
  }

  @Test
  void rowsWithoutAKeyStayApartOnABranch() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @ (a int, b text)",
        "INSERT INTO @ VALUES (1, '1'), (1, '1'), (NULL, '2'), (2, '3')");
    String branch =
        t.branch(
            "b",
            "INSERT INTO @ VALUES (1, '1'), (NULL, '2')",
            "UPDATE @ SET a = NULL WHERE a = 2",
            "ALTER TABLE @ ALTER b TYPE int USING b::int, ADD r uuid DEFAULT gen_random_uuid()",
            "CREATE INDEX ON @ (b)");
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, '1'), (NULL, '2'), (NULL, 'bad')");
    assertThat(t.read(branch, "SELECT a, b, count(DISTINCT r) FROM @ GROUP BY 1, 2 ORDER BY 2"))
        .containsExactly("1|1|4", "null|2|3", "null|3|1");
    control.verify(branch);
    assertThat(control.merge(branch)).isFalse();
    deleteMisfits(branch, 1);
    t.merge(branch);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (NULL, 4, NULL)");
    assertThat(control.revert(branch, List.of(), false)).isEmpty();
    assertThat(t.read(PRODUCTION, "SELECT * FROM @ ORDER BY b"))
        .containsExactly("1|1", "1|1", "1|1", "null|2", "null|2", "2|3", "null|4");
  }

  @Test
  void anIndexMayOrderNullShardKeysOtherwiseThanTheRows() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @ (a int, b int)",
        "INSERT INTO @ SELECT nullif(g % 10, 0), g FROM generate_series(1, 30000) g");
    String branch = t.branch("b", "CREATE UNIQUE INDEX ON @ (a NULLS FIRST, b)");
    control.verify(branch);
    t.merge(branch);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (NULL, 10)");
    assertThat(t.read(PRODUCTION, "SELECT * FROM @ ORDER BY a NULLS FIRST, b LIMIT 3"))
        .containsExactly("null|10", "null|10", "null|20");
    assertThat(t.read(PRODUCTION, "SELECT count(*) FROM @ WHERE a IS NULL"))
        .containsExactly("3001");
  }

  @Test
  void aKeyIsAddedLaterAndReverted() throws SQLException {
    t.run(PRODUCTION, "CREATE TABLE @ (a int, b int)", "INSERT INTO @ VALUES (1, 1), (2, 2)");
    String branch = t.branch("key", "ALTER TABLE @ ADD PRIMARY KEY (a, b)");
    assertThat(t.diff(branch))
        .first()
        .isEqualTo("ALTER TABLE @ ADD CONSTRAINT @_pkey PRIMARY KEY (a, b)");
    assertThat(control.diff(branch).toString()).doesNotContain("row_id");
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, 1), (NULL, 3)");
    assertThat(control.merge(branch)).isFalse();
    deleteMisfits(branch, 2);
    t.merge(branch);
    t.fails(PRODUCTION, "INSERT INTO @ VALUES (1, 1)", "23505", "@_pkey");
    t.run(
        PRODUCTION,
        "INSERT INTO @ VALUES (1, 5)",
        "UPDATE @ SET b = 6 WHERE b = 5",
        "INSERT INTO @ VALUES (1, 5)");
    control.verify(branch);
    assertThat(control.revert(branch, List.of(), false)).isEmpty();
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, 1), (NULL, 7)");
    assertThat(t.read(PRODUCTION, "SELECT * FROM @ ORDER BY b"))
        .containsExactly("1|1", "1|1", "2|2", "1|5", "1|6", "null|7");
  }

  @Test
  void aKeyIsDroppedAndComesBackOnceTheRowsFitIt() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @ (b int, a int PRIMARY KEY)",
        "INSERT INTO @ VALUES (1, 1), (2, 2)");
    String older = t.branch("older");
    String branch =
        t.branch("key", "ALTER TABLE @ DROP CONSTRAINT @_pkey", "INSERT INTO @ VALUES (2, 2)");
    assertThat(t.diff(branch)).containsExactly("ALTER TABLE @ DROP CONSTRAINT @_pkey");
    t.merge(branch);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, 1), (3, 3)");
    assertThat(t.read(branch, "SELECT a FROM @ ORDER BY a"))
        .containsExactly("1", "1", "2", "2", "3");
    assertThat(t.read(older, "SELECT a FROM @ ORDER BY a")).containsExactly("1", "2", "3");
    control.verify(branch);
    control.verify(older);
    List<Misfits.Misfit> twins = control.revert(branch, List.of(), false);
    assertThat(twins).hasSize(1);
    delete(twins.getFirst());
    assertThat(control.revert(branch, List.of(), false)).isEmpty();
    t.fails(PRODUCTION, "INSERT INTO @ VALUES (3, 3)", "23505", "@_pkey");
  }

  @Test
  void aKeyIsReplacedInTwoStatements() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @ (a int PRIMARY KEY, b int NOT NULL)",
        "INSERT INTO @ VALUES (1, 1)");
    String branch =
        t.branch(
            "key", "ALTER TABLE @ DROP CONSTRAINT @_pkey", "ALTER TABLE @ ADD PRIMARY KEY (a, b)");
    assertThat(t.diff(branch))
        .containsExactly(
            "ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD CONSTRAINT @_pkey PRIMARY KEY (a, b)");
    t.merge(branch);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, 2)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ", ADD r uuid DEFAULT gen_random_uuid(), ADD PRIMARY KEY (a, r)",
        ", ADD r timestamptz DEFAULT now(), ADD PRIMARY KEY (a, r)"
      })
  void keysThatEachSideDrewForItselfConflict(String newKey) throws SQLException {
    t.run(PRODUCTION, "CREATE TABLE @ (a int PRIMARY KEY)", "INSERT INTO @ VALUES (1), (2)");
    String edit = "ALTER TABLE @ DROP CONSTRAINT @_pkey" + newKey;
    String later = t.branch("later", edit, "DELETE FROM @ WHERE a = 1");
    t.merge(t.branch("first", edit));
    assertThat(control.diff(later).conflicts()).hasSize(1);
    assertThat(control.rebase(later)).isFalse();
    assertThat(t.read(later, "SELECT a FROM @")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ADD c int", "ADD r uuid DEFAULT gen_random_uuid(), ADD PRIMARY KEY (a, r)"})
  void aKeyThatCameAndWentTellsNoRowsApart(String last) throws SQLException {
    t.run(PRODUCTION, "CREATE TABLE @ (a int)", "INSERT INTO @ VALUES (1), (2)");
    String branch =
        t.branch(
            "b",
            "ALTER TABLE @ ADD PRIMARY KEY (a)",
            "ALTER TABLE @ DROP CONSTRAINT @_pkey",
            "ALTER TABLE @ " + last,
            "DELETE FROM @ WHERE a = 1");
    t.run(PRODUCTION, "INSERT INTO @ VALUES (2)");
    assertThat(t.read(branch, "SELECT a FROM @")).containsExactly("2", "2");
    t.merge(branch);
    assertThat(t.read(branch, "SELECT a FROM @")).containsExactly("2", "2");
    control.verify(branch);
  }

  @Test
  void aRandomKeyThatFollowsRowIdsIsMergedAsItShowed() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @ (a int PRIMARY KEY) WITH (placement = single)",
        "INSERT INTO @ VALUES (1), (2)");
    String branch =
        t.branch(
            "b",
            "ALTER TABLE @ DROP CONSTRAINT @_pkey",
            "ALTER TABLE @ ADD r uuid DEFAULT gen_random_uuid()");
    List<String> shown = t.read(branch, "SELECT * FROM @ WHERE a = 2");
    t.run(branch, "ALTER TABLE @ ADD PRIMARY KEY (a, r)", "DELETE FROM @ WHERE a = 1");
    t.merge(branch);
    assertThat(t.read(branch, "SELECT * FROM @")).isEqualTo(shown);
  }

  @Test
  void equalRowsAreNeitherLostNorRepeatedByAFailover() throws Exception {
    t.run(PRODUCTION, "CREATE TABLE @ (a int) WITH (placement = single)");
    var written = new AtomicInteger();
    var stop = new AtomicBoolean();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var connection = cluster.connect(PRODUCTION);
        var insert = connection.prepareStatement(t.named("INSERT INTO @ VALUES (1)"))) {
      var writer =
          threads.submit(() -> {
            while (!stop.get()) {
              written.addAndGet(insert.executeUpdate());
            }
            return null;
          });
      try {
        await().until(() -> written.get() > 10);
        cluster.kill(cluster.leader(PRODUCTION, 0));
        int before = written.get();
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> writer.isDone() || written.get() > before + 10);
      } finally {
        stop.set(true);
        cluster.up();
      }
      writer.get();
    }
    assertThat(t.read(PRODUCTION, "SELECT count(*) FROM @")).containsExactly("" + written.get());
  }

  @Test
  void aPrintedSchemaKeepsItsPlacementsOnAClusterWithAnotherDefault() throws Exception {
    t.run(
        PRODUCTION,
        "CREATE TABLE @_a (a int, b int) WITH (shard_key = b)",
        "CREATE TABLE @_b (a int PRIMARY KEY, b int UNIQUE) WITH (placement = single)",
        "CREATE TABLE @_c (a int)");
    String printed = control.schema(PRODUCTION);
    try (var oracle = new Oracle()) {
      oracle.fresh("printed").execute(printed);
    }
    try (var other = TestCluster.start(1, 1, "--placement", "single")) {
      other.execute(PRODUCTION, printed);
      assertThat(new Control(other).schema(PRODUCTION)).isEqualTo(printed);
      other.execute(
          PRODUCTION,
          "CREATE TABLE plain (id int PRIMARY KEY)",
          "CREATE TABLE free (a int PRIMARY KEY, b int UNIQUE, c text) WITH (placement = sharded)",
          "BEGIN; ALTER TABLE free DROP a, ADD PRIMARY KEY (c); COMMIT",
          "INSERT INTO free VALUES (1, 'x')");
      assertThat(new Control(other).schema(PRODUCTION))
          .contains("'single';\n\nCREATE TABLE plain", "-- sharded by c\nCREATE TABLE free");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sharded", "single"})
  void statementsOnATableWithoutAKeyMatchPostgres(String placement) throws Exception {
    String script =
        """
        CREATE TABLE @ (a int, b text DEFAULT 'd' CHECK (b <> ''), c int GENERATED ALWAYS AS (a * 2) STORED)
        INSERT INTO @ VALUES (1, 'x'), (1, 'x'), (NULL, 'y'), (2, NULL) RETURNING *
        INSERT INTO @ DEFAULT VALUES
        INSERT INTO @ VALUES (1, '')
        INSERT INTO @ VALUES (1, 'x', DEFAULT, 4)
        INSERT INTO @ SELECT a + 1, b FROM @
        INSERT INTO @ VALUES (1, 'x') ON CONFLICT DO NOTHING RETURNING @.*
        INSERT INTO @ VALUES (1, 'x') ON CONFLICT (a) DO NOTHING
        SELECT a FROM @ ORDER BY a NULLS FIRST LIMIT 5
        SELECT a FROM @ ORDER BY a DESC NULLS LAST LIMIT 2
        SELECT * FROM @ WHERE a IS NULL ORDER BY b LIMIT 3 FOR UPDATE SKIP LOCKED
        SELECT count(*) FROM @ WHERE a > 1
        /* fails */ SELECT a, b FROM @ GROUP BY a
        SELECT DISTINCT * FROM @ ORDER BY 1, 2
        WITH w AS (SELECT * FROM @) SELECT * FROM w ORDER BY 1, 2
        UPDATE @ SET a = CASE WHEN a IS NULL THEN 7 WHEN a > 1 THEN a + 5 END
        DELETE FROM @ WHERE b = 'y'
        SELECT * FROM @ ORDER BY 1, 2
        SELECT column_name, ordinal_position FROM information_schema.columns WHERE table_name = '@' ORDER BY 2
        SELECT count(*) FROM pg_indexes WHERE tablename = '@'
        SELECT relnatts, relhasindex FROM pg_class WHERE relname = '@'
        SELECT conname, conkey FROM pg_constraint WHERE conrelid = '@'::regclass
        BEGIN; CREATE TABLE @_u (a int UNIQUE, n int); INSERT INTO @_u VALUES (1, 1), (NULL, 2), (NULL, 2); COMMIT
        INSERT INTO @_u VALUES (1, 5), (NULL, 3) ON CONFLICT (a) DO UPDATE SET n = @_u.n + excluded.n
        SELECT * FROM @_u ORDER BY n
        """;
    try (var oracle = new Oracle();
        var connection = cluster.connect(PRODUCTION)) {
      Session theirs = oracle.fresh("keyless");
      var ours = new Session(connection);
      ours.execute("SET anabranch.placement = " + placement);
      t.named(script)
          .lines()
          .forEach(sql -> {
            if (sql.matches("(SELECT|WITH).*|.*RETURNING.*")) {
              assertThat(ours.attemptQuery(sql)).as(sql).isEqualTo(theirs.attemptQuery(sql));
            } else {
              assertThat(ours.attempt(sql)).as(sql).isEqualTo(theirs.attempt(sql));
            }
          });
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      String rows = "\\N\t9\n".repeat(40_000);
      ours.execute(t.named("TRUNCATE @_u"));
      copy.copyIn(t.named("COPY @_u FROM STDIN"), new StringReader(rows));
      var out = new StringWriter();
      copy.copyOut(t.named("COPY @_u TO STDOUT"), out);
      assertThat(out.toString().equals(rows)).isTrue();
    }
  }

  private void deleteMisfits(String branch, int expected) throws SQLException {
    assertThat(control.catchUp(branch)).isTrue();
    List<Misfits.Misfit> misfits = control.misfits(branch);
    assertThat(misfits).hasSize(expected);
    for (Misfits.Misfit misfit : misfits) {
      delete(misfit);
    }
  }

  private void delete(Misfits.Misfit row) throws SQLException {
    t.run(
        PRODUCTION,
        "DELETE FROM @ WHERE anabranch_row_id = '" + row.key().get("anabranch_row_id") + "'");
  }
}
