package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.base.Words;
import io.anabranch.model.row.Shortcut;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Entries side by side in one array that its owner reuses. Each step of a build is a short loop
 * over a chunk, which the compiler optimizes early and whatever its limits on inlining.
 */
public final class Chunk {
  /** The size at which a chunk is passed on. It stays in the processor's nearest caches. */
  private static final int FULL_BYTES = 16 << 10;

  /** Room after the last entry, so that entries can be read and written by the word. */
  private static final int SLACK_BYTES = Words.SLACK_BYTES;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] data = new byte[256];

  /** Entry i's key is data[bounds[2i], bounds[2i + 1]), and its value runs on to bounds[2i + 2]. */
  private int[] bounds = new int[33];

  private int count;

  public int count() {
    return count;
  }

  /** Returns the length of all keys and values. */
  public int bytes() {
    return bounds[2 * count];
  }

  public boolean isFull() {
    return bytes() >= FULL_BYTES;
  }

  public void clear() {
    count = 0;
  }

  /** Returns the array, which holds until the next entry is added. */
  public byte[] data() {
    return data;
  }

  /** Returns where an entry's key starts, which is also where the entry before it ends. */
  public int start(int entry) {
    return bounds[2 * entry];
  }

  /** Returns where an entry's key ends and its value starts. */
  public int split(int entry) {
    return bounds[2 * entry + 1];
  }

  public int keyLength(int entry) {
    return split(entry) - start(entry);
  }

  public Span key(int entry, Span into) {
    return into.set(data, start(entry), keyLength(entry));
  }

  public Span value(int entry, Span into) {
    return into.set(data, split(entry), start(entry + 1) - split(entry));
  }

  public Bytes copyKey(int entry) {
    return key(entry, new Span()).copy();
  }

  /** Returns the eight bytes from an offset within a key. They may run on past its end. */
  public long word(int offset) {
    return (long) WORD.get(data, offset);
  }

  /** Returns a key's first bytes, padded with zeros, as a number that sorts as they do. */
  public long head(int entry) {
    int start = start(entry);
    int halfShift = Byte.SIZE / 2 * Math.min(split(entry) - start, Long.BYTES);
    return (word(start) & ~(-1L >>> halfShift >>> halfShift)) ^ Long.MIN_VALUE;
  }

  public int compareKeys(int entry, Chunk other, int otherEntry) {
    int at = start(entry);
    int otherAt = other.start(otherEntry);
    int length = split(entry) - at;
    int otherLength = other.split(otherEntry) - otherAt;
    for (int left = Math.min(length, otherLength); left > 0; left -= Long.BYTES) {
      long mine = word(at);
      long theirs = other.word(otherAt);
      if (Long.numberOfLeadingZeros(mine ^ theirs) < Byte.SIZE * Math.min(left, Long.BYTES)) {
        return Long.compareUnsigned(mine, theirs);
      }
      at += Long.BYTES;
      otherAt += Long.BYTES;
    }
    return length - otherLength;
  }

  /** Returns how many of so many bytes from two offsets are equal before the first that differs. */
  public int sharedLength(int first, int second, int most) {
    for (int length = 0; length < most; length += Long.BYTES) {
      long difference = word(first + length) ^ word(second + length);
      if (difference != 0) {
        return Math.min(most, length + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
      }
    }
    return most;
  }

  public void add(Span key, Span value) {
    add(key.array(), key.from(), key.length(), value.array(), value.from(), value.length());
  }

  public void add(
      byte[] key, int keyFrom, int keyLength, byte[] value, int valueFrom, int valueLength) {
    int start = extend(keyLength, valueLength);
    Words.copy(key, keyFrom, data, start, keyLength);
    Words.copy(value, valueFrom, data, start + keyLength, valueLength);
  }

  public void add(Chunk other, int entry) {
    int from = other.start(entry);
    int keyLength = other.split(entry) - from;
    int length = other.start(entry + 1) - from;
    int start = extend(keyLength, length - keyLength);
    Words.copy(other.data, from, data, start, length);
  }

  /** Adds another chunk's entries, up to but not including the one at {@code to}. */
  public void add(Chunk other, int from, int to) {
    int start = bytes();
    int shift = start - other.start(from);
    int length = other.start(to) - other.start(from);
    grow(to - from, length);
    System.arraycopy(other.data, other.start(from), data, start, length);
    int[] source = other.bounds;
    int[] target = bounds;
    int distance = 2 * (count - from);
    for (int i = 2 * from + 1; i <= 2 * to; i++) {
      target[i + distance] = source[i] + shift;
    }
    count += to - from;
  }

  /**
   * Adds what a shortcut makes of rows, from one on, until it refuses one or this chunk has a size.
   * Returns the first row that is left.
   */
  public int add(Shortcut shortcut, Chunk rows, int from, int fullBytes) {
    int row = from;
    for (int at = bytes(); row < rows.count && at < fullBytes; row++) {
      int key = rows.start(row);
      int end = rows.start(row + 1);
      int room = shortcut.room(end - key);
      if (at + room > data.length || 2 * count + 2 >= bounds.length) {
        grow(1, room);
      }
      long made = shortcut.make(rows.data, key, rows.split(row), end, data, at);
      if (made >= 0) {
        at = (int) made;
        bounds[2 * count + 1] = (int) (made >> Integer.SIZE);
        bounds[2 * ++count] = at;
      } else if (made == Shortcut.REFUSED) {
        break;
      }
    }
    return row;
  }

  /** Adds an entry whose bytes are yet to be written, and returns where it starts. */
  private int extend(int keyLength, int valueLength) {
    int at = 2 * count;
    int start = bounds[at];
    int end = start + keyLength + valueLength;
    if (end + SLACK_BYTES > data.length || at + 2 >= bounds.length) {
      grow(1, keyLength + valueLength);
    }
    bounds[at + 1] = start + keyLength;
    bounds[at + 2] = end;
    count++;
    return start;
  }

  private void grow(int entries, int length) {
    int needed = bytes() + length + SLACK_BYTES;
    if (needed > data.length) {
      data = Arrays.copyOf(data, Math.max(needed, data.length + data.length / 2));
    }
    if (2 * (count + entries) >= bounds.length) {
      bounds = Arrays.copyOf(bounds, 3 * (count + entries) + 1);
    }
  }
}
