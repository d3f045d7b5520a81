package io.anabranch.branching.placement;

import io.anabranch.model.schema.Layout;
import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The next forest, while one command is applied. Equal definitions get one tree: that is how
 * branches share what they have in common, and how a mirror adopts a branch's table for a merge.
 */
public final class ForestDraft {
  public static final Comparator<TreeId> BY_ID = Comparator.comparingLong(TreeId::value);
  private final Map<TreeId, TreeDef> definitions = new HashMap<>();
  private final Map<TreeDef, TreeId> derivedTrees = new HashMap<>();
  private final Map<TreeId, TreeDef> stored;
  private long nextId;

  public ForestDraft(Forest present, long nextId) {
    this.nextId = nextId;
    present.trees().entrySet().stream()
        .sorted(Map.Entry.comparingByKey(BY_ID))
        .forEach(tree -> put(tree.getKey(), PackedRules.unpack(tree.getValue())));
    stored = new HashMap<>(present.trees());
  }

  /** Returns a number that this shard has not used for any tree, freeze or seed. */
  public long newId() {
    return nextId++;
  }

  public long nextId() {
    return nextId;
  }

  public TreeId root(Layout layout) {
    return add(new TreeDef.Root(layout));
  }

  public TreeId derive(TreeDef.Derived definition) {
    return find(definition).orElseGet(() -> add(definition));
  }

  Optional<TreeId> find(TreeDef.Derived definition) {
    return Optional.ofNullable(derivedTrees.get(definition));
  }

  public TreeDef definition(TreeId tree) {
    return Objects.requireNonNull(definitions.get(tree), "unknown tree");
  }

  /** Returns a view of every tree so far, wanted or not. */
  public Map<TreeId, TreeDef> definitions() {
    return Collections.unmodifiableMap(definitions);
  }

  public Map<TreeId, TreeDef> definitions(Set<TreeId> trees) {
    return trees.stream().collect(Collectors.toMap(tree -> tree, this::definition));
  }

  /** Gives a tree another definition, which must describe the entries that it has. */
  public void define(TreeId tree, TreeDef definition) {
    stored.remove(tree);
    put(tree, definition);
  }

  private void put(TreeId tree, TreeDef definition) {
    TreeDef old = definitions.put(tree, definition);
    if (old != null) {
      derivedTrees.remove(old, tree);
    }
    if (definition instanceof TreeDef.Derived) {
      derivedTrees.put(definition, tree);
    }
  }

  /** Returns the forest of the wanted trees and their sources. Every other tree is garbage. */
  public Forest forest(Set<TreeId> wanted, Map<FreezeId, Set<TreeId>> freezes) {
    Map<TreeId, TreeDef> kept = new LinkedHashMap<>();
    wanted.stream().sorted(BY_ID).forEach(tree -> keep(tree, kept));
    return new Forest(kept, freezes);
  }

  private void keep(TreeId tree, Map<TreeId, TreeDef> kept) {
    TreeDef definition = definition(tree);
    if (definition instanceof TreeDef.Derived derived && derived.at() == null) {
      keep(derived.source(), kept);
    }
    kept.putIfAbsent(tree, stored.computeIfAbsent(tree, _ -> PackedRules.pack(definition)));
  }

  /** Adds a tree, even if an equal one exists. */
  TreeId add(TreeDef definition) {
    TreeId tree = new TreeId(newId());
    define(tree, definition);
    return tree;
  }
}
