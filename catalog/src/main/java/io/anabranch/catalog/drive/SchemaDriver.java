package io.anabranch.catalog.drive;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.history.BranchHistory;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.history.Pinnings;
import io.anabranch.catalog.history.ToolRows;
import io.anabranch.catalog.history.ToolTable;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.RandomFills;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Pinning;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.OwnWriteRequests.TableWrites;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.query.bind.ViewDefinitions;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans and runs the switches that fail on a misfit: DDL, rebase, reset, and a merged branch's
 * adoption.
 */
final class SchemaDriver implements SwitchDriver.Owner {

  /** A dead gateway holds other changes of its tables up for this long. */
  private static final Duration RIDER_PATIENCE = Duration.ofSeconds(10);

  private static final Duration RECHECK = Duration.ofMinutes(1);

  /** How often a rebase starts anew because the branch has written to its history meanwhile. */
  private static final int MOST_REPLANS = 10;

  private final Leader leader;
  private final CatalogTerm term;
  private final SwitchDriver driver;
  private final Task task;
  private final DatabaseId database;
  private final HistoryCourier courier;

  private Runnable planner = () -> {};
  private int replans;

  SchemaDriver(Leader leader, CutGuard cuts, Task task) {
    this.leader = leader;
    this.term = leader.term();
    this.driver = new SwitchDriver(leader, cuts, task);
    this.task = task;
    this.database = task.database();
    this.courier = new HistoryCourier(leader);
  }

  void ddl(Task.RunDdl ddl) {
    run(() -> {
      awaitOpenAttempt(database);
      Edited result = edit(ddl);
      if (result.change().isEmpty() && ddl.seeds() == null) {
        term.update(draft ->
            draft.end(task.done(draft.state().schema(database).version(), result.notices())));
      } else if (database.equals(DatabaseId.PRODUCTION)) {
        SchemaLimit.requireRoomInHistory(term.state());
        leader.branchRoom().requireForProduction(term.state(), result.change());
        if (ddl.loads()) {
          MergePlanner.requireDisk(leader, result.change());
        } else {
          ImportGuard.requireFree(term.state().production().current(), result.change());
        }
        planOnProduction(result);
      } else {
        CatalogState state = term.state();
        Branch.Definition now = state.branch(database).definition();
        SchemaChange edits = RandomFills.withDistinctKeys(now.edits().then(result.change()));
        refuseNewCounters(edits);
        SchemaLimit.requireSmallFills(edits);
        SchemaLimit.requireBoundedConversions(now.edits(), edits);
        var anchor = new SwitchPlan.Anchor(now.baseVersion(), edits);
        leader.branchRoom().require(term.state(), now, anchor);
        plan(
            SwitchPlan.edit(now.version(), result.change(), anchor),
            result.notices(),
            BranchSeeds.of(state, state.branch(database))
                .forEdit(result.change(), edits, ddl, shardCount()));
      }
    });
  }

  void rebase() {
    run(() -> planRebase(term.state(), Set.of()));
  }

  void follow() {
    run(() -> {
      Map<String, Long> ownRows =
          Summary.rowsByTable(leader.branches().askAll(new Summarize(database)));
      CatalogState state = term.state();
      var bystander = new Bystander(state, state.branch(database));
      if (!bystander.rewritten().isEmpty() && bystander.mayBeRebased(ownRows)) {
        planRebase(state, bystander.losingValues());
      } else {
        term.update(draft -> draft.end(task.done()));
      }
    });
  }

