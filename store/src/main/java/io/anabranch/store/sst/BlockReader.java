package io.anabranch.store.sst;

import io.anabranch.base.Words;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import java.util.Arrays;

/** Steps through the entries of one block after another. */
final class BlockReader {
  /** The bits above the count of restarts are flags. */
  private static final int RESTART_COUNT_MASK = (1 << 28) - 1;

  /** The one flag that is only a hint for searches, and leaves the layout as it is. */
  private static final int UNIFORM_KEYS = 1 << 29;

  private final Encoder block = new Encoder();
  private final Decoder in = new Decoder();
  private int end;
  private byte[] key = new byte[64];
  private int keyLength;
  private int valueFrom;
  private int valueLength;
  private boolean repeated;
  private Format.Handle lastHandle = new Format.Handle(0, 0);

  BlockReader load(BlockFile file, Format.Handle handle) {
    file.read(handle, block);
    int countAt = block.length() - Integer.BYTES;
    int count = (int) Format.INT.get(block.array(), countAt);
    if ((count & ~RESTART_COUNT_MASK & ~UNIFORM_KEYS) != 0) {
      throw file.damaged("has a block of an unknown layout at " + handle.offset());
    }
    end = countAt - (count & RESTART_COUNT_MASK) * Integer.BYTES;
    in.at(block.array(), 0);
    return this;
  }

  boolean hasNext() {
    return in.position() < end;
  }

  /** Steps to an entry whose value states its length. */
  void next() {
    byte[] bytes = in.array();
    int at = in.position();
    int shared = bytes[at];
    int rest = bytes[at + 1];
    int length = bytes[at + 2];
    if ((shared | rest | length) < 0) {
      nextWithLongLengths();
    } else {
      read(bytes, at + 3, shared, rest, length);
    }
  }

  private void nextWithLongLengths() {
    int shared = (int) in.varint();
    int rest = (int) in.varint();
    int length = (int) in.varint();
    read(in.array(), in.position(), shared, rest, length);
  }

  /** The first byte that is not shared nearly always differs, which spares the comparison. */
  private void read(byte[] bytes, int at, int shared, int rest, int length) {
    repeated =
        (shared >= keyLength - Format.TAG_BYTES || key[shared] == bytes[at])
            && continuesKey(bytes, at, shared, rest);
    readKey(bytes, at, shared, rest);
    valueFrom = at + rest;
    valueLength = length;
    in.moveTo(at + rest + length);
  }

  /** Steps to an entry of an index. */
  Format.Handle nextHandle() {
    int shared = (int) in.varint();

    int length = (int) in.varint();
    readKey(in.array(), in.skip(length), shared, length);
    if (shared == 0) {
      lastHandle = Format.Handle.read(in);
    } else {
      // The block follows the last one, and only the change of size is stored, in zigzag form.
      long change = in.varint();
      lastHandle =
          new Format.Handle(
              lastHandle.offset() + lastHandle.size() + Format.TRAILER_BYTES,
              Math.toIntExact(lastHandle.size() + ((change >>> 1) ^ -(change & 1))));
    }
    return lastHandle;
  }

  private boolean continuesKey(byte[] bytes, int at, int shared, int rest) {
    int left = keyLength - Format.TAG_BYTES - shared;
    return shared + rest == keyLength
        && (left <= 0 || Arrays.equals(key, shared, shared + left, bytes, at, at + left));
  }

  private void readKey(byte[] bytes, int at, int shared, int rest) {
    keyLength = shared + rest;
    if (keyLength + Words.SLACK_BYTES > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength + Words.SLACK_BYTES);
    }
    Words.copy(bytes, at, key, shared, rest);
  }

  /** Returns whether the key differs from the one before only in its tag. */
  boolean repeated() {
    return repeated;
  }

  byte[] key() {
    return key;
  }

  int keyLength() {
    return keyLength;
  }

  /** Adds the entry to a chunk, without so many bytes at each end of its key. */
  void copy(int before, int after, Chunk into) {
    into.add(key, before, keyLength - before - after, in.array(), valueFrom, valueLength);
  }

  /** Shows what {@link #copy} would add. */
  void show(int before, int after, BuiltTable.Visitor to) {
    to.visit(key, before, keyLength - before - after, in.array(), valueFrom, valueLength);
  }

  /** Returns the end of a data block's key. */
  long tag() {
    return (long) Format.LONG.get(key, keyLength - Format.TAG_BYTES);
  }

  int size() {
    return block.length();
  }

  int valueLength() {
    return valueLength;
  }

  Span value(Span into) {
    return into.set(in.array(), valueFrom, valueLength);
  }
}
