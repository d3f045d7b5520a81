package io.anabranch.shard.leader;

import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.Receipt;
import io.anabranch.shard.state.ShardState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The transactions that their gateways are done with. A link that heals delivers requests which
 * were sent again long ago, and one of those must not begin its transaction a second time: nobody
 * would end it, and its locks would stay until it expired. Commits have their receipts in the log,
 * so only rollbacks are kept here.
 */
final class Finished {
  private static final int MAX_SLOTS = 20_000;

  private final SequencedMap<TransactionId.Slot, Long> lastSequences = new LinkedHashMap<>();

  private final ShardState state;

  Finished(ShardState state) {
    this.state = state;
  }

  void rolledBack(TransactionId id) {
    if (!contains(id)) {
      lastSequences.putLast(id.slot(), id.sequence());
    }
    if (lastSequences.size() > MAX_SLOTS) {
      lastSequences.pollFirstEntry();
    }
  }

  boolean contains(TransactionId id) {
    Long last = lastSequences.get(id.slot());
    Receipt receipt = state.receipts().get(id.slot());
    return (last != null && last >= id.sequence())
        || (receipt != null && receipt.sequence() >= id.sequence());
  }
}
