package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import io.anabranch.shard.term.PeerRequests.WaitsFor;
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
public final class LockTable {
  /** A transaction's wait for a lock. */
  record Wait(LockKey key, long number, Runnable granted) {}

  /** Thrown to abandon the work on one row, which is done again once the lock is granted. */
  public static final class Busy extends RuntimeException {
    private final transient LockKey key;

    Busy(LockKey key) {
      super(null, null, false, false);
      this.key = key;
    }

    public LockKey key() {
      return key;
    }
  }

  private final Executor later;
  private final StagedLocks staged;
  private final Map<LockKey, ShardTransaction> holders = new HashMap<>();
  private final Map<LockKey, Deque<ShardTransaction>> queues = new LinkedHashMap<>();
  private long waitCount;

  /** Takes where to tell waiters of their grants, and a number far from those of other tables. */
  LockTable(Executor later, StagedLocks staged, long firstWaitNumber) {
    this.staged = staged;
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
    transaction.memory().add(0);
    if (!tryAcquire(transaction, key, step)) {
      throw new Busy(key);
    }
  }

  public boolean tryAcquire(ShardTransaction transaction, LockKey key, int step) {
    if (staged.holderOtherThan(transaction, key) != null) {
      return false;
    }
    ShardTransaction holder = holders.putIfAbsent(key, transaction);
    if (holder == null || (holder == transaction && transaction.locks().removeContended(key))) {
      transaction.locks().add(step, key);
    }
    return holder == null || holder == transaction;
  }

  public @Nullable ShardTransaction holder(LockKey key) {
    ShardTransaction listed = holders.get(key);
    return listed != null ? listed : staged.holderOtherThan(null, key);
  }

  public boolean holds(ShardTransaction transaction, LockKey key) {
    return holders.get(key) == transaction;
  }

  /** Queues for a lock that is held, or fails with 40P01. */
  public void await(ShardTransaction transaction, LockKey key, Runnable granted) {
    ShardTransaction first = Objects.requireNonNull(holder(key));
    for (ShardTransaction holder = first; holder != null; holder = blockerOf(holder)) {
      if (holder == transaction) {
        throw deadlock();
      }
    }
    if (holders.putIfAbsent(key, first) == null) {
      first.locks().addContended(key);
    }
    transaction.locks().waitFor(new Wait(key, ++waitCount, granted));
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>(2)).add(transaction);
  }

  private @Nullable ShardTransaction blockerOf(ShardTransaction transaction) {
    Wait wait = transaction.locks().waitingFor();
    return wait == null ? null : holders.get(wait.key());
  }

  void stopWaiting(ShardTransaction transaction) {
    Wait wait = transaction.locks().waitingFor();
    if (wait != null) {
      transaction.locks().waitFor(null);
      queues.computeIfPresent(
          wait.key(),
          (_, queue) -> {
            queue.remove(transaction);
            return queue.isEmpty() ? null : queue;
          });
      ShardTransaction holder = holders.get(wait.key());
      if (holder != null
          && !queues.containsKey(wait.key())
          && holder.locks().removeContended(wait.key())) {
        holders.remove(wait.key());
      }
    }
  }

  public void release(ShardTransaction transaction, Predicate<HeldLock> which) {
    transaction.locks().remove(which).forEach(held -> passOn(held.key()));
  }

  /** Releases the locks that steps after this one took. */
  void releaseAfter(ShardTransaction transaction, int step) {
    transaction.locks().removeAfter(step).forEach(held -> passOn(held.key()));
    releaseUnstaged(transaction);
  }

  /**
   * Passes on those of a transaction's staged locks that it has let go and that others wait for.
   */
  void releaseUnstaged(ShardTransaction transaction) {
    transaction.locks().removeAllContended().forEach(this::passOn);
  }

  /** Releases all but the first {@code kept} locks that the transaction took. */
  public void releaseLatest(ShardTransaction transaction, int kept) {
    while (transaction.locks().size() > kept) {
      passOn(transaction.locks().removeLast().key());
    }
  }

  public boolean isWaitedFor(ShardTransaction holder) {
    return !queues.isEmpty()
        && holder.locks().stream().anyMatch(held -> queues.containsKey(held.key()));
  }

  public List<WaitsFor> waits() {
    var edges = new ArrayList<WaitsFor>();
    queues.forEach((key, queue) ->
        queue.forEach(waiter ->
            edges.add(
                new WaitsFor(
                    waiter.id(),
                    Objects.requireNonNull(holders.get(key)).id(),
                    Objects.requireNonNull(waiter.locks().waitingFor()).number(),
                    waiter.siblings()))));
    return edges;
  }

  private void passOn(LockKey key) {
    Deque<ShardTransaction> queue = queues.isEmpty() ? null : queues.get(key);
    if (queue == null) {
      holders.remove(key);
      return;
    }
    ShardTransaction holder = Objects.requireNonNull(holders.get(key));
    if (staged.holds(holder, key)) {
      holder.locks().addContended(key);
      return;
    }
    ShardTransaction next = queue.element();
    Wait wait = Objects.requireNonNull(next.locks().waitingFor());
    stopWaiting(next);
    holders.put(key, next);
    next.locks().add(next.step(), key);
    later.execute(wait.granted());
  }
}
