package io.anabranch.simulation.story.model;

import java.util.List;

/**
 * Values that only one row may have, and that a writer locks.
 *
 * @param index the id of the unique rule, or {@link #PRIMARY}
 */
record Key(int table, int index, List<Long> values) {
  static final int PRIMARY = 0;

  /** Among a transaction's locks, says that it ran a write on the table, if only of no rows. */
  static Key writerOf(int table) {
    return new Key(table, -2, List.of());
  }

  /**
   * Among a transaction's locks, says that a swap has left its unique values in a table unknown.
   */
  static Key anyValueOf(int table) {
    return new Key(table, -1, List.of());
  }
}
