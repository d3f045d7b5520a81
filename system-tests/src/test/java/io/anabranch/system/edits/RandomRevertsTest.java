package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Misfits;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Merges random edits, writes, and reverts. PostgreSQL never leaves the old schema and gets the
 * same writes in its terms, so it says what must come back, and which rows must block the revert.
 * Other seeds: -Danabranch.firstSeed, -Danabranch.lives.
 */
class RandomRevertsTest {
  private static final String MERGED = "merged";
  private static final String OLDER = "older";
  private static final String PAUSED = "paused";
  private static final int ROWS = 10;

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1);
  @AutoClose private final Oracle oracle = new Oracle();
  @AutoClose private final Session production = new Session(cluster, PRODUCTION);

  private final Control control = new Control(cluster);
  private final Session postgres = oracle.fresh("old");
  private final TrackedSchema before = new TrackedSchema();
  private final Map<ColumnId, String> fills = new HashMap<>();

  /** The rows that production took and PostgreSQL refused. They are not written again. */
  private final Set<String> unfit = new HashSet<>();

  RandomRevertsTest() throws Exception {}

  /** Dropping the last branch would delete the mirror, which takes a while to copy again. */
  @BeforeAll
  static void keepTheMirror() {
    cluster.ok("branch", "create", "idle", "--paused");
  }

  static IntStream seeds() {
    return RandomSql.withLoosening(
        IntStream.range(0, Integer.getInteger("anabranch.lives", 3))
            .map(n -> n + Integer.getInteger("anabranch.firstSeed", 0)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRevertLeavesWhatPostgresHasWithoutTheMerge(int seed) throws Exception {
    RandomSql random = new RandomSql(seed);
    try {
      createTables(random);
      live(random);
    } catch (AssertionError e) {
      throw new AssertionError(control.story(), e);
    } finally {
      clear();
    }
  }

  private void createTables(RandomSql random) throws SQLException {
    for (String name : List.of("t1", "t2")) {
      define(random.createTable(name));
    }
    for (int tries = 0; tries < 12; tries++) {
      String sql = random.edit(before.schema());
      if (!before.departsFromPostgres(sql) && oracle.attempt(sql).equals(Session.SUCCESS)) {
        production.execute(control.note(PRODUCTION, sql));
        before.apply(sql);
      }
    }
    boolean hidesAlready = random.below(2) == 0;
    if (hidesAlready) {
      production.execute(forEachTable("ALTER TABLE %s ADD spare text DEFAULT 'x'"));
    }
    for (Table table : before.schema().tables()) {
      for (int id = 1; id <= ROWS; id++) {
        String sql = control.note(PRODUCTION, random.insert(table, id).sql());
        assertThat(production.attempt(sql).equals(Session.SUCCESS))
            .isEqualTo(postgres.attempt(sql).equals(Session.SUCCESS));
      }
    }
    if (hidesAlready) {
      control.create("earlier");
      cluster.execute("earlier", forEachTable("ALTER TABLE %s DROP spare"));
      assertThat(control.merge("earlier")).isTrue();
    }
  }

  private String[] forEachTable(String statement) {
    return before.schema().tables().stream()
        .map(table -> statement.formatted(table.name()))
        .toArray(String[]::new);
  }

  private void define(String sql) {
    production.execute(control.note(PRODUCTION, sql));
    postgres.execute(sql);
    before.apply(sql);
  }

  private void live(RandomSql random) throws SQLException {
    String schema = control.schema(PRODUCTION);
    control.create(OLDER);
    control.create(MERGED);
    TrackedSchema after = edit(random);
    assertThat(control.merge(MERGED)).isTrue();

    List<String> fillOptions = new ArrayList<>();
    List<TableChange.Altered> survivors = new ArrayList<>();
    for (Table old : before.schema().tables()) {
      if (after.change().find(old.id()).orElse(TableChange.Altered.none(old))
          instanceof TableChange.Altered table) {
        survivors.add(table);
        chooseFills(random, table, fillOptions);
      }
    }
    for (TableChange.Altered table : survivors) {
      IntStream.range(0, 15).forEach(_ -> write(random, table, 1 + random.below(2 * ROWS)));
    }
    verifyIfFed(OLDER);
    verifyIfFed(MERGED);

    if (!unfit.isEmpty()) {
      List<Misfits.Misfit> named = control.revert(MERGED, fillOptions, true);
      assertThat(named).isNotEmpty();
      survivors.forEach(this::deleteUnfit);
    }
    control.create(PAUSED);
    control.pause(PAUSED);
    assertThat(control.revert(MERGED, fillOptions, dropsExpression(survivors))).isEmpty();

    assertThat(control.schema(PRODUCTION).lines())
        .containsExactlyInAnyOrderElementsOf(schema.lines().toList());
    expectOldRows(PRODUCTION);
    verifyIfFed(MERGED);
    if (control.schema(OLDER).equals(schema)) {
      assertThat(control.catchUp(OLDER)).isTrue();
      expectOldRows(OLDER);
    }
    for (String branch : List.of(OLDER, MERGED, PAUSED)) {
      assertThat(control.rebase(branch)).isTrue();
      verifyIfFed(branch);
      expectOldRows(branch);
    }
    for (Table table : before.schema().tables()) {
      IntStream.range(0, 6)
          .mapToObj(
              _ -> control.note(PRODUCTION, random.write(table, 1 + random.below(2 * ROWS), true)))
          .forEach(sql ->
              assertThat(production.attempt(sql).equals(Session.SUCCESS))
                  .isEqualTo(postgres.attempt(sql).equals(Session.SUCCESS)));
    }
    expectOldRows(PRODUCTION);
  }

  private TrackedSchema edit(RandomSql random) throws SQLException {
    TrackedSchema after = before.branch();
    try (var branch = new Session(cluster, MERGED)) {
      for (int left = 2 + random.below(10); left > 0 || after.change().isEmpty(); left--) {
        String sql = random.edit(after.schema());
        if (!after.departsFromPostgres(sql) && branch.attempt(sql).equals(Session.SUCCESS)) {
          after.apply(control.note(MERGED, sql));
        }
      }
    }
    return after;
  }

  /** A rewritten column is always filled, since PostgreSQL cannot say what it was. */
  private void chooseFills(RandomSql random, TableChange.Altered table, List<String> options) {
    for (Column old : RandomSql.writable(table.before())) {
      Expr value = table.rows().valuesById().get(old.id());
      if (value == null ? random.below(2) == 0 : Conversions.undo(value, old.id()).isEmpty()) {
        fills.put(old.id(), random.value(old.type()));
        options.add(
            "%s.%s = %s"
                .formatted(table.before().name(), RandomSql.name(old), fills.get(old.id())));
      }
    }
  }

  /** Such a column no longer follows its inputs, so it counts as new data. */
  private static boolean dropsExpression(List<TableChange.Altered> tables) {
    return tables.stream()
        .anyMatch(table ->
            RandomSql.writable(table.after()).stream()
                .anyMatch(column ->
                    table.before().findColumn(column.id()).map(Column::generated).isPresent()));
  }

  /** Makes one write on production, and the same in PostgreSQL unless production refuses it. */
  private void write(RandomSql random, TableChange.Altered table, int id) {
    String row = table.before().name() + " " + id;
    if (unfit.contains(row)) {
      return;
    }
    Map<String, String> now = new HashMap<>();
    Map<String, String> then = new HashMap<>();
    for (Column old : RandomSql.writable(table.before())) {
      Expr forward = table.rows().valuesById().get(old.id());
      if (fills.containsKey(old.id())) {
        then.put(RandomSql.name(old), fills.get(old.id()));
      } else if (forward != null) {
        boolean direct =
            !(forward instanceof Expr.Cast cast) || cast.operand() instanceof Expr.ColumnRef;
        String value = !direct || random.below(10) == 0 ? "NULL" : random.value(old.type());
        Column present = table.after().column(old.id());
        String cast = "CAST(%s AS %s)".formatted(value, old.type());
        now.put(RandomSql.name(present), "CAST(%s AS %s)".formatted(cast, present.type()));
        then.put(RandomSql.name(old), cast);
      }
    }
    int kind = random.below(8);
    if (kind >= 5) {
      fills
          .keySet()
          .forEach(column ->
              table.before().findColumn(column).map(RandomSql::name).ifPresent(then::remove));
    }
    String sql = control.note(PRODUCTION, statement(table.after(), kind, id, now));
    String exists = "SELECT 1 FROM " + table.after().name() + RandomSql.whereRow(table.after(), id);
    if (production.query(exists).isEmpty() == (kind < 3)
        && production.attempt(sql).equals(Session.SUCCESS)
        && !postgres.attempt(statement(table.before(), kind, id, then)).equals(Session.SUCCESS)) {
      unfit.add(control.note("unfit", row));
    }
  }

  private static String statement(Table table, int kind, int id, Map<String, String> values) {
    String where = RandomSql.whereRow(table, id);
    String shardKey = RandomSql.name(table.visibleColumns().getFirst());
    if (kind < 3) {
      return "INSERT INTO %s (%s%s) VALUES (%d, %d%s)"
          .formatted(
              table.name(),
              RandomSql.rowKey(table),
              values.keySet().stream().map(name -> ", " + name).collect(Collectors.joining()),
              id % 7,
              id,
              values.values().stream().map(value -> ", " + value).collect(Collectors.joining()));
    }
    if (kind == 3) {
      return "DELETE FROM " + table.name() + where;
    }
    return kind == 4 || values.isEmpty()
        ? "UPDATE %s SET %s = %2$s + 1%s".formatted(table.name(), shardKey, where)
        : "UPDATE %s SET %s%s"
            .formatted(
                table.name(),
                values.entrySet().stream()
                    .map(value -> value.getKey() + " = " + value.getValue())
                    .collect(Collectors.joining(", ")),
                where);
  }

  private void deleteUnfit(TableChange.Altered table) {
    for (int id = 1; id <= 2 * ROWS; id++) {
      if (unfit.contains(table.before().name() + " " + id)) {
        production.execute(statement(table.after(), 3, id, Map.of()));
        postgres.execute(statement(table.before(), 3, id, Map.of()));
      }
    }
  }

  private void verifyIfFed(String branch) {
    if (!branch.equals(PAUSED)) {
      control.catchUp(branch);
    }
    control.verify(branch);
  }

  private void expectOldRows(String database) throws SQLException {
    try (var session = new Session(cluster, database)) {
      for (Table table : before.schema().tables()) {
        assertThat(session.rows(table.name()))
            .as("%s on %s", table.name(), database)
            .isEqualTo(postgres.rows(table.name()));
      }
    }
  }

  private void clear() {
    cluster
        .ok("branch", "list")
        .get("branches")
        .forEach(branch -> {
          if (!branch.get("name").asText().equals("idle")) {
            control.drop(branch.get("name").asText());
          }
        });
    for (String table :
        production.query(
            "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")) {
      production.execute("DELETE FROM " + table, "DROP TABLE " + table);
    }
  }
}
