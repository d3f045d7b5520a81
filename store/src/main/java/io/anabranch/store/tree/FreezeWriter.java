package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.RootWriter;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes to the trees of a freeze, by setting their images. It lasts for one step. */
final class FreezeWriter extends Writer implements RootWriter {
  private final StepWriter step;
  private final Freeze freeze;
  private final Map<TreeId, TreeDef> definitions;
  private final Map<Space, Frozen> byLiveSpace = new HashMap<>();
  private final Map<TreeId, Follower> followers = new HashMap<>();

  FreezeWriter(StepWriter step, long heapBytes, Freeze freeze, Map<TreeId, TreeDef> definitions) {
    super(step.writes(), heapBytes);
    this.step = step;
    this.freeze = freeze;
    this.definitions = definitions;
    for (Freeze.Held tree : freeze.trees().values()) {
      tree.all().forEach(frozen -> byLiveSpace.put(frozen.live(), frozen));
    }
  }

  @Override
  public void write(TreeId root, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    changeRow(spaces(root), key, before, after, followers.computeIfAbsent(root, this::followersOf));
  }

  private Follower followersOf(TreeId source) {
    List<Follower> all = new ArrayList<>();
    definitions.forEach((id, definition) -> {
      if (definition instanceof TreeDef.Derived derived && derived.source().equals(source)) {
        Layout layout = Objects.requireNonNull(held(source).layout());
        all.add(Follower.compile(derived, layout, spaces(id), true, followersOf(id)));
      }
    });
    return Follower.ofStored(held(source).slots(), Follower.all(all));
  }

  private Freeze.Held held(TreeId tree) {
    return Objects.requireNonNull(freeze.trees().get(tree));
  }

  /** A freeze does not know how far a purge had come, so any row may hold dropped values. */
  private Spaces spaces(TreeId tree) {
    Freeze.Held held = held(tree);
    return new Spaces(
        held.form(),
        held.entries().live(),
        held.misfits().live(),
        held.claims().live(),
        held.slots(),
        Bytes.EMPTY);
  }

  private Frozen frozen(Space live) {
    return Objects.requireNonNull(byLiveSpace.get(live));
  }

  @Override
  @Nullable Bytes get(Space space, Bytes key) {
    Bytes image = writes().get(frozen(space).images(), key);
    return image == null ? writes().get(space, key) : Frozen.valueOf(image);
  }

  @Override
  Writes.@Nullable Entry first(Space space, Bytes prefix) {
    KeyRange range = KeyCodec.startingWith(prefix);
    while (true) {
      Writes.Entry live = writes().first(space, range);
      Writes.Entry image = writes().first(frozen(space).images(), range);
      if (image == null || (live != null && live.key().compareTo(image.key()) < 0)) {
        return live;
      }
      Bytes value = Frozen.valueOf(image.value());
      if (value != null) {
        return new Writes.Entry(image.key(), value);
      }
      range = new KeyRange(Keys.after(image.key()), range.to());
    }
  }

  @Override
  void set(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    writes().set(frozen(space).images(), key, Frozen.image(after));
  }

  @Override
  Tally committedTally(Space space) {
    return frozen(space).tally();
  }

  @Override
  void spill() {
    step.spill();
  }

  /** Returns the freeze with the tallies of what it now holds. */
  Freeze freeze() {
    Map<TreeId, Freeze.Held> trees = new HashMap<>(freeze.trees());
    trees.replaceAll((_, held) ->
        new Freeze.Held(
            held.form(),
            held.layout(),
            counted(held.entries()),
            counted(held.misfits()),
            counted(held.claims()),
            held.slots()));
    return new Freeze(trees);
  }

  private Frozen counted(Frozen frozen) {
    return new Frozen(frozen.live(), frozen.images(), tally(frozen.live()));
  }
}
