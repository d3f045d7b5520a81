package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Views on a real cluster: on branches, through merges and reverts, and under prepared statements.
 */
class ViewsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  @Test
  void aPreparedStatementStaysRightThroughAMergeAndItsRevert() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE a (k int PRIMARY KEY, n int, m int)",
        "INSERT INTO a VALUES (1, 10, 11), (2, 20, 21)",
        "CREATE VIEW av AS SELECT k, n FROM a");
    assertThat(cluster.query(PRODUCTION, "EXPLAIN SELECT * FROM av WHERE k = 1"))
        .isEqualTo(cluster.query(PRODUCTION, "EXPLAIN SELECT k, n FROM a WHERE k = 1"));
    try (Connection connection = cluster.connect(PRODUCTION);
        PreparedStatement byKey = connection.prepareStatement("SELECT * FROM av WHERE k = 2")) {
      for (int i = 0; i < 8; i++) {
        assertThat(second(byKey)).isEqualTo(20);
      }
      branch("older");
      branch(
          "wider",
          "BEGIN; DROP VIEW av; ALTER TABLE a ALTER n TYPE bigint; CREATE VIEW av AS SELECT m, k, n + 1 AS n FROM a; COMMIT",
          "ALTER TABLE a RENAME n TO cents",
          "INSERT INTO a VALUES (3, 30, 31)");
      assertThat(cluster.query("wider", "SELECT sum(n) FROM av")).containsExactly("63");
      cluster.merge("wider");
      assertThat(second(byKey)).isEqualTo(21);
      assertThat(cluster.query("older", "SELECT sum(n) FROM av")).containsExactly("30");
      cluster.ok("branch", "rebase", "older");
      assertThat(cluster.query("older", "SELECT sum(n) FROM av")).containsExactly("32");
      cluster.ok("merge", "revert", "wider");
      assertThat(second(byKey)).isEqualTo(20);

      connection.setAutoCommit(false);
      connection.createStatement().execute("UPDATE a SET m = 22 WHERE k = 2");
      branch("replaced", "CREATE OR REPLACE VIEW av AS SELECT k, m AS n FROM a");
      cluster.merge("replaced");
      assertThat(second(byKey)).isEqualTo(22);
      connection.commit();
    }
  }

  @Test
  void aViewOfNoTableFollowsAMerge() throws SQLException {
    cluster.execute(PRODUCTION, "CREATE VIEW rate AS SELECT 1 AS k, 19 AS percent");
    try (Connection connection = cluster.connect(PRODUCTION);
        PreparedStatement all = connection.prepareStatement("TABLE rate")) {
      assertThat(second(all)).isEqualTo(19);
      branch("raised", "CREATE OR REPLACE VIEW rate AS SELECT 1 AS k, 20 AS percent");
      cluster.merge("raised");
      assertThat(second(all)).isEqualTo(20);
    }
  }

  @Test
  void neitherAMergeNorARevertTakesWhatAViewReads() throws SQLException {
    cluster.execute(
        PRODUCTION, "CREATE TABLE b (k int PRIMARY KEY, old int)", "INSERT INTO b VALUES (1, 2)");
    branch("adds", "ALTER TABLE b ADD fresh int DEFAULT 3");
    cluster.merge("adds");
    branch("drops", "ALTER TABLE b DROP old");
    cluster.execute(PRODUCTION, "CREATE VIEW bv AS SELECT old * fresh FROM b");
    assertThat(cluster.run("merge", "request", "drops").toString())
        .contains("bv", "needs column old of table b");
    assertThat(cluster.run("merge", "revert", "adds").toString())
        .contains("view bv needs column fresh of table b");
    assertThat(cluster.query(PRODUCTION, "TABLE bv")).containsExactly("6");
    cluster.execute(PRODUCTION, "DROP VIEW bv");
    cluster.ok("merge", "revert", "adds");
    cluster.merge("drops");
  }

  @Test
  void whatAViewCannotDoIsRefused() throws SQLException {
    try (var session = new Session(cluster, PRODUCTION)) {
      session.execute("CREATE TABLE c (k int PRIMARY KEY)", "CREATE VIEW cv AS TABLE c");
      assertThat(
              List.of(
                  "INSERT INTO cv VALUES (1)",
                  "UPDATE cv SET k = 1",
                  "DELETE FROM cv",
                  "SELECT * FROM cv FOR UPDATE",
                  "CREATE VIEW no AS SELECT * FROM c FOR UPDATE",
                  "CREATE VIEW no AS TABLE pg_class",
                  "CREATE VIEW no AS TABLE c WITH CHECK OPTION",
                  "CREATE MATERIALIZED VIEW no AS TABLE c",
                  "ALTER TABLE c RENAME TO c2; CREATE TABLE c (k int); TABLE cv"))
          .allSatisfy(sql -> assertThat(session.attempt(sql)).isEqualTo("0A000"));
      assertThat(session.attempt("CREATE OR REPLACE VIEW cv AS TABLE cv")).isEqualTo("42P17");
      for (String query : List.of("TABLE @", "TABLE @ UNION ALL TABLE @")) {
        assertThat(
                session.attempt(
                    IntStream.range(0, 250)
                        .mapToObj(i ->
                            "CREATE VIEW c"
                                + (i + 1)
                                + " AS "
                                + query.replace("@", i == 0 ? "c" : "c" + i))
                        .collect(Collectors.joining(";"))))
            .isEqualTo("54001");
      }
    }
  }

  @Test
  void anArrayWithBoundsKeepsItsMeaningOrIsRefused() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "BEGIN; SET LOCAL TimeZone = 'Etc/GMT-13'; CREATE VIEW zoned AS SELECT '[0:0]={1970-01-01 13:00}'::timestamptz[] AS times; COMMIT",
        "CREATE TYPE side AS ENUM ('left')");

    assertThat(cluster.query(PRODUCTION, "SELECT extract(epoch FROM times[0])::int FROM zoned"))
        .containsExactly("0");
    assertThatThrownBy(
            () -> cluster.execute(PRODUCTION, "CREATE VIEW sides AS SELECT '[0:0]={left}'::side[]"))
        .hasMessageContaining("does not start at 1");
  }

  private static void branch(String name, String... edits) throws SQLException {
    cluster.ok("branch", "create", name);
    cluster.execute(name, edits);
  }

  private static int second(PreparedStatement query) throws SQLException {
    try (var rows = query.executeQuery()) {
      assertThat(rows.next()).isTrue();
      return rows.getInt(2);
    }
  }
}
