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

  /** Among a transaction's locks, says that its first write of this key was an insert. */
  Key unused() {
    return new Key(table, -4, values);
  }

  /** Among a transaction's locks, says that it deleted a row of the table, or changed its key. */
  static Key removerOf(int table) {
    return new Key(table, -3, List.of());
  }

  /**
   * Among a transaction's locks, says that a swap has left its unique values in a table unknown.
   */
  static Key anyValueOf(int table) {
    return new Key(table, -1, List.of());
  }

  /**
   * Among a transaction's locks, says that a foreign key may have locked other rows of the table.
   */
  static Key sharerOf(int table) {
    return new Key(table, -5, List.of());
  }
}
