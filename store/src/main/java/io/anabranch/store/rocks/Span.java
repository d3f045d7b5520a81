package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.Buffer;
import java.util.Arrays;

/**
 * A window on an array that its owner reuses, so that a scan of a billion rows allocates nothing.
 */
public final class Span implements Comparable<Span> {
  private byte[] array = {};
  private int from;
  private int length;

  public static Span of(Bytes bytes) {
    return new Span().set(bytes.array(), 0, bytes.length());
  }

  @SuppressWarnings("ReferenceEquality") // Storing the same array would still cost the collector.
  public Span set(byte[] array, int from, int length) {
    if (this.array != array) {
      this.array = array;
    }
    this.from = from;
    this.length = length;
    return this;
  }

  public Span set(Buffer buffer) {
    return set(buffer.array(), 0, buffer.length());
  }

  public byte[] array() {
    return array;
  }

  public int from() {
    return from;
  }

  public int length() {
    return length;
  }

  @Override
  public int compareTo(Span other) {
    return Arrays.compareUnsigned(
        array, from, from + length, other.array, other.from, other.from + other.length);
  }

  public boolean startsWith(Span prefix) {
    return length >= prefix.length
        && Arrays.equals(
            array,
            from,
            from + prefix.length,
            prefix.array,
            prefix.from,
            prefix.from + prefix.length);
  }

  public Bytes copy() {
    return copy(0, length);
  }

  public Bytes copy(int start, int end) {
    return Bytes.wrap(Arrays.copyOfRange(array, from + start, from + end));
  }
}
