package io.anabranch.shard.role;

import io.anabranch.base.Bytes;

/**
 * Follows the rows that a statement found in a branch's table, while the feed changes them. The
 * feed takes no locks, and is no transaction of the shard's. It is for the loop.
 */
public interface FedRows extends AutoCloseable {
  /** What has become of one of production's rows. */
  sealed interface Fate {}

  /** It still shows, under this key, and the branch has not written it. */
  record Shown(Bytes key) implements Fate {}

  /** The fates that need no key. */
  enum Plain implements Fate {
    /** Only the branch's own transactions can have taken it from its key. */
    UNTOUCHED,
    /** The branch has replaced or deleted it, perhaps under a key that it had earlier. */
    WRITTEN,
    /** It is deleted, or no longer shows. */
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
