package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.UndoLog;
import io.anabranch.store.rocks.Writes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes to spaces within one batch, keeping their tallies and before-images. For the loop. */
public final class Writer {
  private final Writes writes;
  private final UndoLog undo;
  private final long heapBytes;
  private final LongConsumer onSpill;
  private final Map<Space, Tally> committedTallies = new HashMap<>();
  private final Map<Space, Tally> changedTallies = new HashMap<>();
  private Shape shape = Shape.EMPTY;
  private long nextSlot;

  private long handledBytes;

  /**
   * Makes a writer whose batches spill once they take so much heap. It reports how much write
   * buffer each spill took.
   */
  Writer(Rocks rocks, long heapBytes, LongConsumer onSpill) {
    writes = new Writes(rocks);
    undo = new UndoLog(rocks);
    this.heapBytes = heapBytes;
    this.onSpill = onSpill;
  }

  void begin(Shape shape, long nextSlot) {
    this.shape = shape;
    this.nextSlot = nextSlot;
    discard();
  }

  /** Drops the batch, with all that it has spilled. */
  void discard() {
    writes.clear();
    changedTallies.clear();
    if (undo.isOpen()) {
      writes.forgetSearches();
      undo.rollBack();
    }
  }

  boolean hasSpilled() {
    return undo.isOpen();
  }

  /** Returns the size of all the entries that were ever given to {@link #change}. */
  long handledBytes() {
    return handledBytes;
  }

  public Writes writes() {
    return writes;
  }

  long nextSlot() {
    return nextSlot;
  }

  Space newTreeSpace() {
    return new Space(Space.SHARED_FAMILY, nextSlot++);
  }

  Space newRecordSpace() {
    return new Space(Space.RECORDS_FAMILY, nextSlot++);
  }

  @Nullable Bytes get(Space space, Bytes key) {
    return writes.get(space, key);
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
    for (Space images : shape.imagesOf(space)) {
      if (writes.get(images, key) == null) {
        writes.set(images, key, Frozen.image(before));
      }
    }
    writes.set(space, key, after);
    count(space, key, before, after);
    spillIfFull();
    return true;
  }

  static int length(@Nullable Bytes value) {
    return value == null ? 0 : value.length();
  }

  private void spillIfFull() {
    if (writes.treeBytes() < heapBytes) {
      return;
    }
    if (!undo.isOpen()) {
      undo.open(newRecordSpace());
    }
    onSpill.accept(undo.spill(writes));
    Failpoints.reach("store.spilled");
  }

  /**
   * Sets an entry whose present value the caller does not know. It reads nothing while the space is
   * empty.
   */
  void replace(Space space, Bytes key, @Nullable Bytes after) {
    change(space, key, isEmpty(space) ? null : get(space, key), after);
  }

  boolean isEmpty(Space space) {
    return tally(space).count() == 0;
  }

  void count(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    setTally(space, tally(space).change(key, before, after));
  }

  Tally tally(Space space) {
    Tally changed = changedTallies.get(space);
    return changed != null
        ? changed
        : committedTallies.computeIfAbsent(
            space, _ -> Tally.decode(writes.get(Space.TALLIES, Tally.key(space))));
  }

  void setTally(Space space, Tally tally) {
    changedTallies.put(space, tally);
  }

  /** Applies the batch, and returns about how much write buffer it took. */
  long commit() {
    changedTallies.forEach((space, tally) -> tally.write(writes, space));
    long bytes = undo.commit(writes);
    committedTallies.putAll(changedTallies);
    return bytes;
  }

  void forget(Set<Space> released) {
    committedTallies.keySet().removeAll(released);
  }
}
