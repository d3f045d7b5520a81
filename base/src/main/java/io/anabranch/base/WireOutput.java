package io.anabranch.base;

import java.util.Arrays;

/** A growing buffer of varints and byte runs. */
final class WireOutput {
  private byte[] array = new byte[128];
  private int size;
  private int depth;

  void enter() {
    if (++depth > Codec.MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "expression is nested more than " + Codec.MAX_DEPTH + " levels deep");
    }
  }

  void leave() {
    depth--;
  }

  /** Returns an empty buffer that counts nesting from here. */
  WireOutput nested() {
    var nested = new WireOutput();
    nested.depth = depth;
    return nested;
  }

  void unsigned(long value) {
    reserve(10);
    while ((value & ~0x7fL) != 0) {
      array[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[size++] = (byte) value;
  }

  void signed(long value) {
    unsigned((value << 1) ^ (value >> 63));
  }

  void fixed(long value, int width) {
    reserve(width);
    for (int i = 0; i < width; i++) {
      array[size++] = (byte) (value >>> (8 * i));
    }
  }

  void run(byte[] bytes) {
    unsigned(bytes.length);
    raw(bytes);
  }

  void raw(byte[] bytes) {
    reserve(bytes.length);
    System.arraycopy(bytes, 0, array, size, bytes.length);
    size += bytes.length;
  }

  byte[] toArray() {
    return size == array.length ? array : Arrays.copyOf(array, size);
  }

  private void reserve(int more) {
    if (more > array.length - size) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, more), array.length * 2));
    }
  }
}
