package io.anabranch.branching;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.TextFormat;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.TableReader;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * One production shard and its branch shard, with the test in the place of the catalog and the
 * gateway.
 */
final class ShardPair implements AutoCloseable {
  static final DatabaseId PRODUCTION = DatabaseId.PRODUCTION;
  private static final NodeId PRODUCTION_NODE = new NodeId("p");
  private static final NodeId BRANCH_NODE = new NodeId("b");
  private static final NodeId CATALOG_NODE = new NodeId("c");
  private static final int WAIT_MILLIS = 10_000;

  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final Storage storage = Storage.start(256L << 20, scheduler);
  final Transport catalog = network.join(CATALOG_NODE, NodeKind.CATALOG);
  private final boolean keepsRows;
  private final AtomicLong numbers = new AtomicLong();
  private final List<SchemaChange> history = new ArrayList<>();
  private final Map<DatabaseId, SwitchPlan.Anchor> anchors = new HashMap<>();
  private final Set<DatabaseId> copiers = new HashSet<>();
  private final Topology topology;
  private boolean defersBuilds;
  private Runnable beforeSwap;
  LoneShard production;
  LoneShard branches;

  /** Returns a pair whose plans, like those of the last release, copy every table that changes. */
  static ShardPair copying(Path folder) {
    return new ShardPair(folder, false, true);
  }

  /** Returns a pair whose branch shard replays a log of 0.2.0, until it is upgraded. */
  static ShardPair replaying(Path folder) {
    return new ShardPair(folder, true, false);
  }

  ShardPair(Path folder) {
    this(folder, true, true);
  }

  private ShardPair(Path folder, boolean keepsRows, boolean upgraded) {
    this.keepsRows = keepsRows;
    topology =
        new Topology(
            List.of(List.of(PRODUCTION_NODE)),
            List.of(List.of(BRANCH_NODE)),
            List.of(CATALOG_NODE));
    startProduction(folder.resolve("p"));
    startBranches(folder.resolve("b"), upgraded);
  }

  void restartBranches() {
    branches.run(branches.role::stopLeading);
    branches.store().flush();
    branches.close();
    network.leave(BRANCH_NODE);
    startBranches(branches.folder(), true);
  }

  private void startBranches(Path folder, boolean upgraded) {
    branches =
        new LoneShard(
            scheduler,
            storage,
            folder,
            host ->
                new BranchRole(host, network.join(BRANCH_NODE, NodeKind.BRANCH_SHARD), topology),
            upgraded);
  }

  void startProduction(Path folder) {
    production =
        new LoneShard(
            scheduler,
            storage,
            folder,
            host ->
                new ProductionRole(
                    host,
                    network.join(PRODUCTION_NODE, NodeKind.PRODUCTION_SHARD),
                    new LogRetention(1L << 30, Duration.ofDays(1))));
  }

  void stopProduction() {
    production.store().flush();
    production.close();
    network.leave(PRODUCTION_NODE);
  }

  <R> R ask(Request<R> request) {
    return scheduler.await(catalog.call(BRANCH_NODE, 0, request, Duration.ofSeconds(30)));
  }

  <R> R askProduction(Request<R> request) {
    return scheduler.await(catalog.call(PRODUCTION_NODE, 0, request, Duration.ofSeconds(30)));
  }

  private LoneShard shardOf(DatabaseId id) {
    return id.equals(PRODUCTION) ? production : branches;
  }

  Schema schema(DatabaseId id) {
    return shardOf(id).get(() -> shardOf(id).role.database(id).schema());
  }

  Table table(DatabaseId id) {
    return schema(id).table("t");
  }

  /** Makes later DDL on branches swap to interim tables, as the catalog's does. */
  void deferBuilds() {
    defersBuilds = true;
  }

  DatabaseId branch() {
    DatabaseId id = new DatabaseId(numbers.incrementAndGet());
    assertThat(ask(new BranchRequests.KeepMirror(numbers.incrementAndGet(), WAIT_MILLIS)).seeded())
        .isTrue();
    cut(id, cutId -> new BranchRequests.CreateAt(id, cutId, "b" + id.value(), cutId, false));
    anchors.put(id, new SwitchPlan.Anchor(history.size(), SchemaChange.NONE));
    return id;
  }

  /** Says whether a new branch copies the tables that it rewrites, as those of 0.5.0 do. */
  void copies(DatabaseId id, boolean copies) {
    if (copies) {
      copiers.add(id);
    }
    assertThat(change(id, SchemaChange.NONE, anchor(id, history.size(), SchemaChange.NONE)))
        .isEmpty();
  }

  private SwitchPlan.Anchor anchor(DatabaseId id, long version, SchemaChange edits) {
    return copiers.contains(id)
        ? new SwitchPlan.Anchor(version, edits, true, true, null, null)
        : new SwitchPlan.Anchor(version, edits);
  }

