package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks that are added as NOT VALID and validated later. */
class NotValidTest {
  private static final String ADD = "ALTER TABLE @ ADD CONSTRAINT positive CHECK (v > 0) NOT VALID";
  private static final String VALIDATE = "ALTER TABLE @ VALIDATE CONSTRAINT positive";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);

  private final Tables t = new Tables(cluster);
  private final Control control = t.control;
  private final String[] start = {
    t.named("CREATE TABLE @ (id int PRIMARY KEY, v int, w int)"),
    t.named("INSERT INTO @ VALUES (1, -1), (2, 2)")
  };

  NotValidTest() throws SQLException {
    t.run(PRODUCTION, start);
  }

  @Test
  void statementsMatchPostgres() throws Exception {
    String script =
        """
        ALTER TABLE @ ADD CONSTRAINT positive CHECK (v > 0) NOT VALID
        INSERT INTO @ VALUES (3, -3)
        UPDATE @ SET w = 1 WHERE id = 1
        ALTER TABLE @ VALIDATE CONSTRAINT positive
        ALTER TABLE @ ADD CONSTRAINT again CHECK (v > 0)
        ALTER TABLE @ VALIDATE CONSTRAINT missing
        ALTER TABLE @ VALIDATE CONSTRAINT @_pkey
        ALTER TABLE @ ADD UNIQUE (id, v) NOT VALID
        ALTER TABLE @ ADD x int CHECK (x > 0) NOT VALID
        ALTER TABLE @ ALTER v TYPE numeric
        ALTER TABLE @ RENAME CONSTRAINT positive TO above
        ALTER TABLE @ ADD CONSTRAINT small CHECK (v < 9) NOT VALID, VALIDATE CONSTRAINT small
        UPDATE @ SET v = 1, w = 5 WHERE id = 1
        ALTER TABLE @ VALIDATE CONSTRAINT above
        ALTER TABLE @ ADD CONSTRAINT own CHECK (w < 5) NOT VALID
        ALTER TABLE @ VALIDATE CONSTRAINT own
        CREATE TABLE @_new (a int, CONSTRAINT fresh CHECK (a > 0) NOT VALID)
        """;
    String state =
        t.named(
            "SELECT conname, convalidated, pg_get_constraintdef(k.oid) LIKE '%NOT VALID' FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid WHERE relname LIKE '@%' ORDER BY 1");
    try (var oracle = new Oracle();
        var ours = new Session(cluster.connect(t.branch("b")))) {
      Session theirs = oracle.fresh("checks");
      theirs.execute(start);
      t.named(script)
          .lines()
          .forEach(sql -> {
            assertThat(ours.attempt(sql)).as(sql).isEqualTo(theirs.attempt(sql));
            assertThat(ours.query(state)).as(sql).isEqualTo(theirs.query(state));
          });
    }
  }

  @Test
  void itMergesOverOldRowsAndIsValidatedOnceTheyFit() throws SQLException {
    String add = t.branch("add", ADD);
    assertThat(t.diff(add)).containsExactly(ADD);
    t.merge(add);
    assertThat(control.schema(PRODUCTION)).contains(t.named(ADD));
    t.fails(PRODUCTION, "INSERT INTO @ VALUES (3, -3)", "23514", "positive");
    t.merge(t.branch("copy", "ALTER TABLE @ ADD x int USING v"));

    String validate = t.branch("validate");
    t.fails(validate, VALIDATE, "23514", "positive");
    t.run(validate, "DELETE FROM @ WHERE id = 1", VALIDATE);
    control.reset(validate);
    assertThat(t.diff(validate)).containsExactly(VALIDATE);
    assertThat(control.merge(validate)).isFalse();
    t.run(PRODUCTION, "UPDATE @ SET v = 1 WHERE id = 1");
    t.merge(validate);
    assertThat(control.schema(PRODUCTION)).doesNotContain(t.named(ADD));
    assertThat(control.revert(validate, List.of(), false)).isEmpty();
    assertThat(control.schema(PRODUCTION)).contains(t.named(ADD));
    assertThat(t.read(validate, "SELECT v FROM @ ORDER BY id")).containsExactly("1", "2");
    control.verify(validate);
  }

  @Test
  void aValidTwinStillChecksTheRowsThatProductionLetPass() throws SQLException {
    t.run(PRODUCTION, "DELETE FROM @ WHERE id = 1");
    String both = t.branch("both", ADD, VALIDATE);
    t.run(PRODUCTION, "INSERT INTO @ VALUES (1, -1)");
    t.merge(t.branch("add", ADD));
    assertThat(t.diff(both)).containsExactly(VALIDATE);
    assertThat(control.merge(both)).isFalse();
    assertThat(control.catchUp(both)).isTrue();
    assertThat(control.misfits(both)).hasSize(1);
    t.run(PRODUCTION, "DELETE FROM @ WHERE id = 1");
    t.merge(both);
  }
}
