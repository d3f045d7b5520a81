package io.anabranch.branching.feed;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.Forest;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The trees that branches add to each of the mirror's tables, in one state. For one thread. */
final class AddedTrees {
  /** Those that follow one table for some branch. Branches with equal edits have equal ones. */
  record Group(TreeId root, Layout layout, Map<TreeId, TreeDef.Derived> trees) {}

  private final ProductionTables mirror;
  private final Forest forest;
  private final Map<DatabaseId, Branch> branches = new LinkedHashMap<>();
  private final Map<TableId, Optional<Group>> slowIndexes = new HashMap<>();
  private final Supplier<Map<TreeId, Map<Group, List<DatabaseId>>>> byRoot =
      Suppliers.memoize(this::group);

  /** Only this is for the loop, and it does little. */
  AddedTrees(MirrorData data) {
    mirror = data.tables();
    forest = data.store().forest();
    for (BranchEntry entry : data.entries()) {
      if (entry.branch() != null) {
        branches.put(entry.id(), entry.branch());
      }
    }
  }

  Map<DatabaseId, Branch> branches() {
    return branches;
  }

  Placement placement(TableId table) {
    return mirror.current().placement(table);
  }

  /** Returns a table's groups, each with the branches that use it. */
  Map<Group, List<DatabaseId>> of(TableId table) {
    return byRoot.get().getOrDefault(placement(table).rows(), Map.of());
  }

  /** Returns the mirror's own indexes of a table whose entries may be slow to compute. */
  Optional<Group> slowIndexes(TableId table) {
    return slowIndexes.computeIfAbsent(table, _ -> findSlowIndexes(placement(table)));
  }

  private Optional<Group> findSlowIndexes(Placement table) {
    Map<TreeId, TreeDef.Derived> slow = new TreeMap<>(ForestDraft.BY_ID);
    for (TreeId tree : table.indexes().values()) {
      if (forest.trees().get(tree) instanceof TreeDef.Entries index
          && index.expressions().stream().anyMatch(CostlyExpressions::mayBeSlow)) {
        slow.put(tree, index);
      }
    }
    return !slow.isEmpty() && forest.trees().get(table.rows()) instanceof TreeDef.Root root
        ? Optional.of(new Group(table.rows(), root.layout(), slow))
        : Optional.empty();
  }

  /** Returns whether a group of an earlier state could still read this table's rows. */
  boolean fits(Group group, TableId table) {
    return placement(table).rows().equals(group.root())
        && layout(group.root()).equals(group.layout());
  }

  private Layout layout(TreeId root) {
    return ((TreeDef.Root) Objects.requireNonNull(forest.trees().get(root))).layout();
  }

  private Map<TreeId, Map<Group, List<DatabaseId>>> group() {
    Set<TreeId> shared = mirror.trees();
    Map<TreeId, Map<Group, List<DatabaseId>>> groups = new HashMap<>();
    branches.forEach((id, branch) -> {
      Map<TreeId, Map<TreeId, TreeDef.Derived>> added = new HashMap<>();
      for (TreeId tree : Sets.difference(branch.trees(), shared)) {
        Map<TreeId, TreeDef.Derived> path = new HashMap<>();
        TreeId root = tree;
        while (forest.trees().get(root) instanceof TreeDef.Derived step && step.at() == null) {
          path.put(root, step);
          root = step.source();
        }
        if (shared.contains(root)) {
          added.computeIfAbsent(root, _ -> new TreeMap<>(ForestDraft.BY_ID)).putAll(path);
        }
      }
      added.forEach((root, trees) ->
          groups
              .computeIfAbsent(root, _ -> new LinkedHashMap<>())
              .computeIfAbsent(new Group(root, layout(root), trees), _ -> new ArrayList<>())
              .add(id));
    });
    return groups;
  }
}
