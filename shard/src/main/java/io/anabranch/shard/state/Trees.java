package io.anabranch.shard.state;

import io.anabranch.store.BuildProgress;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;

/** Questions about how far this replica is with some trees. */
public final class Trees {
  private Trees() {}

  /** Returns whether each tree is complete and has arrived here, or is staged. */
  public static boolean ready(Store store, Collection<TreeId> trees) {
    return trees.stream()
        .allMatch(tree ->
            (store.isComplete(tree) && !store.absentTrees().contains(tree))
                || store.staged().contains(tree));
  }

  public static boolean complete(Store store, Collection<TreeId> trees) {
    return trees.stream().allMatch(store::isComplete);
  }

  /** Returns why the build of one of the trees failed, if one did. */
  public static Optional<String> failure(Store store, Collection<TreeId> trees) {
    return trees.stream()
        .filter(tree -> hasFailed(store, tree))
        .map(tree -> Objects.requireNonNullElse(store.progress(tree).failure(), "the build failed"))
        .findFirst();
  }

  private static boolean hasFailed(Store store, TreeId tree) {
    return store.forest().trees().containsKey(tree)
        && store.progress(tree).phase() == BuildProgress.Phase.FAILED;
  }
}
