package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.history.BranchHistory;
import io.anabranch.catalog.history.HistoryCargo;
import io.anabranch.catalog.history.HistoryMerge;
import io.anabranch.catalog.history.Pinnings;
import io.anabranch.catalog.history.SharedEdits;
import io.anabranch.catalog.history.ToolRows;
import io.anabranch.catalog.history.ToolTable;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.Masks;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.HistoryRequests.Pinning;
import io.anabranch.protocol.HistoryRequests.ReadHistory;
import io.anabranch.protocol.SwitchPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads migration tools' tables from the shards, and gives each switch its part of them. */
public final class HistoryCourier {
  /** A shard commits them in one step. */
  private static final int MOST_STATEMENTS = 10_000;

  private static final int NAMED_CONFLICTS = 20;

  private final Leader leader;

  public HistoryCourier(Leader leader) {
    this.leader = leader;
  }

  public static boolean isInUse() {
    return VersionGate.allows(7);
  }

  /** Returns the tools' tables of a branch, with those that its open request names. */
  public static Set<String> tablesOf(CatalogState state, Branch branch) {
    return tablesOf(
        state,
        branch,
        state
            .latestMerge(branch.id())
            .filter(Merge::isOpen)
            .map(Merge::review)
            .orElse(Review.NONE)
            .historyTables());
  }

  public static Set<String> tablesOf(CatalogState state, Branch branch, Set<String> named) {
    Set<String> tables =
        ToolTable.namesIn(state.schema(branch.id()), Sets.union(named, state.namedHistories()));
    tables.removeIf(table -> isMasked(state, branch, table));
    return tables;
  }

  /** A history is compared with production's real rows, by its name, and is written over them. */
  public static boolean isMasked(CatalogState state, Branch branch, String name) {
    Masks masks = state.masks();
    if (!masks.areInUse()) {
      return false;
    }
    TableId id = state.schema(branch.id()).table(name).id();
    return state.production().current().tables().stream()
        .filter(table -> table.id().equals(id) || table.name().equals(name))
        .anyMatch(table -> !masks.hiddenIn(table).isEmpty());
  }

  static ToolRows read(Shards shards, DatabaseId database, Set<String> tables) {
    return tables.isEmpty() || !isInUse()
        ? ToolRows.NONE
        : new ToolRows(shards.askAll(new ReadHistory(database, Set.copyOf(tables))));
  }

  /** Reads what a branch has done to these tables, and its merges have not given production. */
  public static BranchHistory ofBranch(
      Shards shards, CatalogState state, Branch branch, Set<String> tables) {
    return new BranchHistory(read(shards, branch.id(), tables), unadopted(state, branch));
  }

  private static List<HistoryScript.Edit> unadopted(CatalogState state, Branch branch) {
    return state.mergesOf(branch.id()).stream()
        .filter(
            merge -> merge.state() == State.MERGED || state.tasks().containsKey(merge.adoptionId()))
        .filter(merge -> isAfterBase(merge, branch) && !merge.changes().isEmpty())
        .flatMap(merge -> merge.review().script().edits().stream())
        .toList();
  }

  private static boolean isAfterBase(Merge merge, Branch branch) {
    Long onto = merge.migrations().onto();
    return onto != null && onto >= branch.definition().baseVersion();
  }

  /** Returns the script for a review, or throws {@link Stopped} if no merge can carry it. */
  public static HistoryScript scriptOf(BranchHistory history) {
    history
        .tooLarge()
        .ifPresent(table -> {
          throw new Stopped(
              Failure.refused("table " + table + " is too large for a history of migrations"));
        });
    if (history.script().statements().size() > MOST_STATEMENTS) {
      throw new Stopped(
          Failure.refused(
              "a merge carries at most %d rows of migration tools' tables; merge the migrations in several steps"
                  .formatted(MOST_STATEMENTS)));
    }
    return history.script();
  }

  /** Reads production's tables of tools, as one of its schemas has them or another. */
  ToolRows ofProduction(CatalogState state, Schema schema, Set<String> named) {
    return read(
        leader.production(),
        DatabaseId.PRODUCTION,
        ToolTable.namesIn(schema, Sets.union(named, state.namedHistories())));
  }

  /** Reads them at production's present version, or has the task tried again. */
  ToolRows ofProduction(CatalogState state, Set<String> named) {
    return requireVersion(
        ofProduction(state, state.production().current(), named),
        state.production().current().version());
  }

