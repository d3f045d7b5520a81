package io.anabranch.store.tree;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.anabranch.base.Wire;
import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every tree, freeze and build of a store at one moment. It is immutable, so snapshots share it.
 */
public final class Shape {
  static final Shape EMPTY = new Shape(Map.of(), Map.of(), Map.of(), Map.of());

  final Map<TreeId, Tree> trees;
  final Map<FreezeId, Freeze> freezes;
  final Map<Long, Build> builds;
  final Map<TreeId, Effort> efforts;
  private final Map<Space, Set<Space>> images = new HashMap<>();

  private final Supplier<Forest> forest = Suppliers.memoize(this::toForest);

  Shape(
      Map<TreeId, Tree> trees,
      Map<FreezeId, Freeze> freezes,
      Map<Long, Build> builds,
      Map<TreeId, Effort> efforts) {
    this.trees = trees;
    this.freezes = freezes;
    this.builds = builds;
    this.efforts = efforts;
    frozen().forEach(this::capture);
    builds.values().stream()
        .filter(build -> !build.loaded())
        .map(Build::input)
        .forEach(this::capture);
  }

  private void capture(Frozen frozen) {
    images.computeIfAbsent(frozen.live(), _ -> new HashSet<>()).add(frozen.images());
  }

  private Stream<Frozen> frozen() {
    return freezes.values().stream()
        .flatMap(freeze -> freeze.trees().values().stream())
        .flatMap(held -> held.all().stream());
  }

  /** Returns the spaces that need the earlier value of a key that is written in this one. */
  Set<Space> imagesOf(Space space) {
    return images.getOrDefault(space, Set.of());
  }

  public Collection<Build> builds() {
    return builds.values();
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
    return new Shape(trees, Map.of(), Map.of(), Map.of()).usedSpaces();
  }

  /** Returns every space that is in use. All others are garbage. */
  public Set<Space> usedSpaces() {
    Set<Space> spaces = new HashSet<>();
    forEachSpace(spaces::add);
    return spaces;
  }

  /** Returns the spaces that this shape uses and the next does not. */
  Set<Space> releasedBy(Shape next) {
    Set<Space> released =
        new Shape(
                notIn(next.trees, trees),
                notIn(next.freezes, freezes),
                notIn(next.builds, builds),
                Map.of())
            .usedSpaces();
    if (!released.isEmpty()) {
      next.forEachSpace(released::remove);
    }
    return released;
  }

  private void forEachSpace(Consumer<Space> action) {
    for (Tree tree : trees.values()) {
      if (tree.spaces() != null) {
        tree.spaces().all().forEach(action);
      }
    }
    frozen().forEach(frozen -> List.of(frozen.live(), frozen.images()).forEach(action));
    for (Build build : builds.values()) {
      List.of(build.input().live(), build.input().images(), build.consumed()).forEach(action);
      build.spaces().values().forEach(member -> member.all().forEach(action));
    }
  }

  private static <K, V> Map<K, V> notIn(Map<K, V> others, Map<K, V> records) {
    return Maps.filterEntries(
        records, entry -> !Objects.equals(entry.getValue(), others.get(entry.getKey())));
  }

  public Forest forest() {
    return forest.get();
  }

  private Forest toForest() {
    Map<TreeId, TreeDef> definitions = new LinkedHashMap<>();
    trees.keySet().stream()
        .sorted(Comparator.comparingLong(TreeId::value))
        .forEach(id -> addAfterSource(id, definitions));
    Map<FreezeId, Set<TreeId>> held = new LinkedHashMap<>();
    freezes.forEach((id, freeze) -> held.put(id, Set.copyOf(freeze.trees().keySet())));
    return new Forest(Collections.unmodifiableMap(definitions), Collections.unmodifiableMap(held));
  }

  private void addAfterSource(TreeId id, Map<TreeId, TreeDef> definitions) {
    Tree tree = trees.get(id);
    if (tree == null) {
      return;
    }
    if (tree.definition() instanceof TreeDef.Derived derived && derived.at() == null) {
      addAfterSource(derived.source(), definitions);
    }
    definitions.putIfAbsent(id, tree.definition());
  }

  public static Shape read(View view) {
    return new Shape(
        readAll(view, Space.TREES, TreeId::new, Tree.class),
        readAll(view, Space.FREEZES, FreezeId::new, Freeze.class),
        readAll(view, Space.BUILDS, Long::valueOf, Build.class),
        readAll(view, Space.EFFORTS, TreeId::new, Effort.class));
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

  /**
   * Writes the records that differ from an earlier shape's, so that the cost follows the change.
   */
  void write(Writes writes, Shape earlier) {
    writeChanged(writes, Space.TREES, TreeId::value, Tree.class, earlier.trees, trees);
    writeChanged(writes, Space.FREEZES, FreezeId::value, Freeze.class, earlier.freezes, freezes);
    writeChanged(writes, Space.BUILDS, Long::longValue, Build.class, earlier.builds, builds);
    writeChanged(writes, Space.EFFORTS, TreeId::value, Effort.class, earlier.efforts, efforts);
  }

  private static <K, V> void writeChanged(
      Writes writes,
      Space space,
      ToLongFunction<K> number,
      Class<V> type,
      Map<K, V> before,
      Map<K, V> after) {
    for (K key : before.keySet()) {
      if (!after.containsKey(key)) {
        writes.set(space, Keys.of(number.applyAsLong(key)), null);
      }
    }
    after.forEach((key, value) -> {
      if (!value.equals(before.get(key))) {
        writes.set(space, Keys.of(number.applyAsLong(key)), Wire.encode(type, value));
      }
    });
  }
}
