package io.anabranch.shard.leader;

import io.anabranch.base.SqlException;
import io.anabranch.protocol.sql.TransactionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Why the latest commits were refused. The shard that asked may change its leader before it hears
 * the answer, and the client must still learn the real cause when the next one asks again.
 */
final class Refusals {
  private static final int MAX_KEPT = 1000;

  private final SequencedMap<TransactionId, SqlException> reasons = new LinkedHashMap<>();

  void add(TransactionId id, SqlException reason) {
    reasons.putIfAbsent(id, reason);
    if (reasons.size() > MAX_KEPT) {
      reasons.pollFirstEntry();
    }
  }

  /** Returns the error for a transaction that is no longer here. */
  SqlException reasonFor(TransactionId id) {
    SqlException reason = reasons.get(id);
    return reason == null ? Transactions.lost() : reason;
  }
}
