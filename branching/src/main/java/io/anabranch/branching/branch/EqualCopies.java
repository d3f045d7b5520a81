package io.anabranch.branching.branch;

import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a copy that has the wanted bytes. Two branches that add the same column give it different
 * ids, so their definitions are not equal.
 */
final class EqualCopies {
  /** A copy, and the mapping that gives its columns the wanted ids. */
  record Copy(TreeId rows, RowMapping renaming) {}

  private EqualCopies() {}

  /** The oldest one serves, so that no later tree changes the plan of a switch that is armed. */
  static Optional<Copy> find(Map<TreeId, TreeDef> trees, TreeId source, RowMapping mapping) {
    return trees.entrySet().stream()
        .filter(tree ->
            tree.getValue() instanceof TreeDef.Rows rows
                && rows.at() == null
                && rows.source().equals(source)
                && rows.mapping().from().equals(mapping.from())
                && rows.mapping().values().equals(mapping.values())
                && haveSameBytes(rows.mapping().to(), mapping.to()))
        .min(Map.Entry.comparingByKey(ForestDraft.BY_ID))
        .map(tree -> {
          Layout stored = ((TreeDef.Rows) tree.getValue()).mapping().to();
          return new Copy(tree.getKey(), renaming(stored, mapping.to()));
        });
  }

  /** Returns whether a mapping changes nothing but the columns' ids. */
  static boolean isRenaming(RowMapping mapping) {
    return haveSameBytes(mapping.from(), mapping.to())
        && mapping.equals(renaming(mapping.from(), mapping.to()));
  }

  private static RowMapping renaming(Layout from, Layout to) {
    return new RowMapping(from, to, RowMapping.identity(from).values());
  }

  private static boolean haveSameBytes(Layout first, Layout second) {
    return first.fields().stream()
            .map(Layout.Field::type)
            .toList()
            .equals(second.fields().stream().map(Layout.Field::type).toList())
        && keyPlaces(first).equals(keyPlaces(second))
        && (first.keyTakesNull() == null) == (second.keyTakesNull() == null);
  }

  private static List<Integer> keyPlaces(Layout layout) {
    return layout.key().stream()
        .map(layout.fields().stream().map(Layout.Field::id).toList()::indexOf)
        .toList();
  }
}
