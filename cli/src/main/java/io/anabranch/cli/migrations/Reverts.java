package io.anabranch.cli.migrations;

import io.anabranch.api.BranchList;
import io.anabranch.api.MergeHistory;
import io.anabranch.api.MergeStatus.State;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Finds the reverts after which a branch's history may list a migration that production lacks. */
public final class Reverts {
  private Reverts() {}

  /**
   * Returns a reverted merge of the branch itself, or one that came before a merge of the branch
   * and was reverted after it. The two branches may have shared a migration, which only the first
   * merged.
   */
  public static Optional<MergeHistory.Entry> affecting(
      BranchList.Entry branch, MergeHistory history) {
    Instant created = Instant.parse(branch.createdAt());
    List<MergeHistory.Entry> own =
        history.merges().stream()
            .filter(merge -> merge.branch().equals(branch.name()))
            .filter(merge -> !Instant.parse(merge.requestedAt()).isBefore(created))
            .toList();
    Optional<Instant> lastMerged =
        own.stream()
            .filter(merge -> merge.state() == State.MERGED && !merge.changes().isEmpty())
            .map(Reverts::ended)
            .max(Instant::compareTo);
    return history.merges().stream()
        .filter(merge -> merge.state() == State.REVERTED)
        .filter(merge ->
            own.contains(merge)
                || lastMerged
                    .filter(Instant.parse(merge.requestedAt())::isBefore)
                    .filter(ended(merge)::isAfter)
                    .isPresent())
        .findFirst();
  }

  private static Instant ended(MergeHistory.Entry merge) {
    return Instant.parse(Objects.requireNonNull(merge.endedAt()));
  }
}
