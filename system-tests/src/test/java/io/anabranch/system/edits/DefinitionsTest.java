package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sequences and domains across branches, merges, reverts and restarts. */
class DefinitionsTest {
  private static final String CREATE =
      "CREATE SEQUENCE @_ids; CREATE TABLE @ (id int PRIMARY KEY DEFAULT nextval('@_ids'), v int)";
  private static final String LAST_VALUE = "SELECT last_value FROM @_ids";
  private static final String INSERT = "INSERT INTO @ (v) SELECT generate_series(1, 40)";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private final Tables t = new Tables(cluster);

  @Test
  void aColumnLeavesItsDomainOnlyIfItsChecksKeepTheirMeaning() throws SQLException {
    String convert = "ALTER TABLE @ ALTER paid TYPE bigint, ALTER refunded TYPE bigint";
    t.run(
        PRODUCTION,
        "CREATE DOMAIN @_amount AS numeric",
        "CREATE TABLE @ (id int PRIMARY KEY, paid @_amount CHECK (paid > 0), refunded @_amount, CONSTRAINT share CHECK (refunded / paid <= 1), UNIQUE (id, paid))");
    t.fails(PRODUCTION, convert, "0A000", "from a domain");
    t.run(PRODUCTION, "ALTER TABLE @ DROP CONSTRAINT share", convert);
    t.fails(PRODUCTION, "INSERT INTO @ VALUES (1, 0, 0)", "23514", "paid_check");
  }

  @Test
  void noValueRepeatsAcrossBranchesAMergeAndACrash() throws SQLException {
    String merged = t.branch("merged", CREATE, INSERT);
    String twin = t.branch("twin", CREATE, INSERT);
    t.merge(merged);
    t.run(PRODUCTION, INSERT);
    assertThat(t.read(PRODUCTION, "SELECT max(id) FROM @")).containsExactly("40");
    assertThat(t.control.rebase(twin)).isTrue();
    t.run(twin, INSERT);
    t.run(merged, INSERT);
    cluster.killAll();
    cluster.up();
    t.run(
        PRODUCTION,
        "ALTER SEQUENCE @_ids INCREMENT 7",
        INSERT,
        "ALTER SEQUENCE @_ids INCREMENT 1",
        "SELECT setval('@_ids', 1)",
        INSERT);

    assertThat(t.read(twin, "SELECT count(*) FROM @")).containsExactly("200");
    assertThat(t.read(merged, "SELECT count(*) FROM @")).containsExactly("200");
    t.fails(PRODUCTION, "ALTER SEQUENCE @_ids RESTART", "0A000", "never gives a value twice");
  }

