package io.anabranch.store.tree;

import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import org.jspecify.annotations.Nullable;

/**
 * A tree of the forest, as this replica has it.
 *
 * @param spaces null until the tree is complete
 * @param doubted whether it may hold rows other than those that its definition gives, so that a
 *     write must read the row that it replaces
 */
public record Tree(TreeDef definition, @Nullable Spaces spaces, boolean doubted) {
  /** Returns the layout of its rows, or null if it holds none. */
  @Nullable Layout layout() {
    return switch (definition) {
      case TreeDef.Root root -> root.layout();
      case TreeDef.Rows rows -> rows.mapping().to();
      case TreeDef.Entries _, TreeDef.Rule _ -> null;
    };
  }
}
