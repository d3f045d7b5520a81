package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.model.type.Values;
import java.util.Arrays;

/** A growing run of bytes that one thread reuses from row to row. */
public final class Buffer {
  private byte[] array = new byte[128];
  private int length;

  /** Returns the backing array, which is valid up to {@link #length} until the next write. */
  public byte[] array() {
    return array;
  }

  public int length() {
    return length;
  }

  public Buffer clear() {
    length = 0;
    return this;
  }

  public void put(int oneByte) {
    int at = extend(1);
    array[at] = (byte) oneByte;
  }

  public void put(byte[] bytes) {
    put(bytes, 0, bytes.length);
  }

  public void put(byte[] bytes, int from, int count) {
    int at = extend(count);
    System.arraycopy(bytes, from, array, at, count);
  }

  /** Appends a number's low bytes, the most significant first. */
  public void putLong(long value, int width) {
    int at = extend(width);
    Values.writeLong(value, array, at, width);
  }

  /** Flips every bit from an offset on, which reverses the order of prefix-free runs. */
  void invert(int from) {
    for (int i = from; i < length; i++) {
      array[i] = (byte) ~array[i];
    }
  }

  public Bytes toBytes() {
    return Bytes.wrap(Arrays.copyOf(array, length));
  }

  private int extend(int count) {
    int at = length;
    length += count;
    if (length > array.length) {
      array = Arrays.copyOf(array, Math.max(length, 2 * array.length));
    }
    return at;
  }
}