  /** Plans nothing if production or the branch's merge has moved on from the state. */
  private void planRebase(CatalogState state, Set<TableId> unwritten) {
    Branch branch = state.branch(database);
    long version = state.production().current().version();
    BranchHistory own = courier.beforeRebase(state, branch);
    courier.requireMergeable(state, branch, own.edits());
    boolean moves = branch.definition().baseVersion() != version;
    MergeResult diff = moves ? state.diff(branch) : null;
    if (diff != null && !diff.isClean()) {
      throw new Stopped(Refusals.conflict(branch.name(), diff));
    }
    var anchor =
        new SwitchPlan.Anchor(
            version, diff == null ? branch.definition().edits() : diff.forProduction());
    SchemaChange change = diff == null ? SchemaChange.NONE : diff.forBranch();
    List<Pinning> pinnings =
        courier.forRebase(
            state,
            branch,
            own,
            courier.ofProduction(state, HistoryCourier.tablesOf(state, branch)),
            change,
            anchor);
    Switch.Seeding seeding = seedingOfRebase(state, branch, change);
    if (!moves
        && !Pinnings.changeAnything(pinnings)
        && (seeding == null || seeding.after().equals(branch.definition().seeds()))) {
      term.update(draft -> draft.end(task.done()));
      return;
    }
    leader.branchRoom().require(state, branch.definition(), anchor);
    var plan = SwitchPlan.rebase(branch.definition().version(), change, anchor, unwritten);
    term.update(draft -> {
      CatalogState now = draft.state();
      if (now.production().current().version() == version
          && now.latestMerge(database)
              .map(Merge::isUnderWay)
              .equals(state.latestMerge(database).map(Merge::isUnderWay))) {
        draft.put(
            task,
            new Switch(draft.nextOrder(), database, plan, List.of())
                .pinning(pinnings)
                .with(seeding));
      }
    });
  }

  /** Merged seed rows give way to production's, once the feed has had a moment to bring those. */
  private Switch.@Nullable Seeding seedingOfRebase(
      CatalogState state, Branch branch, SchemaChange change) {
    BranchSeeds seeds = BranchSeeds.of(state, branch);
    if (seeds.hasMerged()) {
      Feed.catchUp(leader, branch);
    }
    return seeds.forRebase(change, branch.phase() != Branch.Phase.PAUSED, shardCount());
  }

  private int shardCount() {
    return leader.branches().count();
  }

  void reset(@Nullable List<String> tables) {
    run(() -> {
      CatalogState state = term.state();
      Branch branch = state.branch(database);
      Branch.Definition now = branch.definition();
      var anchor = new SwitchPlan.Anchor(now.baseVersion(), now.edits());
      List<Summary> shards = leader.branches().askAll(new Summarize(database));
      Set<String> written = Summary.rowsByTable(shards).keySet();
      Set<String> spared =
          !now.isEdited()
              ? Set.of()
              : Sets.intersection(written, historyOfEdits(state, branch, shards));
      List<String> reset =
          tables != null || spared.isEmpty()
              ? tables
              : state.schema(database).tables().stream()
                  .map(Table::name)
                  .filter(name -> !spared.contains(name))
                  .toList();
      SwitchPlan plan =
          reset == null
              ? SwitchPlan.reset(now.version(), anchor)
              : SwitchPlan.reset(now.version(), anchor, idsOf(reset));
      noteHistory(written.stream().filter(name -> reset == null || reset.contains(name)).toList());
      plan(plan, List.of(), BranchSeeds.of(state, branch).forReset(plan, shardCount()));
    });
  }

