package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.protocol.sql.Operation.Advisory;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.txn.LockTable;
import io.anabranch.shard.txn.ShardTransaction;
import org.jspecify.annotations.Nullable;

/**
 * Takes a statement's advisory locks. Each key is two locks, one for a session and one for a
 * transaction. Either is given only while no other connection has the other, so both have one
 * owner.
 */
final class AdvisoryWork {
  /** The lock that the statement lacks, and whether it must wait for that or give up. */
  record Obstacle(LockKey key, boolean waits) {}

  private final LockTable locks;
  private final ShardTransaction transaction;
  private final Statement statement;
  private final Advisory operation;
  private int taken;

  AdvisoryWork(
      LockTable locks, ShardTransaction transaction, Statement statement, Advisory operation) {
    this.locks = locks;
    this.transaction = transaction;
    this.statement = statement;
    this.operation = operation;
    if (operation.purpose() == Advisory.Purpose.SESSION) {
      transaction.saveState().markSessionLock();
    }
  }

  int taken() {
    return taken;
  }

  /** Takes the keys in order. Returns null once it has all, or meets one that its session lost. */
  @Nullable Obstacle goOn() {
    for (; taken < statement.arguments().keys().size(); taken++) {
      Bytes key = statement.arguments().keys().get(taken);
      boolean forSession = operation.purpose() == Advisory.Purpose.SESSION;
      LockKey wanted = lockOf(key, forSession);
      LockKey twin = lockOf(key, !forSession);
      ShardTransaction twinsHolder = locks.holder(twin);
      boolean owned = twinsHolder != null && statement.siblings().contains(twinsHolder.id());
      if (!owned && operation.purpose() == Advisory.Purpose.COMMIT) {
        return null;
      }
      if (twinsHolder != null && !owned && !isOnlyOffered(twin, twinsHolder)) {
        decline(wanted);
        return new Obstacle(twin, operation.waits());
      }
      boolean acquired = locks.tryAcquire(transaction, wanted, transaction.step());
      decline(twin);
      if (!acquired) {
        // Whoever has been offered a lock of this connection is about to decline it.
        return new Obstacle(wanted, operation.waits() || owned);
      }
    }
    return null;
  }

  /** Returns whether a waiter has been granted the lock, and has yet to look at its twin. */
  private static boolean isOnlyOffered(LockKey key, ShardTransaction holder) {
    return holder.isRunningStatement()
        && holder.locks().stream()
            .anyMatch(held -> held.step() == holder.step() && held.key().equals(key));
  }

  private void decline(LockKey key) {
    locks.release(transaction, held -> held.step() == transaction.step() && held.key().equals(key));
  }

  private LockKey lockOf(Bytes key, boolean ofSession) {
    byte[] kind = {(byte) (ofSession ? 's' : 't')};
    return LockKey.advisory(
        statement.database(),
        Bytes.wrap(com.google.common.primitives.Bytes.concat(kind, key.array())));
  }
}
