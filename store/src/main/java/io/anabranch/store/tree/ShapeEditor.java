package io.anabranch.store.tree;

import io.anabranch.model.schema.Layout;
import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Works out the next shape. It reads tallies and takes slot numbers, but moves no rows. */
final class ShapeEditor {
  private final Writer writer;
  private final Shape old;
  private final Map<TreeId, Tree> trees;
  private final Map<FreezeId, Freeze> freezes;
  private final Map<Long, Build> builds;
  private final Map<TreeId, Effort> efforts;

  private final Set<TreeId> adopted = new HashSet<>();

  ShapeEditor(Writer writer, Shape old) {
    this.writer = writer;
    this.old = old;
    trees = new LinkedHashMap<>(old.trees);
    freezes = new LinkedHashMap<>(old.freezes);
    builds = new LinkedHashMap<>(old.builds);
    efforts = new LinkedHashMap<>(old.efforts);
  }

  void reshape(Forest forest, Staging staging) {
    trees.keySet().retainAll(forest.trees().keySet());
    forest
        .trees()
        .forEach((id, definition) -> {
          if (definition instanceof TreeDef.Derived derived
              && derived.at() == null
              && !forest.trees().containsKey(derived.source())) {
            throw new IllegalArgumentException("the forest lacks the source of " + id);
          }
          Tree present = trees.get(id);
          trees.put(
              id,
              present == null
                  ? create(id, definition, staging)
                  : redefine(id, present, definition));
        });
    List.copyOf(trees.keySet()).forEach(this::isCurrent);
    builds.values().removeIf(this::isObsolete);
    completeEmpty(derived -> derived.at() == null);
    freezes.keySet().retainAll(forest.freezes().keySet());
    forest.freezes().forEach(this::freeze);
  }

  /** Returns the staged trees that the reshape named. */
  Set<TreeId> adopted() {
    return adopted;
  }

  private Tree create(TreeId id, TreeDef definition, Staging staging) {
    Spaces staged = staging.take(writer.writes(), id);
    if (staged != null) {
      adopted.add(id);
      return new Tree(
          definition, definition instanceof TreeDef.Root ? asRoot(staged) : staged, true);
    }
    return new Tree(
        definition,
        definition instanceof TreeDef.Root
            ? Spaces.allocate(definition, writer::newTreeSpace)
            : null,
        false);
  }

  private Tree redefine(TreeId id, Tree present, TreeDef definition) {
    if (present.definition().equals(definition)) {
      return present;
    }
    boolean root = definition instanceof TreeDef.Root;
    if (present.spaces() == null) {
      if (root) {
        throw new IllegalStateException(id + " cannot become a root before it is complete");
      }
      return new Tree(definition, null, false);
    }
    return new Tree(definition, root ? asRoot(present.spaces()) : present.spaces(), true);
  }

  private Spaces asRoot(Spaces spaces) {
    Spaces.Form form = spaces.form() == Spaces.Form.INDEX ? Spaces.Form.INDEX : Spaces.Form.ROWS;
    return new Spaces(form, spaces.entries(), writer.newTreeSpace(), writer.newTreeSpace());
  }

  /**
   * Returns whether a tree is complete. On a lagging replica its new source may not be, and then it
   * is built again.
   */
  private boolean isCurrent(TreeId id) {
    Tree tree = tree(id);
    if (tree.spaces() != null
        && tree.definition() instanceof TreeDef.Derived derived
        && derived.at() == null
        && !isCurrent(derived.source())) {
      trees.put(id, new Tree(derived, null, false));
      return false;
    }
    return tree.spaces() != null;
  }

  private boolean isObsolete(Build build) {
    for (Build.Member member : build.members()) {
      Tree tree = trees.get(member.id());
      if (tree == null || !tree.definition().equals(member.definition())) {
        return true;
      }
    }
    return build.live() && !build.layout().equals(tree(build.source()).layout());
  }

  private void freeze(FreezeId id, Set<TreeId> wanted) {
    Freeze present = freezes.get(id);
    if (present != null && present.trees().keySet().equals(wanted)) {
      return;
    }
    Map<TreeId, Freeze.Held> held = new HashMap<>();
    for (TreeId tree : wanted) {
      Freeze.Held earlier = present == null ? null : present.trees().get(tree);
      held.put(tree, earlier == null ? hold(tree) : earlier);
    }
    freezes.put(id, new Freeze(held));
  }

