package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Misfits;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys across branches, merges, reverts, waits and restarts. */
class ForeignKeysTest {
  private static final String ADD =
      "ALTER TABLE @_c ADD CONSTRAINT link FOREIGN KEY (k, p) REFERENCES @_p(k, id)";
  private static final String DROP = "ALTER TABLE @_c DROP CONSTRAINT link";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  private final Tables t = new Tables(cluster);
  private final Control control = t.control;
  @AutoClose private final Session first = new Session(cluster.connect(PRODUCTION));
  @AutoClose private final Session second = new Session(cluster.connect(PRODUCTION));

  ForeignKeysTest() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @_p (k int, id int, v int, PRIMARY KEY (k, id)); CREATE TABLE @_c (k int, id int, p int, PRIMARY KEY (k, id))",
        "INSERT INTO @_p SELECT k, id FROM generate_series(1, 4) k, generate_series(1, 4) id");
  }

  @Test
  void aChildCannotBeInsertedBehindACascadeOfTheSameStatement() throws SQLException {
    t.run(PRODUCTION, ADD + " ON DELETE CASCADE");
    t.fails(
        PRODUCTION,
        "WITH gone AS (DELETE FROM @_p WHERE k = 1) INSERT INTO @_c VALUES (1, 1, 1)",
        "0A000",
        "through a foreign key's action");
    t.run(
        PRODUCTION,
        "WITH made AS (INSERT INTO @_p VALUES (5, 1) RETURNING *) INSERT INTO @_c SELECT k, 1, id FROM made");
  }

  @Test
  void whatNoShardCanCheckAloneIsRefused() throws SQLException {
    t.fails(
        PRODUCTION,
        "ALTER TABLE @_c ADD FOREIGN KEY (p, k) REFERENCES @_p",
        "0A000",
        "placement = 'single'");
    t.fails(
        PRODUCTION,
        "CREATE TABLE @_s (k int, p int, FOREIGN KEY (k, p) REFERENCES @_p) WITH (placement = 'single')",
        "0A000",
        "is on a single shard");
    t.fails(
        PRODUCTION,
        "CREATE TABLE @_s (k int, p int, FOREIGN KEY (k, p) REFERENCES @_p); ALTER TABLE @_s ADD PRIMARY KEY (p)",
        "0A000",
        "shard key");
    t.fails(
        PRODUCTION,
        "CREATE TABLE @_s (k int PRIMARY KEY REFERENCES @_s ON DELETE CASCADE); INSERT INTO @_s VALUES (1); DELETE FROM @_s",
        "0A000",
        "Commit the DDL first");
    t.run(PRODUCTION, ADD + " ON UPDATE CASCADE", "INSERT INTO @_c SELECT k, id, id FROM @_p");
    t.fails(PRODUCTION, "UPDATE @_p SET k = k * 10 + id", "0A000", "another shard");
    t.fails(
        PRODUCTION,
        "WITH gone AS (UPDATE @_p SET id = -id) DELETE FROM @_c",
        "0A000",
        "earlier WITH");
  }

  @Test
  void aParentCannotGoWhileItsKeyWaitsForTheCommit() throws SQLException {
    String refusal = "after DDL on the referencing table";
    String create =
        "CREATE TABLE @_n (k int, c int, FOREIGN KEY (k, c) REFERENCES @_c ON DELETE CASCADE);";
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (1, 1, 1)");
    String branch = t.branch("mixed");
    t.fails(branch, ADD + " ON DELETE CASCADE NOT VALID; DELETE FROM @_p", "0A000", refusal);
    t.fails(
        branch,
        ADD + " NOT VALID; INSERT INTO @_p VALUES (1, 1) ON CONFLICT (k, id) DO UPDATE SET id = 9",
        "0A000",
        refusal);
    t.run(branch, ADD + " ON DELETE CASCADE; UPDATE @_p SET v = 1");
    for (String ddl :
        List.of(
            DROP,
            "DROP TABLE @_c",
            "ALTER TABLE @_c ADD n int",
            create + "INSERT INTO @_n VALUES (1, 1)")) {
      t.fails(branch, ddl + "; DELETE FROM @_p", "0A000", refusal);
    }
    t.run(branch, create + "DELETE FROM @_p");
    assertThat(t.read(branch, "SELECT * FROM @_c")).isEmpty();
  }

  @Test
  void aTruncateSetsOffNoAction() throws SQLException {
    t.run(
        PRODUCTION,
        "SET anabranch.loading = on",
        ADD,
        "ALTER TABLE @_p ADD FOREIGN KEY (k, v) REFERENCES @_c ON DELETE SET NULL",
        "INSERT INTO @_c VALUES (1, 1, 1); UPDATE @_p SET v = 1 WHERE k = 1");
    t.run(PRODUCTION, "TRUNCATE @_p, @_c");
    assertThat(t.read(PRODUCTION, "SELECT k FROM @_p UNION SELECT k FROM @_c")).isEmpty();
  }

  @Test
  void aCheckThatIsNotValidSparesOnlyTheEarlierRowsOfANewTable() throws SQLException {
    String create = "CREATE TABLE @_n (k int);";
    String low = "INSERT INTO @_n VALUES (1);";
    String check = "ALTER TABLE @_n ADD CONSTRAINT high CHECK (k > 1) NOT VALID;";
    t.fails(PRODUCTION, create + check + low, "23514", "high");
    t.fails(PRODUCTION, create + low + check + "UPDATE @_n SET k = k", "23514", "high");
    t.run(PRODUCTION, create + low + check + "INSERT INTO @_n VALUES (NULL)");
    assertThat(t.read(PRODUCTION, "SELECT count(*) FROM @_n")).containsExactly("2");
  }

  @Test
  void aKeyThatIsNotValidSparesOnlyTheEarlierRowsOfANewTable() throws SQLException {
    String create = "CREATE TABLE @_n (k int, p int);";
    String orphan = "INSERT INTO @_n VALUES (1, 9);";
    String key = "ALTER TABLE @_n ADD FOREIGN KEY (k, p) REFERENCES @_p";
    t.fails(PRODUCTION, create + orphan + key, "23503", "(1, 9)");
    t.fails(PRODUCTION, create + key + " NOT VALID;" + orphan, "0A000", "NOT VALID");
    t.run(PRODUCTION, create + orphan + key + " NOT VALID");
    t.fails(PRODUCTION, orphan, "23503", "(1, 9)");
    assertThat(t.read(PRODUCTION, "SELECT p FROM @_n")).containsExactly("9");
  }

  @Test
  void aBackfillMayNotCascadeToItsOwnPrimaryKey() throws SQLException {
    t.run(
        PRODUCTION,
        "CREATE TABLE @_s (k int, u int, r int, PRIMARY KEY (k, r), UNIQUE (k, u), FOREIGN KEY (k, r) REFERENCES @_s (k, u) ON UPDATE CASCADE)");
    assertThat(cluster.run("backfill", t.named("UPDATE @_s SET u = u + 1000")).output())
        .contains("could be reached twice");
  }

  @Test
  void aChildKeepsItsParentButNotItsOtherColumns() throws Exception {
    t.run(PRODUCTION, ADD + " ON DELETE CASCADE");
    run(first, "BEGIN; INSERT INTO @_c VALUES (1, 1, 1)");
    run(second, "SET lock_timeout = 50");
    run(second, "UPDATE @_p SET v = 1; INSERT INTO @_c VALUES (1, 2, 1)");
    assertThat(attempt(second, "DELETE FROM @_p")).isEqualTo("55P03");
    run(first, "DELETE FROM @_p WHERE id = 2");
    assertThat(attempt(second, "INSERT INTO @_c VALUES (1, 3, 2)")).isEqualTo("55P03");
    run(second, "RESET lock_timeout");
    var delete =
        CompletableFuture.supplyAsync(() -> attempt(second, "DELETE FROM @_p WHERE id = 1"));
    run(first, "COMMIT");
    assertThat(delete.get()).isEqualTo(Session.SUCCESS);
    assertThat(t.read(PRODUCTION, "SELECT * FROM @_c")).isEmpty();
  }

  @Test
  void orphansBlockAMergeAndARevertByName() throws SQLException {
    t.run(PRODUCTION, "INSERT INTO @_c SELECT k, id, id FROM @_p");
    String add = t.branch("add", ADD);
    assertThat(t.diff(add)).containsExactly(ADD);
    t.run(PRODUCTION, "DELETE FROM @_p WHERE (k, id) = (3, 2)");
    assertThat(control.catchUp(add)).isTrue();
    assertThat(control.misfits(add))
        .extracting(Misfits.Misfit::key)
        .containsExactly(Map.of("k", 3, "id", 2));
    assertThat(control.merge(add)).isFalse();
    assertThat(control.story()).contains("{k=3, id=2}", "foreign key constraint \"link\"");
    t.run(PRODUCTION, "INSERT INTO @_p VALUES (3, 2)");
    t.merge(add);

    String shift =
        t.branch(
            "shift", "DELETE FROM @_c WHERE p = 4", "ALTER TABLE @_c ALTER p TYPE int USING p + 1");
    assertThat(control.merge(shift)).isFalse();

    String drop = t.branch("drop", DROP);
    t.merge(drop);
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (2, 9, 9)");
    assertThat(control.revert(drop, List.of(), false))
        .extracting(Misfits.Misfit::key)
        .containsExactly(Map.of("k", 2, "id", 9));
    t.run(PRODUCTION, "DELETE FROM @_c WHERE id = 9");
    assertThat(control.revert(drop, List.of(), false)).isEmpty();
    t.fails(PRODUCTION, "DELETE FROM @_p", "23503", "link");
  }

  @Test
  void anOrphanCountsOnceHoweverManyRulesItBreaks() throws SQLException {
    String add =
        t.branch("add", ADD, ADD.replace("link", "second"), "ALTER TABLE @_c ADD CHECK (id < 5)");
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (1, 1, 9), (1, 5, 9)");
    assertThat(control.catchUp(add)).isTrue();
    assertThat(cluster.ok("branch", "misfits", add).get("total").asInt()).isEqualTo(2);
    assertThat(control.misfits(add)).hasSize(2);

    t.run(PRODUCTION, "DELETE FROM @_c WHERE id = 5");
    assertThat(control.merge(add)).isFalse();
    assertThat(control.story()).contains("blocked by 1 row ").containsOnlyOnce("{k=1, id=1}");
  }

  @Test
  void aKeyActsLastOnceItsColumnHasANewType() throws SQLException {
    t.run(
        PRODUCTION,
        "ALTER TABLE @_c ADD q int",
        ADD + " ON DELETE CASCADE",
        "ALTER TABLE @_c ADD CONSTRAINT second FOREIGN KEY (k, q) REFERENCES @_p",
        "INSERT INTO @_c SELECT k, id, id, id FROM @_p");
    String retype = "ALTER TABLE @_c ALTER p TYPE bigint";
    String wide = t.branch("wide", retype);
    String twin = t.branch("twin", retype);
    String drop = t.branch("drop", DROP);
    t.fails(wide, "DELETE FROM @_p WHERE id = 1", "23503", "second");
    t.run(PRODUCTION, "DELETE FROM @_p WHERE id = 1");

    t.merge(wide);
    t.fails(PRODUCTION, "DELETE FROM @_p WHERE id = 2", "23503", "second");
    assertThat(t.diff(twin)).isEmpty();
    assertThat(t.diff(drop)).containsExactly(DROP);
    assertThat(control.revert(wide, List.of(), false)).isEmpty();
    t.run(PRODUCTION, "DELETE FROM @_p WHERE id = 2");
  }

  @Test
  void aKeyThatIsNotValidSparesOldRowsUntilItIsValidated() throws SQLException {
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (1, 1, 9)");
    String branch = t.branch("add");
    t.fails(branch, ADD, "23503", "Row (k, id)=(1, 1)");
    t.run(branch, ADD + " NOT VALID");
    t.merge(branch);
    t.fails(PRODUCTION, "INSERT INTO @_c VALUES (1, 2, 9)", "23503", "link");
    t.run(PRODUCTION, "UPDATE @_c SET p = p");
    String validate =
        t.branch(
            "validate",
            "INSERT INTO @_p VALUES (1, 9)",
            "ALTER TABLE @_c VALIDATE CONSTRAINT link");
    assertThat(control.merge(validate)).isFalse();
    t.run(PRODUCTION, "DELETE FROM @_c");
    t.merge(validate);
    assertThat(control.schema(PRODUCTION)).contains(t.named(ADD + ";"));
  }

  @Test
  void aMigrationsUpdateIsCheckedButSetsOffNoAction() throws SQLException {
    String migration = "SET anabranch.migration = on";
    t.run(
        PRODUCTION,
        ADD,
        "INSERT INTO @_c VALUES (1, 1, 1)",
        "CREATE TABLE @_s (k int PRIMARY KEY, u int, r int, UNIQUE (k, u), FOREIGN KEY (k, r) REFERENCES @_s (k, u) ON UPDATE CASCADE)");
    try (var branch = new Session(cluster.connect(t.branch("update")))) {
      run(branch, migration);
      assertThat(attempt(branch, "UPDATE @_s SET u = -u")).isEqualTo("0A000");
      assertThat(attempt(branch, "UPDATE @_c SET p = p + 4")).isEqualTo("23503");
      run(branch, "UPDATE @_c SET p = p + 3");
    }
  }

  @Test
  void parentsThatOnlyTheBranchHasCountForNothing() throws SQLException {
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (1, 1, 1)");
    String branch =
        t.branch(
            "new",
            "CREATE TABLE @_n (k int PRIMARY KEY)",
            "INSERT INTO @_n VALUES (1)",
            "ALTER TABLE @_c ADD FOREIGN KEY (k) REFERENCES @_n");
    assertThat(control.misfits(branch)).hasSize(1);
    assertThat(control.merge(branch)).isFalse();
  }

  @Test
  void theFeedRunsNoActionsAndOwnOrphansBlockNothing() throws SQLException {
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (1, 1, 1)");
    String branch =
        t.branch(
            "add",
            ADD + " ON DELETE CASCADE",
            "INSERT INTO @_c VALUES (1, 2, 2)",
            "DELETE FROM @_p WHERE id = 3");
    String other = t.branch("other", "INSERT INTO @_c VALUES (1, 9, 9)");
    t.run(PRODUCTION, "DELETE FROM @_p WHERE id = 2", "INSERT INTO @_c VALUES (1, 3, 3)");
    assertThat(t.read(branch, "SELECT p FROM @_c ORDER BY 1")).containsExactly("1", "2", "3");
    control.verify(branch);
    assertThat(control.misfits(branch)).isEmpty();
    t.merge(branch);
    assertThat(control.rebase(other)).isTrue();
    t.fails(other, "INSERT INTO @_c VALUES (1, 8, 8)", "23503", "link");
    assertThat(t.read(PRODUCTION, "SELECT p FROM @_c ORDER BY 1")).containsExactly("1", "3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DROP TABLE @_p | table that it references is gone",
        "ALTER TABLE @_p DROP CONSTRAINT @_p_pkey | unique key",
        "ALTER TABLE @_c DROP p | columns that it joins is gone",
        "ALTER TABLE @_p ALTER id TYPE text | incompatible types"
      })
  void aKeyConflictsWithAnEditOfEitherTable(String edit, String reason) throws SQLException {
    String key = t.branch("key", ADD);
    String other = t.branch("other", edit);
    t.merge(key);
    assertThat(control.diff(other).conflicts()).singleElement().asString().contains(reason);
    assertThat(control.revert(key, List.of(), false)).isEmpty();
    String again = t.branch("again", ADD);
    t.merge(other);
    assertThat(control.diff(again).conflicts()).singleElement().asString().contains(reason);
  }

  @Test
  void tablesAndKeysThatBothSidesAddAreOne() throws SQLException {
    String[] edits = {
      "CREATE TABLE @_n (k int, id int, PRIMARY KEY (k, id))",
      "ALTER TABLE @_c ADD n int, ADD FOREIGN KEY (k, n) REFERENCES @_n"
    };
    String more =
        "ALTER TABLE @_c ADD CONSTRAINT more FOREIGN KEY (k, n) REFERENCES @_n(k, id) DEFERRABLE";
    String late = t.branch("late", edits[0], edits[1], more);
    t.merge(t.branch("early", edits));
    assertThat(t.diff(late)).containsExactly(more);
    assertThat(control.rebase(late)).isTrue();
    t.fails(late, "INSERT INTO @_c VALUES (1, 1, 1, 1)", "23503", "table \"@_n\"");
    t.merge(late);
  }

  @Test
  void aRevertIsRefusedIfALaterKeyNeedsTheMerge() throws SQLException {
    String unique = t.branch("unique", "ALTER TABLE @_p ADD UNIQUE (k, v)");
    t.merge(unique);
    t.run(PRODUCTION, "ALTER TABLE @_c ADD FOREIGN KEY (k, p) REFERENCES @_p (k, v)");
    assertThat(cluster.run("merge", "revert", unique).output()).contains("would not stand");
  }

  @Test
  void aDroppedChildHoldsNoParentAndComesBackOnlyWithThemAll() throws SQLException {
    t.run(PRODUCTION, ADD, "INSERT INTO @_c VALUES (1, 1, 1)");
    String drop = t.branch("drop", "DROP TABLE @_c");
    t.merge(drop);
    t.run(PRODUCTION, "DELETE FROM @_p");
    assertThat(control.revert(drop, List.of(), false)).hasSize(1);
    t.run(PRODUCTION, "INSERT INTO @_p VALUES (1, 1)");
    assertThat(control.revert(drop, List.of(), false)).isEmpty();
    t.fails(PRODUCTION, "DELETE FROM @_p", "23503", "link");
  }

  @Test
  void aWaitingMergeRefusesNothingAndHoldsBothTables() throws SQLException {
    t.run(PRODUCTION, "DELETE FROM @_p");
    String add = t.branch("add", ADD + " ON DELETE CASCADE");
    control.apply(add, true);
    cluster.ok("merge", "wait", add);
    t.fails(PRODUCTION, "DROP TABLE @_p", "55006", add);
    t.run(
        PRODUCTION,
        "INSERT INTO @_p VALUES (1, 1); INSERT INTO @_c VALUES (1, 7, 1)",
        "DELETE FROM @_p");
    assertThat(cluster.run("merge", "swap", add).output()).contains("blocked by 1 row");
    assertThat(t.read(PRODUCTION, "SELECT id FROM @_c")).containsExactly("7");
    control.cancelMerge(add);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO @_c VALUES (1, 2, 9) | SELECT 1 | 40001",
        "INSERT INTO @_c VALUES (1, 2, 2) | DELETE FROM @_p WHERE id = 2 | 40001",
        "DELETE FROM @_p WHERE id = 1 | SELECT 1 | 40001",
        "INSERT INTO @_c SELECT 1, g, 1 + g / 20000 FROM generate_series(20000, 2, -1) g | DELETE FROM @_p WHERE id = 2 | 40001",
        "INSERT INTO @_c VALUES (1, 2, 2); DELETE FROM @_p WHERE id = 3 | SELECT 1 | 00000"
      })
  void anOpenTransactionMustKeepAKeyThatOvertakesIt(String before, String meanwhile, String state)
      throws SQLException {
    t.run(PRODUCTION, "INSERT INTO @_c VALUES (1, 1, 1)");
    String add = t.branch("add", ADD + " ON DELETE CASCADE");
    run(first, "BEGIN;" + before);
    t.merge(add);
    run(second, meanwhile);
    assertThat(first.attempt("COMMIT")).isEqualTo(state);
  }

  /** The transactions are idle during a merge, so their leader has saved them for the next. */
  @Test
  void deferredChecksOutliveALeader() throws SQLException {
    t.run(PRODUCTION, ADD + " INITIALLY DEFERRED");
    run(first, "BEGIN; INSERT INTO @_c SELECT k, id, 9 FROM @_p");
    run(second, "BEGIN; INSERT INTO @_c SELECT k, -id, id FROM @_p");
    t.merge(t.branch("idle", "CREATE TABLE @_other (k int)"));
    cluster.kill(cluster.leader(PRODUCTION, 0));
    cluster.up();
    assertThat(first.attempt("COMMIT")).isEqualTo("23503");
    assertThat(second.attempt("COMMIT")).isEqualTo(Session.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE INDEX ON @_c (k, p)", "SELECT 1"})
  void largeStatementsCheckAndCascadeEveryRow(String index) throws SQLException {
    String children = "INSERT INTO @_c SELECT 9, g, g / 2 FROM generate_series(2, 40001) g;";
    t.run(PRODUCTION, index, ADD + " ON DELETE CASCADE INITIALLY DEFERRED");
    t.fails(
        PRODUCTION,
        children + "INSERT INTO @_p SELECT 9, generate_series(1, 19999)",
        "23503",
        "(k, p)=(9, 20000)");
    t.run(PRODUCTION, children + "INSERT INTO @_p SELECT 9, generate_series(1, 20000)");
    t.fails(
        PRODUCTION,
        "DELETE FROM @_c WHERE p < 20000; UPDATE @_p SET id = -id",
        "23503",
        "(k, id)=(9, 20000)");
    t.fails(
        PRODUCTION,
        "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO @_c SELECT 9, -g, g / 2 FROM generate_series(2, 40002) g ORDER BY abs(g - 35000) DESC; SELECT 1 / 0",
        "23503",
        "(k, p)=(9, 20001)");
    t.run(PRODUCTION, "DELETE FROM @_p WHERE id <> 77");
    assertThat(t.read(PRODUCTION, "SELECT id FROM @_c ORDER BY 1")).containsExactly("154", "155");
  }

  private void run(Session session, String sql) {
    session.execute(t.named(sql));
  }

  private String attempt(Session session, String sql) {
    return session.attempt(t.named(sql));
  }
}
