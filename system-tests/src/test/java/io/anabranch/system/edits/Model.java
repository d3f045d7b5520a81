package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Diff;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Footprint;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Production and one branch of a real cluster, beside what PostgreSQL says they should hold. The
 * branch should hold what comes of running all of production's statements and then its own: its
 * edits, and for each row that it wrote, statements that put that row there.
 */
final class Model implements AutoCloseable {
  static final String BRANCH = "work";

  private record Step(String sql, boolean isEdit) {}

  /** A merge that is applied with its swap postponed. */
  private record Postponed(List<String> edits, Footprint footprint) {}

  private final Map<String, Postponed> postponed = new LinkedHashMap<>();
  private final TestCluster cluster;
  private final Oracle oracle;
  private final Session production;
  private final TrackedSchema productionSchema = new TrackedSchema();
  private final List<String> productionLog = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final Control control;
  private Session branch;
  private TrackedSchema branchSchema;

  /** How much of production's log a paused branch has, or -1. */
  private int pausedAt = -1;

  Model(TestCluster cluster, Oracle oracle) throws SQLException, IOException {
    this.cluster = cluster;
    this.oracle = oracle;
    this.control = new Control(cluster);
    this.production = new Session(cluster, TestCluster.PRODUCTION);
  }

  Schema productionSchema() {
    return productionSchema.schema();
  }

  Schema branchSchema() {
    return branchSchema.schema();
  }

  boolean isPaused() {
    return pausedAt >= 0;
  }

  void define(String ddl) {
    productionSchema.apply(ddl);
    assertThat(write(ddl)).as(ddl).isTrue();
  }

  /** Writes to production, unless that would fail or make a misfit. */
  boolean write(String sql) {
    productionLog.add(sql);
    if (!oracle.replay(script(productionLog.size(), true))
        || !oracle.replay(script(productionLog.size(), false))
        || !fitsPostponed()) {
      productionLog.removeLast();
      return false;
    }
    control.note("production", sql);
    production.execute(sql);
    return true;
  }

  private boolean fitsPostponed() {
    return postponed.isEmpty()
        || oracle.replay(
            Stream.concat(
                    productionLog.stream(),
                    postponed.values().stream().flatMap(merge -> merge.edits().stream()))
                .toList());
  }

  List<String> postponedMerges() {
    return List.copyOf(postponed.keySet());
  }

  Control control() {
    return control;
  }

  /** Starts a merge of those of some edits that fit, and that touch nothing that another holds. */
  void postpone(String name, int tries, Function<Schema, String> edits) throws SQLException {
    TrackedSchema schema = productionSchema.branch();
    List<String> made = new ArrayList<>();
    assertThat(oracle.replay(productionLog)).isTrue();
    for (int i = 0; i < tries; i++) {
      String sql = edits.apply(schema.schema());
      if (!schema.departsFromPostgres(sql)
          && isFree(schema, sql)
          && oracle.attempt(sql).equals(Session.SUCCESS)) {
        schema.apply(sql);
        made.add(control.note(name, sql));
      }
    }
    if (!schema.change().isEmpty()) {
      control.create(name);
      cluster.execute(name, made.toArray(String[]::new));
      control.apply(name, true);
      postponed.put(name, new Postponed(made, Footprint.of(schema.change())));
      assertThat(fitsPostponed()).as(control::story).isTrue();
    }
  }

  private boolean isFree(TrackedSchema schema, String sql) {
    try {
      Footprint wanted = Footprint.of(schema.plan(sql));
      return postponed.values().stream().noneMatch(merge -> merge.footprint().overlaps(wanted));
    } catch (SqlException invalid) {
      return false;
    }
  }

  /** Swaps postponed merges in any order, and checks production and their branches. */
  void swap(List<String> names) {
    control.swapMerges(names);
    for (String name : names) {
      List<String> edits = postponed.remove(name).edits();
      edits.forEach(productionSchema::apply);
      productionLog.addAll(edits);
    }
    checkProduction();
    for (String name : names) {
      assertThat(control.rebase(name) && control.catchUp(name)).as(control::story).isTrue();
      assertThat(control.schema(name)).isEqualTo(control.schema(TestCluster.PRODUCTION));
      control.verify(name);
      control.drop(name);
    }
  }

  void cancel(String name) {
    control.cancelMerge(name);
    postponed.remove(name);
    control.drop(name);
    checkProduction();
  }

  void createBranch() throws SQLException {
    control.create(BRANCH);
    branch = new Session(cluster, BRANCH);
    branchSchema = productionSchema.branch();
    startOver();
  }

