package io.anabranch.base;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link WireOutput} wrote, and trusts no length in it. */
final class WireInput {
  private final byte[] array;
  private final int end;
  private int position;
  private int depth;

  WireInput(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.position = offset;
    this.end = offset + length;
  }

  void enter() {
    if (++depth > Codec.MAX_DEPTH) {
      throw new WireException("records are nested too deeply");
    }
  }

  void leave() {
    depth--;
  }

  long unsigned() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      byte next = next();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new WireException("a number is too long");
  }

  long signed() {
    long value = unsigned();
    return (value >>> 1) ^ -(value & 1);
  }

  long signed(long least, long most) {
    long value = signed();
    if (value < least || value > most) {
      throw new WireException("a number is out of range");
    }
    return value;
  }

  boolean flag() {
    return next() != 0;
  }

  long fixed(int width) {
    long value = 0;
    for (int i = 0; i < width; i++) {
      value |= (next() & 0xffL) << (8 * i);
    }
    return value;
  }

  /** Reads a count of items. Each takes at least a byte, which bounds what a count can allocate. */
  int count() {
    long count = unsigned();
    if (count < 0 || count > end - position) {
      throw new WireException("a length runs past the end");
    }
    return (int) count;
  }

  byte[] run() {
    int length = count();
    position += length;
    return Arrays.copyOfRange(array, position - length, position);
  }

  String text() {
    int length = count();
    position += length;
    return new String(array, position - length, length, StandardCharsets.UTF_8);
  }

  int position() {
    return position;
  }

  /** Returns a hash of the bytes that were read since a position. */
  HashCode hashSince(int start) {
    return Hashing.sha256().hashBytes(array, start, position - start);
  }

  /** Returns a copy of the bytes that were read since a position. */
  Bytes bytesSince(int start) {
    return Bytes.wrap(Arrays.copyOfRange(array, start, position));
  }

  /** Moves past some bytes if they come next, and returns whether they did. */
  boolean skipIfNext(Bytes expected) {
    byte[] bytes = expected.array();
    boolean next =
        bytes.length <= end - position
            && Arrays.equals(array, position, position + bytes.length, bytes, 0, bytes.length);
    if (next) {
      position += bytes.length;
    }
    return next;
  }

  void requireEnd() {
    if (position != end) {
      throw new WireException((end - position) + " bytes are left over");
    }
  }

  private byte next() {
    if (position == end) {
      throw new WireException("the bytes end too early");
    }
    return array[position++];
  }
}
