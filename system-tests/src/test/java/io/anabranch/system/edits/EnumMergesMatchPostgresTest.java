package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.print.SqlPrinter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes random edits to enums, their columns and comments on two sides, without a cluster. Each
 * edit must do what it does in PostgreSQL. So must the SQL of a clean merge, which PostgreSQL runs
 * on production's rows.
 */
class EnumMergesMatchPostgresTest {
  private static final String BASE =
      """
      CREATE TYPE e1 AS ENUM ('a', 'b', 'c');
      CREATE TYPE e2 AS ENUM ('c', 'b', 'a');
      CREATE TABLE t (k int PRIMARY KEY, x e1 DEFAULT 'b', y e2, z text);
      CREATE TABLE u (k int, x e1, y text, PRIMARY KEY (k, x));
      CREATE INDEX i ON t (x) INCLUDE (z);
      COMMENT ON COLUMN t.x IS 'base'
      """;
  private static final String ROWS =
      """
      INSERT INTO t VALUES (1, 'a', 'a', 'a'), (2, 'b', 'c', 'b'), (3, 'c', NULL, NULL);
      INSERT INTO u VALUES (1, 'a', 'c'), (1, 'b', 'a')
      """;

  /** Each of $t, $e, $c and $v is drawn once for a statement, and $f and $w likewise. */
  private static final List<String> EDITS =
      List.of(
          "CREATE TYPE $f AS ENUM ('a', 'b', 'c', 'd')",
          "CREATE TYPE $f AS ENUM ('a', 'b', 'c')",
          "ALTER TYPE $e ADD VALUE '$w'",
          "ALTER TYPE $e ADD VALUE IF NOT EXISTS '$w' BEFORE '$v'",
          "ALTER TYPE $e ADD VALUE '$w' AFTER '$v'",
          "ALTER TYPE $e RENAME VALUE '$v' TO '$w'",
          "ALTER TYPE $e RENAME TO $f",
          "DROP TYPE $e",
          "ALTER TABLE $t ALTER $c TYPE text",
          "ALTER TABLE $t ALTER $c TYPE $e USING $c::text::$e",
          "ALTER TABLE $t ALTER $c DROP DEFAULT, ALTER $c TYPE $e USING coalesce($c::text, '$v')::$e",
          "ALTER TABLE $t ALTER $c TYPE text USING concat($c, '')",
          "ALTER TABLE $t ALTER $c SET DEFAULT '$v'",
          "ALTER TABLE $t ADD n$w $e DEFAULT '$v'",
          "ALTER TABLE t DROP $c",
          "ALTER TABLE $t ADD CONSTRAINT c$w CHECK ($c <> '$w')",
          "CREATE INDEX i$w ON $t (k) INCLUDE ($c) WHERE $c > '$v'",
          "CREATE TABLE n$w (k int PRIMARY KEY, x $e DEFAULT '$v'); COMMENT ON COLUMN n$w.x IS '$v'",
          "CREATE TYPE next AS ENUM ('d', 'c', 'b', 'a'); ALTER TABLE t ALTER y TYPE next USING y::text::next; ALTER TYPE e2 RENAME TO old; ALTER TYPE next RENAME TO e2; DROP TYPE old",
          "ALTER TYPE e2 RENAME TO old; CREATE TYPE e2 AS ENUM ('a', 'c', 'e'); ALTER TABLE t ALTER y TYPE e2 USING y::text::e2; DROP TYPE old",
          "COMMENT ON COLUMN $t.$c IS '$v'",
          "COMMENT ON COLUMN t.x IS NULL",
          "COMMENT ON TYPE $e IS '$v'");

  /** The same with arrays, where $c is one of t's columns. */
  private static final List<String> ARRAY_EDITS =
      Stream.concat(
              EDITS.stream().filter(edit -> edit.matches("[A-Z]+ TYPE [^;]*")),
              Stream.of(
                  "ALTER TYPE $e RENAME VALUE '$v' TO '$w'",
                  "ALTER TYPE $e RENAME VALUE 'a' TO 's'; ALTER TYPE $e RENAME VALUE 'b' TO 'a'; ALTER TYPE $e RENAME VALUE 's' TO 'b'",
                  "ALTER TABLE t ALTER $c TYPE text[]",
                  "ALTER TABLE t ALTER $c TYPE $e[] USING $c::text[]::$e[]",
                  "ALTER TABLE t ALTER $c TYPE $e[] USING $c::text::$e[]",
                  "ALTER TABLE t ALTER $c TYPE text USING array_to_string($c, '-')",
                  "ALTER TABLE t ALTER $c SET DEFAULT '{$v}'",
                  "ALTER TABLE t ADD n$w $e[] DEFAULT '{$v}'",
                  "CREATE INDEX i$w ON t ($c) WHERE '$v' = ANY ($c)"))
          .toList();

