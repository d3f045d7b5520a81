package io.anabranch.shard.txn;

import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One transaction's locks, in the order taken, and its wait. Only {@link LockTable} changes it. */
public final class HeldLocks {
  private final List<HeldLock> held = new ArrayList<>();
  private int highestStep;
  private LockTable.@Nullable Wait wait;

  HeldLocks() {}

  public int size() {
    return held.size();
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public Stream<HeldLock> stream() {
    return held.stream();
  }

  void add(int step, LockKey key) {
    held.add(new HeldLock(step, key));
    highestStep = Math.max(highestStep, step);
  }

  HeldLock removeLast() {
    return held.removeLast();
  }

  List<HeldLock> remove(Predicate<HeldLock> which) {
    var removed = new ArrayList<HeldLock>();
    held.removeIf(lock -> which.test(lock) && removed.add(lock));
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

  LockTable.@Nullable Wait waitingFor() {
    return wait;
  }

  void waitFor(LockTable.@Nullable Wait next) {
    wait = next;
  }
}
