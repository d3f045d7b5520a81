package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who merged what, newest first, open merges included. */
public record MergeHistory(List<Entry> merges) {
  /** One merge. Times are in ISO 8601. */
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
      @Nullable String revertibleUntil) {}
}
