package io.anabranch.catalog.drive;

import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.anabranch.api.Diff;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.Scope;
import io.anabranch.merge.Effects;
import io.anabranch.merge.MergeResult;
import io.anabranch.protocol.DatabaseId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a merge to what its approver was shown. A diff can grow without an edit to its branch: it
 * leaves out what production has already, and production may lose that again.
 */
public final class Approvals {
  /** JavaScript's numbers hold 53 bits, and people copy this one. */
  private static final int REVISION_BITS = 48;

  private Approvals() {}

  public static Scope scope(CatalogState state, Branch branch, MergeResult diff) {
    return new Scope(
        Effects.of(state.production().current(), diff.forProduction()),
        Stream.concat(
                Keeping.losingValues(state, diff.forProduction()),
                Keeping.aboutToKeepValues(state, branch, diff.forProduction()))
            .map(Merge::id)
            .collect(Collectors.toSet()));
  }

  /**
   * Returns the number that names a diff of a branch with the checks that its request sets aside,
   * and no other diff of any branch.
   */
  public static long revision(Branch branch, Scope scope, Review review) {
    return revision(branch.id(), branch.definition().revision(), scope, review);
  }

  /** Returns the revision that a merge was requested or approved for. */
  public static long revision(Merge merge) {
    return revision(
        merge.branch(),
        merge.revision(),
        merge.scope() == null ? Scope.NONE : merge.scope(),
        merge.review());
  }

  private static long revision(DatabaseId branch, long edits, Scope scope, Review review) {
    Hasher hasher = Hashing.sha256().newHasher().putLong(branch.value()).putLong(edits);
    scope.effects().stream().sorted().forEach(effect -> hasher.putUnencodedChars(effect + "\n"));
    scope.supersedes().stream().sorted().forEach(hasher::putLong);
    review.waived().stream().sorted().forEach(waiver -> hasher.putUnencodedChars(waiver + "\n"));
    review.historyTables().stream()
        .sorted()
        .forEach(table -> hasher.putUnencodedChars("history " + table + "\n"));
    review.script().statements().forEach(change -> hasher.putUnencodedChars(change.sql() + "\n"));
    return hasher.hash().asLong() >>> (Long.SIZE - REVISION_BITS);
  }

  public static List<String> warnings(CatalogState state, Branch branch, MergeResult diff) {
    List<String> masked =
        state.isMasked(branch.id())
            ? state.masks().readBy(diff.forProduction(), state.production().current())
            : List.of();
    return Streams.concat(
            diff.warnings().stream(),
            Keeping.warnings(state, branch, diff.forProduction()).stream(),
            masked.stream()
                .map(
                    "It reads %s, which is masked, so the branch's test proves little. The merge is built and checked on the real values."
                        ::formatted),
            state.masks().withheldBy(diff.forProduction()).stream()
                .map(
                    "Afterwards branches will show no row of %s, until an administrator has set the columns of its key to clear."
                        ::formatted))
        .toList();
  }

  /** Returns a line for each thing that a diff does beyond a merge's scope. */
  public static List<String> uncovered(CatalogState state, Merge merge, MergeResult diff) {
    Scope scope = merge.scope();
    List<Diff.Change> added = new ArrayList<>(MergePlanner.changesOf(diff));
    added.removeAll(new HashSet<>(merge.proposal().changes()));
    List<String> lines = new ArrayList<>();
    // A merge that an older version opened has only its SQL to go by, for all or some effects.
    if (scope == null
        ? !added.isEmpty()
        : Effects.of(state.production().current(), diff.forProduction()).stream()
            .filter(effect -> !scope.effects().contains(effect))
            .anyMatch(effect -> Effects.wasAlwaysListed(effect) || !added.isEmpty())) {
      lines.add("Its diff has grown.");
      added.forEach(change -> lines.add(change.sql() + ";"));
    }
    Set<Long> shown = scope == null ? Set.of() : scope.supersedes();
    Keeping.losingValues(state, diff.forProduction())
        .filter(other -> !shown.contains(other.id()))
        .forEach(other ->
            lines.add(
                "It would end the chance to revert the merge of %s, and destroy the values kept for that."
                    .formatted(other.branchName())));
    return lines;
  }

  /** Throws {@link Stopped} if a diff does more than was approved. */
  public static void requireCovered(CatalogState state, Merge merge, MergeResult diff) {
    List<String> beyond = uncovered(state, merge, diff);
    if (!beyond.isEmpty()) {
      throw new Stopped(
          Failure.refused(
              "production has changed, and the merge of %s would do more than was shown for approval\n%s\nHave it approved anew, after: anabranch merge request %s"
                  .formatted(merge.branchName(), String.join("\n", beyond), merge.branchName())));
    }
  }
}
