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
 * @param closed true until the catalog has accepted the branch's cut. Until then it may be started
 *     anew, so no client must find it.
 */
public record BranchEntry(
    DatabaseId id,
    String name,
    long step,
    @Nullable CutOrder order,
    @Nullable Branch branch,
    @Nullable Boolean closed,
    @Nullable Boolean locked) {
  /** Start the branch, pause it, or both, at a cut's marker. */
  public record CutOrder(long cutId, boolean start, boolean pause) {}

  public boolean isOpen() {
    return branch != null && !Boolean.TRUE.equals(closed);
  }

  BranchEntry with(Branch next) {
    return new BranchEntry(id, name, step, order, next, closed, locked);
  }

  BranchEntry at(long nextStep, @Nullable CutOrder nextOrder) {
    return new BranchEntry(id, name, nextStep, nextOrder, branch, closed, locked);
  }

  BranchEntry withoutOrder() {
    return at(step, null);
  }

  BranchEntry named(String nextName) {
    return new BranchEntry(id, nextName, step, order, branch, closed, locked);
  }

  BranchEntry opened() {
    return new BranchEntry(id, name, step, order, branch, null, locked);
  }

  public boolean isLocked() {
    return Boolean.TRUE.equals(locked);
  }

  public boolean lacksTables() {
    return branch != null && branch.lacksTables();
  }

  BranchEntry withLock(long nextStep, boolean isLocked) {
    return new BranchEntry(id, name, nextStep, order, branch, closed, isLocked ? true : null);
  }
}
