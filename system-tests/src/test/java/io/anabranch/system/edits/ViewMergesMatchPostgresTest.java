package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes random edits to views, foreign keys and what they stand on, on two sides and without a
 * cluster. Each must succeed or fail as in PostgreSQL, and leave views that give the same rows. So
 * must the SQL of a clean merge.
 */
class ViewMergesMatchPostgresTest {
  private static final String BASE =
      """
      CREATE TYPE e AS ENUM ('a', 'b', 'c');
      CREATE TABLE t (k int CONSTRAINT tk PRIMARY KEY, x int, y int, s e);
      CREATE TABLE u (k int CONSTRAINT uk PRIMARY KEY, x bigint, z int);
      CREATE VIEW v1 AS SELECT k, x FROM t WHERE s <> 'a';
      COMMENT ON COLUMN v1.x IS 'base'
      """;
  private static final String ROWS =
      """
      INSERT INTO t VALUES (1, 1, 7, 'a'), (2, 5, 2, 'b'), (3, NULL, 3, 'c');
      INSERT INTO u VALUES (1, 1, 2), (2, 4, NULL), (3, 5, 1)
      """;

  private static final Map<String, List<String>> CHOICES =
      ImmutableMap.of(
          "$t", List.of("t", "t", "u", "u", "w"),
          "$r", List.of("t", "u", "w", "v1", "v2", "v3"),
          "$q", List.of("t", "u", "u", "v1"),
          "$v", List.of("v1", "v2", "v2", "v3"),
          "$c", List.of("x", "x", "y", "z", "n"),
          "$d", List.of("x", "y", "z", "n"),
          "$e", List.of("e", "e", "f"),
          "$l", List.of("a", "b", "d"),
          "$m", List.of("a", "d"),
          "$h", List.of("", "CASCADE"));

  private static final List<String> EDITS =
      List.of(
          "CREATE VIEW $v AS SELECT * FROM $r",
          "CREATE VIEW $v AS SELECT k, $c FROM $r WHERE $c > 1",
          "CREATE VIEW $v AS SELECT * FROM $t a NATURAL FULL JOIN $q b",
          "CREATE VIEW $v AS SELECT k, a.$c FROM $r a JOIN $q b USING (k)",
          "CREATE VIEW $v AS SELECT k, (SELECT count(*) FROM $q a WHERE k < $c) AS n FROM $t a",
          "CREATE VIEW $v AS SELECT k, $c, count(*) FROM $t GROUP BY k",
          "CREATE VIEW $v AS SELECT k, $c FROM t WHERE s = '$l' OR s = ANY ('{c}'::$e[])",
          "CREATE OR REPLACE VIEW $v AS SELECT k, x FROM $t WHERE $c > 1",
          "CREATE OR REPLACE VIEW $v AS SELECT * FROM $t",
          "CREATE OR REPLACE VIEW $v AS SELECT k, x FROM $r",
          "ALTER VIEW $v RENAME TO $r",
          "ALTER VIEW $v RENAME $c TO $d",
          "DROP VIEW $v $h",
          "COMMENT ON VIEW $v IS '$l'",
          "COMMENT ON COLUMN $v.k IS '$l'",
          "CREATE TABLE w (k int CONSTRAINT wk PRIMARY KEY, x int)",
          "ALTER TABLE $t RENAME TO $r",
          "DROP TABLE $t $h",
          "ALTER TABLE $t ADD $c int DEFAULT 2",
          "ALTER TABLE $t RENAME $c TO $d",
          "ALTER TABLE $t DROP $c $h",
          "ALTER TABLE $t ALTER $c TYPE bigint",
          "ALTER TABLE $t ALTER $c TYPE int USING $c + 1",
          "ALTER TABLE t DROP CONSTRAINT tk $h",
          "ALTER TABLE $t ADD CONSTRAINT f FOREIGN KEY (k) REFERENCES u (k) ON DELETE CASCADE NOT VALID",
          "ALTER TABLE $t DROP CONSTRAINT f",
          "ALTER TYPE $e RENAME VALUE '$l' TO '$m'",
          "ALTER TYPE $e ADD VALUE '$m'",
          "ALTER TYPE e RENAME TO f");

  private static Oracle oracle;
  private final List<String> history = new ArrayList<>();

  @BeforeAll
  static void start() throws SQLException {
    oracle = new Oracle();
  }

