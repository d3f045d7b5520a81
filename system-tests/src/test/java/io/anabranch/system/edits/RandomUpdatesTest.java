package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.anabranch.api.ApiClient;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.bench.workload.Database;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A migration of DDL and updates merges as PostgreSQL runs it on production's rows at the swap, and
 * is blocked by exactly the rows on which PostgreSQL fails.
 */
class RandomUpdatesTest {
  private static final String ALL = "SELECT * FROM @ ORDER BY id";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  @AutoClose private final Connection production = cluster.connect(PRODUCTION);
  @AutoClose private final Connection reference = postgres.connect();
  private final ApiClient api = Control.client(cluster);
  private final Control control = new Control(cluster);
  private final List<String> migration = new ArrayList<>();
  private String name = "";
  private int lastId;

  RandomUpdatesTest() throws Exception {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMigrationEndsAsInPostgres(long seed) throws SQLException {
    name = "u" + seed;
    var random = new Random(new SplittableRandom(seed).nextLong());
    var sql = new RandomUpdates(random);
    write(RandomUpdates.TABLE);
    insert(sql, 6, false);
    control.create(name);
    control.catchUp(name);
    migrate(sql, random);
    if (migration.isEmpty() || control.diff(name).changes().isEmpty()) {
      assertThat(inPostgres(migration)).as(control::story).isEqualTo(inPostgres(List.of()));
      return;
    }
    List<String> diff = control.diff(name).changes().stream().map(Diff.Change::sql).toList();
    control.note("diff", String.join(";\n", diff));
    assertThat(inPostgres(diff)).as(control::story).isEqualTo(inPostgres(migration));

    insert(sql, 4, true);
    control.apply(name, true);
    insert(sql, 4, true);
    api.awaitMerge(name, _ -> {});
    insert(sql, 4, true);
    write("UPDATE @ SET c = b, b = c WHERE id % 3 = 0");
    List<String> failing = failingInPostgres();
    api.applyMerge(name, false);
    if (!failing.isEmpty()) {
      MergeStatus merge = api.awaitMerge(name, _ -> {});
      assertThat(merge.state()).as(control::story).isEqualTo(MergeStatus.State.BLOCKED);
      control.catchUp(name);
      assertThat(
              control.misfits(name).stream().map(misfit -> String.valueOf(misfit.key().get("id"))))
          .as(control::story)
          .hasSameElementsAs(failing);
      write("DELETE FROM @ WHERE id IN (" + String.join(", ", failing) + ")");
      api.applyMerge(name, false);
    }
    assertThat(api.awaitMerge(name, _ -> {}).state())
        .as(control::story)
        .isEqualTo(MergeStatus.State.MERGED);
    assertThat(rows(production)).as(control::story).isEqualTo(inPostgres(migration));
    assertThat(control.revert(name, List.of(), false)).as(control::story).isEmpty();
    assertThat(rows(production)).as(control::story).isEqualTo(rows(reference));
    control.drop(name);
  }

  /** Runs transactions on the branch, each of which must do or fail as in PostgreSQL. */
  private void migrate(RandomUpdates sql, Random random) throws SQLException {
    try (Connection branch =
        Database.of(api.migrationUrl(name, List.of()).url(), List.of()).connect()) {
      for (int transactions = 0; transactions < 6; transactions++) {
        List<String> statements = new ArrayList<>(migration);
        for (int left = 1 + random.nextInt(2); left > 0; ) {
          List<String> next = sql.next();
          String verdict = inPostgres(Iterables.concat(List.of("DELETE FROM @"), statements, next));
          if (verdict.equals("[]")) {
            statements.addAll(next);
            left--;
          } else if (verdict.startsWith("42")) {
            String invalid =
                String.join(
                    "; ", Iterables.concat(Iterables.skip(statements, migration.size()), next));
            assertThatThrownBy(() -> run(branch, "BEGIN; " + invalid), "%s", invalid)
                .isInstanceOfSatisfying(
                    SQLException.class,
                    e -> assertThat(e.getSQLState()).as(invalid).isEqualTo(verdict));
            run(branch, "ROLLBACK");
          }
        }
        List<String> added = statements.subList(migration.size(), statements.size());
        String expected = inPostgres(statements);
        String outcome;
        try {
          run(branch, control.note("branch", String.join("; ", added)));
          migration.addAll(added);
          outcome = rows(branch);
        } catch (SQLException e) {
          control.note("failed", e.getMessage());
          if (e.getMessage().contains("half way")) {
            assertThat(added)
                .as(control::story)
                .anyMatch(each -> each.matches("ALTER TABLE.* (DROP|TYPE) .*"));
            assertThat(rows(branch)).as(control::story).isEqualTo(inPostgres(migration));
            continue;
          }
          outcome = failure(e);
        }
        assertThat(outcome).as(control::story).isEqualTo(expected);
      }
    }
  }

  private List<String> failingInPostgres() throws SQLException {
    List<String> ids = new ArrayList<>();
    for (int id = 1; id <= lastId; id++) {
      if (!inPostgres(Iterables.concat(List.of("DELETE FROM @ WHERE id <> " + id), migration))
          .startsWith("[")) {
        ids.add(String.valueOf(id));
      }
    }
    return ids;
  }

  /** Returns the rows after the statements, or how they fail, and takes them back. */
  private String inPostgres(Iterable<String> statements) throws SQLException {
    try {
      run(reference, "BEGIN;" + String.join(";", statements));
      return rows(reference);
    } catch (SQLException e) {
      return failure(e);
    } finally {
      run(reference, "ROLLBACK");
    }
  }

  /** Rows may fail for different reasons, and are not tried in the same order. */
  private static String failure(SQLException e) {
    return e.getSQLState().matches("2[23]...") ? "a row does not fit" : e.getSQLState();
  }

  private void insert(RandomUpdates sql, int rows, boolean wild) throws SQLException {
    for (int row = 0; row < rows; row++) {
      write(sql.insert(++lastId, wild));
    }
  }

  private void write(String sql) throws SQLException {
    run(production, control.note("production", sql));
    run(reference, sql);
  }

  private void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql.replace("@", name));
    }
  }

  private String rows(Connection connection) throws SQLException {
    List<Map<String, String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(ALL.replace("@", name))) {
      while (result.next()) {
        rows.add(new LinkedHashMap<>());
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          rows.getLast().put(result.getMetaData().getColumnLabel(i), result.getString(i));
        }
      }
    }
    return rows.toString();
  }
}
