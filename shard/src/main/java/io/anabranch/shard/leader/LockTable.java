package io.anabranch.shard.leader;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.shard.leader.PeerRequests.WaitsFor;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Exclusive locks, granted in the order asked. A wait that would close a cycle here is refused. */
final class LockTable {
  /** A transaction's wait for a lock. */
  record Wait(LockKey key, long number, Runnable granted) {}

  /** Thrown to abandon the work on one row, which is done again once the lock is granted. */
  static final class Busy extends RuntimeException {
    final transient LockKey key;

    Busy(LockKey key) {
      super(null, null, false, false);
      this.key = key;
    }
  }

  private static final int LOCK_BYTES = 160;

  private final Executor later;
  private final Map<LockKey, ShardTransaction> holders = new HashMap<>();
  private final Map<LockKey, Deque<ShardTransaction>> queues = new LinkedHashMap<>();
  private long waitCount;

  /** Takes where to tell waiters of their grants, and a number far from those of other tables. */
  LockTable(Executor later, long firstWaitNumber) {
    this.later = later;
    this.waitCount = firstWaitNumber;
  }

  static SqlException deadlock() {
    return new SqlException(
        SqlState.DEADLOCK_DETECTED,
        "deadlock detected",
        "Transactions were waiting for each other's row locks.",
        null);
  }

  /** Takes a lock for a step, or throws {@link Busy}. */
  void acquire(ShardTransaction transaction, LockKey key, int step) {
    transaction.memory.add(LOCK_BYTES);
    int before = transaction.locks.size();
    boolean held = tryAcquire(transaction, key, step);
    if (transaction.locks.size() == before) {
      transaction.memory.add(-LOCK_BYTES);
    }
    if (!held) {
      throw new Busy(key);
    }
  }

  boolean tryAcquire(ShardTransaction transaction, LockKey key, int step) {
    ShardTransaction holder = holders.putIfAbsent(key, transaction);
    if (holder == null) {
      transaction.hold(step, key);
    }
    return holder == null || holder == transaction;
  }

  @Nullable ShardTransaction holder(LockKey key) {
    return holders.get(key);
  }

  /** Queues for a lock that is held, or fails with 40P01. */
  void await(ShardTransaction transaction, LockKey key, Runnable granted) {
    for (ShardTransaction holder = holders.get(key);
        holder != null;
        holder = holder.waiting == null ? null : holders.get(holder.waiting.key())) {
      if (holder == transaction) {
        throw deadlock();
      }
    }
    transaction.waiting = new Wait(key, ++waitCount, granted);
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>(2)).add(transaction);
  }

  void stopWaiting(ShardTransaction transaction) {
    Wait wait = transaction.waiting;
    if (wait != null) {
      transaction.waiting = null;
      queues.computeIfPresent(
          wait.key(),
          (_, queue) -> {
            queue.remove(transaction);
            return queue.isEmpty() ? null : queue;
          });
    }
  }

  void release(ShardTransaction transaction, Predicate<HeldLock> which) {
    transaction.locks.removeIf(held -> {
      boolean released = which.test(held);
      if (released) {
        passOn(held.key());
      }
      return released;
    });
  }

  /** Releases the locks that steps after this one took. */
  void releaseAfter(ShardTransaction transaction, int step) {
    if (transaction.highestLockStep > step) {
      release(transaction, held -> held.step() > step);
      transaction.highestLockStep = step;
    }
  }

  /** Releases all but the first {@code kept} locks that the transaction took. */
  void releaseLatest(ShardTransaction transaction, int kept) {
    while (transaction.locks.size() > kept) {
      passOn(transaction.locks.removeLast().key());
    }
  }

  List<WaitsFor> waits() {
    var edges = new ArrayList<WaitsFor>();
    queues.forEach((key, queue) ->
        queue.forEach(waiter ->
            edges.add(
                new WaitsFor(
                    waiter.id,
                    Objects.requireNonNull(holders.get(key)).id,
                    Objects.requireNonNull(waiter.waiting).number()))));
    return edges;
  }

  private void passOn(LockKey key) {
    Deque<ShardTransaction> queue = queues.isEmpty() ? null : queues.get(key);
    if (queue == null) {
      holders.remove(key);
      return;
    }
    ShardTransaction next = queue.element();
    Wait wait = Objects.requireNonNull(next.waiting);
    stopWaiting(next);
    holders.put(key, next);
    next.hold(next.step, key);
    later.execute(wait.granted());
  }
}
