package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.anabranch.api.Diff;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random foreign keys, under random writes and random edits, against PostgreSQL. */
class RandomForeignKeysTest {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final List<String> ACTIONS =
      List.of("NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT");
  private static final String KEYS =
      "SELECT relname, conname, pg_get_constraintdef(k.oid) FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = current_schema AND starts_with(relname, '@_') ORDER BY 1, 2";

  @AutoClose
  private static final TestCluster cluster = TestCluster.start(2, 1, "--placement", "single");

  @AutoClose private final Oracle oracle = new Oracle();
  private Tables t = new Tables(cluster);
  private SplittableRandom random = new SplittableRandom(0);
  private int names;

  RandomForeignKeysTest() throws SQLException {}

  @ParameterizedTest
  @ValueSource(strings = {"production", "branch", "large"})
  void writesEndAsInPostgres(String mode) throws SQLException {
    for (int seed = 0; seed < SEEDS; seed++) {
      t = new Tables(cluster);
      random = new SplittableRandom(seed + mode.hashCode());
      Session theirs = oracle.fresh("writes");
      List<String> start = new ArrayList<>(tables());
      Stream.generate(this::addKey).limit(5).forEach(start::add);
      // Each index counts toward a row's cost, so that few rows make a transaction large.
      start.add(
          "CREATE TABLE @_ballast (n int);"
              + "CREATE INDEX ON @_ballast (n) WHERE n < 0;"
                  .repeat(mode.equals("large") ? 100 : 0));
      theirs.execute(t.named(String.join(";", start)));
      t.run(PRODUCTION, String.join(";", start));
      t.control.note("seed " + seed, String.join(";\n", start));
      fill(theirs);
      try (var ours =
          new Session(cluster.connect(mode.equals("branch") ? t.branch("b") : PRODUCTION))) {
        for (int i = 0; i < (mode.equals("large") ? 15 : 60); i++) {
          transaction(ours, theirs, mode.equals("large"));
        }
      }
      if (mode.equals("branch")) {
        t.control.drop(t.name + "_b");
      }
    }
  }

  private void transaction(Session ours, Session theirs, boolean large) {
    both(ours, theirs, write());
    both(ours, theirs, "BEGIN");
    for (int i = random.nextInt(1, 7); i > 0; i--) {
      if (large && random.nextBoolean()) {
        both(ours, theirs, "INSERT INTO @_ballast SELECT generate_series(1, 170)");
      }
      both(ours, theirs, "SAVEPOINT s");
      String sql =
          random.nextInt(5) == 0 ? "SET CONSTRAINTS ALL " + pick("DEFERRED", "IMMEDIATE") : write();
      if (!both(ours, theirs, sql) || random.nextInt(6) == 0) {
        both(ours, theirs, "ROLLBACK TO s");
      }
      assertSameRows(ours, theirs);
    }
    both(ours, theirs, "COMMIT");
    assertSameRows(ours, theirs);
  }

