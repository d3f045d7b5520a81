package io.anabranch.store.sst;

import io.anabranch.store.rocks.Span;

/**
 * Gathers one block. An entry leaves out the start that its key shares with the one before, except
 * at the restarts that the block's end lists for binary search.
 */
final class BlockWriter {
  private final Encoder block = new Encoder();
  private final Encoder restarts = new Encoder();
  private final int restartInterval;
  private int untilRestart;

  BlockWriter(int restartInterval) {
    this.restartInterval = restartInterval;
  }

  int size() {
    return block.length();
  }

  void add(byte[] key, int keyLength, int sharedLength, Span value) {
    int shared = restart() ? 0 : sharedLength;
    block
        .varint(shared)
        .varint(keyLength - shared)
        .varint(value.length())
        .bytes(key, shared, keyLength - shared)
        .bytes(value.array(), value.from(), value.length());
  }

  /** Adds an entry of an index, in which every entry restarts and no value states its length. */
  void add(byte[] key, Format.Handle handle) {
    restart();
    handle.write(block.varint(0).varint(key.length).bytes(key));
  }

  private boolean restart() {
    if (untilRestart-- > 0) {
      return false;
    }
    untilRestart = restartInterval - 1;
    restarts.fixed32(block.length());
    return true;
  }

  /** Returns the block, which holds until {@link #clear}. */
  Encoder finish() {
    return block
        .bytes(restarts.array(), 0, restarts.length())
        .fixed32(restarts.length() / Integer.BYTES);
  }

  void clear() {
    block.length(0);
    restarts.length(0);
    untilRestart = 0;
  }
}
