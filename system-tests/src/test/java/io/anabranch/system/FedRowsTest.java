package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows a write on a branch means, while the feed moves, deletes and replaces them. */
class FedRowsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final String PAY_ALL = "UPDATE %s SET paid = paid + 1 RETURNING id";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(1, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void itTakesARowWithAnotherKeyForAnotherRow() throws Exception {
    create("moved", true);
    assertThat(
            payAllAround(
                "moved",
                "UPDATE moved SET code = 25 WHERE id = 2",
                "UPDATE moved SET paid = 5 WHERE id = 3"))
        .containsExactly(1, 3, 4);
    assertThat(rows("moved")).containsExactly("1|10|1", "2|25|0", "3|30|6", "4|40|1");
  }

  @Test
  void itStartsAgainIfAnotherRowHasTakenAKey() throws Exception {
    create("taken", true);
    assertThat(
            payAllAround(
                "taken",
                "UPDATE taken SET code = 25 WHERE id = 2",
                "INSERT INTO taken VALUES (1, 5, 20, 0)"))
        .containsExactly(1, 2, 3, 4, 5);
    assertThat(rows("taken")).containsExactly("1|10|1", "2|25|1", "3|30|1", "4|40|1", "5|20|1");
  }

  @Test
  void itSkipsADeletedRowWhoseKeyIsInUseAgainButNotAnOwnRow() throws Exception {
    for (boolean ownKey : new boolean[] {false, true}) {
      String t = "replaced_" + ownKey;
      create(t, ownKey);
      cluster.execute(t, "UPDATE %s SET paid = 10 WHERE id = 3".formatted(t));
      assertThat(
              payAllAround(
                  t,
                  "DELETE FROM %s WHERE id > 1".formatted(t),
                  "INSERT INTO %s VALUES (1, 2, 20, 0), (1, 3, 30, 0)".formatted(t)))
          .containsExactly(1, 3);
      assertThat(rows(t)).containsExactly("1|10|1", "2|20|0", "3|30|11");
    }
  }

  @Test
  void onAPausedBranchTheFeedTakesNoRowAway() throws Exception {
    create("paused", false);
    cluster.ok("branch", "create", "witness");
    cluster.ok("branch", "pause", "paused");
    try (Connection holder = open("paused", "SELECT 1 FROM paused WHERE id = 1 FOR UPDATE")) {
      Future<List<Integer>> update = waiting("paused", PAY_ALL.formatted("paused"));
      cluster.execute(PRODUCTION, "DELETE FROM paused");
      cluster.ok("branch", "wait", "witness");
      holder.commit();
      assertThat(update.get()).containsExactly(1, 2, 3, 4);
    }
  }

  @Test
  void itKeepsARowWhoseKeyChangesOnlyInProduction() throws Exception {
    create("renumbered", true);
    assertThat(payAllAround("renumbered", "UPDATE renumbered SET id = 7 WHERE id = 2"))
        .containsExactly(1, 3, 4, 7);
    assertThat(rows("renumbered")).containsExactly("1|10|1", "3|30|1", "4|40|1", "7|20|1");
  }

  @Test
  void aLockingCursorSkipsOnlyTheRowsThatItsOwnTransactionChanged() throws Exception {
    create("fetched", false);
    try (Connection reader =
            open("fetched", "DECLARE c CURSOR FOR SELECT id FROM fetched ORDER BY id FOR UPDATE");
        Statement own = reader.createStatement()) {
      own.execute("DELETE FROM fetched WHERE id = 2");
      cluster.execute(
          PRODUCTION, "DELETE FROM fetched WHERE id = 3", "UPDATE fetched SET id = 9 WHERE id = 4");
      cluster.ok("branch", "wait", "fetched");
      assertThat(ids(reader, "FETCH ALL c")).containsExactly(1, 3, 4);
    }
  }

  @Test
  void itDoesNotSkipADeletedRowThatItsHolderCommits() throws Exception {
    create("held", false);
    for (int id = 1; id <= 4; id++) {
      String where = " WHERE id BETWEEN %d AND %1$d.5".formatted(id);
      try (Connection holder = open("held", "UPDATE held SET paid = 10" + where)) {
        var update = waiting("held", "UPDATE held SET paid = paid + 1" + where + " RETURNING id");
        cluster.execute(PRODUCTION, "DELETE FROM held" + where);
        cluster.ok("branch", "wait", "held");
        holder.commit();
        assertThat(update.get()).containsExactly(id);
      }
    }
    assertThat(rows("held")).containsExactly("1|10|11", "2|20|11", "3|30|11", "4|40|11");
  }

  /** A transaction of 20,000 rows is staged. */
  @ParameterizedTest
  @ValueSource(ints = {3, 20_000})
  void anUpdatedRowKeepsItsUniqueValueAndItsParentWhenTheFeedTakesItAway(int rows)
      throws Exception {
    String t = "kept" + rows;
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE %s_team (a int, id int, PRIMARY KEY (a, id))".formatted(t),
        """
        CREATE TABLE %s (a int, id int, code int, paid int, team int, PRIMARY KEY (a, id),
          UNIQUE (a, code), FOREIGN KEY (a, team) REFERENCES %1$s_team)\
        """
            .formatted(t),
        "INSERT INTO %s_team VALUES (1, 1), (1, 2)".formatted(t),
        "INSERT INTO %s SELECT 1, n, n, 0, CASE n WHEN 3 THEN 2 ELSE 1 END FROM generate_series(1, %d) n"
            .formatted(t, rows));
    cluster.ok("branch", "create", t);
    try (Connection holder = open(t, "UPDATE %s SET paid = 1".formatted(t));
        Statement own = holder.createStatement()) {
      cluster.execute(PRODUCTION, "DELETE FROM %s WHERE id <= 3".formatted(t));
      cluster.ok("branch", "wait", t);
      own.execute(
          "INSERT INTO %s VALUES (1, -1, 1) ON CONFLICT (a, code) DO UPDATE SET paid = 2"
              .formatted(t));
      var insert = waiting(t, "INSERT INTO %s VALUES (1, -2, 2) RETURNING id".formatted(t));
      var delete = waiting(t, "DELETE FROM %s_team WHERE id = 2 RETURNING id".formatted(t));
      holder.commit();
      assertThatThrownBy(insert::get).hasMessageContaining("violates unique constraint");
      assertThatThrownBy(delete::get).hasMessageContaining("violates foreign key constraint");
    }
    assertThat(cluster.query(t, "SELECT id, paid FROM %s WHERE id <= 3 ORDER BY id".formatted(t)))
        .containsExactly("1|2", "2|1", "3|1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void anInsertThatIsDeletedAgainHidesNothingWhileItsTransactionIsOpen(int rows) throws Exception {
    String t = "undone" + rows;
    create(t, false);
    cluster.execute(t, "CREATE INDEX ON %s (code)".formatted(t));
    try (Connection holder =
        open(t, "INSERT INTO %s SELECT 1, n, 0, 0 FROM generate_series(5, 9) n".formatted(t))) {
      execute(
          holder,
          "DELETE FROM %s WHERE a = 1 AND id IN (5, 6)".formatted(t),
          "INSERT INTO %s SELECT 2, n, 0, 0 FROM generate_series(1, %d) n".formatted(t, rows),
          "DELETE FROM %s WHERE a = 1 AND id > 6".formatted(t));
      cluster.execute(
          PRODUCTION,
          "INSERT INTO %s SELECT 1, n, 50, 0 FROM generate_series(5, 9) n".formatted(t));
      cluster.ok("branch", "wait", t);
      for (String path :
          List.of("code = 50", "a = 1 AND id > 4", "a = 1 AND id IN (5, 6, 7, 8, 9)")) {
        assertThat(idsIn(holder, "SELECT id FROM %s WHERE %s".formatted(t, path)))
            .containsExactly(5, 6, 7, 8, 9);
      }
      execute(
          holder,
          "UPDATE %s SET paid = 1 WHERE a = 1 AND id IN (5, 7)".formatted(t),
          "DELETE FROM %s WHERE a = 1 AND id IN (6, 8)".formatted(t));
      var update =
          waiting(t, "UPDATE %s SET paid = 2 WHERE a = 1 AND id = 9 RETURNING id".formatted(t));
      holder.commit();
      assertThat(update.get()).containsExactly(9);
    }
    assertThat(cluster.query(t, "SELECT id, paid FROM %s WHERE code = 50 ORDER BY id".formatted(t)))
        .containsExactly("5|1", "7|1", "9|2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingWriteFollowsProductionsRowToTheKeyThatTheBranchGivesIt(boolean ownKey)
      throws Exception {
    String t = "rekeyed_" + ownKey;
    create(t, ownKey);
    try (Connection holder = open(t, "UPDATE %s SET id = 7, code = 70 WHERE id = 1".formatted(t))) {
      var update = waiting(t, PAY_ALL.formatted(t));
      holder.commit();
      assertThat(update.get()).containsExactlyInAnyOrder(2, 3, 4, 7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM %s WHERE id = 5", "UPDATE %s SET id = 6 WHERE id = 5"})
  void aWaitingWriteTakesTheRowThatWasUpdatedAfterAnUndoneInsert(String undo) throws Exception {
    String t = "adopted" + undo.length();
    create(t, false);
    String pay = "UPDATE %s SET paid = paid + 1 WHERE code = 50 RETURNING paid".formatted(t);
    try (Connection holder = open(t, "INSERT INTO %s VALUES (1, 5, 0, 0)".formatted(t))) {
      cluster.execute(PRODUCTION, "INSERT INTO %s VALUES (1, 5, 50, 0)".formatted(t));
      cluster.ok("branch", "wait", t);
      execute(holder, undo.formatted(t), pay);
      var update = waiting(t, pay);
      holder.commit();
      assertThat(update.get()).containsExactly(2);
    }
  }

  /** Makes a table, and a branch of the same name. */
  private static void create(String t, boolean ownKey) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE %s (a int, id int, code int NOT NULL, paid int, PRIMARY KEY (a, id))"
            .formatted(t),
        "INSERT INTO %s SELECT 1, n, 10 * n, 0 FROM generate_series(1, 4) n".formatted(t));
    cluster.ok("branch", "create", t);
    if (ownKey) {
      cluster.execute(
          t, "ALTER TABLE %s DROP CONSTRAINT %s_pkey, ADD PRIMARY KEY (a, code)".formatted(t, t));
    }
  }

  /** Updates every row, and changes production while that waits at the first. */
  private static List<Integer> payAllAround(String t, String... changes) throws Exception {
    try (Connection holder = open(t, "SELECT 1 FROM %s WHERE id = 1 FOR UPDATE".formatted(t))) {
      Future<List<Integer>> update = waiting(t, PAY_ALL.formatted(t));
      cluster.execute(PRODUCTION, changes);
      cluster.ok("branch", "wait", t);
      holder.commit();
      return update.get();
    }
  }

  private static Connection open(String branch, String sql) throws SQLException {
    Connection connection = cluster.connect(branch);
    connection.setAutoCommit(false);
    execute(connection, sql);
    return connection;
  }

  private static Future<List<Integer>> waiting(String branch, String sql) throws SQLException {
    Connection connection = cluster.connect(branch);
    var task = new FutureTask<>(() -> ids(connection, sql));
    Thread.ofVirtual().start(task);
    assertThatThrownBy(() -> task.get(500, TimeUnit.MILLISECONDS))
        .as(sql)
        .isInstanceOf(TimeoutException.class);
    return task;
  }

  private static List<Integer> ids(Connection connection, String sql) throws SQLException {
    try (connection) {
      return idsIn(connection, sql);
    }
  }

  private static void execute(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  private static List<Integer> idsIn(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      var ids = new ArrayList<Integer>();
      while (rows.next()) {
        ids.add(rows.getInt(1));
      }
      return ids.stream().sorted().toList();
    }
  }

  private static List<String> rows(String t) throws SQLException {
    return cluster.query(t, "SELECT id, code, paid FROM %s ORDER BY id".formatted(t));
  }
}
