package io.anabranch.store.sst;

import io.anabranch.store.rocks.Chunk;
import java.util.Arrays;

/** Entries in order and with distinct keys, of which each has an age and may be a deletion. */
final class Versions {
  /** Gives one stretch of versions after another. */
  interface Source extends AutoCloseable {
    /** Adds the next stretch, which may be empty, or returns false at the end. */
    boolean fill(Versions into);

    @Override
    void close();
  }

  private final Chunk entries = new Chunk();

  /** Each entry's sequence number, shifted over one bit that is set for a deletion. */
  private long[] marks = new long[16];

  private boolean hasDeletions;

  Chunk entries() {
    return entries;
  }

  void clear() {
    entries.clear();
    hasDeletions = false;
  }

  /** Describes the entry that was added last. */
  void markLast(long sequence, boolean deleted) {
    int last = entries.count() - 1;
    if (last == marks.length) {
      marks = Arrays.copyOf(marks, 2 * last);
    }
    marks[last] = sequence << 1 | (deleted ? 1 : 0);
    hasDeletions |= deleted;
  }

  long sequence(int entry) {
    return marks[entry] >>> 1;
  }

  /** Copies some of the entries, but for the deletions. */
  void copy(int from, int to, Chunk into) {
    if (!hasDeletions && to - from > 1) {
      into.add(entries, from, to);
      return;
    }
    for (int i = from; i < to; i++) {
      if ((marks[i] & 1) == 0) {
        into.add(entries, i);
      }
    }
  }
}