  void dropBranch() throws SQLException {
    branch.close();
    control.drop(BRANCH);
  }

  /**
   * Tries an edit on the branch, which must end as in PostgreSQL, and returns whether it succeeded.
   */
  boolean edit(String sql) {
    boolean fitsProduction =
        oracle.replay(script(productionLog.size(), false))
            && oracle.attempt(sql).equals(Session.SUCCESS);
    boolean fitsLater =
        oracle.replay(script(productionLog.size(), true))
            && oracle.attempt(sql).equals(Session.SUCCESS);
    expectBranch();
    String expected = oracle.attempt(sql);
    if (expected.equals(Session.SUCCESS) && !(fitsProduction && fitsLater)) {
      return false;
    }
    if (!attemptOnBranch(sql, expected)) {
      return false;
    }
    branchSchema.apply(sql);
    steps.add(new Step(sql, true));
    return true;
  }

  /** Makes edits that are known to fit, each as a statement of its own. */
  void editAll(List<String> edits) {
    for (String sql : edits) {
      attemptOnBranch(sql, Session.SUCCESS);
      branchSchema.apply(sql);
      steps.add(new Step(sql, true));
    }
  }

  boolean departsFromPostgres(String sql) {
    return branchSchema.departsFromPostgres(sql);
  }

  void writeOnBranch(Table table, RandomSql.RowWrite write) {
    expectBranch();
    String where = RandomSql.whereRow(table, write.id());
    String columns =
        RandomSql.rowKey(table)
            + RandomSql.writable(table).stream()
                .map(column -> ", " + RandomSql.name(column))
                .collect(Collectors.joining());
    String rowAsSql =
        "SELECT concat_ws(', ', "
            + columns.replaceAll("([^ ,]+)", "quote_nullable($1)")
            + ") FROM "
            + table.name()
            + where;
    boolean existed = !oracle.session().query(rowAsSql).isEmpty();
    String expected = oracle.attempt(write.sql());
    List<String> row = oracle.session().query(rowAsSql);
    if (expected.equals(Session.SUCCESS) && (existed || !row.isEmpty())) {
      steps.add(
          new Step(
              "DELETE FROM "
                  + table.name()
                  + where
                  + row.stream()
                      .map(values ->
                          "; INSERT INTO %s (%s) VALUES (%s)"
                              .formatted(table.name(), columns, values))
                      .collect(Collectors.joining()),
              false));
      if (!oracle.replay(script(productionLog.size(), true))) {
        steps.removeLast();
        return;
      }
    }
    attemptOnBranch(write.sql(), expected);
  }

  private boolean attemptOnBranch(String sql, String expected) {
    catchUp();
    control.note("branch", sql + " -- " + expected);
    String state = branch.attempt(sql);
    if (!RandomSql.mayFailEitherWay(sql, state, expected)) {
      assertThat(state).as(control::story).isEqualTo(expected);
    }
    return expected.equals(Session.SUCCESS);
  }

  void pause() {
    control.pause(BRANCH);
    pausedAt = productionLog.size();
  }

  void resume() {
    control.resume(BRANCH);
    pausedAt = -1;
  }

  void reset() {
    control.reset(BRANCH);
    steps.removeIf(step -> !step.isEdit());
  }

  /**
   * Merges another branch with those of the edits that production's rows allow. The branch must not
   * notice, unless something is dropped or it says that it was rebased.
   */
  void mergeAnother(int count, Supplier<String> edits) throws SQLException {
    expectBranch();
    Map<String, List<String>> before =
        branchSchema().tables().stream()
            .collect(Collectors.toMap(Table::name, table -> oracle.session().rows(table.name())));
    control.create("other");
    assertThat(oracle.replay(productionLog)).isTrue();
    int known = productionLog.size();
    TrackedSchema other = productionSchema.branch();
    while (productionLog.size() < known + count) {
      String sql = edits.get();
      if (!other.departsFromPostgres(sql) && oracle.attempt(sql).equals(Session.SUCCESS)) {
        control.note("other", sql);
        cluster.execute("other", sql);
        other.apply(sql);
        productionSchema.apply(sql);
        productionLog.add(sql);
      }
    }
    if (!control.diff("other").changes().isEmpty()) {
      merge("other");
    }
    control.drop("other");
    steps.clear();
    if (control.rebasedItself(BRANCH)) {
      assertThat(isPaused()).as(control::story).isFalse();
      assertThat(productionLog.subList(known, productionLog.size()))
          .as(control::story)
          .anyMatch(sql -> sql.matches(".*( TYPE | USING ).*"));
    } else if (isPaused()
        || productionLog.stream()
            .skip(known)
            .noneMatch(sql -> sql.matches(".*DROP (COLUMN|TABLE).*"))) {
      before.forEach(
          (table, rows) -> assertThat(branch.rows(table)).as(control::story).isEqualTo(rows));
    }
  }