  private static final String ARRAY_BASE =
      """
      CREATE TYPE e1 AS ENUM ('a', 'b', 'c');
      CREATE TYPE e2 AS ENUM ('c', 'b', 'a');
      CREATE TABLE t (k int PRIMARY KEY, x e1[], y e2[], z text[])
      """;
  private static final String ARRAY_ROWS =
      "INSERT INTO t VALUES (1, '{a,b}', '{}', '{b,a}'), (2, '{c,NULL,a}', '{a,c,b}', NULL)";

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
    return IntStream.range(0, Integer.getInteger("anabranch.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mergesAsItsScriptSays(int seed) {
    merge(seed, BASE, ROWS, EDITS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void arraysMergeAsTheScriptSays(int seed) {
    merge(seed, ARRAY_BASE, ARRAY_ROWS, ARRAY_EDITS);
  }

  private void merge(int seed, String tables, String inserts, List<String> forms) {
    var random = new SplittableRandom(seed);
    var base = new TrackedSchema();
    base.apply(tables);
    oracle.fresh("production").execute(tables, inserts);
    StoredRows rows = StoredRows.read(oracle.session(), base.schema());
    List<String> shared = edits(forms, random, random.nextInt(3));
    TrackedSchema production = edited(base, rows, shared, edits(forms, random, random.nextInt(6)));
    history.add("-- the branch");
    oracle.fresh("branch").execute(tables, inserts);
    TrackedSchema branch = edited(base, rows, shared, edits(forms, random, random.nextInt(1, 16)));

    MergeResult result = ThreeWayMerge.merge(base.schema(), production.change(), branch.change());
    assertThat(ThreeWayMerge.merge(base.schema(), branch.change(), production.change()).isClean())
        .as(this::story)
        .isEqualTo(result.isClean());
    assertThat(result.isClean() || !production.change().isEmpty()).as(this::story).isTrue();
    if (result.isClean()) {
      assertScriptAgrees(result, production, branch, rows);
    }
  }

  private void assertScriptAgrees(
      MergeResult result, TrackedSchema production, TrackedSchema branch, StoredRows rows) {
    history.add("-- the merge");
    Schema merged = result.forProduction().applyTo(production.schema());
    Schema rebased = result.forBranch().applyTo(branch.schema());
    assertThat(rebased.tables())
        .as(this::story)
        .containsExactlyInAnyOrderElementsOf(merged.tables());
    assertThat(rebased.types()).as(this::story).isEqualTo(merged.types());
    assertThat(rebased.comments()).as(this::story).isEqualTo(merged.comments());
    assertThat(merged.tables().stream().flatMap(EnumVersions::usedBy))
        .as(this::story)
        .isSubsetOf(merged.types());

    oracle.use("production");
    TrackedSchema replayed = production.fork();
    for (MergeResult.Change change : result.changes()) {
      history.add(change.sql());
      assertThat(oracle.attempt(change.sql())).as(this::story).isEqualTo(Session.SUCCESS);
      replayed.apply(change.sql());
    }
    assertSameRows(merged, rows.after(production.change()).after(result.forProduction()));
    assertSameRows(merged, rows.after(branch.change()).after(result.forBranch()));
    assertSameRows(replayed.schema(), rows.after(production.change()).after(replayed.change()));
    assertSameSchema(merged);

    MergeResult again =
        ThreeWayMerge.merge(production.schema(), SchemaChange.NONE, result.forProduction());
    assertThat(again.changes())
        .as(this::story)
        .containsExactlyInAnyOrderElementsOf(result.changes());
  }

  private static List<String> edits(List<String> forms, SplittableRandom random, int count) {
    return IntStream.range(0, count)
        .mapToObj(_ ->
            pick(random, forms)
                .replace("$t", pick(random, List.of("t", "t", "u")))
                .replace("$e", pick(random, List.of("e1", "e1", "e2", "e2", "e3")))
                .replace("$f", pick(random, List.of("e1", "e2", "e3", "e3", "e4")))
                .replace("$c", pick(random, List.of("x", "y", "z")))
                .replace("$v", pick(random, List.of("a", "b", "c", "d")))
                .replace("$w", pick(random, List.of("a", "d", "d", "e", "f"))))
        .toList();
  }

  private static String pick(SplittableRandom random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private TrackedSchema edited(
      TrackedSchema base, StoredRows rows, List<String> shared, List<String> own) {
    TrackedSchema side = base.fork();
    for (String sql : Stream.concat(shared.stream(), own.stream()).toList()) {
      history.add(sql);
      String expected = oracle.attempt(sql);
      String state = Session.SUCCESS;
      try {
        rows.after(side.change()).after(side.plan(sql));
      } catch (SqlException error) {
        state = error.state().code();
      }
      if (expected.equals(Session.SUCCESS)) {
        assertThat(state).as(this::story).isEqualTo(expected);
        side.apply(sql);
        assertSameRows(side.schema(), rows.after(side.change()));
      } else {
        // Constraints are checked by the shards, and of several faults either may be reported.
        assertThat(expected.startsWith("23") || !state.equals(Session.SUCCESS))
            .as(this::story)
            .isTrue();
        history.removeLast();
      }
    }
    assertSameSchema(side.schema());
    return side;
  }

  private void assertSameRows(Schema schema, StoredRows rows) {
    rows.text(schema)
        .forEach((table, ours) ->
            assertThat(ours).as(this::story).isEqualTo(oracle.session().rows(table)));
  }

  private void assertSameSchema(Schema ours) {
    List<String> expected = outline();
    oracle.fresh("printed").execute(SqlPrinter.schema(ours));
    assertThat(outline()).as(this::story).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<String> outline() {
    List<String> more =
        oracle
            .session()
            .query(
                """
                SELECT concat_ws(' ', typname, obj_description(t.oid, 'pg_type'),
                  ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
                FROM pg_type t WHERE typtype = 'e' AND typnamespace = current_schema::regnamespace
                UNION ALL
                SELECT concat_ws(' ', relname, attname, col_description(c.oid, attnum), pg_get_expr(adbin, adrelid))
                FROM pg_class c JOIN pg_attribute ON attrelid = c.oid LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
                WHERE relnamespace = current_schema::regnamespace AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
                """);
    return Stream.concat(oracle.outline().stream(), more.stream()).toList();
  }

  private String story() {
    return String.join(";\n", history);
  }
}
