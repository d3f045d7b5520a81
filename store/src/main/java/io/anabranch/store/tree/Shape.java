package io.anabranch.store.tree;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Wire;
import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.PSet;

/**
 * Every tree, freeze and build of a store at one moment. It is immutable, so snapshots share it.
 * The next shape shares all that did not change, so a build's step costs the same beside any number
 * of tables.
 */
public final class Shape {
  static final Shape EMPTY = new ShapeDraft().finish();

  final PMap<TreeId, Tree> trees;
  final PMap<FreezeId, Freeze> freezes;
  final PMap<Long, Build> builds;
  final PMap<TreeId, Effort> efforts;
  final PMap<TreeId, Build> buildsByMember;
  final PSet<TreeId> unpurged;
  final PSet<TreeId> incomplete;
  final PSet<TreeId> absent;
  final SpaceUses uses;
  final Outline outline;

  /** Where the spaces that are being moved go. This is not stored. */
  final PMap<Space, Space> moves;

  /** The arrivals under way, by the absent tree's space. Nor is this stored. */
  final PMap<Space, Fill> fills;

  Shape(ShapeDraft draft) {
    trees = draft.trees();
    freezes = draft.freezes();
    builds = draft.builds();
    efforts = draft.efforts();
    buildsByMember = draft.buildsByMember();
    unpurged = draft.unpurged();
    incomplete = draft.incomplete();
    uses = draft.uses();
    outline = draft.outline();
    moves = draft.moves();
    absent = draft.absent();
    fills = draft.fills();
  }

  /** Returns the trees that take writes, and cannot be read until their files have come. */
  public Set<TreeId> absent() {
    return absent;
  }

  /** A switch asks this of all its trees many times, so it spares the search for each record. */
  public boolean isComplete(TreeId id) {
    return outline.forest().trees().containsKey(id) && !incomplete.contains(id);
  }

  Spaces root(TreeId id) {
    Tree tree = tree(id);
    if (tree == null || !(tree.definition() instanceof TreeDef.Root)) {
      throw new IllegalArgumentException(id + " is not a root");
    }
    return Objects.requireNonNull(tree.spaces());
  }

  /** Returns the spaces that need the earlier value of a key that is written in this one. */
  Set<Space> imagesOf(Space space) {
    return uses.imagesOf(space);
  }

  /**
   * Returns whether a tree holds dropped values that may go now. A freeze would keep a copy of each
   * purged row, and a build checks the stored rows against their tally, so both put that off.
   */
  public boolean canPurge(TreeId id) {
    return unpurged.contains(id)
        && uses.hasOneUser(complete(id).entries())
        && !moves.containsKey(complete(id).entries());
  }

  /** Returns the trees whose entries are in these spaces, and that could leave others behind. */
  public Map<TreeId, Space> movableAmong(Set<Space> spaces) {
    Map<TreeId, Space> found = new LinkedHashMap<>();
    Multiset<Long> treesOfFamily = HashMultiset.create();
    trees.forEach((id, tree) -> {
      if (tree.spaces() != null) {
        Space entries = tree.spaces().entries();
        treesOfFamily.add(entries.family());
        if (spaces.contains(entries) && uses.hasOneUser(entries)) {
          found.put(id, entries);
        }
      }
    });
    found
        .values()
        .removeIf(space ->
            space.family() != Space.SHARED_FAMILY && treesOfFamily.count(space.family()) == 1);
    return found;
  }

  /** Returns whether the tree is still where the move began, and no freeze or build reads there. */
  public boolean allows(Move move) {
    return isComplete(move.tree())
        && complete(move.tree()).entries().equals(move.from())
        && uses.hasOneUser(move.from());
  }

  /** Returns a tree that {@link #canPurge}, if there is one. */
  public Optional<TreeId> nextToPurge() {
    return unpurged.stream().filter(this::canPurge).findFirst();
  }

  public Collection<Build> builds() {
    return builds.values();
  }

  public @Nullable Build build(long id) {
    return builds.get(id);
  }

  /** Returns the build that is making a tree, if there is one. */
  public @Nullable Build buildOf(TreeId member) {
    return buildsByMember.get(member);
  }

  /** Returns the trees that follow this one live, complete or not. */
  List<TreeId> childrenOf(TreeId id) {
    return outline.childrenOf(id);
  }

  public Effort effort(TreeId id) {
    return efforts.getOrDefault(id, Effort.NONE);
  }

  public @Nullable Tree tree(TreeId id) {
    return trees.get(id);
  }

  public Spaces complete(TreeId id) {
    Tree tree = trees.get(id);
    if (tree == null || tree.spaces() == null) {
      throw new IllegalStateException(
          id + (tree == null ? " is not in the forest" : " is not complete"));
    }
    return tree.spaces();
  }

  Freeze.Held held(TreeId id, FreezeId at) {
    return held(freezes, id, at);
  }

  static Freeze.Held held(Map<FreezeId, Freeze> freezes, TreeId id, FreezeId at) {
    Freeze freeze = freezes.get(at);
    Freeze.Held held = freeze == null ? null : freeze.trees().get(id);
    if (held == null) {
      throw new IllegalArgumentException(at + " does not hold " + id);
    }
    return held;
  }

  /** Returns the spaces of the complete trees. */
  public Set<Space> treeSpaces() {
    return trees.values().stream()
        .flatMap(tree -> SpaceUses.Use.of(tree).spaces().stream())
        .collect(Collectors.toSet());
  }

  /** Returns every space that is in use. All others are garbage. */
  public Set<Space> usedSpaces() {
    return new HashSet<>(uses.all());
  }

  public Forest forest() {
    return outline.forest();
  }

  public static Shape read(View view) {
    ShapeDraft draft = new ShapeDraft();
    readAll(view, Space.TREES, TreeId::new, Tree.class).forEach(draft::putTree);
    readAll(view, Space.FREEZES, FreezeId::new, Freeze.class).forEach(draft::putFreeze);
    readAll(view, Space.BUILDS, Long::valueOf, Build.class).forEach(draft::putBuild);
    readAll(view, Space.EFFORTS, TreeId::new, Effort.class).forEach(draft::putEffort);
    return draft.finish();
  }

  static <K, V> Map<K, V> readAll(View view, Space space, LongFunction<K> key, Class<V> type) {
    Map<K, V> records = new LinkedHashMap<>();
    try (Scan scan = view.scan(space)) {
      while (scan.next()) {
        records.put(key.apply(Keys.number(scan.key())), Wire.decode(type, scan.value().copy()));
      }
    }
    return records;
  }
}
