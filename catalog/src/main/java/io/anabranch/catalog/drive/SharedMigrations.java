package io.anabranch.catalog.drive;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.anabranch.api.MergeStatus;
import io.anabranch.base.MigrationTables;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.schema.Column;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
        .or(() -> ranAgain(state, branch, diff, own))
        .ifPresent(SharedMigrations::refuse);
  }

  /** A branch from between a merge and its recording has the edits, and not the history. */
  private static Optional<String> ranAgain(
      CatalogState state, Branch branch, MergeResult diff, OwnHistory own) {
    if (!diff.addsAColumnAgain()) {
      return Optional.empty();
    }
    return state.merges().values().stream()
        .filter(merge -> merge.state() == MergeStatus.State.MERGED)
        .filter(merge -> isBeforeRecording(branch, merge))
        .filter(merge -> !Collections.disjoint(own.listed(), historyOf(merge).listed()))
        .findFirst()
        .map(merge ->
            ("branch %s was created before merge %d of branch %s was recorded, and ran its migrations again, so dropping and adding a column could destroy values."
                    + " Once that merge is recorded, run the migrations on a new branch")
                .formatted(branch.name(), merge.id(), merge.branchName()));
  }

  /** Returns whether a branch was created with a merge's edits, before that was recorded. */
  private static boolean isBeforeRecording(Branch branch, Merge merge) {
    Instant created = branch.created().time();
    Instant recorded = merge.migrations().recordedAt();
    Long onto = merge.migrations().onto();
    return ended(merge).isBefore(created)
        && (recorded == null || created.isBefore(recorded))
        && onto != null
        && onto < branch.definition().baseVersion();
  }

  /** Does so only for edits that cancel out, which leave a branch nothing to merge. */
  public static void requireRecordable(
      CatalogState state,
      Branch branch,
      Map<String, OwnHistory> histories,
      Function<Branch, Map<String, OwnHistory>> historiesOf) {
    OwnHistory own = joined(histories);
    cancelledEdit(state, branch, () -> state.diff(branch), own)
        .or(() -> unmergedEdit(state, branch, own, historiesOf))
        .ifPresent(SharedMigrations::refuse);
  }

  /** A recording with no merge leaves nothing to compare a later merge with. */
  private static Optional<String> unmergedEdit(
      CatalogState state,
      Branch branch,
      OwnHistory own,
      Function<Branch, Map<String, OwnHistory>> historiesOf) {
    Set<String> note = branch.definition().takenBack();
    if (note == null || !branch.definition().edits().isEmpty() || own.listed().isEmpty()) {
      return Optional.empty();
    }
    return state.branches().values().stream()
        .filter(other -> !other.definition().edits().isEmpty())
        .flatMap(other ->
            TakenBack.madeBy(
                state.production().at(other.definition().baseVersion()),
                other.definition().edits(),
                note)
                .filter(_ -> own.hasRunAny(joined(historiesOf.apply(other)).listed()))
                .map(edit ->
                    ("branch %s shares migrations with branch %s, which alone has %s, so that could be merged after its undo is recorded."
                            + " Drop that branch, or merge it and run the later migrations on a new branch")
                        .formatted(branch.name(), other.name(), edit))
                .stream())
        .findFirst();
  }

  private static void refuse(String reason) {
    throw new Stopped(Failure.refused(reason));
  }

  /** Returns whether a branch's histories can matter, since reading them asks every shard. */
  static boolean mayRefuse(CatalogState state, Branch branch) {
    return !Rewrites.of(branch.definition().edits()).isEmpty()
        || missedBy(state, branch).anyMatch(SharedMigrations::listsMigrations);
  }

  static boolean listsMigrations(Merge merge) {
    return !historyOf(merge).listed().isEmpty();
  }

  /** Returns the other branches' merges since a branch's base. */
  static Stream<Merge> missedBy(CatalogState state, Branch branch) {
    return state.merges().values().stream()
        .filter(merge -> merge.state() == MergeStatus.State.MERGED)
        .filter(merge -> !merge.branch().equals(branch.id()))
        .filter(merge -> ended(merge).isAfter(branch.created().time()))
        .filter(merge -> {
          Long onto = merge.migrations().onto();
          return onto != null && onto >= branch.definition().baseVersion();
        });
  }

  private static Optional<String> cancelledEdit(
      CatalogState state, Branch branch, Supplier<MergeResult> diffs, OwnHistory own) {
    Supplier<MergeResult> diff = Suppliers.memoize(diffs::get);
    return missedBy(state, branch)
        .filter(merge -> sharesHistory(own, merge) || hasHeads(merge))
        .flatMap(merge ->
            unshared(state, branch, diff.get(), own, merge).stream()
                .map(edit ->
                    ("branch %s shares migrations with merge %d of branch %s, but only one side has %s, so a later migration that undid it would count as run and do nothing."
                            + " Run the migrations on a new branch")
                        .formatted(branch.name(), merge.id(), merge.branchName(), edit)))
        .findFirst();
  }

  /** Describes an edit of a migration that both have run, which one of them no longer has. */
  private static Optional<String> unshared(
      CatalogState state, Branch branch, MergeResult diff, OwnHistory own, Merge merge) {
    var edits = new SharedEdits(state.production(), branch.definition(), merge);
    Set<Long> older = listedBefore(state, merge);
    Set<Long> ours = Sets.difference(own.listed(), older);
    Set<Long> merged = Sets.difference(historyOf(merge).listed(), older);
    // One that no longer lists a migration has undone it, or gone on from it as Alembic does.
    boolean wentOn = keepsOnlyThePresent(state, merge) || edits.overlap();
    if (isStacked(ours, merged, wentOn && own.hasRun(merged))) {
      return edits.lackedByBranch().or(edits::madeAgain).or(() -> edits.broughtBackBy(diff));
    }
    if (isStacked(merged, ours, wentOn && historyOf(merge).hasRun(ours))) {
      return diff.changes().stream().findFirst().map(SharedEdits::describe);
    }
    Set<Long> listed = historyOf(merge).listed();
    if (!Collections.disjoint(own.listed(), listed) && !own.listed().equals(listed)) {
      return edits.perhapsUndone(diff).or(() -> edits.broughtBackBy(diff));
    }
    if (sharesHistory(own, merge)) {
      return edits.broughtBackBy(diff);
    }
    // Alembic's revisions in one transaction leave no row of the earlier ones, only their edits.
    return !diff.changes().isEmpty() && edits.overlap()
        ? edits.lackedByBranch().or(() -> edits.broughtBackBy(diff))
        : Optional.empty();
  }

  private static boolean sharesHistory(OwnHistory own, Merge merge) {
    return own.hasRunAny(historyOf(merge).listed()) || historyOf(merge).hasRunAny(own.listed());
  }

  private static boolean hasHeads(Merge merge) {
    return listingTables(merge).anyMatch(MigrationTables::keepsOnlyHeads);
  }

  private static boolean keepsOnlyThePresent(CatalogState state, Merge merge) {
    return listingTables(merge)
        .flatMap(name -> state.production().current().findTable(name).stream())
        .map(table -> table.visibleColumns().stream().map(Column::name).toList())
        .anyMatch(MigrationTables::keepsOnlyThePresent);
  }

  private static Stream<String> listingTables(Merge merge) {
    return Stream.ofNullable(merge.review().histories())
        .flatMap(histories -> histories.entrySet().stream())
        .filter(table -> !table.getValue().listed().isEmpty())
        .map(Map.Entry::getKey);
  }

  private static boolean isStacked(Set<Long> upper, Set<Long> lower, boolean wentOn) {
    return !lower.isEmpty() && !lower.containsAll(upper) && (wentOn || upper.containsAll(lower));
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
        : histories.entrySet().stream()
            .map(table -> within(table.getKey(), table.getValue()))
            .reduce(OwnHistory.NONE, OwnHistory::and);
  }

  /** Two histories may each have a migration of one name, such as "1". */
  private static OwnHistory within(String table, OwnHistory history) {
    long salt = Hashing.sha256().hashUnencodedChars(table).asLong();
    UnaryOperator<Set<Long>> salted =
        names -> names.stream().map(name -> name ^ salt).collect(Collectors.toSet());
    return new OwnHistory(
        salted.apply(history.listed()), salted.apply(history.removed()), Set.of());
  }
}
