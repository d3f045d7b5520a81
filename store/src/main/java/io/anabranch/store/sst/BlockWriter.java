package io.anabranch.store.sst;

import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Space;

/**
 * Gathers one block. An entry leaves out the start that its key shares with the one before, except
 * at the restarts that the block's end lists for binary search.
 */
final class BlockWriter {
  /** Three lengths, a space's prefix and a tag. */
  private static final int MOST_FRAMING_BYTES = 3 * 5 + Space.PREFIX_BYTES + Format.TAG_BYTES;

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

  /** Adds an entry whose key is stored as it is. */
  void add(byte[] key, Encoder value) {
    restart();
    block
        .varint(0)
        .varint(key.length)
        .varint(value.length())
        .bytes(key)
        .bytes(value.array(), 0, value.length());
  }

  /** Adds an entry of a space, whose key starts with so many bytes of the one before. */
  void add(long slot, Chunk chunk, int entry, int sharedLength) {
    int start = chunk.start(entry);
    int split = chunk.split(entry);
    int end = chunk.start(entry + 1);
    block.reserve(end - start + MOST_FRAMING_BYTES);
    byte[] out = block.array();
    int at = block.length();
    if (restart()) {
      at = header(out, at, 0, Space.PREFIX_BYTES + split - start, end - split);
      Format.LONG.set(out, at, Long.reverseBytes(slot));
      at += Space.PREFIX_BYTES;
    } else {
      start += sharedLength;
      at = header(out, at, Space.PREFIX_BYTES + sharedLength, split - start, end - split);
    }
    block.length(body(chunk.data(), start, split, end, out, at));
  }

  private static int header(byte[] out, int at, int shared, int rest, int valueLength) {
    at = Encoder.varint(shared, out, at);
    at = Encoder.varint(rest + Format.TAG_BYTES, out, at);
    return Encoder.varint(valueLength, out, at);
  }

  private static int body(byte[] data, int start, int split, int end, byte[] out, int at) {
    System.arraycopy(data, start, out, at, split - start);
    at += split - start;
    Format.LONG.set(out, at, (long) Format.VALUE);
    at += Format.TAG_BYTES;
    System.arraycopy(data, split, out, at, end - split);
    return at + end - split;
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
