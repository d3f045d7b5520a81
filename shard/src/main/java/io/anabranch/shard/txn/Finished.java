package io.anabranch.shard.txn;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.Receipt;
import io.anabranch.shard.state.ShardState;

/**
 * The transactions that their gateways are done with. A link that heals delivers requests which
 * were sent again long ago, and one of those must not begin its transaction a second time: nobody
 * would end it, and its locks would stay until it expired. Commits have their receipts in the log,
 * so only rollbacks are kept here.
 */
public final class Finished {
  private static final int MAX_SLOTS = 20_000;

  private final Cache<TransactionId.Slot, Long> lastSequences =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_SLOTS).build();

  private final ShardState state;

  Finished(ShardState state) {
    this.state = state;
  }

  void rolledBack(TransactionId id) {
    if (!contains(id)) {
      lastSequences.put(id.slot(), id.sequence());
    }
  }

  public boolean contains(TransactionId id) {
    Long last = lastSequences.getIfPresent(id.slot());
    Receipt receipt = state.receipts().get(id.slot());
    return (last != null && last >= id.sequence())
        || (receipt != null && receipt.sequence() >= id.sequence());
  }
}
