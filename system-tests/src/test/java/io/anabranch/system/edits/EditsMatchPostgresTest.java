package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.print.SqlPrinter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the schema editor and the three-way merge with PostgreSQL, without a cluster, and so on
 * many more edits.
 */
class EditsMatchPostgresTest {
  private static final int SEEDS = Integer.getInteger("anabranch.seeds", 100);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (k int PRIMARY KEY)",
        "CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY)",
        "CREATE TABLE i (k int PRIMARY KEY)",
        "CREATE TABLE nowhere.u (k int PRIMARY KEY)",
        "CREATE TABLE u (k int PRIMARY KEY, k int)",
        "CREATE TABLE u (k int PRIMARY KEY, j int PRIMARY KEY)",
        "CREATE TABLE u (k int, PRIMARY KEY (j))",
        "CREATE TABLE u (k int, PRIMARY KEY (k, k))",
        "CREATE TABLE u (k nothing PRIMARY KEY)",
        "CREATE TABLE u (k bigserial PRIMARY KEY, n smallint GENERATED ALWAYS AS IDENTITY (START WITH 5 INCREMENT BY 2))",
        "CREATE TABLE u (k text GENERATED ALWAYS AS IDENTITY PRIMARY KEY)",
        "CREATE TABLE u (k serial DEFAULT 1 PRIMARY KEY)",
        "CREATE TABLE u (k int PRIMARY KEY, x int DEFAULT k)",
        "CREATE TABLE u (k int PRIMARY KEY, x int DEFAULT 'x')",
        "CREATE TABLE u (k int PRIMARY KEY, x int DEFAULT true)",
        "CREATE TABLE u (k int PRIMARY KEY, x int GENERATED ALWAYS AS (y) STORED, y int GENERATED ALWAYS AS (k) STORED)",
        "CREATE TABLE u (k int PRIMARY KEY, x int GENERATED ALWAYS AS (y) STORED, y int CHECK (y > 0) CHECK (y < 9) CHECK (x < y), UNIQUE (k, y))",
        "CREATE TABLE u (k int PRIMARY KEY UNIQUE, x int, UNIQUE (k, x), UNIQUE (k, x))",
        "CREATE TABLE \"Select \"\"it\"\"\" (\"from\" int PRIMARY KEY, \"time\" timestamptz DEFAULT now(), b boolean DEFAULT (1 IS NULL), d date DEFAULT current_date + 1)",
        "CREATE TABLE a_table_whose_name_is_long_enough_to_be_cut_in_its_index_names (a_column_with_a_long_name_too_as_it_happens int PRIMARY KEY, b int, UNIQUE (b, a_column_with_a_long_name_too_as_it_happens))",
        "DROP TABLE u",
        "DROP TABLE IF EXISTS u, t",
        "DROP TABLE i",
        "DROP INDEX t",
        "DROP INDEX u",
        "DROP INDEX t_pkey",
        "DROP INDEX CONCURRENTLY i",
        "CREATE INDEX CONCURRENTLY ON t (lower(v), lower(v), (k + 1), (k::text))",
        "CREATE INDEX IF NOT EXISTS i ON t (k)",
        "CREATE INDEX ON t ((random()))",
        "CREATE INDEX ON t (k) WHERE v",
        "CREATE INDEX ON t (extract(year FROM at), (v LIKE 'a!%' ESCAPE '!'), date_trunc('day', at), (-k), position('a' IN v))",
        "CREATE INDEX ON t ((at::timestamptz))",
        "ALTER INDEX u RENAME TO w",
        "ALTER INDEX t_pkey RENAME TO i",
        "ALTER INDEX t_pkey RENAME TO p",
        "ALTER TABLE IF EXISTS u ADD x int",
        "ALTER TABLE i ADD x int",
        "ALTER TABLE t RENAME CONSTRAINT c TO d",
        "ALTER TABLE t RENAME CONSTRAINT c TO t_pkey",
        "ALTER TABLE t RENAME CONSTRAINT d TO e",
        "ALTER TABLE t DROP CONSTRAINT i",
        "ALTER TABLE t ADD CONSTRAINT c UNIQUE (k)",
        "ALTER TABLE t ADD CONSTRAINT i UNIQUE (k)",
        "ALTER TABLE t ADD CHECK (sum(k) > 0)",
        "ALTER TABLE t ADD PRIMARY KEY (k)",
        "ALTER TABLE t ALTER k DROP NOT NULL",
        "ALTER TABLE t ALTER s DROP DEFAULT",
        "ALTER TABLE t ALTER s DROP NOT NULL",
        "ALTER TABLE t ALTER n SET DEFAULT 1",
        "ALTER TABLE t ALTER n DROP NOT NULL",
        "ALTER TABLE t ALTER n DROP IDENTITY",
        "ALTER TABLE t ALTER s DROP IDENTITY",
        "ALTER TABLE t ALTER n TYPE text",
        "ALTER TABLE t ALTER n TYPE bigint, ALTER s TYPE bigint",
        "ALTER TABLE t ALTER V TYPE int",
        "ALTER TABLE t ALTER v TYPE int USING v::int",
        "ALTER TABLE t ADD x int DEFAULT 5; ALTER TABLE t ALTER x TYPE text; ALTER TABLE t ALTER x TYPE int USING x::int",
        "ALTER TABLE t ALTER at TYPE timestamptz",
        "ALTER TABLE t ADD d date, ADD CHECK (at::date <> d AND at > d); ALTER TABLE t ALTER at TYPE timestamptz",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (s, k), ADD UNIQUE (v, k)",
        "ALTER TABLE t ADD x int, ALTER x TYPE bigint",
        "ALTER TABLE t ADD x date DEFAULT '13'",
        "ALTER TABLE t ADD x timestamp DEFAULT '12'",
        "ALTER TABLE t ADD x timestamp DEFAULT '0'",
        "ALTER TABLE t ADD x timestamp DEFAULT '123'",
        "ALTER TABLE t ADD x text DEFAULT '1', ADD y int GENERATED ALWAYS AS (length(x)) STORED; ALTER TABLE t ALTER x TYPE int USING x::int",
        "CREATE INDEX j ON t ((coalesce(at, '2031-09-10'))) WHERE at <> '2031-07-10'; ALTER TABLE t ALTER at TYPE text",
        "ALTER TABLE t ADD v int, DROP v",
        "ALTER TABLE t ADD x int DEFAULT 1 / 0",
        "ALTER TABLE t ADD x timestamptz GENERATED ALWAYS AS (now()) STORED",
        "ALTER TABLE t ALTER n DROP IDENTITY, ALTER n SET DEFAULT 1; ALTER TABLE t RENAME TO u; CREATE INDEX ON u (v)"
      })
  void agreesOnAStatement(String sql) {
    TrackedSchema ours = new TrackedSchema();
    String setUp =
        "CREATE TABLE t (k int PRIMARY KEY, s serial, n int GENERATED BY DEFAULT AS IDENTITY, v text CONSTRAINT c CHECK (v <> '1'), at timestamp CHECK (at > '2000-01-01')); CREATE INDEX i ON t (v)";
    oracle.fresh("tried").execute(setUp);
    ours.apply(setUp);
    assertThat(stateOf(() -> ours.apply(sql))).isEqualTo(oracle.attempt(sql));
    assertSameSchema(ours.schema(), "tried");
  }

  static IntStream seeds() {
    return RandomSql.withLoosening(IntStream.range(0, SEEDS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesOnRandomEdits(int seed) {
    RandomSql random = new RandomSql(seed);
    TrackedSchema base = createBase(random, "tried");
    StoredRows rows = StoredRows.read(oracle.session(), base.schema());
    TrackedSchema ours = base.fork();
    for (int step = 0; step < 25; step++) {
      editBoth(random, ours, rows);
      assertSameRows(ours.schema(), rows.after(ours.change()));
    }
    assertSameSchema(ours.schema(), "tried");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mergesRandomEditsAsTheirScriptSays(int seed) {
    RandomSql random = new RandomSql(seed);
    TrackedSchema base = createBase(random, "production");
    List<String> setUp = List.copyOf(history);
    StoredRows rows = StoredRows.read(oracle.session(), base.schema());
    TrackedSchema production = base.fork();
    for (int step = random.below(6); step > 0; step--) {
      editBoth(random, production, rows);
    }
    history.add("-- the branch");
    oracle.fresh("branch").execute(setUp.toArray(String[]::new));
    TrackedSchema branch = base.fork();
    for (int step = 1 + random.below(10); step > 0; step--) {
      editBoth(random, branch, rows);
    }
    MergeResult result = ThreeWayMerge.merge(base.schema(), production.change(), branch.change());
    assertThat(ThreeWayMerge.merge(base.schema(), branch.change(), production.change()).isClean())
        .as(this::story)
        .isEqualTo(result.isClean());
    if (result.isClean()) {
      assertScriptAgrees(result, production, branch, rows);
    }
  }

  private void assertScriptAgrees(
      MergeResult result, TrackedSchema production, TrackedSchema branch, StoredRows baseRows) {
    history.add("-- the merge");
    result.changes().forEach(change -> history.add(change.sql()));
    Schema merged = result.forProduction().applyTo(production.schema());
    assertThat(result.forBranch().applyTo(branch.schema()).tables())
        .as(this::story)
        .containsExactlyInAnyOrderElementsOf(merged.tables());
    TrackedSchema replayed = production.fork();
    assertThat(stateOf(() -> result.changes().forEach(change -> replayed.apply(change.sql()))))
        .as(this::story)
        .isEqualTo(Session.SUCCESS);
    oracle.fresh("replayed").execute(SqlPrinter.schema(replayed.schema()));
    assertSameSchema(merged, "replayed");
    StoredRows rows = baseRows.after(production.change());
    // A clean merge speaks of schemas only, so a row may still fail to convert.
    if (stateOf(() -> rows.after(result.forProduction())).equals(Session.SUCCESS)) {
      assertThat(rows.after(replayed.change()).text(replayed.schema()))
          .as(this::story)
          .isEqualTo(rows.after(result.forProduction()).text(merged));
      // A row that nobody wrote must end the same by way of either side.
      assertThat(baseRows.after(branch.change()).after(result.forBranch()).text(merged))
          .as(this::story)
          .isEqualTo(rows.after(result.forProduction()).text(merged));
    }
  }

  private TrackedSchema createBase(RandomSql random, String database) {
    history.clear();
    TrackedSchema base = new TrackedSchema();
    for (String name : List.of("t1", "t2")) {
      history.add(random.createTable(name));
      base.apply(history.getLast());
      IntStream.range(0, 5)
          .forEach(_ -> history.add(random.insert(base.schema().table(name)).sql()));
    }
    oracle.fresh(database).execute(history.toArray(String[]::new));
    return base;
  }

  private void editBoth(RandomSql random, TrackedSchema ours, StoredRows baseRows) {
    String sql = random.edit(ours.schema());
    if (ours.departsFromPostgres(sql)) {
      return;
    }
    history.add(sql);
    String expected = oracle.attempt(sql);
    String state = stateOf(() -> baseRows.after(ours.change()).after(ours.plan(sql)));
    // Constraints are checked by the shards, of which there are none here.
    if (!expected.startsWith("23") && !RandomSql.mayFailEitherWay(sql, state, expected)) {
      assertThat(state).as(this::story).isEqualTo(expected);
    }
    if (expected.equals(Session.SUCCESS)) {
      ours.apply(sql);
    } else {
      history.removeLast();
    }
  }

  private void assertSameSchema(Schema ours, String database) {
    oracle.use(database);
    List<String> expected = oracle.outline();
    oracle.fresh("printed").execute(SqlPrinter.schema(ours));
    assertThat(oracle.outline()).as(this::story).containsExactlyInAnyOrderElementsOf(expected);
    TrackedSchema loaded = new TrackedSchema();
    loaded.apply(SqlPrinter.schema(ours));
    assertThat(loaded.schema().tables().stream().map(SqlPrinter::createTable))
        .as(this::story)
        .containsExactlyElementsOf(ours.tables().stream().map(SqlPrinter::createTable).toList());
  }

  private void assertSameRows(Schema schema, StoredRows rows) {
    rows.text(schema)
        .forEach((table, ours) ->
            assertThat(ours).as(this::story).isEqualTo(oracle.session().rows(table)));
  }

  private static String stateOf(Runnable step) {
    try {
      step.run();
      return Session.SUCCESS;
    } catch (SqlException error) {
      return error.state().code();
    }
  }

  private String story() {
    return history.stream()
        .filter(sql -> !sql.startsWith("INSERT"))
        .collect(Collectors.joining(";\n"));
  }
}