  static ToolRows requireVersion(ToolRows rows, long version) {
    if (!rows.isOfVersion(version)) {
      throw new CallException.NotDelivered("a change of schema is under way");
    }
    return rows;
  }

  /** Reads the rows that these edits meet, also where the change renames their table. */
  private static ToolRows under(
      Shards production, List<HistoryScript.Edit> edits, SchemaChange change) {
    Set<String> tables =
        edits.stream()
            .map(HistoryScript.Edit::table)
            .collect(Collectors.toCollection(HashSet::new));
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered altered && tables.contains(altered.after().name())) {
        tables.add(altered.before().name());
      }
    }
    if (tables.stream().anyMatch(MigrationTables::isRefilled)) {
      tables.add(MigrationTables.CONTENT_TYPES);
    }
    return read(production, DatabaseId.PRODUCTION, tables);
  }

  /** Returns where production's history, as it is now, contradicts a branch's edits of it. */
  public static List<Diff.Conflict> conflicts(
      Shards production, CatalogState state, Branch branch, List<HistoryScript.Edit> edits) {
    if (edits.isEmpty()) {
      return List.of();
    }
    Schema present = state.production().current();
    Optional<MergeResult> diff = state.diffIfAny(branch).filter(MergeResult::isClean);
    // Beside a conflict of schemas, nothing tells which tables the merge would make.
    List<HistoryScript.Edit> judged =
        edits.stream()
            .filter(edit -> diff.isPresent() || present.findTable(edit.table()).isPresent())
            .toList();
    SchemaChange made = diff.map(MergeResult::forProduction).orElse(SchemaChange.NONE);
    List<Merge> missed =
        state.merges().values().stream()
            .filter(merge ->
                merge.state() == State.MERGED
                    && !merge.branch().equals(branch.id())
                    && isAfterBase(merge, branch))
            .toList();
    List<Diff.Conflict> found =
        HistoryMerge.of(judged, under(production, judged, made), present, made)
            .conflicts(
                missed.stream()
                    .flatMap(merge -> merge.migrations().appliedEdits().stream())
                    .toList());
    if (!found.isEmpty() || missed.isEmpty() || diff.isEmpty() || !listsAny(edits)) {
      return found;
    }
    Branch.Definition own = branch.definition();
    return SharedEdits.find(
            state.production().at(own.baseVersion()),
            own.edits(),
            present,
            diff.orElseThrow(),
            tablesOf(state, branch))
        .stream()
        .toList();
  }

  private static boolean listsAny(List<HistoryScript.Edit> edits) {
    return edits.stream().anyMatch(edit -> !ToolTable.isRefilled(edit.table()));
  }

  /** Returns whether production lists just what a script would, as after a recording by 0.5.0. */
  public static boolean isInProduction(
      Shards production, CatalogState state, HistoryScript script) {
    List<HistoryScript.Edit> listings =
        script.edits().stream().filter(edit -> !ToolTable.isRefilled(edit.table())).toList();
    return HistoryMerge.isMade(
        listings, under(production, listings, SchemaChange.NONE), state.production().current());
  }

  /** Throws {@link Stopped} if a merge or a rebase would list a migration without its effects. */
  public void requireMergeable(CatalogState state, Branch branch, List<HistoryScript.Edit> edits) {
    requireNone(branch, conflicts(leader.production(), state, branch, edits));
    SeedCourier.requireMergeable(state, branch);
    // The diff may leave out one step of a rewrite, and keep the rest.
    if (listsAny(edits)) {
      state
          .diffIfAny(branch)
          .filter(MergeResult::isClean)
          .ifPresent(diff -> Rewrites.requireNoneLeftOut(state, branch, diff));
    }
  }

  private static void requireNone(Branch branch, List<Diff.Conflict> conflicts) {
    if (!conflicts.isEmpty()) {
      throw new Stopped(
          new Failure(
              Problem.Kind.REFUSED,
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "branch %s conflicts with production's history of migrations, since %s; run it on a new branch"
                  .formatted(branch.name(), conflicts.getFirst().reason()),
              null,
              null,
              conflicts.stream().limit(NAMED_CONFLICTS).toList(),
              List.of()));
    }
  }

  /** Adds the rows for one attempt of a merge, and notes in the merge what they come to. */
  void forMerge(CatalogState state, long mergeId, SchemaChange change, List<Cargo> cargo) {
    Merge merge = state.merge(mergeId);
    List<HistoryScript.Edit> edits = merge.review().script().edits();
    if (edits.isEmpty()) {
      return;
    }
    requireMergeable(state, state.branch(merge.branch()), edits);
    Schema present = state.production().current();
    ToolRows production =
        requireVersion(under(leader.production(), edits, change), present.version());
    HistoryMerge merged = HistoryMerge.of(edits, production, present, change);
    requireNone(state.branch(merge.branch()), merged.conflicts());
    add(cargo, merged, production, change.applyTo(present));
    leader
        .term()
        .update(draft -> {
          Merge now = draft.state().merge(mergeId);
          if (!now.migrations().appliedEdits().equals(merged.applied())) {
            draft.put(now.with(now.migrations().withApplied(merged.applied())));
          }
        });
  }

  /** Adds the rows for one attempt of a revert, or throws {@link Stopped}. */
  void forRevert(
      CatalogState state, Task.RevertMerge revert, SchemaChange change, List<Cargo> cargo) {
    Merge merge = state.merge(revert.mergeId());
    List<HistoryScript.Edit> applied = merge.migrations().appliedEdits();
    if (applied.isEmpty()) {
      return;
    }
    Schema present = state.production().current();
    ToolRows production =
        requireVersion(under(leader.production(), applied, SchemaChange.NONE), present.version());
    HistoryMerge undone = HistoryMerge.reverting(applied, production, present);
    undone.conflicts().stream()
        .findFirst()
        .ifPresent(conflict -> {
          throw new Stopped(
              Failure.refused(
                  "the merge of %s cannot be reverted, because production's %s has gone on from it, to %s; revert the later merge first"
                      .formatted(
                          merge.branchName(),
                          conflict.object(),
                          conflict.production().isEmpty() ? "no row" : conflict.production())));
        });
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Dropped(Table dropped)
          && undone.leavesRowsIn(dropped.name())
          && (!revert.discardsNewData()
              || (!ToolTable.isRefilled(dropped.name()) && state.isHistoryCarriedAfter(merge)))) {
        throw new Stopped(
            Failure.refused(
                "the revert is blocked, since the merge added table %s, and it holds rows that came later. To lose them, use --discard-new-data"
                    .formatted(dropped.name())));
      }
    }
    add(cargo, undone, production, change.applyTo(present));
  }

  private void add(List<Cargo> cargo, HistoryMerge merged, ToolRows production, Schema after) {
    var counters = new ProductionCounters(leader, after);
    ProductionCounters.drawing(() -> {
      HistoryCargo.add(merged, production, after, counters::drawAboveAll, now(), cargo);
      return cargo;
    });
  }

  /** Reads a branch's history for a switch that moves its base. */
  BranchHistory beforeRebase(CatalogState state, Branch branch) {
    BranchHistory own = ofBranch(leader.branches(), state, branch, tablesOf(state, branch));
    if (!own.isOfVersion(branch.definition().version())) {
      throw new CallException.NotDelivered("a change of schema is under way");
    }
    return own;
  }

  /** Returns what each shard of a branch pins at a new base, or throws {@link Stopped}. */
  List<Pinning> forRebase(
      CatalogState state,
      Branch branch,
      BranchHistory own,
      ToolRows production,
      SchemaChange change,
      SwitchPlan.Anchor anchor) {
    HistoryMerge merged =
        HistoryMerge.of(
            own.edits(),
            production,
            state.production().at(anchor.productionVersion()),
            anchor.edits());
    requireNone(branch, merged.conflicts());
    return Pinnings.of(production, own, merged, state.schema(branch.id()), change, now());
  }

  /** Returns what each shard of a new branch pins, given production's rows at its start. */
  List<Pinning> forStart(ToolRows production, Schema schema) {
    return Pinnings.first(production, schema, now());
  }

  /** Reads production's rows as a new branch of the past shows them. */
  ToolRows ofPast(CatalogState state, DatabaseId branch, Schema schema) {
    return read(leader.branches(), branch, ToolTable.namesIn(schema, state.namedHistories()));
  }

  private Environment now() {
    return Environment.at(leader.term().now().toEpochMilli(), Environment.DEFAULT.timeZone());
  }
}
