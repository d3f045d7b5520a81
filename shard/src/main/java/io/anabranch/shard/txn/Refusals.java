package io.anabranch.shard.txn;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.anabranch.base.SqlException;
import io.anabranch.protocol.sql.TransactionId;

/**
 * Why the latest commits were refused. The answer may be lost, and the client must still learn the
 * real cause when its gateway asks again.
 */
final class Refusals {
  private static final int MAX_KEPT = 1000;

  private final Cache<TransactionId, SqlException> reasons =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_KEPT).build();

  void add(TransactionId id, SqlException reason) {
    reasons.asMap().putIfAbsent(id, reason);
  }

  /** Returns the error for a transaction that is no longer here. */
  SqlException reasonFor(TransactionId id) {
    SqlException reason = reasons.getIfPresent(id);
    return reason == null ? Transactions.lost() : reason;
  }
}
