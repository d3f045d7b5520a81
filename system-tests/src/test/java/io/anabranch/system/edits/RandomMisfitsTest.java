package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Misfits;
import io.anabranch.base.Bytes;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Values;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What PostgreSQL cannot model: a branch's life while production is written without pause and
 * without regard for it. Misfits come and go, other merges pile up, and own rows go through
 * rebases. The translator, which other tests compare with PostgreSQL, says what each row should be.
 */
class RandomMisfitsTest {
  private static final String BRANCH = "work";
  private static final int STEPS = 60;
  private static final int PRODUCTION_IDS = 9;

  /** The keys, in the branch's schema, that it has written or deleted. */
  private final Map<TableId, Set<Bytes>> hidden = new HashMap<>();

  private StoredRows own = new StoredRows(new HashMap<>());
  private TestCluster cluster;
  private Control control;
  private RandomSql random;
  private Session production;
  private Session branch;
  private CarelessWriter writer;
  private Schema base;
  private volatile TrackedSchema productionSchema = new TrackedSchema();
  private TrackedSchema branchSchema;
  private BranchView live;
  private BranchView paused;
  private BranchView held;

  static IntStream seeds() {
    return RandomBranchesTest.seeds();
  }

  @BeforeEach
  void start() throws Exception {
    cluster = TestCluster.start(2, Integer.getInteger("anabranch.replicas", 1));
    control = new Control(cluster);
    production = new Session(cluster, TestCluster.PRODUCTION);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void showsAndListsEveryRowRightly(int seed) throws Exception {
    random = new RandomSql(seed);
    for (String name : List.of("t1", "t2")) {
      createTable(name, random.createTable(name));
    }
    createBranch();
    try (var _ = startWriter(seed)) {
      for (int step = 0; step < STEPS; step++) {
        step();
        writer.letWrite();
        writer.whileStill(this::check);
      }
    }
  }

  /** Chance alone seldom writes a column that has joined the key. */
  @Test
  void changesOfKeyHideTheRowsThatTheyFound() throws Exception {
    random = new RandomSql(0);
    createTable(
        "t", "CREATE TABLE t (k integer, id integer, a integer NOT NULL, PRIMARY KEY (k, id))");
    createBranch();
    assertThat(edit("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, k, a)")).isTrue();
    Table table = branchSchema.schema().table("t");
    try (var _ = startWriter(0)) {
      for (int round = 0; round < 8; round++) {
        reset();
        for (int id = 1; id <= PRODUCTION_IDS; id++) {
          write(table, id, "UPDATE t SET a = " + (1000 + round) + RandomSql.whereRow(table, id));
        }
        assertThat(own.of(table.id())).as(control::story).isNotEmpty();
        writer.letWrite();
        writer.whileStill(this::check);
      }
    }
  }

  private void createTable(String name, String sql) {
    production.execute(control.note("production", sql));
    productionSchema.apply(sql);
    IntStream.rangeClosed(1, CarelessWriter.QUIET_IDS)
        .forEach(id ->
            production.execute(random.insert(productionSchema.schema().table(name), id).sql()));
  }

  private CarelessWriter startWriter(int seed) throws SQLException {
    writer =
        new CarelessWriter(
            cluster.connect(TestCluster.PRODUCTION),
            new RandomSql(-seed),
            () -> productionSchema.schema(),
            PRODUCTION_IDS);
    return writer;
  }

  private void createBranch() throws SQLException {
    control.create(BRANCH);
    branch = new Session(cluster, BRANCH);
    own = new StoredRows(new HashMap<>());
    hidden.clear();
    anchorAt(SchemaChange.NONE);
  }

  private void step() throws SQLException {
    switch (random.below(16)) {
      case 0, 1, 2, 3, 4 ->
          IntStream.range(0, 3).forEach(_ -> edit(random.edit(branchSchema.schema())));
      case 5, 6, 7 -> IntStream.range(0, 3).forEach(_ -> writeOnBranch());
      case 8 -> {
        if (paused == null && held == null) {
          writer.whileStill(this::pause);
        } else {
          resume();
        }
      }
      case 9, 10 -> mergeAnother();
      case 11, 14 -> rebase();
      case 13 -> {
        if (random.below(4) == 0) {
          restartBranchShard();
        }
      }
      case 12 -> writer.whileStill(this::mergeBranch);
      default -> {
        if (random.below(3) == 0) {
          reset();
        }
      }
    }
  }

  private boolean edit(String sql) {
    if (!attempt(branch, "branch", sql)) {
      return false;
    }
    SchemaChange change = branchSchema.plan(sql);
    branchSchema.apply(change);
    own = own.after(change);
    Stream.of(live, paused, held)
        .filter(Objects::nonNull)
        .forEach(view -> view.followBranch(change));
    if (live.canBeFed()) {
      held = null;
    }
    return true;
  }

  private void writeOnBranch() {
    Table table = random.oneOf(branchSchema.schema().tables());
    // Rows that the branch inserts have ids that production never uses.
    int id = 1 + random.below(PRODUCTION_IDS + 4);
    write(table, id, random.write(table, id, id > PRODUCTION_IDS));
  }

  private void write(Table table, int id, String sql) {
    String write = control.note("branch", sql + " RETURNING *");
    if (!mayChangeKey(table, sql)) {
      recordWrite(table, id, sql, List.of(), branch.attemptQuery(write));
      return;
    }
    // RETURNING does not give the old key, so it is read first, from the same snapshot.
    String read = "SELECT * FROM " + table.name() + RandomSql.whereRow(table, id);
    branch
        .attemptInSnapshot(read, write)
        .ifPresentOrElse(
            rows -> recordWrite(table, id, sql, rows.getFirst(), rows.getLast()),
            () ->
                writer.whileStill(() -> {
                  control.note("again", "with production still");
                  catchUp();
                  recordWrite(table, id, sql, branch.query(read), branch.attemptQuery(write));
                }));
  }

  private static boolean mayChangeKey(Table table, String sql) {
    return sql.startsWith("UPDATE")
        && table.keyColumns().stream()
            .anyMatch(column ->
                column.generated() != null
                    || sql.contains(" SET " + RandomSql.name(column) + " = "));
  }

  private void recordWrite(
      Table table, int id, String sql, List<String> before, List<String> written) {
    if (written.isEmpty()) {
      return;
    }
    written.forEach(row -> control.note("gives", row));
    Stream.concat(before.stream(), written.stream())
        .map(row -> key(table, StoredRows.parse(table, row)))
        .forEach(hidden.computeIfAbsent(table.id(), _ -> new HashSet<>())::add);
    Stream<Bytes> others =
        own.of(table.id()).stream().filter(each -> StoredRows.id(table.layout(), each) != id);
    Stream<Bytes> kept =
        sql.startsWith("DELETE")
            ? Stream.empty()
            : written.stream().map(row -> StoredRows.parse(table, row));
    own.byTable().put(table.id(), Stream.concat(others, kept).toList());
  }

  private static Bytes key(Table table, Bytes row) {
    return new RowCodec(table.layout()).key(row);
  }

  private boolean shows(Table table, Bytes productionRow) {
    return !hidden.getOrDefault(table.id(), Set.of()).contains(key(table, productionRow));
  }

  private void restartBranchShard() {
    control.note("kill", "a branch shard");
    cluster.kill(cluster.leader("branch", random.below(2)));
    cluster.up();
  }

  private void pause() {
    control.pause(BRANCH);
    live.read(production);
    paused = live.frozen();
  }

  private void resume() {
    if (paused != null) {
      control.resume(BRANCH);
      paused = null;
    }
  }

  private void reset() {
    control.reset(BRANCH);
    own = new StoredRows(new HashMap<>());
    hidden.clear();
  }

  private void mergeAnother() throws SQLException {
    control.create("other");
    TrackedSchema other = productionSchema.fork();
    try (var session = new Session(cluster, "other")) {
      for (int edits = 1 + random.below(3); edits > 0; edits--) {
        String sql = random.edit(other.schema());
        if (attempt(session, "other", sql)) {
          other.apply(sql);
        }
      }
    }
    Runnable merge =
        () -> {
          BranchView before = live.frozen();
          before.read(production);
          if (control.merge("other")) {
            productionSchema.apply(other.change());
            if (!live.followProduction(other.change()) && held == null) {
              // A paused branch has no log to go forward by, and so holds at its pause.
              held = paused == null ? before : paused.frozen();
            }
          }
        };
    if (canMerge("other", other.schema())) {
      if (live.frozen().followProduction(other.change())) {
        merge.run();
      } else {
        writer.whileStill(merge);
      }
    }
    control.drop("other");
    if (control.rebasedItself(BRANCH)) {
      assertThat(held).as(control::story).isNotNull();
      assertThat(paused).as(control::story).isNull();
      rebase();
    }
  }

  /**
   * The model follows a production row by its id, which it cannot do if a column that is written
   * joins the key.
   */
  private boolean canMerge(String name, Schema schema) {
    return schema.tables().stream().allMatch(table -> table.primaryKey().columns().size() == 2)
        && !control.diff(name).changes().isEmpty();
  }

  private void mergeBranch() {
    resume();
    if (!canMerge(BRANCH, branchSchema.schema())) {
      return;
    }
    MergeResult result = diff();
    StoredRows rows = StoredRows.read(production, productionSchema.schema());
    boolean fits =
        result.forProduction().tables().stream()
            .allMatch(change ->
                !(change instanceof TableChange.Altered altered)
                    || Fit.of(rows.of(change.id()), altered.rows(), altered.after()).isPerfect());
    assertThat(control.merge(BRANCH)).as(control::story).isEqualTo(fits);
    if (!fits) {
      return;
    }
    productionSchema.apply(result.forProduction());
    if (!control.schema(BRANCH).equals(control.schema(TestCluster.PRODUCTION))) {
      reset();
      assertThat(control.rebase(BRANCH)).as(control::story).isTrue();
    }
    carryOwnRows(result.forBranch());
    anchorAt(SchemaChange.NONE);
  }

  private void rebase() throws SQLException {
    resume();
    MergeResult result = diff();
    if (control.rebase(BRANCH)) {
      assertThat(result.conflicts()).as(control::story).isEmpty();
      carryOwnRows(result.forBranch());
      anchorAt(result.forProduction());
    } else if (!result.isClean()) {
      branch.close();
      control.drop(BRANCH);
      createBranch();
    }
  }

  private void carryOwnRows(SchemaChange change) {
    own = own.after(change);
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered altered && hidden.containsKey(table.id())) {
        hidden.put(altered.after().id(), hidden.remove(table.id()));
      }
    }
  }

  private MergeResult diff() {
    return ThreeWayMerge.merge(base, productionSchema.change(), branchSchema.change());
  }

  private void anchorAt(SchemaChange edits) {
    productionSchema = productionSchema.fork();
    base = productionSchema.schema();
    branchSchema = productionSchema.fork();
    branchSchema.apply(edits);
    live = new BranchView(base);
    live.followBranch(edits);
    held = null;
  }

  private void catchUp() {
    if (paused == null) {
      assertThat(control.catchUp(BRANCH)).as(control::story).isEqualTo(held == null);
    }
  }

  private void check() {
    catchUp();
    live.read(production);
    BranchView view = paused != null ? paused : held != null ? held : live;
    List<Misfits.Misfit> listed = control.misfits(BRANCH);
    for (Table table : branchSchema.schema().tables()) {
      Fit alone = view.fit(table);
      Fit fit = alone.under(own.of(table.id()), id -> shows(table, alone.shown().get(id)), table);
      List<Bytes> rows =
          Stream.concat(
                  own.of(table.id()).stream(),
                  fit.shown().values().stream().filter(row -> shows(table, row)))
              .toList();
      assertThat(branch.rows(table.name()))
          .as(() -> control.story() + "\nrows of " + table.name())
          .isEqualTo(StoredRows.text(table, rows));
      table.indexes().forEach(index -> checkIndex(table, index, rows));
      view.source(table)
          .filter(_ -> !view.hasLostColumns(table))
          .ifPresent(source -> {
            Set<Long> ids =
                listed.stream()
                    .filter(misfit -> misfit.table().equals(table.name()))
                    .map(misfit ->
                        Long.valueOf(misfit.key().get(source.columns().get(1).name()).toString()))
                    .collect(Collectors.toSet());
            assertThat(fit.isListedBy(ids))
                .as(() ->
                    control.story()
                        + "\n"
                        + table.name()
                        + " has "
                        + fit.misfits()
                        + fit.collisions()
                        + " but lists "
                        + listed)
                .isTrue();
          });
    }
    control.note("misfits", String.valueOf(listed.size()));
    control.verify(BRANCH);
  }

  /** Looks up each value that an index on a plain column should hold. */
  private void checkIndex(Table table, Index index, List<Bytes> rows) {
    if (index.predicate() != null
        || !index.expressions().stream().allMatch(Expr.ColumnRef.class::isInstance)) {
      return;
    }
    Expr column = index.parts().getFirst().value();
    Evaluator reader = Evaluator.compile(column, table.layout());
    rows.stream()
        .map(reader::evaluate)
        .filter(Objects::nonNull)
        .distinct()
        .forEach(value -> {
          String lookup =
              table.name()
                  + " WHERE "
                  + SqlPrinter.expression(column, table)
                  + " = "
                  + SqlPrinter.expression(Exprs.constant(column.type(), value), table);
          Stream<Bytes> matching =
              rows.stream()
                  .filter(row ->
                      reader.evaluate(row) != null
                          && Values.compare(column.type(), reader.evaluate(row), value) == 0);
          assertThat(branch.rows(lookup))
              .as(() -> control.story() + "\n" + lookup)
              .isEqualTo(StoredRows.text(table, matching.toList()));
        });
  }

  private boolean attempt(Session session, String database, String sql) {
    String state = session.attempt(sql);
    control.note(database, sql + " -- " + state);
    assertThat(state).as(control::story).matches("(00|0A|2[23B]|42|55)...");
    return state.equals(Session.SUCCESS);
  }
}
