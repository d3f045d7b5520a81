package io.anabranch.system.statements;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.system.statements.RandomTable.Fill;
import io.anabranch.system.statements.RandomTable.Use;
import io.anabranch.testkit.cluster.TestCluster;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Crosses random statements with random migrations. The findings of each statement must be just
 * what running it before and after the merge shows.
 */
class RandomFindingsTest {
  private static final int ROUNDS = 10;
  private static final int TABLES = 6;
  private static final int USES = 20;

  /** What one run showed. It is rolled back. */
  private record Seen(String error, List<String> columns, long indexes, boolean stale) {}

  private record Case(RandomTable table, Use use, Connection app, Seen before) {}

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  private final Multiset<String> met = HashMultiset.create();
  private final SoftAssertions softly = new SoftAssertions();

  @Test
  void eachPredictionIsWhatHappens() throws SQLException {
    long seed = Long.getLong("seed", 1);
    try (Connection extended = cluster.connect(PRODUCTION);
        Connection simple = cluster.connect(PRODUCTION)) {
      simple
          .unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.SIMPLE);
      extended.setAutoCommit(false);
      simple.setAutoCommit(false);
      for (int round = 0; round < ROUNDS; round++) {
        round("r" + round, new Random(seed * ROUNDS + round), extended, simple);
      }
    }
    softly.assertAll();
    System.out.println(met);
    for (String kind : List.of("breaks", "stale", "changes", "slower", "nothing")) {
      assertThat(met.count(kind)).as(kind).isGreaterThanOrEqualTo(3);
    }
  }

  private void round(String branch, Random random, Connection extended, Connection simple)
      throws SQLException {
    List<RandomTable> tables = new ArrayList<>();
    List<Case> cases = new ArrayList<>();
    for (int i = 0; i < TABLES; i++) {
      var table = new RandomTable(branch + "t" + i, random);
      tables.add(table);
      cluster.execute(PRODUCTION, table.setUp().toArray(String[]::new));
      for (int j = 0; j < USES; j++) {
        Use use = table.use();
        Connection app = use.values().isEmpty() && random.nextBoolean() ? simple : extended;
        cases.add(new Case(table, use, app, run(app, table, use, false)));
        assertThat(cases.getLast().before().error()).as(use.sql()).isEmpty();
      }
    }
    cluster.ok("branch", "create", branch);
    List<String> migration = tables.stream().flatMap(table -> table.migration().stream()).toList();
    try (Connection session =
            TestCluster.connect(
                URI.create(cluster.ok("url", branch, "--migration").get("url").asText()));
        Statement statement = session.createStatement()) {
      for (String step : migration) {
        statement.execute(step);
      }
    }
    JsonNode request = cluster.ok("merge", "request", branch, "--allow-breaking");
    assertThat(request.get("statements").toString()).doesNotContain("secret", "777");
    assertThat(request.at("/statements_covered/unchecked").asInt(-1)).isZero();
    assertThat(request.at("/statements_covered/omitted").asInt(-1)).isZero();
    cluster.ok("merge", "approve", branch);
    cluster.ok("merge", "apply", branch, "--keep", "0s");

    for (Case each : cases) {
      Set<String> predicted = new TreeSet<>();
      List<String> reasons = new ArrayList<>();
      for (JsonNode finding : request.get("statements")) {
        if (finding.get("sql").asText().contains(each.use().mark())) {
          predicted.add(finding.get("finding").asText());
          reasons.add(finding.get("reason").asText());
        }
      }
      Seen after = run(each.app(), each.table(), each.use(), true);
      Set<String> happened = harms(each.before(), after);
      softly
          .assertThat(predicted)
          .as(
              "%s%n%s%n%s%n%s%n%s",
              each.use().sql(),
              migration.stream().filter(step -> step.contains(each.table().name())).toList(),
              each.before(),
              after,
              reasons)
          .isEqualTo(happened);
      met.addAll(happened.isEmpty() ? Set.of("nothing") : happened);
    }
    cluster.ok("branch", "drop", branch);
  }

  private static Set<String> harms(Seen before, Seen after) {
    if (!after.error().isEmpty()) {
      return Set.of("breaks");
    }
    Set<String> harms = new TreeSet<>();
    if (after.stale()) {
      harms.add("stale");
    }
    if (!after.columns().equals(before.columns())) {
      harms.add("changes");
    }
    if (after.indexes() < before.indexes()) {
      harms.add("slower");
    }
    return harms;
  }

  private static Seen run(Connection app, RandomTable table, Use use, boolean merged)
      throws SQLException {

    try (PreparedStatement statement = prepare(app, use.sql(), use)) {
      List<String> columns = new ArrayList<>();
      if (statement.execute()) {
        ResultSetMetaData result = statement.getResultSet().getMetaData();
        for (int i = 1; i <= result.getColumnCount(); i++) {
          columns.add(result.getColumnLabel(i) + " " + result.getColumnTypeName(i));
        }
      }
      // A plan shows only its first choice. Without the key, it shows the index that a shard may
      // take instead.
      long indexes =
          indexesOf(app, use.sql(), use)
              + indexesOf(app, use.sql().replace(" WHERE k = 1 AND ", " WHERE "), use);
      boolean stale = false;
      for (Fill fill : merged ? table.fills() : List.<Fill>of()) {
        // A write that gives the filled column is the application's choice. So is an INSERT that
        // gives neither, unless only the input has a default.
        boolean chosen =
            use.written().contains(fill.column())
                || (use.sql().startsWith("INSERT")
                    && !use.written().contains(fill.input())
                    && !fill.onlyInputHasDefault());
        stale |= !chosen && anyRow(app, table, fill.column() + " IS DISTINCT FROM " + fill.value());
      }
      return new Seen(
          misplaced(app, table, use) ? "values in other columns" : "", columns, indexes, stale);
    } catch (SQLException e) {

      return new Seen(e.getMessage(), List.of(), 0, false);
    } finally {
      app.rollback();
    }
  }

  private static long indexesOf(Connection app, String sql, Use use) throws SQLException {
    long indexes = 0;
    try (PreparedStatement explain = prepare(app, "EXPLAIN " + sql, use);
        ResultSet plan = explain.executeQuery()) {
      while (plan.next()) {
        indexes += plan.getString(1).contains("_by_") ? 1 : 0;
      }
    }
    return indexes;
  }

  /** A row that lists no columns ends with its mood, so a shift puts that elsewhere. */
  private static boolean misplaced(Connection app, RandomTable table, Use use) throws SQLException {
    if (!use.sql().contains(use.mark() + " VALUES")) {
      return false;
    }
    try (Statement statement = app.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT * FROM " + table.name() + " WHERE id = 100")) {
      return !row.getMetaData().getColumnTypeName(9).endsWith("_mood");
    }
  }

  private static boolean anyRow(Connection app, RandomTable table, String condition)
      throws SQLException {
    try (Statement statement = app.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT id FROM " + table.name() + " WHERE " + condition)) {
      return rows.next();
    }
  }

  private static PreparedStatement prepare(Connection app, String sql, Use use)
      throws SQLException {
    PreparedStatement statement = app.prepareStatement(sql);
    for (int i = 0; i < use.values().size(); i++) {
      statement.setObject(i + 1, use.values().get(i));
    }
    return statement;
  }
}
