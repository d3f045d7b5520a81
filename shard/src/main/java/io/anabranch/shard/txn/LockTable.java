package io.anabranch.shard.txn;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.LockKey.Kind;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import io.anabranch.shard.term.PeerRequests.WaitsFor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one leader. A transaction waits only for holders of a conflicting lock, never for
 * another waiter. Waiters are served in the order in which they asked. A wait that would close a
 * cycle here is refused.
 */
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
  private final SetMultimap<LockKey, ShardTransaction> sharers = LinkedHashMultimap.create();

  /** By {@link LockKey#subject}. */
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
    boolean free = findBlocker(transaction, key, _ -> true) == null;
    if (free) {
      grant(transaction, key, step);
    }
    return free;
  }

  private void grant(ShardTransaction transaction, LockKey key, int step) {
    if (key.kind() == Kind.ROW_KEYS) {
      grant(transaction, key.as(Kind.ROW), step);
    }
    if (key.kind().isShared()
        ? sharers.put(key, transaction)
        : holders.put(key, transaction) == null) {
      transaction.locks().add(step, key);
    }
  }

  /** Returns who holds a lock that is not shared. */
  public @Nullable ShardTransaction holder(LockKey key) {
    return findHolder(null, key, _ -> true);
  }

  /** Returns whether a transaction has a lock in memory. */
  public boolean holds(ShardTransaction transaction, LockKey key) {
    return key.kind().isShared()
        ? sharers.containsEntry(key, transaction)
        : holders.get(key) == transaction;
  }

  /** Returns all who keep a transaction from a lock. */
  Set<ShardTransaction> blockers(ShardTransaction transaction, LockKey key) {
    Set<ShardTransaction> all = new LinkedHashSet<>();
    findBlocker(
        transaction,
        key,
        blocker -> {
          all.add(blocker);
          return false;
        });
    return all;
  }

  /**
   * Says which kinds conflict. A holder of a row's keys has the row too, until it passes that on.
   */
  private @Nullable ShardTransaction findBlocker(
      ShardTransaction asking, LockKey key, Predicate<ShardTransaction> test) {
    List<Kind> conflicting =
        switch (key.kind()) {
          case ROW_KEYS -> List.of(Kind.ROW, Kind.ROW_KEYS, Kind.SHARED_ROW, Kind.SHARED_KEYS);
          case ROW -> List.of(Kind.ROW, Kind.SHARED_ROW);
          case SHARED_ROW -> List.of(Kind.ROW);
          case SHARED_KEYS -> List.of(Kind.ROW_KEYS);
          case UNIQUE_VALUE, ADVISORY -> List.of(key.kind());
        };
    for (Kind kind : conflicting) {
      ShardTransaction holder = findHolder(asking, key.as(kind), test);
      if (holder != null) {
        return holder;
      }
    }
    return null;
  }

  private @Nullable ShardTransaction findHolder(
      @Nullable ShardTransaction asking, LockKey key, Predicate<ShardTransaction> test) {
    if (!key.kind().isShared()) {
      ShardTransaction holder = holders.get(key);
      if (holder != null) {
        return holder != asking && test.test(holder) ? holder : null;
      }
    } else if (!sharers.isEmpty()) {
      for (ShardTransaction sharer : sharers.get(key)) {
        if (sharer != asking && test.test(sharer)) {
          return sharer;
        }
      }
    }
    return staged.findHolder(asking, key, test);
  }

  /** Queues for a lock that is busy, or fails with 40P01. */
  public void await(ShardTransaction transaction, LockKey key, Runnable granted) {
    Preconditions.checkState(mustWait(transaction, key), "nobody holds %s", key);
    if (Iterables.contains(
        Traverser.forGraph(this::awaitedBy).breadthFirst(blockers(transaction, key)),
        transaction)) {
      throw deadlock();
    }
    transaction.locks().waitFor(new Wait(key, ++waitCount, granted));
    queues.computeIfAbsent(key.subject(), _ -> new ArrayDeque<>(2)).add(transaction);
  }

  /**
   * One blocker is enough to look again when it lets go. Only a large transaction must be told to.
   */
  private boolean mustWait(ShardTransaction transaction, LockKey key) {
    ShardTransaction blocker = findBlocker(transaction, key, _ -> true);
    if (blocker != null && blocker.staging().writes() != null) {
      blocker.locks().noteContended();
    }
    return blocker != null;
  }

  private Set<ShardTransaction> awaitedBy(ShardTransaction transaction) {
    Wait wait = transaction.locks().waitingFor();
    return wait == null ? Set.of() : blockers(transaction, wait.key());
  }

  void stopWaiting(ShardTransaction transaction) {
    Wait wait = transaction.locks().waitingFor();
    if (wait != null) {
      transaction.locks().waitFor(null);
      queues.computeIfPresent(
          wait.key().subject(),
          (_, queue) -> {
            queue.remove(transaction);
            return queue.isEmpty() ? null : queue;
          });
    }
  }

  public void release(ShardTransaction transaction, Predicate<HeldLock> which) {
    passOn(transaction, transaction.locks().remove(which));
  }

  /** Releases the locks that steps after this one took. */
  void releaseAfter(ShardTransaction transaction, int step) {
    passOn(transaction, transaction.locks().removeAfter(step));
    releaseUnstaged(transaction);
  }

  /**
   * Passes on those of a transaction's staged locks that it has let go and that others wait for.
   */
  void releaseUnstaged(ShardTransaction transaction) {
    if (transaction.locks().takeContended()) {
      List.copyOf(queues.keySet()).forEach(this::serve);
    }
  }

  /** Releases all but the first {@code kept} locks that the transaction took. */
  public void releaseLatest(ShardTransaction transaction, int kept) {
    passOn(transaction, transaction.locks().removeAllBut(kept));
  }

  public boolean isWaitedFor(ShardTransaction holder) {
    return !queues.isEmpty()
        && holder.locks().stream().anyMatch(held -> queues.containsKey(held.key().subject()));
  }

  public List<WaitsFor> waits() {
    var edges = new ArrayList<WaitsFor>();
    for (ShardTransaction waiter : Iterables.concat(queues.values())) {
      long number = Objects.requireNonNull(waiter.locks().waitingFor()).number();
      awaitedBy(waiter)
          .forEach(holder ->
              edges.add(new WaitsFor(waiter.id(), holder.id(), number, waiter.siblings())));
    }
    return edges;
  }

  /**
   * All are let go first, or a waiter who needs only the row would pass one who also needs its
   * keys.
   */
  private void passOn(ShardTransaction transaction, List<HeldLock> released) {
    for (HeldLock held : released) {
      if (held.key().kind().isShared()) {
        sharers.remove(held.key(), transaction);
      } else {
        holders.remove(held.key());
      }
    }
    if (!queues.isEmpty()) {
      released.forEach(held -> serve(held.key().subject()));
    }
  }

  /** Grants what can now be granted to those who wait for a row, a value or an advisory lock. */
  private void serve(LockKey subject) {
    Deque<ShardTransaction> queue = queues.get(subject);
    if (queue == null) {
      return;
    }
    ShardTransaction owner = holders.get(subject);
    for (Iterator<ShardTransaction> waiters = queue.iterator(); waiters.hasNext(); ) {
      ShardTransaction next = waiters.next();
      Wait wait = Objects.requireNonNull(next.locks().waitingFor());
      boolean mayBeFree = owner == null || owner == next || wait.key().kind() == Kind.SHARED_KEYS;
      if (mayBeFree && !mustWait(next, wait.key())) {
        waiters.remove();
        next.locks().waitFor(null);
        grant(next, wait.key(), next.step());
        later.execute(wait.granted());
        owner = holders.get(subject);
      }
    }
    if (queue.isEmpty()) {
      queues.remove(subject);
    }
  }
}