  /**
   * Rebases after another merge, or starts a new branch where the two conflict or the rows do not
   * fit both.
   */
  void rebase() throws SQLException {
    if (isPaused()) {
      resume();
    }
    if (control.catchUp(BRANCH)) {
      control.verify(BRANCH);
    }
    Diff diff = control.diff(BRANCH);
    List<String> edits = diff.changes().stream().map(Diff.Change::sql).toList();
    control.note("diff", diff.conflicts() + " " + edits);
    assertThat(diff.conflicts().isEmpty() || !control.rebase(BRANCH)).as(control::story).isTrue();
    if (!diff.conflicts().isEmpty()
        || !oracle.replay(Stream.concat(productionLog.stream(), edits.stream()).toList())) {
      dropBranch();
      createBranch();
      return;
    }
    // The model cannot say what the branch's own rows become, and they may not fit.
    if (!control.rebase(BRANCH)) {
      reset();
      assertThat(control.rebase(BRANCH)).as(control::story).isTrue();
    }
    reset();
    startOver();
    edits.forEach(sql -> {
      branchSchema.apply(sql);
      steps.add(new Step(sql, true));
    });
  }

  /** Merges the branch, which then has production's schema, and still its own rows. */
  void mergeBranch() throws SQLException {
    if (isPaused()) {
      resume();
    }
    if (!control.diff(BRANCH).changes().isEmpty()) {
      merge(BRANCH);
    }
    checkBranch();
    reset();
    steps.forEach(step -> {
      productionLog.add(step.sql());
      productionSchema.apply(step.sql());
    });
    startOver();
  }

  void checkProduction() {
    assertThat(oracle.replay(productionLog)).isTrue();
    check(TestCluster.PRODUCTION, production, productionSchema());
  }

  void checkBranch() {
    catchUp();
    expectBranch();
    check(BRANCH, branch, branchSchema());
    assertThat(control.misfits(BRANCH)).as(control::story).isEmpty();
    control.verify(BRANCH);
  }

  private void check(String database, Session session, Schema schema) {
    control.note("check", database);
    for (Table table : schema.tables()) {
      assertThat(session.rows(table.name()))
          .as(() -> control.story() + " " + table.name())
          .isEqualTo(oracle.session().rows(table.name()));
      table.indexes().stream()
          .flatMap(index -> lookups(table, index))
          .forEach(lookup ->
              assertThat(session.rows(lookup))
                  .as(() -> control.story() + " " + lookup)
                  .isEqualTo(oracle.session().rows(lookup)));
    }
    List<String> expected = oracle.outline();
    oracle.fresh("printed").execute(control.schema(database));
    assertThat(oracle.outline()).as(control::story).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Returns reads that an index can answer. */
  private Stream<String> lookups(Table table, Index index) {
    String predicate =
        index.predicate() == null
            ? ""
            : " AND (" + SqlPrinter.expression(index.predicate(), table) + ")";
    String part = "(" + SqlPrinter.expression(index.parts().getFirst().value(), table) + ")";
    return oracle
        .session()
        .query(
            "SELECT DISTINCT quote_literal(%1$s) FROM %2$s WHERE %1$s IS NOT NULL ORDER BY 1 LIMIT 4"
                .formatted(part, table.name()))
        .stream()
        .flatMap(value ->
            Stream.of(" = ", " >= ")
                .map(operator -> table.name() + " WHERE " + part + operator + value + predicate));
  }

  private void merge(String name) {
    assertThat(control.merge(name)).as(control::story).isTrue();
  }

  private void startOver() {
    steps.clear();
    pausedAt = -1;
    branchSchema = productionSchema.branchAfter(branchSchema);
  }

  private void expectBranch() {
    assertThat(oracle.replay(script(isPaused() ? pausedAt : productionLog.size(), true)))
        .as(control::story)
        .isTrue();
  }

  private void catchUp() {
    assertThat(isPaused() || control.catchUp(BRANCH)).as(control::story).isTrue();
  }

  private List<String> script(int productionStatements, boolean withOwnRows) {
    return Stream.concat(
            productionLog.stream().limit(productionStatements),
            steps.stream().filter(step -> withOwnRows || step.isEdit()).map(Step::sql))
        .toList();
  }

  @Override
  public void close() throws SQLException {
    try (production) {
      if (branch != null) {
        branch.close();
      }
    }
  }
}
