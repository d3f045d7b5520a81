package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** All branches, in order of creation. */
public record BranchList(List<Entry> branches) {
  /**
   * One branch, with the lag of its slowest shard. Times are in ISO 8601. Lag and misfits are null
   * unless every shard answered, and misfits also while they are being counted.
   *
   * @param problem why it is not being fed, or why that is not known
   * @param mergeConflicts whether its merge is open, and now conflicts with production
   * @param building whether a shard is building a table or an index for it
   * @param edited whether it has edits of its own
   */
  public record Entry(
      String name,
      BranchState state,
      String owner,
      String createdAt,
      @Nullable String expiresAt,
      MergeStatus.@Nullable State merge,
      @Nullable Long lagMs,
      @Nullable Long misfitRows,
      @Nullable String problem,
      boolean mergeConflicts,
      boolean locked,
      boolean building,
      boolean edited,
      boolean unmasked) {}
}
