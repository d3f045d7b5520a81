package io.anabranch.branching.read;

import io.anabranch.store.FreezeId;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens trees, each as it is now or as some freeze holds it. */
public interface Trees {
  TreeReader open(TreeId tree);

  /** Returns whether this replica has built and verified the tree, and so can open it. */
  boolean isComplete(TreeId tree);

  static Trees live(StoreReader store) {
    return of(store, _ -> null);
  }

  /** Opens each tree in the freeze that a function gives for it, or as it is now for null. */
  static Trees of(StoreReader store, Function<TreeId, @Nullable FreezeId> freezes) {
    return new Trees() {
      @Override
      public TreeReader open(TreeId tree) {
        return store.tree(tree, freezes.apply(tree));
      }

      @Override
      public boolean isComplete(TreeId tree) {
        return freezes.apply(tree) != null || store.isComplete(tree);
      }
    };
  }
}
