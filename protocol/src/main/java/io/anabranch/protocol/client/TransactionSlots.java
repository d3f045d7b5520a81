package io.anabranch.protocol.client;

import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.protocol.sql.TransactionId.Slot;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives out transaction ids. Slots are used again, so what a shard remembers grows with a gateway's
 * concurrency and not with its connections or its age.
 */
final class TransactionSlots {
  private final long client;
  private final Deque<Slot> free = new ArrayDeque<>();
  private int made;
  private long sequence;

  TransactionSlots(long client) {
    this.client = client;
  }

  synchronized TransactionId take() {
    Slot slot = free.poll();
    return new TransactionId(slot == null ? new Slot(client, made++) : slot, ++sequence);
  }

  /** Returns an id for a query, which leaves no outcome and so holds no slot. */
  synchronized TransactionId forQuery() {
    return new TransactionId(new Slot(client, -1), ++sequence);
  }

  /** Only for an id whose outcome is known: one that may still commit keeps its slot for good. */
  synchronized void giveBack(TransactionId id) {
    free.push(id.slot());
  }
}
