package io.anabranch.store.tree;

import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What only a reshape changes, so that the steps of builds can share it.
 *
 * @param children for each tree, those that follow it live
 */
record Outline(Forest forest, Map<TreeId, List<TreeId>> children) {
  static Outline of(Map<TreeId, Tree> trees, Map<FreezeId, Freeze> freezes) {
    Map<TreeId, TreeDef> definitions = new LinkedHashMap<>();
    Map<TreeId, List<TreeId>> children = new HashMap<>();
    trees.forEach((id, tree) -> {
      addAfterSource(id, trees, definitions);
      if (tree.definition() instanceof TreeDef.Derived derived && derived.at() == null) {
        children.computeIfAbsent(derived.source(), _ -> new ArrayList<>()).add(id);
      }
    });
    Map<FreezeId, Set<TreeId>> held = new LinkedHashMap<>();
    freezes.forEach((id, freeze) -> held.put(id, Set.copyOf(freeze.trees().keySet())));
    return new Outline(
        new Forest(Collections.unmodifiableMap(definitions), Collections.unmodifiableMap(held)),
        children);
  }

  List<TreeId> childrenOf(TreeId id) {
    return children.getOrDefault(id, List.of());
  }

  private static void addAfterSource(
      TreeId id, Map<TreeId, Tree> trees, Map<TreeId, TreeDef> definitions) {
    Tree tree = trees.get(id);
    if (tree == null || definitions.containsKey(id)) {
      return;
    }
    if (tree.definition() instanceof TreeDef.Derived derived && derived.at() == null) {
      addAfterSource(derived.source(), trees, definitions);
    }
    definitions.put(id, tree.definition());
  }
}
