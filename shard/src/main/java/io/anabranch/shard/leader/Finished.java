package io.anabranch.shard.leader;

import io.anabranch.protocol.sql.TransactionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The transactions that their gateways are done with. A link that heals delivers requests which
 * were sent again long ago, and one of those must not begin its transaction a second time: nobody
 * would end it, and its locks would stay until it expired.
 */
final class Finished {
  private static final int MAX_SLOTS = 20_000;

  private final SequencedMap<TransactionId.Slot, Long> lastSequences = new LinkedHashMap<>();

  void add(TransactionId id) {
    if (!contains(id)) {
      lastSequences.putLast(id.slot(), id.sequence());
    }
    if (lastSequences.size() > MAX_SLOTS) {
      lastSequences.pollFirstEntry();
    }
  }

  boolean contains(TransactionId id) {
    Long last = lastSequences.get(id.slot());
    return last != null && last >= id.sequence();
  }
}
