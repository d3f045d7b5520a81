package io.anabranch.store.build;

import io.anabranch.store.rocks.Span;
import java.util.Arrays;

/**
 * Sorts entries in bounded memory, spilling each bufferful to a file. A spill that happens to
 * follow the one before goes on in the same file, so input that is nearly in order needs no merge.
 */
final class Sorter implements Sink {
  private static final int INDEX_BITS = 24;
  private static final long INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int DIGIT_BYTES = (Long.SIZE - INDEX_BITS) / Byte.SIZE;
  private static final int FETCHED_TOGETHER = 64;
  private static final int BOOKKEEPING_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private final FileSink file;
  private final int limitBytes;
  private final Span key = new Span();
  private final Span value = new Span();
  private byte[] data = new byte[1024];

  /** Entry i's key is data[bounds[2i], bounds[2i + 1]), and its value runs on to bounds[2i + 2]. */
  private int[] bounds = new int[65];

  /**
   * Each holds an entry's index below a few bytes of its key, so that sorting them touches no
   * entry.
   */
  private long[] order = new long[32];

  private int count;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int fetched;

  Sorter(FileSink file, int limitBytes) {
    this.file = file;
    this.limitBytes = Math.min(limitBytes, BOOKKEEPING_BYTES << INDEX_BITS);
  }

  @Override
  public void add(Span newKey, Span newValue) {
    int length = newKey.length() + newValue.length();
    if (bounds[2 * count] + length + (count + 1) * BOOKKEEPING_BYTES > limitBytes) {
      spill();
    }
    int start = bounds[2 * count];
    if (start + length > data.length) {
      data = Arrays.copyOf(data, Math.max(start + length, Math.min(limitBytes, 2 * data.length)));
    }
    if (count == order.length) {
      order = Arrays.copyOf(order, 2 * count);
      bounds = Arrays.copyOf(bounds, 4 * count + 1);
    }
    System.arraycopy(newKey.array(), newKey.from(), data, start, newKey.length());
    System.arraycopy(
        newValue.array(), newValue.from(), data, start + newKey.length(), newValue.length());
    bounds[2 * count + 1] = start + newKey.length();
    bounds[2 * count + 2] = start + length;
    order[count] = count;
    count++;
  }

  void spill() {
    if (count == 0) {
      return;
    }
    sort(0, count, 0);
    file.continueAt(keyAt(0));
    for (int i = 0; i < count; i++) {
      if (i % FETCHED_TOGETHER == 0) {
        fetch(i, Math.min(count, i + FETCHED_TOGETHER));
      }
      int valueStart = bounds[2 * index(i) + 1];
      file.add(keyAt(i), value.set(data, valueStart, bounds[2 * index(i) + 2] - valueStart));
    }
    count = 0;
  }

  /**
   * Brings entries into the processor's cache. Sorted entries lie scattered, and these loads wait
   * for memory together where those of the writer would wait in turn.
   */
  private void fetch(int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      int index = index(i);
      sum += data[bounds[2 * index]] + data[bounds[2 * index + 2] - 1];
    }
    fetched = sum;
  }

  /**
   * Sorts by the first bytes that differ, then each run of ties by the next. Keys are distinct and
   * prefix-free.
   */
  private void sort(int from, int to, int equalBytes) {
    int depth = commonLength(from, to, equalBytes);
    for (int i = from; i < to; i++) {
      order[i] = (digit(index(i), depth) << INDEX_BITS | index(i)) ^ Long.MIN_VALUE;
    }
    Arrays.sort(order, from, to);
    for (int start = from, end; start < to; start = end) {
      end = start + 1;
      while (end < to && (order[end] ^ order[start]) >>> INDEX_BITS == 0) {
        end++;
      }
      if (end - start == 1) {
        continue;
      }
      if (end - start == to - from) {
        throw new IllegalStateException("the key " + keyAt(start).copy() + " occurs twice");
      }
      sort(start, end, depth + DIGIT_BYTES);
    }
  }

  private int commonLength(int from, int to, int equalBytes) {
    int first = bounds[2 * index(from)];
    int common = bounds[2 * index(from) + 1] - first;
    for (int i = from + 1; i < to && common > equalBytes; i++) {
      int other = bounds[2 * index(i)];
      int end = Math.min(other + common, bounds[2 * index(i) + 1]);
      int mismatch =
          Arrays.mismatch(data, first + equalBytes, first + common, data, other + equalBytes, end);
      if (mismatch >= 0) {
        common = equalBytes + mismatch;
      }
    }
    return common;
  }

  private long digit(int index, int depth) {
    int start = bounds[2 * index] + depth;
    int end = bounds[2 * index + 1];
    long digit = 0;
    for (int at = start; at < start + DIGIT_BYTES; at++) {
      digit = digit << Byte.SIZE | (at < end ? data[at] & 0xff : 0);
    }
    return digit;
  }

  private int index(int place) {
    return (int) (order[place] & INDEX_MASK);
  }

  private Span keyAt(int place) {
    int start = bounds[2 * index(place)];
    return key.set(data, start, bounds[2 * index(place) + 1] - start);
  }
}
