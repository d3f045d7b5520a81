package io.anabranch.store.sst;

import java.util.Arrays;

/** A growing array that takes RocksDB's encodings of numbers. */
final class Encoder {
  private static final int LONGEST_VARINT = 10;

  private byte[] array = new byte[64];
  private int length;

  byte[] array() {
    return array;
  }

  int length() {
    return length;
  }

  /** Shortens it, or takes in bytes that were written to {@link #reserve}d room. */
  Encoder length(int newLength) {
    length = newLength;
    return this;
  }

  Encoder varint(long value) {
    reserve(LONGEST_VARINT);
    length = varint(value, array, length);
    return this;
  }

  /** Writes into an array that has room, and returns where the number ends. */
  static int varint(long value, byte[] out, int at) {
    if (value >>> 7 != 0) {
      return longVarint(value, out, at);
    }
    out[at] = (byte) value;
    return at + 1;
  }

  private static int longVarint(long value, byte[] out, int at) {
    for (; value >>> 7 != 0; value >>>= 7) {
      out[at++] = (byte) (value | 0x80);
    }
    out[at] = (byte) value;
    return at + 1;
  }

  Encoder fixed8(int value) {
    reserve(1);
    array[length++] = (byte) value;
    return this;
  }

  Encoder fixed32(int value) {
    reserve(Integer.BYTES);
    Format.INT.set(array, length, value);
    length += Integer.BYTES;
    return this;
  }

  Encoder fixed64(long value) {
    reserve(Long.BYTES);
    Format.LONG.set(array, length, value);
    length += Long.BYTES;
    return this;
  }

  Encoder bytes(byte[] bytes) {
    return bytes(bytes, 0, bytes.length);
  }

  Encoder bytes(byte[] bytes, int from, int count) {
    reserve(count);
    System.arraycopy(bytes, from, array, length, count);
    length += count;
    return this;
  }

  /** Makes room for so many more bytes. */
  void reserve(int count) {
    if (length + count > array.length) {
      array = Arrays.copyOf(array, Math.max(length + count, 2 * array.length));
    }
  }

  byte[] copy() {
    return Arrays.copyOf(array, length);
  }
}
