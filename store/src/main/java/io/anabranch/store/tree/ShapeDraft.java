package io.anabranch.store.tree;

import io.anabranch.base.Wire;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The records of the next shape, and which of them differ from the last. Putting null removes a
 * record.
 */
final class ShapeDraft {
  private final Set<TreeId> changedTrees = new HashSet<>();
  private final Set<FreezeId> changedFreezes = new HashSet<>();
  private final Set<Long> changedBuilds = new LinkedHashSet<>();
  private final Set<TreeId> changedEfforts = new HashSet<>();
  private final Set<Space> leftSpaces = new HashSet<>();
  private final Set<Space> released = new HashSet<>();
  private PMap<TreeId, Tree> trees = TreePMap.empty(Comparator.comparingLong(TreeId::value));
  private PMap<FreezeId, Freeze> freezes =
      TreePMap.empty(Comparator.comparingLong(FreezeId::value));
  private PMap<Long, Build> builds = TreePMap.empty();
  private PMap<TreeId, Effort> efforts = HashTreePMap.empty();
  private PMap<TreeId, Build> buildsByMember = HashTreePMap.empty();
  private PSet<TreeId> unpurged = TreePSet.empty(Comparator.comparingLong(TreeId::value));
  private PSet<TreeId> incomplete = TreePSet.empty(Comparator.comparingLong(TreeId::value));
  private PSet<TreeId> absent = TreePSet.empty(Comparator.comparingLong(TreeId::value));
  private PMap<Space, Fill> fills = HashTreePMap.empty();
  private SpaceUses uses = SpaceUses.NONE;
  private PMap<Space, Space> moves = HashTreePMap.empty();
  private @Nullable Outline outline;

  ShapeDraft() {}

  ShapeDraft(Shape shape) {
    trees = shape.trees;
    freezes = shape.freezes;
    builds = shape.builds;
    efforts = shape.efforts;
    buildsByMember = shape.buildsByMember;
    unpurged = shape.unpurged;
    incomplete = shape.incomplete;
    absent = shape.absent;
    fills = shape.fills;
    uses = shape.uses;
    moves = shape.moves;
    outline = shape.outline;
  }

  PMap<TreeId, Tree> trees() {
    return trees;
  }

  PMap<FreezeId, Freeze> freezes() {
    return freezes;
  }

  PMap<Long, Build> builds() {
    return builds;
  }

  PMap<TreeId, Effort> efforts() {
    return efforts;
  }

  PMap<TreeId, Build> buildsByMember() {
    return buildsByMember;
  }

  PSet<TreeId> unpurged() {
    return unpurged;
  }

  PSet<TreeId> incomplete() {
    return incomplete;
  }

  PSet<TreeId> absent() {
    return absent;
  }

  PMap<Space, Fill> fills() {
    return fills;
  }

  void putFill(Space from, @Nullable Fill fill) {
    replace(SpaceUses.Use.of(fills.get(from)), SpaceUses.Use.of(fill));
    fills = fill == null ? fills.minus(from) : fills.plus(from, fill);
  }

  SpaceUses uses() {
    return uses;
  }

  PMap<Space, Space> moves() {
    return moves;
  }

  void setMoves(PMap<Space, Space> next) {
    moves = next;
  }

  Outline outline() {
    if (outline == null) {
      outline = Outline.of(trees, freezes);
    }
    return outline;
  }

  void putTree(TreeId id, @Nullable Tree tree) {
    Tree old = trees.get(id);
    if (old == null || tree == null || !old.definition().equals(tree.definition())) {
      outline = null;
    }
    replace(SpaceUses.Use.of(old), SpaceUses.Use.of(tree));
    trees = put(trees, id, tree, changedTrees);
    Spaces spaces = tree == null ? null : tree.spaces();
    incomplete = tree != null && spaces == null ? incomplete.plus(id) : incomplete.minus(id);
    absent = spaces != null && spaces.changed() != null ? absent.plus(id) : absent.minus(id);
    unpurged =
        spaces != null && spaces.unpurgedFrom() != null ? unpurged.plus(id) : unpurged.minus(id);
  }

  /** Gives an absent tree the space that has all its entries, in the freezes too. */
  void arrive(TreeId id, Space whole, UnaryOperator<Frozen> refreeze) {
    Tree tree = Objects.requireNonNull(trees.get(id));
    Spaces spaces = Objects.requireNonNull(tree.spaces()).arrivedIn(whole);
    putTree(id, new Tree(tree.definition(), spaces, tree.doubted()));
    freezes.forEach((at, freeze) -> {
      Map<TreeId, Freeze.Held> held = new HashMap<>(freeze.trees());
      if (held.computeIfPresent(id, (_, old) -> old.withEntries(refreeze.apply(old.entries())))
          != null) {
        putFreeze(at, new Freeze(held));
      }
    });
  }

  void putFreeze(FreezeId id, @Nullable Freeze freeze) {
    outline = null;
    replace(SpaceUses.Use.of(freezes.get(id)), SpaceUses.Use.of(freeze));
    freezes = put(freezes, id, freeze, changedFreezes);
  }

  void putBuild(Long id, @Nullable Build build) {
    Build old = builds.get(id);
    if (old != null) {
      old.members().forEach(member -> buildsByMember = buildsByMember.minus(member.id()));
    }
    if (build != null) {
      build.members().forEach(member -> buildsByMember = buildsByMember.plus(member.id(), build));
    }
    replace(SpaceUses.Use.of(old), SpaceUses.Use.of(build));
    builds = put(builds, id, build, changedBuilds);
  }

  void putEffort(TreeId id, @Nullable Effort effort) {
    efforts = put(efforts, id, effort, changedEfforts);
  }

  private void replace(SpaceUses.Use before, SpaceUses.Use after) {
    leftSpaces.addAll(before.spaces());
    uses = uses.replace(before, after);
  }

  private static <K, V> PMap<K, V> put(
      PMap<K, V> records, K key, @Nullable V value, Set<K> changed) {
    if (value == null && !records.containsKey(key)) {
      return records;
    }
    changed.add(key);
    return value == null ? records.minus(key) : records.plus(key, value);
  }

  /** Returns the builds that began, moved on or ended. */
  Set<Long> changedBuilds() {
    return changedBuilds;
  }

  /** Returns the spaces that the last shape used and this one, as far as written, does not. */
  Set<Space> released() {
    return released;
  }

  /** Writes the records that changed since the last call, and returns the spaces that they left. */
  List<Space> write(Writes writes) {
    write(writes, Space.TREES, TreeId::value, Tree.class, changedTrees, trees);
    write(writes, Space.FREEZES, FreezeId::value, Freeze.class, changedFreezes, freezes);
    write(writes, Space.BUILDS, Long::longValue, Build.class, changedBuilds, builds);
    write(writes, Space.EFFORTS, TreeId::value, Effort.class, changedEfforts, efforts);
    List<Space> left = leftSpaces.stream().filter(space -> !uses.contains(space)).toList();
    released.addAll(left);
    Stream.of(changedTrees, changedFreezes, changedEfforts, leftSpaces).forEach(Set::clear);
    return left;
  }

  private static <K, V> void write(
      Writes writes,
      Space space,
      ToLongFunction<K> number,
      Class<V> type,
      Set<K> changed,
      Map<K, V> records) {
    for (K key : changed) {
      V value = records.get(key);
      writes.set(
          space, Keys.of(number.applyAsLong(key)), value == null ? null : Wire.encode(type, value));
    }
  }

  Shape finish() {
    return new Shape(this);
  }
}