  /** Holds a tree as it was before this reshape, which may drop it or take its misfits. */
  private Freeze.Held hold(TreeId id) {
    Tree tree = old.trees.get(id);
    if (tree == null || tree.spaces() == null) {
      tree = tree(id);
    }
    Spaces spaces = tree.spaces();
    if (spaces == null) {
      throw new IllegalStateException(id + " cannot be frozen before it is complete");
    }
    return new Freeze.Held(
        spaces.form(),
        tree.layout(),
        frozen(spaces.entries()),
        frozen(spaces.misfits()),
        frozen(spaces.claims()));
  }

  private Frozen frozen(Space space) {
    return new Frozen(space, writer.newRecordSpace(), writer.tally(space));
  }

  void update(Build build) {
    builds.put(build.id(), build);
  }

  void abandon(Build build) {
    builds.remove(build.id());
  }

  void complete(Build build, Effort effort) {
    builds.remove(build.id());
    for (Build.Member member : build.members()) {
      trees.put(member.id(), new Tree(member.definition(), build.spaces().get(member.id()), false));
      efforts.put(member.id(), effort);
    }
  }

  /** Starts on every tree that can be built now, except those held back, and returns the result. */
  Shape finish(Set<TreeId> heldBack) {
    completeEmpty(_ -> true);
    List<Build.Member> waiting =
        waiting().stream().filter(member -> !heldBack.contains(member.id())).toList();
    record Input(TreeId source, @Nullable FreezeId at) {}
    Map<Input, List<Build.Member>> passes = new LinkedHashMap<>();
    for (Build.Member head : waiting) {
      if (sourceIsReadable(head.definition())) {
        List<Build.Member> members =
            passes.computeIfAbsent(
                new Input(head.definition().source(), head.definition().at()),
                _ -> new ArrayList<>());
        members.add(head);
        waiting.stream()
            .filter(child -> isBuiltWith(head, child.definition()))
            .forEach(members::add);
      }
    }
    passes.values().forEach(this::start);
    efforts.keySet().retainAll(trees.keySet());
    return new Shape(trees, freezes, builds, efforts);
  }

  private static boolean isBuiltWith(Build.Member head, TreeDef.Derived child) {
    return child.source().equals(head.id())
        && child.at() == null
        && !(child instanceof TreeDef.Rows);
  }

  private void start(List<Build.Member> members) {
    TreeDef.Derived head = members.getFirst().definition();
    Layout layout;
    Frozen input;
    if (head.at() == null) {
      Tree source = tree(head.source());
      layout = source.layout();
      input = frozen(Objects.requireNonNull(source.spaces()).entries());
    } else {
      Freeze.Held source = Shape.held(freezes, head.source(), head.at());
      layout = source.layout();
      input = source.entries();
    }
    if (layout == null) {
      throw new IllegalArgumentException(head.source() + " holds no rows to derive from");
    }
    Space consumed = writer.newRecordSpace();
    update(
        new Build(
            consumed.slot(), head.source(), layout, input, members, consumed, Map.of(), false));
  }

  /** Completes at once the trees whose source is empty, then their children. */
  private void completeEmpty(Predicate<TreeDef.Derived> eligible) {
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Build.Member member : waiting()) {
        TreeDef.Derived definition = member.definition();
        if (eligible.test(definition)
            && sourceIsReadable(definition)
            && sourceTally(definition).count() == 0) {
          trees.put(
              member.id(),
              new Tree(definition, Spaces.allocate(definition, writer::newTreeSpace), false));
          efforts.remove(member.id());
          changed = true;
        }
      }
    }
  }

  private List<Build.Member> waiting() {
    Set<TreeId> building = new HashSet<>();
    builds.values().forEach(build -> build.members().forEach(member -> building.add(member.id())));
    List<Build.Member> waiting = new ArrayList<>();
    trees.forEach((id, tree) -> {
      if (tree.spaces() == null
          && !building.contains(id)
          && tree.definition() instanceof TreeDef.Derived derived) {
        waiting.add(new Build.Member(id, derived));
      }
    });
    return waiting;
  }

  private boolean sourceIsReadable(TreeDef.Derived definition) {
    return definition.at() != null || tree(definition.source()).spaces() != null;
  }

  private Tally sourceTally(TreeDef.Derived definition) {
    return definition.at() == null
        ? writer.tally(Objects.requireNonNull(tree(definition.source()).spaces()).entries())
        : Shape.held(freezes, definition.source(), definition.at()).entries().tally();
  }

  private Tree tree(TreeId id) {
    Tree tree = trees.get(id);
    if (tree == null) {
      throw new IllegalArgumentException(id + " is not in the forest");
    }
    return tree;
  }
}
