package io.anabranch.store.tree;

import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;

/** Works out the next shape. It reads tallies and takes slot numbers, but moves no rows. */
final class ShapeEditor {
  /** Starting a build writes records, and a step holds up the loop, so the rest start later. */
  static final int MOST_STARTS = 64;

  /** Bounds how often one build starts again to take in more trees. */
  private static final int MOST_MEMBERS_TO_RESTART = 32;

  /** About what a second pass over the rows costs, as a share of a whole build. */
  private static final double SHARE_OF_A_PASS = 0.5;

  /** About what a scan that writes nothing costs. */
  private static final double SHARE_OF_A_SCAN = 0.1;

  /** An edit that was made ahead leaves its step so many trees to look at, and the rest wait. */
  private static final int MOST_LEFT_TO_A_STEP = 4 * MOST_STARTS;

  /** What an edit takes from its store. */
  interface Ground {
    Writes writes();

    Space newTreeSpace();

    Space newRecordSpace();

    boolean isEmpty(Space space);

    Tally tally(Space space);
  }

  private Ground writer;
  private final ToDoubleFunction<Build> shareDone;
  private final Shape old;
  private final ShapeDraft draft;
  private final Set<TreeId> adopted = new HashSet<>();
  private final List<TreeId> deferred = new ArrayList<>();

  /** The trees whose builds may be able to start after this edit. */
  private final Set<TreeId> candidates = new LinkedHashSet<>();

  ShapeEditor(Ground writer, Shape old, ToDoubleFunction<Build> shareDone) {
    this.shareDone = shareDone;
    this.writer = writer;
    this.old = old;
    draft = new ShapeDraft(old);
  }

  void reshape(Forest forest, Staging staging, List<TreeId> empty) {
    for (TreeId id : old.forest().trees().keySet()) {
      if (!forest.trees().containsKey(id)) {
        draft.putTree(id, null);
        draft.putEffort(id, null);
      }
    }
    forest.trees().forEach((id, definition) -> define(id, definition, forest, staging));
    empty.stream()
        .filter(id -> forest.trees().containsKey(id) && tree(id).spaces() == null)
        .forEach(id -> completeAsEmpty(id, tree(id).definition()));
    draft.trees().keySet().forEach(this::isCurrent);
    draft.builds().values().stream()
        .filter(build -> isObsolete(build) || restartsForNewTrees(build))
        .forEach(this::abandon);

    reviewAll();
    for (Build build : draft.builds().values()) {
      if (makesWayForScan(build)) {
        abandon(build);
        build.members().forEach(member -> candidates.remove(member.id()));
      }
    }
    completeEmpty(derived -> derived.at() == null);
    old.forest().freezes().keySet().stream()
        .filter(id -> !forest.freezes().containsKey(id))
        .forEach(id -> draft.putFreeze(id, null));
    forest.freezes().forEach(this::freeze);
    for (TreeId id : Sets.difference(old.absent(), forest.trees().keySet())) {
      if (forest.freezes().values().stream().anyMatch(held -> held.contains(id))) {
        throw new IllegalArgumentException(id + " cannot be left to a freeze while it is absent");
      }
    }
  }

  private void define(TreeId id, TreeDef definition, Forest forest, Staging staging) {
    if (definition instanceof TreeDef.Derived derived
        && derived.at() == null
        && !forest.trees().containsKey(derived.source())) {
      throw new IllegalArgumentException("the forest lacks the source of " + id);
    }
    Tree present = old.tree(id);
    if (present == null || !present.definition().equals(definition)) {
      // Each shard and branch has trees of the same layouts. They share them, as after a start.
      TreeDef kept = Wire.shared(TreeDef.class, definition);
      draft.putTree(id, present == null ? create(id, kept, staging) : redefine(id, present, kept));
    }
  }

  /** Does and writes all that it can of what {@link #finish} and the step would. */
  void suspend() {
    candidates.removeIf(id -> waiting(id).isEmpty());
    candidates.stream().skip(MOST_LEFT_TO_A_STEP).forEach(deferred::add);
    deferred.forEach(candidates::remove);
    draft.outline();
    draft.write(writer.writes()).forEach(space -> Tally.ZERO.write(writer.writes(), space));
  }

