package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
        .or(() -> cancelledEdit(state, branch, () -> diff, own))
        .ifPresent(SharedMigrations::refuse);
  }

  /** Does so only for edits that cancel out, which leave a branch nothing to merge. */
  public static void requireRecordable(
      CatalogState state, Branch branch, Map<String, OwnHistory> histories) {
    cancelledEdit(state, branch, () -> state.diff(branch), joined(histories))
        .ifPresent(SharedMigrations::refuse);
  }

  private static void refuse(String reason) {
    throw new Stopped(Failure.refused(reason));
  }

  private static Optional<String> cancelledEdit(
      CatalogState state, Branch branch, Supplier<MergeResult> diffs, OwnHistory own) {
    List<Merge> related =
        state.merges().values().stream()
            .filter(merge -> merge.state() == MergeStatus.State.MERGED)
            .filter(merge -> !merge.branch().equals(branch.id()))
            .filter(merge -> ended(merge).isAfter(branch.created().time()))
            .filter(merge ->
                own.hasRunAny(historyOf(merge).listed())
                    || historyOf(merge).hasRunAny(own.listed()))
            .toList();
    if (related.isEmpty()) {
      return Optional.empty();
    }
    long version = branch.definition().baseVersion();
    Schema base = state.production().at(version);
    Set<String> sinceBase =
        objectsOf(ThreeWayMerge.script(base, state.production().since(version)));
    List<MergeResult.Change> edits = ThreeWayMerge.script(base, branch.definition().edits());
    MergeResult diff = diffs.get();
    List<Merge> lower = new ArrayList<>();
    for (Merge merge : related) {
      Set<Long> older = listedBefore(state, merge);
      Set<Long> ours = Sets.difference(own.listed(), older);
      Set<Long> merged = Sets.difference(historyOf(merge).listed(), older);
      // One that no longer lists a migration has undone it, or gone on from it as Alembic does.
      boolean wentOn = !Collections.disjoint(objectsOf(merge), objectsOf(edits));
      if (!merged.isEmpty() && ours.containsAll(merged)) {
        // Production has undone a shared edit if the branch would make that again.
        Optional<String> again = statementOf(merge, diff.changes().stream());
        if (again.isPresent()) {
          return Optional.of(unshared(branch, merge, again.get()));
        }
      }
      if (Collections.disjoint(objectsOf(merge), sinceBase)) {
        continue;
      }
      if (isStacked(ours, merged, wentOn && own.hasRun(merged))) {
        lower.add(merge);
      } else if (isStacked(merged, ours, wentOn && historyOf(merge).hasRun(ours))
          && !diff.changes().isEmpty()) {
        return Optional.of(unshared(branch, merge, diff.changes().getFirst().object()));
      }
    }
    if (lower.isEmpty()) {
      return Optional.empty();
    }
    // What both made is made again under production's ids, so its own statements do not count.
    List<MergeResult.Change> gains =
        ThreeWayMerge.script(state.schema(branch.id()), diff.forBranch()).stream()
            .filter(gain -> !edits.contains(gain))
            .toList();
    // If production has changed nothing else, it is theirs whatever the branch calls its table.
    boolean onlyThose =
        lower.stream()
            .flatMap(merge -> objectsOf(merge).stream())
            .collect(Collectors.toSet())
            .containsAll(sinceBase);
    return lower.stream()
        .flatMap(merge ->
            Stream.concat(
                    statementOf(merge, gains.stream()).stream(),
                    diff.forBranch().tables().stream()
                        .flatMap(SharedMigrations::gainedColumns)
                        .filter(column -> onlyThose || objectsOf(merge).contains(column)))
                .map(object -> unshared(branch, merge, object)))
        .findFirst();
  }

  /** Returns the object of the first of these statements that a merge has run. */
  private static Optional<String> statementOf(Merge merge, Stream<MergeResult.Change> statements) {
    return statements
        .filter(
            each -> merge.proposal().changes().contains(new Diff.Change(each.object(), each.sql())))
        .map(MergeResult.Change::object)
        .findFirst();
  }

  private static Stream<String> gainedColumns(TableChange change) {
    return change instanceof TableChange.Altered table
        ? table.after().visibleColumns().stream()
            .filter(column -> table.before().findColumn(column.name()).isEmpty())
            .map(column -> "column " + table.after().name() + "." + column.name())
        : Stream.empty();
  }

  private static String unshared(Branch branch, Merge merge, String object) {
    return ("branch %s shares migrations with merge %d of branch %s, but only one of them has their edit of %s, so a later migration that undid it would count as run and do nothing."
            + " Run the migrations on a new branch")
        .formatted(branch.name(), merge.id(), merge.branchName(), object);
  }

  private static boolean isStacked(Set<Long> upper, Set<Long> lower, boolean wentOn) {
    return !lower.isEmpty() && !lower.containsAll(upper) && (wentOn || upper.containsAll(lower));
  }

  private static Set<String> objectsOf(List<MergeResult.Change> script) {
    return script.stream().map(MergeResult.Change::object).collect(Collectors.toSet());
  }

  private static Set<String> objectsOf(Merge merge) {
    return merge.proposal().changes().stream().map(Diff.Change::object).collect(Collectors.toSet());
  }

  private static OwnHistory historyOf(Merge merge) {
    return joined(merge.review().histories());
  }

  private static Instant ended(Merge merge) {
    return Objects.requireNonNull(merge.standing().ended());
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
    OwnHistory theirs = historyOf(merge);
    return !own.hasRun(Sets.difference(theirs.listed(), older))
        && !theirs.hasRun(Sets.difference(own.listed(), older));
  }

  private static Set<Long> listedBefore(CatalogState state, Merge merge) {
    return state.merges().values().stream()
        .filter(other -> other.state() == MergeStatus.State.MERGED)
        .filter(other -> ended(other).isBefore(ended(merge)))
        .flatMap(other -> historyOf(other).listed().stream())
        .collect(Collectors.toSet());
  }

  private static OwnHistory joined(@Nullable Map<String, OwnHistory> histories) {
    return histories == null
        ? OwnHistory.NONE
        : histories.values().stream().reduce(OwnHistory::and).orElse(OwnHistory.NONE);
  }
}
