package io.anabranch.protocol.control;

import java.util.Optional;

/**
 * Tells the catalog's orders from those that it gave in another history. It is the end of the Raft
 * term in which they were given, and that jumps at random wherever a history may fork.
 *
 * <p>The id of an order is one number: a flag, the catalog's count, and this id. So ids rise with
 * the count, a count that a restore has taken back makes other ids, and all are above the plain
 * counts that releases before 0.4.0 gave.
 */
public record HistoryId(int value) {
  private static final int BITS = 24;
  private static final long MASK = (1L << BITS) - 1;
  private static final long FLAG = 1L << 62;

  public static HistoryId ofTerm(long term) {
    return new HistoryId((int) (term & MASK));
  }

  /** Returns the history of an order, unless an earlier release gave it. */
  static Optional<HistoryId> of(long order) {
    return order < FLAG ? Optional.empty() : Optional.of(new HistoryId((int) (order & MASK)));
  }

  /** Returns the catalog's count when it gave an order. */
  public static long countOf(long order) {
    return order < FLAG ? order : (order - FLAG) >> BITS;
  }

  public long order(long count) {
    return FLAG | (count << BITS) | value;
  }
}
