package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Rows that do not fit an edit: at the time of the edit they refuse it, and later they are listed
 * and hold up the merge.
 */
class MisfitsTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  /** The name of the test's table, and of its branch. */
  private final String name = "m" + NAMES.incrementAndGet();

  private Session production;
  private Session branch;

  @BeforeEach
  void createBranch() throws SQLException {
    production = new Session(cluster, TestCluster.PRODUCTION);
    production.execute(
        sql("CREATE TABLE @ (k int, id int, v text, PRIMARY KEY (k, id))"),
        sql("INSERT INTO @ VALUES (1, 1, '7'), (2, 2, '8')"));
    cluster.ok("branch", "create", name);
    branch = new Session(cluster, name);
  }

  @AfterEach
  void disconnect() throws SQLException {
    production.close();
    branch.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER v SET NOT NULL | NULL | 23502 | true
          ADD CHECK (v <> 'bad') | 'bad' | 23514 | true
          ADD UNIQUE (k, v) | '7' | 23505 | true
          ALTER v TYPE int USING v::int, ADD UNIQUE (k, v) | '07' | 23505 | true
          ALTER v TYPE int USING v::int | 'seven' | 22P02 | false
          ALTER v TYPE varchar(3) | 'abcd' | 22001 | false
          ADD x int USING 56 / v::int | '0' | 22012 | false
          ADD x int GENERATED ALWAYS AS (v::int * 1000) STORED | '3000000' | 22003 | false
          DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (k, v) | '7' | 23505 | false
          DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (k, v) | NULL | 23502 | false
          """)
  void refusesTheEditOrHoldsTheMerge(String edit, String value, String state, boolean staysVisible)
      throws SQLException {
    String insert = "INSERT INTO @ VALUES (1, 3, " + value + ")";
    feed(insert);
    assertThat(branch.attempt(sql("ALTER TABLE @ " + edit))).isEqualTo(state);
    assertThat(branch.rows(name)).isEqualTo(production.rows(name));
    assertThat(cluster.ok("diff", name).get("changes")).isEmpty();

    feed("DELETE FROM @ WHERE id = 3");
    branch.execute(sql("ALTER TABLE @ " + edit));
    feed(insert, "INSERT INTO @ VALUES (1, 4, '9')");
    assertThat(misfitKeys()).contains("1,3").isSubsetOf("1,1", "1,3");
    assertThat(branch.query(sql("SELECT id FROM @ ORDER BY id")))
        .isEqualTo(staysVisible ? List.of("1", "2", "3", "4") : List.of("1", "2", "4"));
    assertThat(branch.warning(sql("SELECT * FROM @"))).isPresent();
    cluster.ok("branch", "verify", name);

    List<String> rows = production.rows(name);
    // The UPDATE that mends the row writes what a new column is filled from, and not that column.
    if (edit.startsWith("ADD x int USING")) {
      cluster.ok("merge", "request", name, "--allow-breaking");
    } else {
      cluster.ok("merge", "request", name);
    }
    cluster.ok("merge", "approve", name);
    assertThat(cluster.run("merge", "apply", name).exitCode()).isEqualTo(3);
    assertThat(cluster.ok("merge", "status", name).get("state").asText()).isEqualTo("blocked");
    assertThat(production.rows(name)).isEqualTo(rows);

    feed("UPDATE @ SET v = '2' WHERE id = 3");
    assertThat(misfitKeys()).isEmpty();
    assertThat(branch.warning(sql("SELECT * FROM @"))).isEmpty();
    List<String> expected = branch.rows(name);
    cluster.ok("merge", "apply", name);
    assertThat(production.rows(name)).hasSize(4).isEqualTo(expected);
    assertThat(production.attempt(sql(insert.replace("(1, 3,", "(1, 5,"))))
        .isIn(state, edit.contains("USING 56") ? Session.SUCCESS : state);
  }

  @Test
  void aRefusedEditCountsEachRowOnce() throws SQLException {
    branch.execute(
        sql("CREATE INDEX ON @ (v)"), sql("ALTER TABLE @ ALTER v TYPE text USING md5(v)"));
    assertRefused("ALTER TABLE @ ALTER v TYPE int USING v::int", "; 2 rows in all");
    String checks = "ALTER TABLE @ ADD CHECK (v IS NULL), ADD CHECK (id < 0)";
    assertRefused(checks, "; 2 rows in all");
    branch.execute(sql("INSERT INTO @ VALUES (1, 3, 'own'), (2, 3, 'own')"));
    assertRefused(checks, "; 4 rows in all");
    assertRefused("ALTER TABLE @ ALTER v TYPE int USING v::int", "; 4 rows in all");
    feed("INSERT INTO @ SELECT 1, generate_series(10, 500), '1'");
    assertRefused(checks, "; at least 1");
  }

  private void assertRefused(String edit, String words) {
    assertThatThrownBy(() -> cluster.execute(name, sql(edit))).hasMessageContaining(words);
  }

  @Test
  void keepsFeedingPastAnIndexExpressionThatFails() {
    branch.execute(sql("CREATE INDEX ON @ ((56 / v::int))"));
    feed("INSERT INTO @ VALUES (1, 3, '0'), (1, 4, '7')");
    assertThat(misfitKeys()).containsExactly("1,3");
    assertThat(branch.query(sql("SELECT id FROM @ WHERE id = 4"))).containsExactly("4");
    feed("DELETE FROM @ WHERE id = 3");
    assertThat(misfitKeys()).isEmpty();
    assertThat(branch.query(sql("SELECT id FROM @ WHERE 56 / v::int = 8 ORDER BY id")))
        .containsExactly("1", "4");
  }

  @Test
  void setsAsideARowThatStopsFitting() {
    branch.execute(sql("ALTER TABLE @ ALTER v TYPE int USING v::int"));
    feed("UPDATE @ SET v = 'seven' WHERE id = 1");
    assertThat(branch.rows(name)).containsExactly("2|2|8");
    assertThat(misfitKeys()).containsExactly("1,1");
    branch.execute(sql("ALTER TABLE @ ADD x int DEFAULT 1"), sql("CREATE INDEX ON @ (v)"));
    assertThat(misfitKeys()).containsExactly("1,1");
    branch.execute(sql("ALTER TABLE @ DROP v"));
    assertThat(misfitKeys()).isEmpty();
    assertThat(branch.rows(name)).containsExactly("1|1|1", "2|2|1");
  }

  @Test
  void showsTheNextRowWhenTheFirstOfACollisionGoes() {
    branch.execute(sql("ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (k, v)"));
    feed("INSERT INTO @ VALUES (1, 3, '7'), (1, 0, '7')");
    assertThat(branch.query(sql("SELECT id FROM @ WHERE k = 1 AND v = '7'"))).containsExactly("0");
    feed("DELETE FROM @ WHERE id < 2");
    assertThat(branch.query(sql("SELECT id FROM @ WHERE k = 1 AND v = '7'"))).containsExactly("3");
    assertThat(misfitKeys()).isEmpty();
  }

  @Test
  void listsAMisfitByProductionsKeyAfterARename() {
    branch.execute(sql("ALTER TABLE @ RENAME id TO n"), sql("ALTER TABLE @ ALTER v SET NOT NULL"));
    feed("INSERT INTO @ VALUES (1, 3, NULL)");
    assertThat(misfitKeys()).containsExactly("1,3");
    assertThat(cluster.ok("branch", "status", name).get("misfit_rows").asInt()).isEqualTo(1);
    branch.execute(sql("ALTER TABLE @ ALTER v DROP NOT NULL"));
    assertThat(misfitKeys()).isEmpty();
  }

  @Test
  void judgesAnEditByTheRowsThatTheBranchShows() {
    branch.execute(sql("INSERT INTO @ VALUES (1, 3, '7')"));
    assertThat(branch.attempt(sql("ALTER TABLE @ ADD UNIQUE (k, v)"))).isEqualTo("23505");
    branch.execute(sql("UPDATE @ SET v = 'x' WHERE id = 3"));
    assertThat(branch.attempt(sql("ALTER TABLE @ ALTER v TYPE int USING v::int")))
        .isEqualTo("22P02");
    branch.execute(sql("ALTER TABLE @ ADD UNIQUE (k, v)"));
    assertThat(branch.attempt(sql("INSERT INTO @ VALUES (1, 4, '7')"))).isEqualTo("23505");
    branch.execute(sql("DELETE FROM @ WHERE id = 1"), sql("INSERT INTO @ VALUES (1, 4, '7')"));
  }

  @Test
  void allowsAnEditOnceTheBranchHasFixedItsRows() {
    feed("INSERT INTO @ VALUES (1, 3, NULL)");
    branch.execute(
        sql("UPDATE @ SET v = '0' WHERE v IS NULL"), sql("ALTER TABLE @ ALTER v SET NOT NULL"));
    assertThat(branch.rows(name)).contains("1|3|0");
    cluster.ok("merge", "request", name, "--without-rows");
    cluster.ok("merge", "approve", name);
    assertThat(cluster.run("merge", "apply", name).exitCode()).isEqualTo(3);
    cluster.ok("merge", "cancel", name);
  }

  private List<String> misfitKeys() {
    return cluster
        .ok("branch", "misfits", name)
        .get("misfits")
        .valueStream()
        .map(misfit ->
            misfit.get("key").path("k").asText() + "," + misfit.get("key").path("id").asText())
        .toList();
  }

  private void feed(String... statements) {
    production.execute(Stream.of(statements).map(this::sql).toArray(String[]::new));
    cluster.ok("branch", "wait", name);
  }

  private String sql(String text) {
    return text.replace("@", name);
  }
}