  /**
   * Each branch's diff must give its schema in PostgreSQL, and must fail there if its merge is
   * blocked.
   */
  @Test
  void editsOnTwoBranchesMergeAsTheirDiffsRunInPostgres() throws SQLException {
    int merged = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      t = new Tables(cluster);
      random = new SplittableRandom(seed);
      String start =
          t.named(
              String.join(";", Iterables.concat(tables(), List.of(addKey(), addKey(), addKey()))));
      t.control.note("seed " + seed, start);
      t.run(PRODUCTION, start);
      oracle.fresh(PRODUCTION).execute(start);
      String rows = fill(oracle.session());
      List<String> branches = List.of(t.branch("one"), t.branch("two"));
      for (String branch : branches) {
        oracle.fresh("edited").execute(start, rows);
        try (var ours = new Session(cluster.connect(branch))) {
          for (int i = random.nextInt(2, 9); i > 0; i--) {
            both(ours, oracle.session(), edit());
            assertSameKeys(ours);
          }
          oracle.fresh("replayed").execute(start, rows);
          assertThat(runDiff(branch)).as(t.control::story).isTrue();
          assertSameKeys(ours);
        }
      }
      try (var production = new Session(cluster.connect(PRODUCTION))) {
        for (String branch : branches) {
          merged += merge(branch, production) ? 1 : 0;
        }
      }
      branches.forEach(t.control::drop);
    }
    assertThat(merged).isGreaterThan(SEEDS / 2);
  }

  private boolean merge(String branch, Session production) throws SQLException {
    Session theirs = oracle.use(PRODUCTION);
    both(production, theirs, "DELETE FROM " + table() + " WHERE id = '" + value() + "'");
    Diff diff = t.control.diff(branch);
    if (!diff.conflicts().isEmpty() || diff.changes().isEmpty()) {
      return false;
    }
    boolean fits = runDiff(branch);
    assertThat(t.control.merge(branch)).as(t.control::story).isEqualTo(fits);
    assertSameKeys(production);
    assertSameRows(production, theirs);
    if (fits) {
      assertThat(t.read(branch, KEYS)).as(t.control::story).isEqualTo(theirs.query(t.named(KEYS)));
    }
    return fits;
  }

  private boolean runDiff(String branch) {
    String sql = t.named(String.join(";\n", t.diff(branch)));
    String state = oracle.attempt(t.control.note("diff", sql));
    assertThat(state).as(t.control::story).matches("00000|23...");
    return state.equals(Session.SUCCESS);
  }

  private List<String> tables() {
    return IntStream.range(0, 3)
        .mapToObj(i ->
            "CREATE TABLE @_%1$d (id int PRIMARY KEY, u bigint UNIQUE, a int DEFAULT 1, b smallint DEFAULT 2, UNIQUE (u, id)); CREATE INDEX ON @_%1$d (%2$s)"
                .formatted(i, pick("a", "b DESC", "b, a", "id, a")))
        .toList();
  }

  private String fill(Session theirs) throws SQLException {
    String rows =
        t.named(
            IntStream.range(0, 6)
                .mapToObj(i ->
                    (i < 3
                            ? "INSERT INTO @_%d SELECT g, g, NULL, NULL FROM generate_series(1, 8) g"
                            : "UPDATE @_%d SET a = id / 2, b = id / 2 WHERE id BETWEEN 4 AND 7")
                        .formatted(i % 3))
                .collect(Collectors.joining(";")));
    theirs.execute(rows);
    t.run(PRODUCTION, rows);
    return rows;
  }

  private String addKey() {
    return "ALTER TABLE %s ADD FOREIGN KEY %s ON DELETE %s ON UPDATE %s %s"
        .formatted(
            table(),
            pick(
                    "(a) REFERENCES %s",
                    "(b) REFERENCES %s (u)",
                    "(a) REFERENCES %s (u)",
                    "(a, b) REFERENCES %s (id, u)",
                    "(b, a) REFERENCES %s (id, u) MATCH FULL")
                .formatted(table()),
            ACTIONS.get(random.nextInt(ACTIONS.size())),
            ACTIONS.get(random.nextInt(ACTIONS.size())),
            pick("", "DEFERRABLE", "INITIALLY DEFERRED"));
  }

  private String edit() {
    String table = table();
    String key = table + pick("_a_fkey", "_b_fkey", "_a_b_fkey");
    String cascade = pick("", " CASCADE");
    return random.nextInt(3) == 0
        ? addKey() + pick("", "", " NOT VALID")
        : "ALTER TABLE "
            + table
            + " "
            + pick(
                "DROP CONSTRAINT " + key,
                "VALIDATE CONSTRAINT " + key,
                "ALTER CONSTRAINT " + key + pick(" NOT DEFERRABLE", " INITIALLY DEFERRED"),
                "RENAME CONSTRAINT " + key + " TO k" + names++,
                "DROP CONSTRAINT " + table + pick("_u_key", "_u_id_key", "_pkey") + cascade,
                "DROP " + pick("a", "u") + cascade,
                "RENAME " + pick("b", "u") + " TO c" + names++,
                "ALTER " + pick("a", "b", "id") + " TYPE bigint",
                "ALTER " + pick("a", "u") + " TYPE text",
                "ALTER u TYPE bigint USING id + " + pick("1", "5"),
                "ALTER a TYPE int USING id + " + pick("0", "5"),
                "ADD r" + random.nextInt(2) + " int DEFAULT " + value() + " REFERENCES " + table());
  }

  private String write() {
    String table = table();
    String where = " WHERE id = " + value();
    String row = "(%s, %s, %s, %s)".formatted(value(), value(), reference(), reference());
    return pick(
        "INSERT INTO " + table + " VALUES " + row,
        "INSERT INTO " + table + " VALUES (%1$s, %1$s, NULL, NULL)".formatted(value()),
        "INSERT INTO "
            + table
            + " SELECT g, g, NULL, NULL FROM generate_series(1, 9) g ON CONFLICT DO NOTHING",
        "INSERT INTO "
            + table
            + " VALUES "
            + row
            + " ON CONFLICT (id) DO UPDATE SET u = excluded.u",
        "UPDATE " + table + " SET " + pick("a", "b") + " = " + reference() + where,
        "UPDATE " + table + " SET a = %1$s, b = %1$s WHERE id > %2$s".formatted(value(), value()),
        "UPDATE " + table + " SET " + pick("id", "u") + " = " + value() + where,
        "DELETE FROM " + table + where);
  }

  private boolean both(Session ours, Session theirs, String statement) {
    String sql = t.named(t.control.note("both", statement));
    String state = theirs.attempt(sql);
    assertThat(ours.attempt(sql)).as(t.control::story).isEqualTo(state);
    return state.equals(Session.SUCCESS);
  }

  private void assertSameRows(Session ours, Session theirs) {
    for (int i = 0; i < 3; i++) {
      assertThat(ours.rows(t.name + "_" + i))
          .as(t.control::story)
          .isEqualTo(theirs.rows(t.name + "_" + i));
    }
  }

  private void assertSameKeys(Session ours) {
    assertThat(ours.query(t.named(KEYS)))
        .as(t.control::story)
        .isEqualTo(oracle.session().query(t.named(KEYS)));
  }

  private String table() {
    return "@_" + random.nextInt(3);
  }

  private String value() {
    return String.valueOf(random.nextInt(1, 12));
  }

  private String reference() {
    return pick(value(), value(), "NULL");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
