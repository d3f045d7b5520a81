package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who merged what, newest first, open merges included. */
public record MergeHistory(List<Entry> merges) {
  /**
   * One merge. Times are in ISO 8601.
   *
   * @param migrationTables the tables in which its branch wrote a migration tool's history
   * @param recorded whether production has that history
   * @param conflicts whether it is open, and its branch now conflicts with production
   */
  public record Entry(
      long id,
      String branch,
      MergeStatus.State state,
      String requestedBy,
      @Nullable String approvedBy,
      @Nullable String appliedBy,
      String requestedAt,
      @Nullable String endedAt,
      List<Diff.Change> changes,
      @Nullable String revertibleUntil,
      List<String> migrationTables,
      boolean recorded,
      boolean conflicts,
      @Nullable String owner,
      MergeStatus.@Nullable Closing closing,
      boolean overlapping) {}
}
