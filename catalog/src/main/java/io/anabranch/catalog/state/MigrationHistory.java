package io.anabranch.catalog.state;

import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Recordings;
import io.anabranch.api.Recordings.Mark;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps track of whether a branch's list of migrations can be copied to production. Its rows alone
 * do not say whether they were copied before, nor which merge each went with.
 */
public final class MigrationHistory {
  private MigrationHistory() {}

  public static Recordings of(CatalogState state, Branch branch) {
    List<Merge> own = mergesOf(state, branch.id());
    return new Recordings(
        marksIn(own),
        state.merges().values().stream()
            .filter(merge -> !merge.branch().equals(branch.id()))
            .filter(merge -> merge.isOpen() || ended(merge).isAfter(branch.created().time()))
            .flatMap(merge -> marksIn(List.of(merge)).stream())
            .map(Mark::row)
            .collect(Collectors.toSet()),
        state.merges().sequencedValues().reversed().stream()
            .filter(
                merge -> merge.state() == State.REVERTED && mayHaveShared(merge, branch.id(), own))
            .map(merge -> new Recordings.Reverted(merge.id(), merge.branchName()))
            .findFirst()
            .orElse(null));
  }

  /** Notes that the branch's history was recorded after this merge had been requested. */
  public static void recorded(Draft draft, Merge merge, List<Mark> marks) {
    List<Merge> own = mergesOf(draft.state(), merge.branch());
    Set<Long> rows = marks.stream().map(Mark::row).collect(Collectors.toSet());
    List<Mark> all = new ArrayList<>(marksIn(own));
    all.removeIf(mark -> rows.contains(mark.row()));
    all.addAll(marks);
    all.subList(0, Math.max(0, all.size() - Recordings.MOST_MARKS)).clear();
    for (Merge each : own) {
      if (each.id() == merge.id() || each.migrations().recorded() != null) {
        draft.put(
            each.with(
                new Merge.Migrations(
                    each.id() == merge.id() ? List.copyOf(all) : null, each.migrations().under())));
      }
    }
  }

  /** Notes that a reset is about to discard a branch's own rows of these history tables. */
  public static void discarding(Draft draft, Branch branch, List<String> tables) {
    if (!branch.definition().edits().isEmpty()) {
      draft.put(branch.with(branch.definition().withResetHistory(tables)));
    }
    draft
        .state()
        .latestMerge(branch.id())
        .filter(merge -> merge.state() == State.MERGED && merge.migrations().recorded() == null)
        .ifPresent(merge -> {
          Review.Rows rows = Objects.requireNonNullElse(merge.review().rows(), Review.Rows.NONE);
          draft.put(merge.with(merge.review().with(rows.withLostHistory(tables))));
        });
  }

  /**
   * Returns a merge that is about to be reverted, with the branches that may have run the same
   * migration, and given their own edit up for production's.
   */
  public static Merge reverting(CatalogState state, Merge merge, SchemaChange revert) {
    Set<TableId> tables = revert.tables().stream().map(TableChange::id).collect(Collectors.toSet());
    List<DatabaseId> under =
        state.branches().values().stream()
            .filter(branch -> branch.created().time().isBefore(ended(merge)))
            .filter(branch ->
                state.production().changesSince(branch.definition().baseVersion()).stream()
                    .flatMap(change -> change.tables().stream())
                    .noneMatch(table -> tables.contains(table.id())))
            .map(Branch::id)
            .toList();
    return merge.with(new Merge.Migrations(merge.migrations().recorded(), under));
  }

  /** A branch that has merged in between may have failed to take production's schema. */
  private static boolean mayHaveShared(Merge reverted, DatabaseId branch, List<Merge> own) {
    return reverted.branch().equals(branch)
        || reverted.migrations().under().contains(branch)
        || own.stream()
            .filter(merge -> merge.state() == State.MERGED && !merge.proposal().changes().isEmpty())
            .map(MigrationHistory::ended)
            .max(Comparator.naturalOrder())
            .filter(reverted.signatures().requested().time()::isBefore)
            .filter(ended(reverted)::isAfter)
            .isPresent();
  }

  private static List<Mark> marksIn(List<Merge> merges) {
    return merges.stream()
        .map(merge -> merge.migrations().recorded())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(List.of());
  }

  private static List<Merge> mergesOf(CatalogState state, DatabaseId branch) {
    return state.merges().values().stream().filter(merge -> merge.branch().equals(branch)).toList();
  }

  private static Instant ended(Merge merge) {
    return Objects.requireNonNull(merge.standing().ended());
  }
}
