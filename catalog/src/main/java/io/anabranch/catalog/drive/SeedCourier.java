package io.anabranch.catalog.drive;

import io.anabranch.api.Diff;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.history.Seeds;
import io.anabranch.catalog.history.ToolRows;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.Seed;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a merge and its revert their seed rows, which travel in the same cargo as the history. */
public final class SeedCourier {
  private final Leader leader;

  /** The rows of earlier attempts, so that each does not use up more serial values. */
  private @Nullable Seeds drawn;

  private long drawnAtVersion;

  SeedCourier(Leader leader) {
    this.leader = leader;
  }

  /** Returns a branch's seed rows as a merge would insert them now, or else as it has them. */
  public static List<Diff.Change> statements(CatalogState state, Branch branch, Set<String> named) {
    if (branch.definition().seeds().isEmpty()) {
      return List.of();
    }
    BranchSeeds seeds = BranchSeeds.of(state, branch);
    Set<String> histories = HistoryCourier.tablesOf(state, branch, named);
    return state
        .diffIfAny(branch)
        .filter(diff -> diff.isClean() && seeds.conflicts(diff).isEmpty())
        .map(diff -> seeds.carried(diff, histories))
        .orElseGet(() -> seeds.outside(histories))
        .statements();
  }

  public static List<Diff.Conflict> conflicts(CatalogState state, Branch branch) {
    return branch.definition().seeds().isEmpty()
        ? List.of()
        : state
            .diffIfAny(branch)
            .filter(MergeResult::isClean)
            .map(BranchSeeds.of(state, branch)::conflicts)
            .orElse(List.of());
  }

  /** Throws {@link Stopped} if a merge or a rebase would lose seed rows. */
  static void requireMergeable(CatalogState state, Branch branch) {
    List<Diff.Conflict> conflicts = conflicts(state, branch);
    if (!conflicts.isEmpty()) {
      throw new Stopped(
          new Failure(
              Problem.Kind.REFUSED,
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "branch %s has seed rows, and %s; run it on a new branch"
                  .formatted(branch.name(), conflicts.getFirst().reason()),
              null,
              null,
              conflicts,
              List.of()));
    }
  }

  /** Throws {@link Stopped} unless a merge would insert just what its review shows. */
  public static void requireReviewed(CatalogState state, Branch branch, Review review) {
    requireMergeable(state, branch);
    if (!statements(state, branch, review.historyTables()).equals(review.script().seeds())) {
      throw new Stopped(
          Failure.refused(
              "production has changed a table in which branch %1$s has seed rows, and with it their statements; run: anabranch merge request %1$s"
                  .formatted(branch.name())));
    }
  }

  /** Returns what the switch of a merge is told of its seed rows, if its cargo has any. */
  static Switch.@Nullable Seeding parents(
      Leader leader, CatalogState state, Merge merge, MergeResult diff) {
    if (merge.review().script().seeds().isEmpty()) {
      return null;
    }
    Branch branch = state.branch(merge.branch());
    return BranchSeeds.of(state, branch)
        .forMerge(
            diff,
            HistoryCourier.tablesOf(state, branch, merge.review().historyTables()),
            leader.production().count());
  }

  /** Adds the rows for one attempt of a merge, and notes them in the merge. */
  void forMerge(CatalogState state, long mergeId, SchemaChange change, List<Cargo> cargo) {
    Merge merge = state.merge(mergeId);
    if (merge.review().script().seeds().isEmpty()) {
      return;
    }
    Schema present = state.production().current();
    if (drawn == null || drawnAtVersion != present.version()) {
      drawn = draw(state, merge, change.applyTo(present));
      drawnAtVersion = present.version();
    }
    List<Seed> sown = drawn.all();
    List<List<RowChange>> rows = drawn.byShard(cargo.size());
    for (int shard = 0; shard < cargo.size(); shard++) {
      for (RowChange row : rows.get(shard)) {
        cargo.get(shard).insert(row.table(), Objects.requireNonNull(row.after()));
      }
    }
    leader
        .term()
        .update(draft -> {
          Merge now = draft.state().merge(mergeId);
          if (!now.migrations().sownSeeds().equals(sown)) {
            draft.put(now.with(now.migrations().withSown(sown)));
          }
        });
  }

  private Seeds draw(CatalogState state, Merge merge, Schema after) {
    Branch branch = state.branch(merge.branch());
    requireReviewed(state, branch, merge.review());
    Seeds seeds =
        BranchSeeds.of(state, branch)
            .carried(
                state.diff(branch),
                HistoryCourier.tablesOf(state, branch, merge.review().historyTables()));
    var counters = new ProductionCounters(leader, after);
    return ProductionCounters.drawing(() -> {
      seeds.highestKept().forEach(counters::skip);
      return seeds.redrawn(counters::draw);
    });
  }

  /** Has the next attempt draw anew, since a row of production's may have one of the values. */
  void forgetDrawn() {
    drawn = null;
  }

  /** Adds the rows for one attempt of a revert, or throws {@link Stopped}. */
  void forRevert(
      CatalogState state, Task.RevertMerge revert, SchemaChange change, List<Cargo> cargo) {
    Merge merge = state.merge(revert.mergeId());
    if (merge.migrations().sownSeeds().isEmpty()) {
      return;
    }
    Seeds sown = asTheyAreNow(state, merge);
    Set<String> dropped =
        change.tables().stream()
            .flatMap(table ->
                table instanceof TableChange.Dropped(Table gone)
                    ? Stream.of(gone.name())
                    : Stream.empty())
            .filter(sown.rowsByTable()::containsKey)
            .collect(Collectors.toSet());
    ToolRows production =
        HistoryCourier.requireVersion(
            HistoryCourier.read(
                leader.production(),
                DatabaseId.PRODUCTION,
                revert.discardsNewData() ? Set.of() : dropped),
            state.production().current().version());
    sown.strangerIn(production)
        .ifPresent(reason -> {
          throw new Stopped(
              Failure.refused(
                  "the revert is blocked, since "
                      + reason
                      + ". To lose that, use --discard-new-data"));
        });
    sown.takeBack(cargo, change, production);
  }

  /** Later merges may have altered the tables that this one only inserted into. */
  private static Seeds asTheyAreNow(CatalogState state, Merge merge) {
    long version = merge.migrations().sownAt();
    try {
      if (version >= state.production().oldest().version()) {
        return new Seeds(merge.migrations().sownSeeds(), state.production().at(version))
            .across(state.production().since(version));
      }
    } catch (SqlException _) {
      // The refusal below says it.
    }
    throw new Stopped(
        Failure.refused(
            "the merge of %s cannot be reverted, because its seed rows cannot be followed through later changes of their tables; revert those first"
                .formatted(merge.branchName())));
  }
}
