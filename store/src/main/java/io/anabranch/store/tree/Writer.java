package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes to spaces within one batch, keeping their tallies and before-images. For one thread. */
abstract class Writer {
  private final Writes writes;
  private final long heapBytes;
  private final Map<Space, Tally> changedTallies = new HashMap<>();
  private Shape shape = Shape.EMPTY;
  private long handledBytes;

  Writer(Writes writes, long heapBytes) {
    this.writes = writes;
    this.heapBytes = heapBytes;
  }

  /** Returns a space's tally before the batch. */
  abstract Tally committedTally(Space space);

  /** Makes room, once the writes to trees take all the heap that they may. */
  abstract void spill();

  void useShape(Shape present) {
    shape = present;
  }

  Map<Space, Tally> changedTallies() {
    return changedTallies;
  }

  /** Returns the size of all the entries that were ever given to {@link #change}. */
  long handledBytes() {
    return handledBytes;
  }

  public Writes writes() {
    return writes;
  }

  @Nullable Bytes get(Space space, Bytes key) {
    return writes.get(space, key);
  }

  /** Returns the lowest entry whose key starts with the prefix. */
  Writes.@Nullable Entry first(Space space, Bytes prefix) {
    return writes.first(space, prefix);
  }

  /** Like {@link #first}, in a space that gets no entry with a prefix that was not asked for. */
  Writes.@Nullable Entry rival(Space space, Bytes prefix) {
    return first(space, prefix);
  }

  /** Returns a row in its tree's layout. */
  @Nullable Bytes row(Spaces tree, Bytes key) {
    Bytes stored = get(tree.entries(), key);
    return stored == null || tree.slots() == null
        ? stored
        : SlotCodec.of(tree.slots()).shown(stored);
  }

  /** Changes a row, given in its tree's layout, and tells the followers what is stored. */
  void changeRow(
      Spaces tree, Bytes key, @Nullable Bytes before, @Nullable Bytes after, Follower followers) {
    Bytes old = before;
    Bytes next = after;
    if (tree.slots() != null) {
      SlotCodec codec = SlotCodec.of(tree.slots());
      if (before != null) {
        old = tree.isUnpurged(key) ? get(tree.entries(), key) : codec.stored(before);
      }
      next = after == null ? null : codec.stored(after);
    }
    if (change(tree.entries(), key, old, next)) {
      followers.follow(this, key, old, next);
    }
  }

  /** Changes one entry, and returns whether that made a difference. */
  boolean change(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    handledBytes += key.length() + length(before) + length(after);
    if (Objects.equals(before, after)) {
      return false;
    }
    set(space, key, before, after);
    count(space, key, before, after);
    if (writes.treeBytes() >= heapBytes) {
      spill();
    }
    return true;
  }

  void set(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    for (Space images : shape.imagesOf(space)) {
      if (writes.get(images, key) == null) {
        writes.set(images, key, Frozen.image(before));
      }
    }
    writes.set(space, key, after);
    Space twin = shape.moves.isEmpty() ? null : shape.moves.get(space);
    if (twin != null) {
      writes.set(twin, key, after);
    }
    Fill fill = shape.fills.isEmpty() ? null : shape.fills.get(space);
    if (fill != null) {
      pass(fill, key, after);
    }
  }

  /** Gives a key its value in the files that have come, which may be older or newer than that. */
  void pass(Fill fill, Bytes key, @Nullable Bytes value) {
    count(fill.counted(), key, get(fill.to(), key), value);
    writes.set(fill.to(), key, value);
  }

  static int length(@Nullable Bytes value) {
    return value == null ? 0 : value.length();
  }

  /**
   * Sets an entry whose present value the caller does not know. It reads nothing while the space is
   * empty.
   */
  void replace(Space space, Bytes key, @Nullable Bytes after) {
    change(space, key, isEmpty(space) ? null : get(space, key), after);
  }

  public boolean isEmpty(Space space) {
    return tally(space).count() == 0;
  }

  void count(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    setTally(space, tally(space).change(key, before, after));
  }

  public Tally tally(Space space) {
    Tally changed = changedTallies.get(space);
    return changed != null ? changed : committedTally(space);
  }

  void setTally(Space space, Tally tally) {
    changedTallies.put(space, tally);
  }
}
