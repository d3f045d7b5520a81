package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Writes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes to spaces within one batch, keeping their tallies and before-images. For the loop. */
public final class Writer {
  private final Writes writes;
  private final Map<Space, Tally> committedTallies = new HashMap<>();
  private final Map<Space, Tally> changedTallies = new HashMap<>();
  private Shape shape = Shape.EMPTY;
  private long nextSlot;

  Writer(Writes writes) {
    this.writes = writes;
  }

  void begin(Shape shape, long nextSlot) {
    this.shape = shape;
    this.nextSlot = nextSlot;
    writes.clear();
    changedTallies.clear();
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

  /** Changes one entry, and returns whether that made a difference. */
  boolean change(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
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
    return true;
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
    long bytes = writes.commit();
    committedTallies.putAll(changedTallies);
    return bytes;
  }

  void forget(Set<Space> released) {
    committedTallies.keySet().removeAll(released);
  }
}
