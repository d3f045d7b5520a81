package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing run of bytes that one thread reuses from row to row. */
public final class Buffer {
  /** Reads or writes eight bytes at once, since no branch predicts the end of a loop over a few. */
  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int KEPT_BYTES = 512;
  private static final int LARGE_BYTES = 1 << 20;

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

  /** Empties it, and gives up the room that a long content took. */
  public void release() {
    length = 0;
    if (array.length > KEPT_BYTES) {
      array = new byte[KEPT_BYTES];
    }
  }

  public void put(int oneByte) {
    room(1)[length++] = (byte) oneByte;
  }

  public void put(byte[] bytes) {
    put(bytes, 0, bytes.length);
  }

  public void put(byte[] bytes, int from, int count) {
    System.arraycopy(bytes, from, room(count), length, count);
    length += count;
  }

  /** Appends a number's low bytes, the most significant first. */
  public void putLong(long value, int width) {
    WORD.set(room(Long.BYTES), length, value << (Long.SIZE - Byte.SIZE * width));
    length += width;
  }

  /** Appends one byte, and then a number's low bytes. */
  void putTagged(int tag, long value, int width) {
    byte[] bytes = room(1 + Long.BYTES);
    int at = length;
    bytes[at] = (byte) tag;
    WORD.set(bytes, at + 1, value << (Long.SIZE - Byte.SIZE * width));
    length = at + 1 + width;
  }

  /** Appends some bytes between two others. */
  void putBetween(int before, byte[] bytes, int from, int count, int after) {
    byte[] target = room(count + 2);
    int at = length;
    target[at] = (byte) before;
    System.arraycopy(bytes, from, target, at + 1, count);
    target[at + 1 + count] = (byte) after;
    length = at + count + 2;
  }

  /** Flips every bit from an offset on, which reverses the order of prefix-free runs. */
  void invert(int from) {
    for (int i = from; i < length; i++) {
      array[i] = (byte) ~array[i];
    }
  }

  /** Doubling would waste megabytes on a large row that only gains a last small field. */
  private static int grownSize(int present, int needed) {
    return needed > LARGE_BYTES ? needed + needed / 8 : Math.max(needed, 2 * present);
  }

  public Bytes toBytes() {
    return Bytes.wrap(Arrays.copyOf(array, length));
  }

  /** Returns the array, once it has room for so many more bytes. */
  private byte[] room(int count) {
    return length + count <= array.length ? array : grow(count);
  }

  private byte[] grow(int count) {
    LargeWork.expect(length + count);
    array = Arrays.copyOf(array, grownSize(array.length, length + count));
    return array;
  }
}
