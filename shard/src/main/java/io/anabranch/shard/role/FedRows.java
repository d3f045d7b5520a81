package io.anabranch.shard.role;

import io.anabranch.base.Bytes;

/**
 * Follows the rows that a statement found in a branch's table, while the feed changes them. The
 * feed takes no locks, and is no transaction of the shard's. It is for the loop.
 */
public interface FedRows extends AutoCloseable {
  /** What has become of one of production's rows. */
  enum Fate {
    /** Only the branch's own transactions can have taken it from its key. */
    UNTOUCHED,
    /** Production has deleted it, or given it another key, which makes it another row. */
    GONE,
    UNKNOWN
  }

  /** Returns whether the row that the statement found under a key was production's. */
  boolean wasFed(Bytes key);

  /** Follows a row. The answer means nothing unless it {@link #wasFed}. */
  Fate fate(Bytes key);

  @Override
  void close();
}