  @AfterAll
  static void stop() throws SQLException {
    oracle.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("anabranch.seeds", 120));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mergesAsItsScriptSays(int seed) {
    var random = new SplittableRandom(seed);
    var first = new TrackedSchema();
    first.apply(BASE);
    oracle.fresh("production").execute(BASE, ROWS);
    TrackedSchema base = edited("production", first, edits(random, 12));
    oracle.fresh("branch").execute(BASE, ROWS);
    history.forEach(oracle.session()::execute);
    List<String> shared = edits(random, 4);
    history.add("-- production");
    TrackedSchema production =
        edited("production", base, Iterables.concat(shared, edits(random, 8)));
    history.add("-- the branch");
    TrackedSchema branch = edited("branch", base, Iterables.concat(shared, edits(random, 16)));

    MergeResult result = ThreeWayMerge.merge(base.schema(), production.change(), branch.change());
    assertThat(ThreeWayMerge.merge(base.schema(), branch.change(), production.change()).isClean())
        .as(this::story)
        .isEqualTo(result.isClean());
    assertThat(result.isClean() || !production.change().isEmpty()).as(this::story).isTrue();
    if (result.isClean()) {
      assertScriptAgrees(result, production, branch);
    }
  }

  /** Each kept plan holds its version of the schema, so a gateway may hold thousands. */
  @Test
  void versionsOfASchemaShareTheirViews() {
    var tracked = new TrackedSchema();
    tracked.apply(BASE);
    List<Definition> received =
        Stream.of(1, 2)
            .map(version ->
                Wire.decode(
                        Schema.class,
                        Wire.encode(Schema.class, tracked.schema().withVersion(version)))
                    .definitions()
                    .getFirst())
            .toList();
    assertThat(received.getFirst()).isSameAs(received.getLast());
  }

  private void assertScriptAgrees(
      MergeResult result, TrackedSchema production, TrackedSchema branch) {
    history.add("-- the merge");
    Schema merged = result.forProduction().applyTo(production.schema());
    Schema rebased = result.forBranch().applyTo(branch.schema());
    assertThat(rebased.definitions()).as(this::story).isEqualTo(merged.definitions());
    assertThat(rebased.comments()).as(this::story).isEqualTo(merged.comments());
    oracle.use("production");
    TrackedSchema replayed = production.fork();
    for (MergeResult.Change change : result.changes()) {
      history.add(change.sql());
      assertThat(oracle.attempt(unqualified(change.sql())))
          .as(this::story)
          .isEqualTo(Session.SUCCESS);
      replayed.apply(change.sql());
    }
    assertSameAs("production", merged);
    assertSameAs("production", replayed.schema());
  }

  private static List<String> edits(SplittableRandom random, int most) {
    return RandomSql.fromTemplates(random, EDITS, CHOICES, most);
  }

  private TrackedSchema edited(String database, TrackedSchema base, Iterable<String> edits) {
    TrackedSchema side = base.fork();
    oracle.use(database);
    for (String sql : edits) {
      history.add(sql);
      String state = Session.SUCCESS;
      try {
        side.apply(sql);
      } catch (SqlException error) {
        state = error.state().code();
      }
      // PostgreSQL takes a circle of views, and fails only those who read it.
      if (!state.equals("42P17")) {
        assertThat(state).as(this::story).isEqualTo(oracle.attempt(sql));
      }
      if (!state.equals(Session.SUCCESS)) {
        history.removeLast();
      }
    }
    assertSameAs(database, side.schema());
    return side;
  }

  /** Loads the printed schema, gives its tables the database's rows, and compares the two. */
  private void assertSameAs(String database, Schema ours) {
    oracle.use(database);
    List<String> expected = outline();
    Session printed = oracle.fresh("printed");
    printed.execute(unqualified(SqlPrinter.schema(ours)));
    for (Table table : ours.tables()) {
      printed.execute(
          "SET LOCAL session_replication_role = replica; INSERT INTO %1$s SELECT (r::text::%1$s).* FROM %2$s.%1$s r"
              .formatted(table.name(), database));
    }
    assertThat(outline()).as(this::story).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<String> outline() {
    Session session = oracle.session();
    String views = "relnamespace = current_schema::regnamespace AND relkind = 'v'";
    return Streams.concat(
            oracle.outline().stream(),
            session
                .query(
                    "SELECT concat_ws(' ', relname, obj_description(c.oid), attnum, attname, format_type(atttypid, atttypmod), col_description(c.oid, attnum)) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE "
                        + views)
                .stream(),
            session.query("SELECT relname FROM pg_class WHERE " + views).stream()
                .map(view -> view + session.rows(view)))
        .toList();
  }

  /** Each of the oracle's databases is a schema. */
  private static String unqualified(String sql) {
    return sql.replace("public.", "");
  }

  private String story() {
    return String.join(";\n", history);
  }
}
