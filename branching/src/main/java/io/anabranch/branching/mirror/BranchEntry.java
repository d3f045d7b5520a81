package io.anabranch.branching.mirror;

import io.anabranch.branching.branch.Branch;
import io.anabranch.protocol.DatabaseId;
import org.jspecify.annotations.Nullable;

/**
 * What a shard knows of a branch.
 *
 * @param step the last of the catalog's steps that was taken
 * @param order what is to happen at a coming cut
 * @param branch null until the branch has started
 */
public record BranchEntry(
    DatabaseId id, String name, long step, @Nullable CutOrder order, @Nullable Branch branch) {
  /** Start the branch, pause it, or both, at a cut's marker. */
  public record CutOrder(long cutId, boolean start, boolean pause) {}

  BranchEntry with(Branch next) {
    return new BranchEntry(id, name, step, order, next);
  }
}
