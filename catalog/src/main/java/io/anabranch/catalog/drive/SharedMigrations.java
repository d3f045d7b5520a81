package io.anabranch.catalog.drive;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A diff sees only schemas. It leaves out what production has done too, which is right only for a
 * migration that two branches share. And it keeps what only one side has, which is wrong if the
 * other ran that migration too, and then one that undid it.
 */
public final class SharedMigrations {
  private SharedMigrations() {}

  /** Throws {@link Stopped} if a diff would not do what the branch's migrations say. */
  public static void requireMergeable(
      CatalogState state,
      Branch branch,
      MergeResult diff,
      @Nullable Map<String, OwnHistory> histories) {
    OwnHistory own = joined(histories);
    if (own.listed().isEmpty()) {
      return;
    }
    droppedRewrite(state, branch, diff, own)
        .or(() -> cancelledEdit(state, branch, diff, own))
        .ifPresent(reason -> {
          throw new Stopped(Failure.refused(reason));
        });
  }

  private static Optional<String> cancelledEdit(
      CatalogState state, Branch branch, MergeResult diff, OwnHistory own) {
    Supplier<Set<String>> edited =
        Suppliers.memoize(() -> editedObjects(state, branch.definition()));
    for (Merge merge : state.merges().values()) {
      OwnHistory theirs = joined(merge.review().histories());
      if (merge.state() != MergeStatus.State.MERGED
          || merge.branch().equals(branch.id())
          || !(own.hasRunAny(theirs.listed()) || theirs.hasRunAny(own.listed()))) {
        continue;
      }
      Set<Long> older = listedBefore(state, merge);
      Set<Long> ours = Sets.difference(own.listed(), older);
      Set<Long> merged = Sets.difference(theirs.listed(), older);
      // A branch that no longer lists a migration has undone it, or gone on from it as Alembic
      // does.
      boolean wentOn =
          merge.proposal().changes().stream()
              .map(Diff.Change::object)
              .anyMatch(edited.get()::contains);
      Optional<String> object = Optional.empty();
      if (isStacked(ours, merged, wentOn && own.hasRun(merged))) {
        object =
            ThreeWayMerge.script(state.schema(branch.id()), diff.forBranch()).stream()
                .filter(change ->
                    merge
                        .proposal()
                        .changes()
                        .contains(new Diff.Change(change.object(), change.sql())))
                .map(MergeResult.Change::object)
                .filter(name -> !edited.get().contains(name))
                .findFirst();
      } else if (isStacked(merged, ours, wentOn && theirs.hasRun(ours))) {
        object = diff.changes().stream().map(MergeResult.Change::object).findFirst();
      }
      if (object.isPresent()) {
        return Optional.of(
            ("branch %s shares migrations with merge %d of branch %s, but only one of them has their edit of %s, so a later migration that undid it would count as run and do nothing."
                    + " Run the migrations on a new branch")
                .formatted(branch.name(), merge.id(), merge.branchName(), object.get()));
      }
    }
    return Optional.empty();
  }

  private static boolean isStacked(Set<Long> upper, Set<Long> lower, boolean wentOn) {
    return !lower.isEmpty() && !lower.containsAll(upper) && (wentOn || upper.containsAll(lower));
  }

  private static Set<String> editedObjects(CatalogState state, Branch.Definition branch) {
    return ThreeWayMerge.script(state.production().at(branch.baseVersion()), branch.edits())
        .stream()
        .map(MergeResult.Change::object)
        .collect(Collectors.toSet());
  }

  private static Optional<String> droppedRewrite(
      CatalogState state, Branch branch, MergeResult diff, OwnHistory own) {
    return Rewrites.leftOut(state, branch, diff).entrySet().stream()
        .filter(column -> ranOthers(state, column.getValue(), branch, own))
        .findFirst()
        .map(column ->
            ("merge %d of branch %s rewrote %s just as branch %s does, but their histories list different migrations, so it would run once for both."
                    + " Run the migrations on a new branch, and if both rewrites are meant, request that with --repeat")
                .formatted(
                    column.getValue().id(),
                    column.getValue().branchName(),
                    column.getKey(),
                    branch.name()));
  }

  /**
   * Of two stacked branches, one has run all of the other's migrations that were not yet merged.
   */
  private static boolean ranOthers(CatalogState state, Merge merge, Branch branch, OwnHistory own) {
    if (merge.branch().equals(branch.id())) {
      return false;
    }
    Set<Long> older = listedBefore(state, merge);
    OwnHistory theirs = joined(merge.review().histories());
    return !own.hasRun(Sets.difference(theirs.listed(), older))
        && !theirs.hasRun(Sets.difference(own.listed(), older));
  }

  private static Set<Long> listedBefore(CatalogState state, Merge merge) {
    Instant merged = Objects.requireNonNull(merge.standing().ended());
    return state.merges().values().stream()
        .filter(other -> other.state() == MergeStatus.State.MERGED)
        .filter(other -> Objects.requireNonNull(other.standing().ended()).isBefore(merged))
        .flatMap(other -> joined(other.review().histories()).listed().stream())
        .collect(Collectors.toSet());
  }

  private static OwnHistory joined(@Nullable Map<String, OwnHistory> histories) {
    return histories == null
        ? OwnHistory.NONE
        : histories.values().stream().reduce(OwnHistory::and).orElse(OwnHistory.NONE);
  }
}
