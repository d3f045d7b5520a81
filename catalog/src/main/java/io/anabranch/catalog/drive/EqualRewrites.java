package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import io.anabranch.api.MergeStatus;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.merge.MergeResult;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells two migrations that rewrite a column alike from one that two branches share. A diff leaves
 * out what production has done too, which is right only for the second.
 */
public final class EqualRewrites {
  private EqualRewrites() {}

  /** Throws {@link Stopped} if a diff would drop a rewrite of a migration that production lacks. */
  public static void requireNone(
      CatalogState state,
      Branch branch,
      MergeResult diff,
      @Nullable Map<String, OwnHistory> histories) {
    refusal(state, branch, diff, histories)
        .ifPresent(reason -> {
          throw new Stopped(Failure.refused(reason));
        });
  }

  static Optional<String> refusal(
      CatalogState state,
      Branch branch,
      MergeResult diff,
      @Nullable Map<String, OwnHistory> histories) {
    OwnHistory own = joined(histories);
    if (own.listed().isEmpty()) {
      return Optional.empty();
    }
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
    Instant merged = Objects.requireNonNull(merge.standing().ended());
    Set<Long> older =
        state.merges().values().stream()
            .filter(other -> other.state() == MergeStatus.State.MERGED)
            .filter(other -> Objects.requireNonNull(other.standing().ended()).isBefore(merged))
            .flatMap(other -> joined(other.review().histories()).listed().stream())
            .collect(Collectors.toSet());
    OwnHistory theirs = joined(merge.review().histories());
    return !own.hasRun(Sets.difference(theirs.listed(), older))
        && !theirs.hasRun(Sets.difference(own.listed(), older));
  }

  private static OwnHistory joined(@Nullable Map<String, OwnHistory> histories) {
    return histories == null
        ? OwnHistory.NONE
        : histories.values().stream().reduce(OwnHistory::and).orElse(OwnHistory.NONE);
  }
}