  void pause(DatabaseId id) {
    cut(id, cutId -> new BranchRequests.PauseAt(id, cutId, cutId));
  }

  void resume(DatabaseId id) {
    ask(new BranchRequests.Resume(id, numbers.incrementAndGet()));
  }

  void reset(DatabaseId id) {
    assertThat(change(id, SwitchPlan.reset(schema(id).version(), anchors.get(id)))).isEmpty();
  }

  void resetTable(DatabaseId id) {
    assertThat(
            change(
                id,
                SwitchPlan.reset(schema(id).version(), anchors.get(id), Set.of(table(id).id()))))
        .isEmpty();
  }

  /** Ends a pause, and swaps a reset before the branch is told that it has caught up. */
  void resumeAndReset(DatabaseId id) {

    SwitchPlan plan = SwitchPlan.reset(schema(id).version(), anchors.get(id));
    branches.withholdCatchUps(() -> {
      resume(id);
      assertThat(change(id, plan)).isEmpty();
    });
  }

  private TreeId hidden(DatabaseId id, Table table) {
    return new MirrorData(branches.store()).started(id).overlay().hidden(table.id());
  }

  long hiddenDigest(DatabaseId id) {
    Table table = table(id);
    return branches.get(() -> branches.store().tree(hidden(id, table), null).digest());
  }

  void drop(DatabaseId id) {
    ask(new BranchRequests.Drop(id, numbers.incrementAndGet()));
  }

  private void cut(DatabaseId id, java.util.function.LongFunction<Request<Done>> order) {
    assertThat(tryCut(id, order)).isTrue();
  }

  /** Makes a cut, and returns whether the branch acted on it. */
  boolean tryCut(DatabaseId id, java.util.function.LongFunction<Request<Done>> order) {
    long cutId = numbers.incrementAndGet();
    ask(order.apply(cutId));
    production.step(batch -> production.role.mark(batch, cutId, 0));
    return ask(new BranchRequests.Await(id, 0, WAIT_MILLIS)).cutId() == cutId;
  }

  /** Waits until the mirror has all of production, whatever the branches show. */
  void awaitMirror() {
    long position = production.get(() -> production.role.position(PRODUCTION));
    until(() -> ask(new BranchRequests.Inspect()).mirror().appliedPosition() == position);
  }

