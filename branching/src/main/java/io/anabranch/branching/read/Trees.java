package io.anabranch.branching.read;

import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;

/** Opens trees, each as it is now or as some freeze holds it. */
public interface Trees {
  TreeReader open(TreeId tree);

  static Trees live(StoreReader store) {
    return tree -> store.tree(tree, null);
  }
}