  @Test
  void aRevertBringsASequenceBackWhereItStood() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE SEQUENCE @_ids; CREATE TABLE @ (k int PRIMARY KEY, n int DEFAULT nextval('@_ids')); ALTER SEQUENCE @_ids OWNED BY @.n",
        "INSERT INTO @ VALUES (1)");
    String drop = t.branch("drop", "ALTER TABLE @ DROP n");
    assertThat(t.diff(drop)).contains("DROP SEQUENCE @_ids");
    t.merge(drop);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (2)");
    t.fails(PRODUCTION, "SELECT nextval('@_ids')", "42P01", "@_ids");

    assertThat(t.control.revert(drop, List.of(), false)).isEmpty();
    t.run(PRODUCTION, "INSERT INTO @ VALUES (3)");
    assertThat(
            t.read(
                PRODUCTION,
                "SELECT CASE WHEN n > 1 THEN 2 ELSE coalesce(n, 0) END FROM @ ORDER BY k"))
        .containsExactly("1", "0", "2");
  }

  @Test
  void aBranchCannotPutTheMaximumBelowProductionsValue() throws SQLException {
    t.run(PRODUCTION, "CREATE SEQUENCE @_ids", "SELECT setval('@_ids', 100)");
    String branch = t.branch("capped", "ALTER SEQUENCE @_ids MAXVALUE 100");
    t.fails(branch, "ALTER SEQUENCE @_ids MAXVALUE 99", "22023", "(100)");
  }

  @Test
  void aSequenceShowsItsRestartAtOnce() throws SQLException {
    t.run(PRODUCTION, "CREATE SEQUENCE @_ids", LAST_VALUE, "ALTER SEQUENCE @_ids RESTART 500");
    assertThat(t.read(PRODUCTION, LAST_VALUE)).containsExactly("500");
  }

  @Test
  void anUnusedSequenceStaysWithinItsBounds() throws SQLException {
    t.run(PRODUCTION, "CREATE SEQUENCE @_ids; ALTER SEQUENCE @_ids MINVALUE 5 START 5");
    assertThat(t.read(PRODUCTION, LAST_VALUE)).containsExactly("5");
  }

  @Test
  void aSequenceAtTheEndOfBigintShowsItsMaximum() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE SEQUENCE @_ids INCREMENT 50",
        "SELECT setval('@_ids', 9223372036854775807)");
    assertThat(t.read(PRODUCTION, LAST_VALUE)).containsExactly("9223372036854775807");
  }

  @Test
  void theMaximumCannotBePutBelowARestart() throws SQLException {
    t.run(PRODUCTION, "CREATE SEQUENCE @_ids", "ALTER SEQUENCE @_ids RESTART 500");
    t.fails(PRODUCTION, "ALTER SEQUENCE @_ids MAXVALUE 499", "22023", "(500)");
    t.run(PRODUCTION, "ALTER SEQUENCE @_ids MAXVALUE 500");
  }

  @Test
  void aTwinKeepsItsHighestValueAcrossARebase() throws SQLException {
    String twin =
        t.branch("twin", "CREATE SEQUENCE @_ids AS integer", "SELECT setval('@_ids', 2100000000)");
    t.run(PRODUCTION, "CREATE SEQUENCE @_ids AS integer");
    assertThat(t.control.rebase(twin)).isTrue();
    t.run(twin, "ALTER SEQUENCE @_ids INCREMENT 50");
    assertThat(t.read(twin, LAST_VALUE)).containsExactly("2100000000");
  }

  @Test
  void aRevertLeavesWhatALaterTableUses() throws SQLException {
    String create = t.branch("create", "CREATE SEQUENCE @_ids");
    t.merge(create);
    t.run(PRODUCTION, "CREATE TABLE @ (id int DEFAULT nextval('@_ids'))");

    assertThat(cluster.run("merge", "revert", create).output()).contains("draws from the sequence");
    t.fails(
        PRODUCTION,
        "ALTER TABLE @ ADD n int DEFAULT nextval('@_ids')",
        "0A000",
        "Nothing numbers the rows");
  }

  @Test
  void aMigrationCannotSetASequenceThatItsMergeWouldStartAfresh() throws SQLException {
    String branch = t.branch("set", "CREATE SEQUENCE @_ids");
    t.fails(
        branch,
        "SET LOCAL anabranch.migration = on; SELECT setval('@_ids', 500)",
        "0A000",
        "RESTART WITH");
  }

  @Test
  void ofTwoTransactionsThatCreateAndDrawFromOneSequenceOnlyTheFirstCommits() throws SQLException {
    String draw = "BEGIN; CREATE SEQUENCE IF NOT EXISTS @_ids; SELECT nextval('@_ids')";
    try (var connection = cluster.connect(PRODUCTION);
        var late = connection.createStatement()) {
      late.execute(t.named(draw + "; CREATE TABLE @ (k int)"));
      t.run(PRODUCTION, draw + "; COMMIT");

      assertThatThrownBy(() -> late.execute("COMMIT")).hasMessageContaining("could not serialize");
    }
  }

  @Test
  void noStoredCastMissesADomainsLaterCheck() throws SQLException {
    t.run(PRODUCTION, "CREATE DOMAIN @_d AS int", "CREATE VIEW @_v AS SELECT 1::@_d AS one");
    for (String stored :
        List.of(
            "CREATE TABLE @ (k int CHECK (k::@_d IS NOT NULL))",
            "CREATE TABLE @ (k int DEFAULT 0::@_d)",
            "CREATE TABLE @ (k int, g int GENERATED ALWAYS AS (k::@_d) STORED)",
            "CREATE TABLE @ (k int); CREATE INDEX ON @ ((k::@_d + 1))",
            "CREATE DOMAIN @_e AS int CHECK (value::@_d < 9)")) {
      t.fails(PRODUCTION, stored, "0A000", "a cast to a domain");
    }
    t.fails(PRODUCTION, "PREPARE q(@_d) AS SELECT 1", "0A000", "a parameter of a domain");
    t.fails(PRODUCTION, "ALTER DOMAIN @_d ADD CHECK (value > 0)", "0A000", "a view casts");
    t.fails(PRODUCTION, "DROP TYPE IF EXISTS @_d", "0A000", "in place of DOMAIN");
    assertThat(t.read(PRODUCTION, "SELECT * FROM @_v")).containsExactly("1");
  }

  @Test
  void aViewsCastConflictsWithTheOtherSidesCheck() throws SQLException {
    t.run(PRODUCTION, "CREATE DOMAIN @_d AS int");
    String branch = t.branch("view", "CREATE VIEW @_v AS SELECT '1'::@_d AS one");
    t.run(PRODUCTION, "ALTER DOMAIN @_d ADD CHECK (value > 0)");

    assertThat(cluster.run("merge", "request", branch).output()).contains("casts to the domain");
  }

  @Test
  void aRowThatBreaksADomainsNewCheckBlocksItsMerge() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE DOMAIN @_d AS int; CREATE TABLE @ (k int PRIMARY KEY, v @_d)",
        "INSERT INTO @ VALUES (1, 1)");
    String edit = "ALTER DOMAIN @_d ADD CONSTRAINT positive CHECK (value > 0)";
    String branch = t.branch("check", edit);
    assertThat(t.diff(branch)).containsExactly(edit);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (2, 0)");
    assertThat(t.control.merge(branch)).isFalse();
    t.run(PRODUCTION, "DELETE FROM @ WHERE k = 2");
    t.merge(branch);
    t.fails(
        PRODUCTION,
        "UPDATE @ SET v = 0",
        "23514",
        "value for domain @_d violates check constraint \"positive\"");

    assertThat(t.control.revert(branch, List.of(), false)).isEmpty();
    t.run(PRODUCTION, "UPDATE @ SET v = 0");
  }
}
