package io.anabranch.protocol.sql;

import java.util.Comparator;

/**
 * Names a transaction, or a statement outside one. A gateway runs one at a time in each slot, with
 * rising sequence numbers, so a shard need remember only the last outcome of each slot.
 */
public record TransactionId(Slot slot, long sequence) implements Comparable<TransactionId> {
  private static final Comparator<TransactionId> ORDER =
      Comparator.comparingLong(TransactionId::sequence)
          .thenComparingLong(id -> id.slot().client())
          .thenComparingInt(id -> id.slot().number());

  /** One of a gateway's slots. The gateway draws its client number at random when it starts. */
  public record Slot(long client, int number) {}

  @Override
  public int compareTo(TransactionId other) {
    return ORDER.compare(this, other);
  }
}