  void until(BooleanSupplier condition) {
    long deadline = scheduler.nanos() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(scheduler.nanos()).as("the time limit").isLessThan(deadline);
      scheduler.sleep(Duration.ofMillis(5));
    }
  }

  long position(DatabaseId id) {
    return shardOf(id).get(() -> shardOf(id).role.position(id));
  }

  void beginLargeCommit() {
    production.step(batch -> production.role.beginLargeCommit(batch, PRODUCTION, 0));
  }

  void endLargeCommit() {
    production.step(batch -> production.role.endLargeCommit(batch, PRODUCTION, 0));
  }

  /** Inserts rows of table t into production in one commit. */
  void insertTogether(List<String> rows) {
    insertTogether(PRODUCTION, rows);
  }

  void insertTogether(DatabaseId id, List<String> rows) {
    Table table = schema(id).table("t");
    List<RowChange> changes = rows.stream().map(text -> row(table, text)).toList();
    LoneShard shard = shardOf(id);
    shard.step(batch -> shard.role.commit(batch, id, changes, 0));
  }

  /** Waits until a branch that is fed has all of production. */
  void await(DatabaseId id) {
    long position = production.get(() -> production.role.position(PRODUCTION));
    assertThat(ask(new BranchRequests.Await(id, position, WAIT_MILLIS)).appliedPosition())
        .isEqualTo(position);
  }

  void awaitBuilt(DatabaseId id) {
    until(() ->
        ask(new BranchRequests.Inspect()).branches().stream()
            .noneMatch(report -> report.branch().equals(id) && report.building().underWay()));
  }

  BranchRequests.Feeding feeding(DatabaseId id) {
    return ask(new BranchRequests.Await(id, 0, 0)).feeding();
  }

  BranchRequests.Verification verify(DatabaseId id) {
    BranchRequests.Verification result =
        ask(new BranchRequests.Verify(id, numbers.incrementAndGet(), WAIT_MILLIS));
    assertThat(result.finished()).isTrue();
    return result;
  }

  List<String> misfits(DatabaseId id) {
    return ask(new BranchRequests.ListMisfits(id, 100)).first().stream()
        .map(misfit -> misfit.key().getFirst().text() + " " + misfit.state().code())
        .sorted()
        .toList();
  }

  /** Returns whether queries on table t carry the warning of misfits. */
  boolean warns(DatabaseId id) {
    Table table = schema(id).table("t");
    return branches.get(() -> branches.role.database(id).hasMisfits(table.id(), branches.store()));
  }

  /** Cuts the mirror off while production writes and trims its whole log. */
  void outrunMirror(Runnable writes) {
    whileMirrorIsCutOff(() -> {
      writes.run();
      production.step(batch -> batch.trimLog(production.role.position(PRODUCTION)));
    });
  }

  void whileMirrorIsCutOff(Runnable work) {
    network.lose((from, to) -> Set.of(from, to).equals(Set.of(PRODUCTION_NODE, BRANCH_NODE)));
    work.run();
    network.lose((_, _) -> false);
  }

  Set<TreeId> trees() {
    return branches.get(() -> Set.copyOf(branches.store().forest().trees().keySet()));
  }

  /** Returns the branch shard's trees that hold entries, and so take disk. */
  Set<TreeId> storedTrees() {
    Store store = branches.store();
    return branches.get(() ->
        store.forest().trees().keySet().stream()
            .filter(tree -> !store.isComplete(tree) || store.tree(tree, null).count() > 0)
            .collect(Collectors.toSet()));
  }

  /** Runs DDL, and returns the rows that refused it. */
  List<Misfit> ddl(DatabaseId id, String sql) {
    SchemaChange change =
        SchemaEditor.apply(
                schema(id), sql, new EditContext(numbers::incrementAndGet, Instant.EPOCH, 1))
            .change();
    SwitchPlan.Anchor anchor = anchors.get(id);
    return change(
        id,
        change,
        anchor == null
            ? null
            : anchor(id, anchor.productionVersion(), anchor.edits().then(change)));
  }

  void merge(DatabaseId id) {
    mergeWithoutRebase(id);
    rebase(id);
  }

  void mergeWithoutRebase(DatabaseId id) {
    assertThat(change(PRODUCTION, diff(id).forProduction(), null)).isEmpty();
  }

  /** Merges a branch with a log entry that holds no lineages, as stored ones may. */
  void mergeWithoutLineages(DatabaseId id) {
    var change = new SchemaChange(diff(id).forProduction().tables());
    assertThat(change(PRODUCTION, change, null)).isEmpty();
  }

  void rebase(DatabaseId id) {
    assertThat(tryRebase(id)).isEmpty();
  }

  /** Returns the rows that refused the rebase. */
  List<Misfit> tryRebase(DatabaseId id) {
    MergeResult merged = diff(id);
    return change(id, merged.forBranch(), anchor(id, history.size(), merged.forProduction()));
  }

  /** Tries a rebase as the catalog does unasked, which must meet no own write in table t. */
  List<Misfit> tryFollow(DatabaseId id) {
    MergeResult merged = diff(id);
    var anchor = new SwitchPlan.Anchor(history.size(), merged.forProduction());
    return change(
        id,
        SwitchPlan.rebase(
            schema(id).version(), merged.forBranch(), anchor, Set.of(table(id).id())));
  }

  /** Changes production directly, and returns the change. */
  SchemaChange alterProduction(String sql) {
    assertThat(ddl(PRODUCTION, sql)).isEmpty();
    return history.getLast();
  }

  /** Changes production as a merge that can be reverted does, and returns the revert. */
  SchemaChange mergeKept(String sql) {
    Schema schema = schema(PRODUCTION);
    var context = new EditContext(numbers::incrementAndGet, Instant.EPOCH, 1);
    KeptMerge kept =
        KeptMerge.of(
            SchemaEditor.apply(schema, sql, context).change(),
            numbers::incrementAndGet,
            Environment.DEFAULT,
            1);
    SchemaChange revert = kept.revert(Map.of(), false);
    assertThat(change(PRODUCTION, SwitchPlan.revertible(schema.version(), kept.change(), revert)))
        .isEmpty();
    return revert;
  }

  void alterProduction(SchemaChange change) {
    assertThat(change(PRODUCTION, change, null)).isEmpty();
  }

  /** Returns the delete of a row as a statement finds it now. */
  RowChange deleteLater(DatabaseId id, String text) {
    RowChange row = row(table(id), text);
    return new RowChange(row.table(), row.key(), row.after(), null, RowChange.FOUND);
  }

  void commit(DatabaseId id, List<RowChange> changes) {
    branches.step(batch -> branches.role.commit(batch, id, changes, 0));
  }

  boolean stopsSwitch(DatabaseId id, RowChange change) {
    return branches.get(
        () -> branches.role.database(id).stopsSwitch(List.of(change), branches.store()));
  }

  void deleteTogether(DatabaseId id, List<String> rows) {
    Table table = table(id);
    commit(
        id,
        rows.stream()
            .map(text -> row(table, text))
            .map(row -> new RowChange(row.table(), row.key(), row.after(), null))
            .toList());
  }

  /** Rebases a branch, and does something when all is ready for the swap. */
  void rebaseAround(DatabaseId id, Runnable meanwhile) {
    beforeSwap = meanwhile;
    rebase(id);
  }

  boolean conflicts(DatabaseId id) {
    return !tryDiff(id).conflicts().isEmpty();
  }

  private MergeResult diff(DatabaseId id) {
    MergeResult merged = tryDiff(id);
    assertThat(merged.conflicts()).isEmpty();
    return merged;
  }

  private MergeResult tryDiff(DatabaseId id) {
    SwitchPlan.Anchor anchor = anchors.get(id);
    int version = (int) anchor.productionVersion();
    return ThreeWayMerge.merge(
        net(history.subList(0, version)).applyTo(Schema.EMPTY),
        net(history.subList(version, history.size())),
        anchor.edits());
  }

  private static SchemaChange net(List<SchemaChange> changes) {
    return SchemaChange.net(
        Reversal.cancelPairs(changes.stream().map(StoredChanges::visible).toList()));
  }

  private List<Misfit> change(DatabaseId id, SchemaChange change, SwitchPlan.Anchor anchor) {
    return change(
        id,
        new SwitchPlan(
            schema(id).version(),
            change,
            anchor,
            null,
            null,
            defersBuilds && anchor != null,
            true,
            null,
            keepsRows,
            null,
            null,
            null,
            null));
  }

  private List<Misfit> change(DatabaseId id, SwitchPlan plan) {
    LoneShard shard = shardOf(id);
    shard.step(batch -> shard.role.beginSwitch(batch, id, plan, 0));
    if (beforeSwap != null) {
      shard.awaitBuilt(id, plan);
      beforeSwap.run();
      beforeSwap = null;
    }
    List<Misfit> misfits = shard.finishSwitch(id, plan);
    if (!misfits.isEmpty()) {
      return misfits;
    }
    if (plan.anchor() == null) {
      history.add(plan.change());
    } else {
      anchors.put(id, plan.anchor());
    }
    return misfits;
  }

  /** Writes rows of table t, each given as its values with commas between. */
  void put(DatabaseId id, String... rows) {
    for (String row : rows) {
      write(id, row, true);
    }
  }

  void delete(DatabaseId id, String row) {
    write(id, row, false);
  }

  private void write(DatabaseId id, String text, boolean present) {
    Table table = schema(id).table("t");
    RowChange row = row(table, text);
    LoneShard shard = shardOf(id);
    shard.step(batch -> {
      Bytes before = shard.role.database(id).table(table.id(), shard.store()).get(row.key());
      shard.role.commit(
          batch,
          id,
          List.of(new RowChange(table.id(), row.key(), before, present ? row.after() : null)),
          scheduler.epochMillis());
    });
  }

  /** Changes the mirror behind the feed's back. */
  void plant(String text, boolean present) {
    Table table = schema(PRODUCTION).table("t");
    RowChange row = row(table, text);
    branches.step(batch -> {
      TreeId rows =
          new MirrorData(branches.store()).tables().current().placement(table.id()).rows();
      batch.write(rows, row.key(), batch.get(rows, row.key()), present ? row.after() : null);
    });
  }

  private static RowChange row(Table table, String text) {
    List<Object> values = new ArrayList<>();
    for (String value : text.split(",")) {
      values.add(
          value.equals("null")
              ? null
              : TextFormat.parse(
                  table.columns().get(values.size()).type(), value, java.time.ZoneOffset.UTC));
    }
    RowCodec codec = new RowCodec(table.layout());
    Bytes row = codec.encode(values);
    return new RowChange(table.id(), codec.key(row), null, row);
  }

  List<String> rows(DatabaseId id) {
    return read(id, (reader, _) -> reader.scan(KeyRange.ALL, false));
  }

  List<String> rowsByIndex(DatabaseId id, String index) {
    return read(
        id,
        (reader, table) ->
            reader.scanIndex(table.findIndex(index).orElseThrow().id(), KeyRange.ALL, false));
  }

  private List<String> read(DatabaseId id, BiFunction<TableReader, Table, RowCursor> scan) {
    Table table = schema(id).table("t");
    LoneShard shard = shardOf(id);
    return shard.get(() -> {
      List<String> rows = new ArrayList<>();
      try (RowCursor cursor =
          scan.apply(shard.role.database(id).table(table.id(), shard.store()), table)) {
        while (cursor.next()) {
          rows.add(
              new RowCodec(table.layout())
                  .decode(cursor.value()).stream()
                      .map(String::valueOf)
                      .collect(Collectors.joining(",")));
        }
      }
      return rows;
    });
  }

  @Override
  public void close() {
    branches.close();
    production.close();
    network.close();
    storage.close();
  }
}
