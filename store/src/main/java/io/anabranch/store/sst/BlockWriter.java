package io.anabranch.store.sst;

import io.anabranch.base.Words;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Space;
import java.util.Arrays;

/**
 * Gathers one block. An entry leaves out the start that its key shares with the one before, except
 * at the restarts that the block's end lists for binary search.
 */
final class BlockWriter {
  /** Three lengths, a space's prefix, a tag, and room for copies by the word. */
  private static final int MOST_FRAMING_BYTES =
      3 * 5 + Space.PREFIX_BYTES + Format.TAG_BYTES + Words.SLACK_BYTES;

  private final Encoder block = new Encoder();
  private final Encoder restarts = new Encoder();
  private final int restartInterval;
  private int untilRestart;
  private long keyBytes;

  /** Where each of a space's entries has its tag. */
  private int[] tags = {};

  private int entries;

  BlockWriter(int restartInterval) {
    this.restartInterval = restartInterval;
  }

  int size() {
    return block.length();
  }

  /** Adds an entry whose key is stored as it is. */
  void add(byte[] key, Encoder value) {
    restart(size());
    block
        .varint(0)
        .varint(key.length)
        .varint(value.length())
        .bytes(key)
        .bytes(value.array(), 0, value.length());
  }

  /**
   * Adds a space's entries until the block has a size, and returns the first that is left.
   *
   * @param shared how many bytes the first key shares with the one before
   * @throws IllegalArgumentException if a later key is out of order
   */
  int add(long slot, Chunk chunk, int from, int to, int shared, int fullBytes) {
    byte[] data = chunk.data();
    byte[] out = block.array();
    int at = block.length();
    if (entries + to - from > tags.length) {
      tags = Arrays.copyOf(tags, 2 * (entries + to - from));
    }
    int[] tagsAt = tags;
    int before = entries - from - 1;
    int start = chunk.start(from);
    int split = chunk.split(from);
    for (int next = from + 1; ; next++) {
      int end = chunk.start(next);
      if (at + end - start + MOST_FRAMING_BYTES > out.length) {
        block.length(at).reserve(end - start + MOST_FRAMING_BYTES);
        out = block.array();
      }
      if (restart(at)) {
        at = header(out, at, 0, Space.PREFIX_BYTES + split - start, end - split);
        Words.set(out, at, Long.reverseBytes(slot));
        at += Space.PREFIX_BYTES;
        shared = 0;
      } else {
        at = header(out, at, Space.PREFIX_BYTES + shared, split - start - shared, end - split);
      }
      Words.copy(data, start + shared, out, at, split - start - shared);
      at += split - start - shared + Format.TAG_BYTES;
      Words.set(out, at - Format.TAG_BYTES, Format.VALUE);
      tagsAt[before + next] = at - Format.TAG_BYTES;
      Words.copy(data, split, out, at, end - split);
      at += end - split;
      keyBytes += split - start;
      if (next == to || at >= fullBytes) {
        block.length(at);
        entries += next - from;
        return next;
      }
      int length = split - start;
      split = chunk.split(next);
      shared = chunk.sharedLength(start, end, Math.min(length, split - end));
      if (shared == split - end
          || (shared < length && (data[start + shared] & 0xff) > (data[end + shared] & 0xff))) {
        throw outOfOrder(chunk, next);
      }
      start = end;
    }
  }

  static IllegalArgumentException outOfOrder(Chunk chunk, int entry) {
    return new IllegalArgumentException("the key " + chunk.copyKey(entry) + " is out of order");
  }

  /** Returns the length of all keys of a space that it was given, in any block. */
  long keyBytes() {
    return keyBytes;
  }

  private static int header(byte[] out, int at, int shared, int rest, int valueLength) {
    rest += Format.TAG_BYTES;
    if ((shared | rest | valueLength >> 7) >= 0x80) {
      return longHeader(out, at, shared, rest, valueLength);
    }
    int twoBytes = (0x7f - valueLength) >>> 31;
    int length = (valueLength & 0x7f) | twoBytes << 7 | valueLength >> 7 << 8;
    Words.set(out, at, shared | rest << 8 | length << 16);
    return at + 3 + twoBytes;
  }

  private static int longHeader(byte[] out, int at, int shared, int rest, int valueLength) {
    at = Encoder.varint(shared, out, at);
    at = Encoder.varint(rest, out, at);
    return Encoder.varint(valueLength, out, at);
  }

  /** Adds an entry of an index, in which every entry restarts and no value states its length. */
  void add(byte[] key, Format.Handle handle) {
    restart(size());
    handle.write(block.varint(0).varint(key.length).bytes(key));
  }

  private boolean restart(int at) {
    if (untilRestart-- > 0) {
      return false;
    }
    untilRestart = restartInterval - 1;
    restarts.fixed32(at);
    return true;
  }

  /** Returns the block, which holds until {@link #clear}. */
  Encoder finish() {
    return block
        .bytes(restarts.array(), 0, restarts.length())
        .fixed32(restarts.length() / Integer.BYTES);
  }

  Encoder bytes() {
    return block;
  }

  int[] tags() {
    return tags;
  }

  int entries() {
    return entries;
  }

  void clear() {
    entries = 0;
    block.length(0);
    restarts.length(0);
    untilRestart = 0;
  }
}
