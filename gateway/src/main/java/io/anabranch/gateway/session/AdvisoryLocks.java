package io.anabranch.gateway.session;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.wire.FatalException;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation.Advisory;
import io.anabranch.protocol.sql.Operation.Advisory.Purpose;
import io.anabranch.protocol.sql.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's advisory locks, with which migration tools keep out of each other's way. Each is a
 * row lock on one shard, so it holds across gateways. A lock of the session has a transaction to
 * itself, and every transaction that commits meanwhile takes that lock too.
 */
public final class AdvisoryLocks {
  private static final int SHARD = 0;
  private static final int MOST_HELD = 64;

  private record Held(Transaction transaction, int times) {}

  private final Session session;
  private final ShardSession shards;
  private final Map<List<Object>, Held> held = new HashMap<>();

  /** How often each lock was held when the running statement began. */
  private Map<List<Object>, Integer> atStart = Map.of();

  /** What the statement unlocked before it had to start again, which cannot be taken back. */
  private final Multiset<List<Object>> unlockedAlready = HashMultiset.create();

  AdvisoryLocks(Session session, ShardSession shards) {
    this.session = session;
    this.shards = shards;
  }

  public void statementStarts() {
    atStart = held.isEmpty() ? Map.of() : Map.copyOf(Maps.transformValues(held, Held::times));
    unlockedAlready.clear();
  }

  /** Makes the statement's next run count each of its locks and unlocks only once. */
  public void statementStartsAgain() {
    unlockedAlready.clear();
    for (List<Object> key : Sets.union(held.keySet(), atStart.keySet()).immutableCopy()) {
      int gained =
          (held.containsKey(key) ? held.get(key).times() : 0) - atStart.getOrDefault(key, 0);
      for (; gained > 0; gained--) {
        unlock(key);
      }
      unlockedAlready.add(key, -gained);
    }
  }

  public boolean lockForTransaction(List<Object> key, boolean wait) {
    return lock(session.work().transaction(), key, new Advisory(wait, Purpose.TRANSACTION));
  }

  public boolean lockForSession(List<Object> key, boolean wait) {
    if (held.computeIfPresent(key, (_, lock) -> new Held(lock.transaction(), lock.times() + 1))
        != null) {
      return true;
    }
    if (held.size() == MOST_HELD) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may hold at most " + MOST_HELD + " advisory locks");
    }
    Transaction transaction = shards.begin();
    try {
      if (lock(transaction, key, new Advisory(wait, Purpose.SESSION))) {
        held.put(key, new Held(transaction, 1));
      }
      return held.containsKey(key);
    } finally {
      if (!held.containsKey(key)) {
        transaction.rollback();
      }
    }
  }

  /** Returns whether the session held the lock. */
  public boolean unlock(List<Object> key) {
    if (unlockedAlready.remove(key)) {
      return true;
    }
    Held lock = held.remove(key);
    if (lock == null) {
      return false;
    }
    if (lock.times() > 1) {
      held.put(key, new Held(lock.transaction(), lock.times() - 1));
    } else {
      lock.transaction().rollback();
    }
    return true;
  }

  /**
   * Ends the session if it has lost a lock, as a failover of PostgreSQL would. Taking the lock
   * again would hide that another session may have held it meanwhile.
   */
  public void requireStillHeld() {
    for (Held lock : held.values()) {
      try {
        // A shard refuses any statement of a transaction whose locks it no longer has.
        acquire(lock.transaction(), List.of(), new Advisory(false, Purpose.SESSION));
      } catch (SqlException e) {
        if (e.state() != SqlState.SERIALIZATION_FAILURE) {
          throw e;
        }
        throw lost(e.getMessage());
      }
    }
  }

  public boolean anyHeld() {
    return !held.isEmpty();
  }

  /**
   * Gives a transaction that is about to commit the session's locks, or ends the session if one is
   * lost. The commit then either fails, or comes before anything that their next holder does.
   */
  void bindTo(Transaction committing) {
    List<Bytes> keys = held.keySet().stream().map(AdvisoryLocks::encode).sorted().toList();
    if (!keys.isEmpty()
        && acquire(committing, keys, new Advisory(true, Purpose.COMMIT)) < keys.size()) {
      throw lost("The transaction was rolled back.");
    }
  }

  public void unlockAll() {
    held.values().forEach(lock -> lock.transaction().rollback());
    held.clear();
    unlockedAlready.clear();
  }

  private static FatalException lost(@Nullable String detail) {
    return new FatalException(
        new SqlException(
            SqlState.CONNECTION_FAILURE,
            "terminating connection because its advisory locks were lost",
            detail,
            "Connect again, and take the locks again."));
  }

  private static Bytes encode(List<Object> key) {
    return Bytes.utf8(key.toString());
  }

  /** Returns the one or two numbers of a key that a shard has listed. */
  public static List<Long> decode(String key) {
    return Splitter.on(", ")
        .splitToStream(key.substring(1, key.length() - 1))
        .map(Long::valueOf)
        .toList();
  }

  private boolean lock(Transaction transaction, List<Object> key, Advisory how) {
    return acquire(transaction, List.of(encode(key)), how) == 1;
  }

  private long acquire(Transaction transaction, List<Bytes> keys, Advisory how) {
    while (true) {
      Plan plan = new Plan(session.database().schema().version(), how, List.of());
      Arguments arguments = plan.arguments(List.of(), session.work().environment()).withKeys(keys);
      try (Result result = transaction.execute(plan, Map.of(SHARD, arguments))) {
        return result.count();
      } catch (StaleSchemaException _) {
        session.cancellation().check();
      }
    }
  }
}
