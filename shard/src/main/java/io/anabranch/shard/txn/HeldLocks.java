package io.anabranch.shard.txn;

import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import io.anabranch.shard.term.StagingLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks that one transaction has in memory, in the order taken, and its wait. Only {@link
 * LockTable} changes it.
 */
public final class HeldLocks {
  private static final int OVERHEAD_BYTES = 160;

  private final MemoryAccount memory;
  private final List<HeldLock> held = new ArrayList<>();

  /** Whether others may wait for locks that it has staged. */
  private boolean contended;

  private int companions;
  private long keyBytes;
  private int highestStep;
  private LockTable.@Nullable Wait wait;

  HeldLocks(MemoryAccount memory) {
    this.memory = memory;
  }

  public int size() {
    return held.size();
  }

  /** Counts them, with a row and its keys as one. */
  public int weight() {
    return held.size() - companions;
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public Stream<HeldLock> stream() {
    return held.stream();
  }

  /** Returns their cost in the units of {@link StagingLimits}. */
  long cost() {
    return weight() + keyBytes / StagingLimits.BYTES_PER_UNIT;
  }

  void add(int step, LockKey key) {
    held.add(new HeldLock(step, key));
    highestStep = Math.max(highestStep, step);
    count(key, 1);
  }

  /** Removes all but the first ones, and returns them from the latest. */
  List<HeldLock> removeAllBut(int kept) {
    var removed = new ArrayList<HeldLock>();
    while (held.size() > kept) {
      removed.add(held.removeLast());
      count(removed.getLast().key(), -1);
    }
    return removed;
  }

  List<HeldLock> remove(Predicate<HeldLock> which) {
    var removed = new ArrayList<HeldLock>();
    held.removeIf(lock -> which.test(lock) && removed.add(lock));
    removed.forEach(lock -> count(lock.key(), -1));
    return removed;
  }

  /** Most steps undo nothing, and so do not look at the locks. */
  List<HeldLock> removeAfter(int step) {
    if (highestStep <= step) {
      return List.of();
    }
    highestStep = step;
    return remove(lock -> lock.step() > step);
  }

  void noteContended() {
    contended = true;
  }

  /** Returns whether that was noted since the last call. */
  boolean takeContended() {
    boolean was = contended;
    contended = false;
    return was;
  }

  LockTable.@Nullable Wait waitingFor() {
    return wait;
  }

  void waitFor(LockTable.@Nullable Wait next) {
    wait = next;
  }

  private void count(LockKey key, int times) {
    if (key.kind() == LockKey.Kind.ROW_KEYS) {
      companions += times;
    } else {
      keyBytes += (long) times * key.value().length();
    }
    memory.addRegardless((long) times * (OVERHEAD_BYTES + key.value().length()));
  }
}
