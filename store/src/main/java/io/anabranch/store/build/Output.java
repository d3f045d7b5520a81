package io.anabranch.store.build;

import io.anabranch.base.WireTag;
import io.anabranch.store.rocks.Chunk;

/**
 * One stream of entries that a build makes for one of its members. Its slot is the same in every
 * build, so that files can be written before the family that will hold them exists.
 */
record Output(int member, Kind kind) {
  /** What the entries are. */
  enum Kind {
    @WireTag(0x6e7bc0)
    ROWS,
    @WireTag(0xebb5b0)
    INDEX,
    @WireTag(0x186045)
    MISFITS,
    @WireTag(0x6e3e31)
    CLAIMS,
    /**
     * Entries that may collide, on their way to being sorted. The key is a unique value joined with
     * a source key, and the value is that source key's length and then the row, if any.
     */
    @WireTag(0x62f7a2)
    CANDIDATES
  }

  long slot() {
    return (long) member * Kind.values().length + kind.ordinal();
  }

  /** Returns how much of a key must stay in one task with the keys that share it. */
  int groupLength(Chunk chunk, int entry) {
    return kind == Kind.CANDIDATES
        ? chunk.keyLength(entry) - (int) (chunk.word(chunk.split(entry)) >>> Integer.SIZE)
        : chunk.keyLength(entry);
  }
}