  /** Goes on in a step, whose batch has what was written so far. */
  void resume(Ground step) {
    writer = step;
  }

  /** Makes {@link #finish} look at every tree that is not complete. */
  void reviewAll() {
    draft
        .trees()
        .forEach((id, tree) -> {
          if (tree.spaces() == null) {
            candidates.add(id);
          }
        });
  }

  /** Makes {@link #finish} look at these trees, if they are still wanted. */
  void review(Collection<TreeId> trees) {
    trees.stream().filter(draft.trees()::containsKey).forEach(candidates::add);
  }

  /** Returns the trees whose builds could have started, and were left for a later step. */
  List<TreeId> deferred() {
    return deferred;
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
          definition, definition instanceof TreeDef.Root ? asRoot(staged) : staged, false);
    }
    return new Tree(
        definition,
        definition instanceof TreeDef.Root
            ? Spaces.allocate(definition, writer::newTreeSpace)
            : null,
        false);
  }

  private Tree redefine(TreeId id, Tree present, TreeDef definition) {
    Spaces spaces = present.spaces();
    if (spaces != null
        && present.definition() instanceof TreeDef.Root old
        && definition instanceof TreeDef.Rows rows
        && rows.mapping().to().fields().size() < old.layout().fields().size()) {
      return new Tree(rows, spaces.under(old.layout(), rows.mapping().to(), Map.of()), false);
    }
    if (!(definition instanceof TreeDef.Root root)) {
      return new Tree(
          definition, spaces, present.doubted() && present.definition() instanceof TreeDef.Rows);
    }
    if (spaces == null) {
      throw new IllegalStateException(id + " cannot become a root before it is complete");
    }
    return new Tree(
        root,
        present.definition() instanceof TreeDef.Root old
            ? spaces.under(
                old.layout(), root.layout(), Objects.requireNonNullElse(root.added(), Map.of()))
            : asRoot(spaces),
        false);
  }

  void doubt(TreeId id) {
    Tree tree = draft.trees().get(id);
    if (tree != null && tree.spaces() != null) {
      draft.putTree(id, new Tree(tree.definition(), tree.spaces(), true));
    }
  }

  private Spaces asRoot(Spaces spaces) {
    return new Spaces(
        spaces.form() == Spaces.Form.INDEX ? Spaces.Form.INDEX : Spaces.Form.ROWS,
        spaces.entries(),
        writer.newTreeSpace(),
        writer.newTreeSpace(),
        spaces.slots(),
        spaces.unpurgedFrom(),
        spaces.changed());
  }

  void setMoves(List<Move> moves) {
    draft.setMoves(
        HashTreePMap.from(moves.stream().collect(Collectors.toMap(Move::from, Move::to))));
  }

  void moved(Move move) {
    Tree tree = tree(move.tree());
    Spaces spaces =
        old.complete(move.tree()).map(space -> space.equals(move.from()) ? move.to() : space);
    draft.putTree(move.tree(), new Tree(tree.definition(), spaces, tree.doubted()));
    draft.setMoves(draft.moves().minus(move.from()));
  }

  void beginFill(Fill fill) {
    draft.putFill(fill.from(), fill);
  }

  void endFill(Fill fill, boolean arrived) {
    draft.putFill(fill.from(), null);
    if (arrived) {
      draft.arrive(
          fill.tree(), fill.to(), held -> new Frozen(fill.to(), held.images(), held.tally()));
    }
  }

  void emptyAbsent() {
    for (TreeId id : old.absent()) {
      Space empty = writer.newTreeSpace();
      draft.arrive(id, empty, _ -> frozen(empty));
    }
    reviewAll();
  }

  void purged(TreeId id, @Nullable Bytes to) {
    Tree tree = tree(id);
    Spaces spaces = old.complete(id).purgedTo(to);
    draft.putTree(id, new Tree(tree.definition(), spaces, tree.doubted()));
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
      draft.putTree(id, new Tree(derived, null, false));
      return false;
    }
    return tree.spaces() != null;
  }

  private boolean isObsolete(Build build) {
    for (Build.Member member : build.members()) {
      Tree tree = draft.trees().get(member.id());
      if (tree == null || tree.spaces() != null || !tree.definition().equals(member.definition())) {
        return true;
      }
    }
    if (!build.live()) {
      return false;
    }
    Tree source = tree(build.source());
    return !build.layout().equals(source.layout())
        || (source.spaces() != null && !Objects.equals(build.slots(), source.spaces().slots()));
  }

  /**
   * Reading the rows again for each new index costs more than starting a young build over with all
   * of them. A tree that a switch waits for stays apart.
   */
  private boolean restartsForNewTrees(Build build) {
    boolean newChild =
        build.members().stream()
            .flatMap(member -> newChildrenOf(member.id()))
            .anyMatch(child -> !(child instanceof TreeDef.Rows));
    boolean newSibling =
        build.live()
            && build.members().stream()
                .map(Build.Member::definition)
                .allMatch(ShapeEditor::isUnawaited)
            && newChildrenOf(build.source()).findAny().isPresent()
            && newChildrenOf(build.source()).allMatch(ShapeEditor::isUnawaited);
    return (newChild || newSibling)
        && !build.loaded()
        && build.members().size() < MOST_MEMBERS_TO_RESTART
        && shareDone.applyAsDouble(build) < SHARE_OF_A_PASS;
  }

  /**
   * A statement waits for a new rule, and will then add to the build beside it. So a build that has
   * barely begun leaves the processors to that scan, and starts again when it ends.
   */
  private boolean makesWayForScan(Build build) {
    return build.live()
        && !build.loaded()
        && build.childrenOf(build.source()).stream()
            .noneMatch(head -> isAwaitedScan(head.definition()))
        && newChildrenOf(build.source()).findAny().isPresent()
        && newChildrenOf(build.source()).allMatch(ShapeEditor::isAwaitedScan)
        && !sourceIsEmpty(build.members().getFirst().definition())
        && shareDone.applyAsDouble(build) < SHARE_OF_A_SCAN;
  }

  private Stream<TreeDef> newChildrenOf(TreeId parent) {
    return draft.outline().childrenOf(parent).stream()
        .filter(child -> old.tree(child) == null)
        .map(child -> tree(child).definition());
  }

  private static boolean isUnawaited(TreeDef definition) {
    return definition instanceof TreeDef.Entries entries
        ? !entries.unique()
        : definition instanceof TreeDef.Rule && !isAwaitedScan(definition);
  }

  private static boolean isAwaitedScan(TreeDef definition) {
    return definition instanceof TreeDef.Rule rule && !Fallibility.isTrial(rule.condition());
  }

  void update(FreezeId id, Freeze amended) {
    draft.putFreeze(id, amended);
  }

  private void freeze(FreezeId id, Set<TreeId> wanted) {
    Freeze present = draft.freezes().get(id);
    if (present != null && present.trees().keySet().equals(wanted)) {
      return;
    }
    Map<TreeId, Freeze.Held> held = new HashMap<>();
    for (TreeId tree : wanted) {
      Freeze.Held earlier = present == null ? null : present.trees().get(tree);
      held.put(tree, earlier == null ? hold(tree) : earlier);
    }
    draft.putFreeze(id, new Freeze(held));
  }

  /** Holds a tree as it was before this reshape, which may drop it or take its misfits. */
  private Freeze.Held hold(TreeId id) {
    Tree tree = old.tree(id);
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
        frozen(spaces.claims()),
        spaces.slots());
  }

  private Frozen frozen(Space space) {
    return new Frozen(space, writer.newRecordSpace(), writer.tally(space));
  }

  void update(Build build) {
    draft.putBuild(build.id(), build);
  }

  void abandon(Build build) {
    draft.putBuild(build.id(), null);
  }

  void complete(Build build, Effort effort) {
    draft.putBuild(build.id(), null);
    // Another build of the same rows may have made way for this one.
    candidates.addAll(draft.outline().childrenOf(build.source()));
    for (Build.Member member : build.members()) {
      draft.putTree(
          member.id(), new Tree(member.definition(), build.spaces().get(member.id()), false));
      draft.putEffort(member.id(), effort);
      candidates.addAll(draft.outline().childrenOf(member.id()));
    }
  }

  /** Starts on every tree that can be built now, except those held back, and returns the result. */
  ShapeDraft finish(Set<TreeId> heldBack) {
    completeEmpty(_ -> true);
    Function<Collection<TreeId>, Stream<Build.Member>> startable =
        ids ->
            ids.stream().filter(id -> !heldBack.contains(id)).flatMap(id -> waiting(id).stream());

    record Input(TreeId source, @Nullable FreezeId at) {}
    Map<Input, List<Build.Member>> passes = new LinkedHashMap<>();
    for (Build.Member head : startable.apply(candidates).toList()) {
      if (sourceIsReadable(head.definition())) {
        List<Build.Member> members =
            passes.computeIfAbsent(
                new Input(head.definition().source(), head.definition().at()),
                _ -> new ArrayList<>());
        members.add(head);
        startable
            .apply(draft.outline().childrenOf(head.id()))
            .filter(child -> !(child.definition() instanceof TreeDef.Rows))
            .forEach(members::add);
      }
    }
    passes.values().stream().limit(MOST_STARTS).forEach(this::start);
    passes.values().stream()
        .skip(MOST_STARTS)
        .forEach(members -> members.forEach(member -> deferred.add(member.id())));
    return draft;
  }

  private void start(List<Build.Member> members) {
    TreeDef.Derived head = members.getFirst().definition();
    Layout layout;
    Frozen input;
    Slots slots;
    if (head.at() == null) {
      Tree source = tree(head.source());
      layout = source.layout();
      Spaces spaces = Objects.requireNonNull(source.spaces());
      input = frozen(spaces.entries());
      slots = spaces.slots();
    } else {
      Freeze.Held source = Shape.held(draft.freezes(), head.source(), head.at());
      layout = source.layout();
      input = source.entries();
      slots = source.slots();
    }
    if (layout == null) {
      throw new IllegalArgumentException(head.source() + " holds no rows to derive from");
    }
    Space consumed = writer.newRecordSpace();
    update(
        new Build(
            consumed.slot(),
            head.source(),
            layout,
            input,
            members,
            consumed,
            Map.of(),
            false,
            slots));
  }

  /** Completes at once the trees whose source is empty, then their children. */
  private void completeEmpty(Predicate<TreeDef.Derived> eligible) {
    List.copyOf(candidates).forEach(id -> completeIfEmpty(id, eligible));
  }

  private void completeIfEmpty(TreeId id, Predicate<TreeDef.Derived> eligible) {
    waiting(id)
        .map(Build.Member::definition)
        .filter(eligible.and(this::sourceIsReadable))
        .filter(this::sourceIsEmpty)
        .ifPresent(definition -> {
          completeAsEmpty(id, definition);
          draft.outline().childrenOf(id).forEach(child -> completeIfEmpty(child, eligible));
        });
  }

  private void completeAsEmpty(TreeId id, TreeDef definition) {
    draft.putTree(
        id, new Tree(definition, Spaces.allocate(definition, writer::newTreeSpace), false));
    draft.putEffort(id, null);
  }

  /** Returns a tree if it is neither complete nor being built. */
  private Optional<Build.Member> waiting(TreeId id) {
    Tree tree = tree(id);
    return tree.spaces() == null
            && !draft.buildsByMember().containsKey(id)
            && tree.definition() instanceof TreeDef.Derived derived
        ? Optional.of(new Build.Member(id, derived))
        : Optional.empty();
  }

  private boolean sourceIsReadable(TreeDef.Derived definition) {
    return !draft.absent().contains(definition.source())
        && (definition.at() != null || tree(definition.source()).spaces() != null);
  }

  private boolean sourceIsEmpty(TreeDef.Derived definition) {
    return definition.at() == null
        ? writer.isEmpty(Objects.requireNonNull(tree(definition.source()).spaces()).entries())
        : Shape.held(draft.freezes(), definition.source(), definition.at())
                .entries()
                .tally()
                .count()
            == 0;
  }

  private Tree tree(TreeId id) {
    Tree tree = draft.trees().get(id);
    if (tree == null) {
      throw new IllegalArgumentException(id + " is not in the forest");
    }
    return tree;
  }
}