  /** DDL that was ahead in the queue may have taken a name away. */
  private Set<TableId> idsOf(List<String> tables) {
    Schema schema = term.state().schema(database);
    Set<TableId> ids = new HashSet<>();
    for (String name : tables) {
      ids.add(
          schema
              .findTable(name)
              .orElseThrow(() ->
                  new SqlException(
                      SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name)))
              .id());
    }
    return ids;
  }

  /** The edits stay, and so does what a tool wrote about them. */
  private static Set<String> historyOfEdits(
      CatalogState state, Branch branch, List<Summary> shards) {
    Set<String> tables = new HashSet<>(HistoryCourier.tablesOf(state, branch));
    shards.stream()
        .flatMap(shard -> shard.writes().stream())
        .map(TableWrites::name)
        .filter(ToolTable::isRefilled)
        .forEach(tables::remove);
    return tables;
  }

  /** Any of the tables may be a history that only a request will name. */
  private void noteHistory(List<String> tables) {
    term.update(draft -> {
      Branch branch = draft.state().branch(database);
      if (!tables.isEmpty() && branch.definition().isEdited()) {
        draft.put(branch.with(branch.definition().withResetHistory(tables)));
      }
    });
  }

  void adopt(Task.Adopt merged) {
    run(() -> {
      CatalogState state = term.state();
      // A merge that began before an upgrade may end with a diff that is now taken for a conflict.
      if (!Set.copyOf(merged.change().applyTo(state.schema(database)).tables())
          .equals(Set.copyOf(state.production().at(merged.productionVersion()).tables()))) {
        throw new Stopped(
            Failure.refused("its edits cannot be brought to production's schema; create it anew"));
      }
      Branch branch = state.branch(database);
      var anchor = new SwitchPlan.Anchor(merged.productionVersion(), SchemaChange.NONE);
      List<Pinning> pinnings =
          merged.history() == null
              ? List.of()
              : courier.forRebase(
                  state,
                  branch,
                  courier.beforeRebase(state, branch),
                  new ToolRows(merged.history()),
                  merged.change(),
                  anchor);
      var plan = new SwitchPlan(branch.definition().version(), merged.change(), anchor);
      Switch.Seeding seeding = seedingOfRebase(state, branch, merged.change());
      term.update(draft ->
          draft.put(
              task,
              new Switch(draft.nextOrder(), database, plan, List.of())
                  .pinning(pinnings)
                  .with(seeding)));
    });
  }

  /**
   * Plans the switch, unless an earlier run did, and drives it if there is anything to change. The
   * planner runs again for as long as it neither plans a switch nor ends the task.
   */
  private void run(Runnable plans) {
    planner = plans;
    while (term.state().tasks().containsKey(task.id())) {
      if (term.state().findSwitch(task).isPresent()) {
        driver.run(this);
        continue;
      }
      tryPlanning(planner);
    }
  }

  private void tryPlanning(Runnable plans) {
    leader.checkCancelled(task);
    try {
      plans.run();
    } catch (SqlException invalid) {
      throw new Stopped(Failure.of(invalid));
    }
  }

  /** A client or a mirror may have seen a swap on the shards that the catalog has yet to record. */
  private void awaitOpenAttempt(DatabaseId of) {
    Optional<Switch> open = term.state().attempting(of);
    if (open.isPresent()) {
      PlanningStarts.exceptDuring(term, task, () -> awaitEnd(of, open));
    }
  }

  private void awaitEnd(DatabaseId of, Optional<Switch> open) {
    while (term.state().attempting(of).equals(open)) {
      term.awaitUntil(
          state -> !state.attempting(of).equals(open) || state.isCancelled(task), RECHECK);
      leader.checkCancelled(task);
    }
  }

  /** Plans nothing if the statements must run again, on the schema that another task leaves. */
  private void planOnProduction(Edited edited) {
    SchemaChange change = edited.change();
    Set<TableId> mustBeEmpty = emptyTables(change, edited.mustBeEmpty());
    boolean planned =
        term.decide(draft -> {
          HeadStarts.makeWay(draft, task, change);
          var queue = new ProductionQueue(draft.state());
          if (draft.state().production().current().version() != edited.fromVersion()
              || !queue.mayPlan(task, change)) {
            return false;
          }
          long id = draft.nextOrder();
          SwitchPlan plan =
              SwitchPlan.direct(
                  edited.fromVersion(), Keeping.stored(draft.state(), change), mustBeEmpty);
          List<SqlNotice> notices = new ArrayList<>(edited.notices());
          Keeping.warnings(draft.state(), "This change", change)
              .forEach(warning -> notices.add(new SqlNotice(SqlState.WARNING, warning)));
          draft.put(task, new Switch(id, database, queue.beside(id, plan), notices));
          return true;
        });
    if (!planned) {
      awaitTables(change);
    }
  }

  /** Waits for the tasks that are working, but not for a merge that may stay as it is for days. */
  private void awaitTables(SchemaChange change) {
    PlanningStarts.forget(term, task);
    CatalogState reached =
        term.awaitUntil(
            state ->
                state.isCancelled(task)
                    || new ProductionQueue(state).mayPlan(task, change)
                    || parkedAhead(state, change).isPresent(),
            RECHECK);
    parkedAhead(reached, change)
        .ifPresent(merge -> {
          throw new Stopped(Refusals.heldBy(merge));
        });
  }

  private Optional<Merge> parkedAhead(CatalogState state, SchemaChange change) {
    var queue = new ProductionQueue(state);
    return queue
        .ahead(task, change)
        .filter(holder -> !holder.cancelled())
        .flatMap(holder -> queue.mergeOf(holder).stream())
        .filter(Merge::isParked)
        .findFirst();
  }

  /**
   * What some statements make of one version of the schema.
   *
   * @param mustBeEmpty on production, the tables in which any row stops the change
   */
  private record Edited(
      long fromVersion,
      SchemaChange change,
      List<SqlNotice> notices,
      Predicate<TableId> mustBeEmpty) {}

  /** The statements may add up to no change, so this does not wait for a swap. */
  private void remember(Set<ColumnId> onceChecked) {
    if (!onceChecked.isEmpty()) {
      term.update(draft -> {
        Branch branch = draft.state().branch(database);
        if (!branch.definition().columnsOnceChecked().equals(onceChecked)) {
          draft.put(branch.with(branch.definition().withOnceChecked(onceChecked)));
        }
      });
    }
  }

  private Edited edit(Task.RunDdl ddl) {
    Failpoints.reach("catalog.ddl.binding");
    List<List<Parsed>> parsed = ddl.statements().stream().map(Parser::parse).toList();
    long seed = leader.scheduler().random().nextLong();
    Schema schema = term.state().schema(database);
    SchemaEditor editor = editorOf(schema, seed);
    if (!database.equals(DatabaseId.PRODUCTION)) {
      Branch.Definition branch = term.state().branch(database).definition();
      editor.editAfter(branch.edits(), branch.columnsOnceChecked());
      if (Boolean.TRUE.equals(ddl.migration())) {
        editor.migrateAfter(branch.edits());
      }
    }
    if (ddl.loads()) {
      editor.load(table ->
          database.equals(DatabaseId.PRODUCTION) && filledTables().noneMatch(table::equals));
    }
    List<SqlNotice> notices = runAll(editor, ddl, parsed);
    SchemaChange change = editor.change();
    leader.schemaLimit().require(schema, change);

    remember(editor.onceChecked());
    return ddl.loads() && database.equals(DatabaseId.PRODUCTION)
        ? new Edited(
            schema.version(),
            RandomFills.withDistinctKeys(change),
            notices,
            editor.takenForEmpty()::contains)
        : new Edited(schema.version(), change, notices, _ -> true);
  }

  private SchemaEditor editorOf(Schema schema, long seed) {
    return new SchemaEditor(
        schema,
        new EditContext(term::reserveNumber, term.now(), seed)
            .onShards(leader.production().count()),
        ViewDefinitions::bind);
  }

  private static List<SqlNotice> runAll(
      SchemaEditor editor, Task.RunDdl ddl, List<List<Parsed>> parsed) {
    var notices = new ArrayList<SqlNotice>();
    for (int i = 0; i < parsed.size(); i++) {
      for (Parsed statement : parsed.get(i)) {
        notices.addAll(
            editor.run(
                asDdl(statement), ddl.timeZoneOf(i), ddl.hasIsoIntervals(i), ddl.placementOf(i)));
      }
    }
    return notices;
  }

  private static Ddl asDdl(Parsed parsed) {
    return Ddl.of(parsed)
        .orElseThrow(() ->
            new SqlException(SqlState.PROTOCOL_VIOLATION, "a schema change may hold only DDL"));
  }

  /** A branch computes each row from production's alone, so it cannot number them. */
  private static void refuseNewCounters(SchemaChange edits) {
    for (TableChange table : edits.tables()) {
      if (table instanceof TableChange.Altered altered
          && altered.after().columns().stream()
              .anyMatch(column ->
                  column.identity() != null
                      && altered.before().findColumn(column.id()).isEmpty())) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "adding a serial or identity column to a table of production is not supported on a branch",
            null,
            "While the table is empty, add it on production directly.");
      }
    }
  }

  /**
   * Returns the tables that the change needs empty. The shards see to that until they swap, and
   * this look only saves building a shadow in vain.
   */
  private Set<TableId> emptyTables(SchemaChange change, Predicate<TableId> wanted) {
    Map<TableId, String> existing = new HashMap<>();
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Altered altered -> existing.put(table.id(), altered.before().name());
        case TableChange.Dropped dropped -> existing.put(table.id(), dropped.before().name());
        case TableChange.Created _ -> {}
      }
    }
    existing.keySet().removeIf(wanted.negate());
    if (!existing.isEmpty()) {
      filledTables()
          .map(existing::get)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(name -> {
            throw new Stopped(Refusals.notEmpty(name));
          });
    }
    return Set.copyOf(existing.keySet());
  }

  private Stream<TableId> filledTables() {
    return leader.production().askAll(new SwitchRequests.Measure(database)).stream()
        .flatMap(sizes -> sizes.tables().stream())
        .filter(size -> size.rows() > 0)
        .map(SwitchRequests.TableSize::table);
  }

  private void plan(SwitchPlan plan, List<SqlNotice> notices, Switch.@Nullable Seeding seeding) {
    term.update(draft ->
        draft.put(task, new Switch(draft.nextOrder(), database, plan, notices).with(seeding)));
  }

  @Override
  public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
    SwitchDriver.Built built = build.get();
    if (built.misfitCount() > 0) {
      Failure failure =
          database.equals(DatabaseId.PRODUCTION)
                  && !(task.command() instanceof Task.RunDdl ddl && ddl.loads())
              ? Refusals.notEmpty(firstMisfit(built).table())
              : Refusals.rowsDoNotFit(
                  task.databaseName(),
                  term.state().schema(database),
                  term.state().switchOf(task).plan().change(),
                  built);
      if (mayBeOvertaken(failure)) {
        awaitOpenAttempt(DatabaseId.PRODUCTION);
      }
      throw new Stopped(failure);
    }
    if (database.equals(DatabaseId.PRODUCTION)) {
      CounterRoom.requireAtSwap(leader, term.state().switchOf(task).plan().change());
    }
    if (task.command() instanceof Task.RunDdl ddl && Boolean.TRUE.equals(ddl.rides())) {
      awaitRider();
    }
    return true;
  }

  /**
   * Production does not wait for a rebase. If it rewrites a table that the rebase is to bring in, a
   * shard may no longer have the rows that the plan is for, and cannot compute the new schema.
   */
  private boolean mayBeOvertaken(Failure failure) {
    return failure.state() == SqlState.STATEMENT_TOO_COMPLEX
        && (task.command() instanceof Task.Rebase || task.command() instanceof Task.Adopt);
  }

  /** If no new plan comes of it, the cancelled switch stays, and this is called again. */
  @Override
  public void cancelled(CatalogTerm catalog, Task owner, Failure failure) {
    CatalogState state = term.state();
    Switch change = state.switchOf(owner);
    SwitchPlan.Anchor anchor = change.plan().anchor();
    if (mayBeOvertaken(failure)
        && anchor != null
        && anchor.productionVersion() != state.production().current().version()) {
      tryPlanning(() -> planRebase(state, Set.of()));
    } else if (change.pinnings() != null
        && failure.state() == SqlState.SERIALIZATION_FAILURE
        && replans++ < MOST_REPLANS) {
      tryPlanning(planner);
    } else {
      term.update(draft -> draft.fail(owner, failure));
    }
  }

  private static Misfit firstMisfit(SwitchDriver.Built built) {
    return built.misfits().stream()
        .flatMap(listing -> listing.first().stream())
        .findFirst()
        .orElseThrow();
  }

  /**
   * Asks the gateway to prepare its transaction's rows, only now so that a long build locks none.
   */
  private void awaitRider() {
    if (term.state().switchOf(task).rider() == null) {
      term.update(
          draft -> draft.put(task, draft.state().switchOf(task).with(Switch.Rider.AWAITED)));
    }
    Predicate<CatalogState> prepared =
        state -> state.switchOf(task).rider() == Switch.Rider.PREPARED;
    CatalogState reached =
        term.awaitUntil(prepared.or(state -> state.isCancelled(task)), RIDER_PATIENCE);
    leader.checkCancelled(task);
    if (!prepared.test(reached)) {
      throw new Stopped(SwitchDriver.RIDER_LOST);
    }
  }

  @Override
  public void swapped(Draft draft, Switch change, SwitchReport report) {
    SwitchPlan.Anchor anchor = change.plan().anchor();
    long fromVersion =
        anchor == null
            ? draft.state().production().current().version()
            : change.plan().fromVersion();
    boolean isRebase =
        anchor != null
            && anchor.productionVersion()
                != draft.state().branch(database).definition().baseVersion();
    if (change.seeding() != null) {
      Branch branch = draft.state().branch(database);
      draft.put(branch.with(branch.definition().withSeeds(change.seeding().after())));
    }
    if (anchor == null) {
      Keeping.swapped(draft, change.plan().change());
    } else if (task.command() instanceof Task.RunDdl) {
      recordEdit(draft, anchor);
    } else {
      Branch branch = draft.state().branch(database);
      if (task.command() instanceof Task.Follow) {
        branch = noteFollowed(draft, branch);
      }

      draft.put(branch.with(branch.definition().rebased(anchor)));
    }
    draft
        .state()
        .latestMerge(database)
        .filter(merge -> merge.adoptionId().equals(task.id()))
        .ifPresent(merge -> draft.put(merge.adoptedAt(draft.now())));
    if (task.command() instanceof Task.RunDdl ddl) {
      draft.audit(
          task.user(),
          ddl.loads() && anchor == null ? "merge.load" : "ddl",
          task.databaseName(),
          describe(ddl));
    }
    draft.end(task.done(fromVersion + 1, change.notices()));
    if (isRebase) {
      draft.followMissedRewrites(database);
    }
  }

  /** The audit log has the values of seed rows once they are merged. */
  private static String describe(Task.RunDdl ddl) {
    Multiset<String> rows = LinkedHashMultiset.create();
    if (ddl.seeds() != null) {
      ddl.seeds().inserts().forEach(insert -> rows.add(insert.table(), insert.rows().size()));
    }
    return Stream.concat(
            ddl.statements().stream(),
            rows.entrySet().stream()
                .map(table ->
                    "-- seed rows of %s: %d".formatted(table.getElement(), table.getCount())))
        .collect(Collectors.joining(";\n"));
  }

  private Branch noteFollowed(Draft draft, Branch branch) {
    List<String> tables =
        new Bystander(draft.state(), branch).rewritten().stream().map(Table::name).toList();
    draft.audit(
        task.user(),
        "branch.rebase",
        branch.name(),
        "production rewrote " + String.join(", ", tables));
    return branch.with(new Branch.Rebased(draft.now(), tables));
  }

  private void recordEdit(Draft draft, SwitchPlan.Anchor anchor) {
    Branch branch = draft.state().branch(database);

    draft.put(branch.with(branch.definition().edited(anchor.edits(), task.user())));
    var voided =
        Failure.refused(
            "the branch was edited after this merge was requested, which voids any approval; request it again");
    draft
        .state()
        .latestMerge(database)
        .filter(Merge::isOpen)
        .ifPresent(merge -> draft.put(merge.stopped(voided, draft.now())));
  }
}
