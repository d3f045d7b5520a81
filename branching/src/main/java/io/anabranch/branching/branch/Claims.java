package io.anabranch.branching.branch;

import io.anabranch.store.TreeId;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Which trees are spoken for, while branches follow one of production's swaps in turn. A tree that
 * they shared until then can be given only one new definition.
 */
public final class Claims {
  private final Set<TreeId> settled = new HashSet<>();
  private final Set<TreeId> taken = new HashSet<>();

  /** Notes trees that somebody needs as they are now defined. */
  public void settle(Set<TreeId> trees) {
    settled.addAll(trees);
  }

  /**
   * Notes trees that have passed to production's new rows, so that the old ones cannot have them.
   */
  public void take(Set<TreeId> trees) {
    taken.addAll(trees);
  }

  boolean isFree(TreeId tree) {
    return !settled.contains(tree) && !taken.contains(tree);
  }

  boolean anyTaken(Set<TreeId> trees) {
    return !Collections.disjoint(taken, trees);
  }
}
