package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.UndoLog;
import io.anabranch.store.rocks.Writes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The writer of the ledger's steps, each of which it commits whole or drops. For the loop. */
final class StepWriter extends Writer implements ShapeEditor.Ground {
  private final UndoLog undo;
  private final LongConsumer onSpill;
  private final Map<Space, Tally> committedTallies = new HashMap<>();
  private Set<Bytes> watchedKeys = new HashSet<>();
  private @Nullable Space watched;
  private @Nullable WrittenEntries noted;
  private long nextSlot;

  /**
   * Makes a writer whose batches spill once they take so much heap. It reports how much write
   * buffer each spill took.
   */
  StepWriter(Rocks rocks, long heapBytes, LongConsumer onSpill) {
    super(new Writes(rocks), heapBytes);
    undo = new UndoLog(rocks);
    this.onSpill = onSpill;
  }

  void begin(Shape shape, long nextSlot) {
    this.nextSlot = nextSlot;
    useShape(shape);
    discard();
  }

  /** Drops the batch, with all that it has spilled. */
  void discard() {
    writes().clear();
    changedTallies().clear();
    if (undo.isOpen()) {
      writes().forgetSearches();
      undo.rollBack();
    }
  }

  /** Starts afresh to note the keys that are written in a space, or for null in none. */
  void watch(@Nullable Space space) {
    watched = space;
    watchedKeys = new HashSet<>();
  }

  Set<Bytes> watchedKeys() {
    return watchedKeys;
  }

  /** Adds every later change of an entry to these, or for null stops. */
  void noteIn(@Nullable WrittenEntries entries) {
    noted = entries;
  }

  @Override
  void set(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    super.set(space, key, before, after);
    if (noted != null) {
      noted.add(space, key, after);
    }
  }

  @Override
  boolean change(Space space, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    if (space.equals(watched)) {
      watchedKeys.add(key);
    }
    return super.change(space, key, before, after);
  }

  boolean hasSpilled() {
    return undo.isOpen();
  }

  long nextSlot() {
    return nextSlot;
  }

  /** Takes the slots before this one as used. */
  void skipTo(long slot) {
    nextSlot = slot;
  }

  @Override
  public Space newTreeSpace() {
    return new Space(Space.SHARED_FAMILY, nextSlot++);
  }

  @Override
  public Space newRecordSpace() {
    return new Space(Space.RECORDS_FAMILY, nextSlot++);
  }

  @Override
  void spill() {
    if (!undo.isOpen()) {
      undo.open(newRecordSpace());
    }
    onSpill.accept(undo.spill(writes()));
    Failpoints.reach("store.spilled");
  }

  @Override
  Tally committedTally(Space space) {
    Tally known = committedTallies.get(space);
    if (known == null) {
      known = Tally.decode(writes().get(Space.TALLIES, Tally.key(space)));
      committedTallies.put(space, known);
    }
    return known;
  }

  /** Applies the batch, and returns about how much write buffer it took. */
  long commit() {
    changedTallies().forEach((space, tally) -> tally.write(writes(), space));
    long bytes = undo.commit(writes());
    committedTallies.putAll(changedTallies());
    return bytes;
  }

  void forget(Set<Space> released) {
    committedTallies.keySet().removeAll(released);
  }
}
