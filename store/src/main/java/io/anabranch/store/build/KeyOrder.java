package io.anabranch.store.build;

import io.anabranch.store.rocks.Chunk;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Finds the order of a chunk's keys, which must be distinct and prefix-free, by a radix sort.
 *
 * <p>The sort is stable, and leaves alone what is in order already. An index entry ends in its
 * row's key and rows come in key order, so entries that agree in their parts cost one look each.
 */
final class KeyOrder {
  static final int BYTES_PER_ENTRY = 2 * Long.BYTES;
  private static final int INDEX_BITS = 23;
  static final int MOST_ENTRIES = 1 << INDEX_BITS;
  private static final int DIGIT_BYTES = 5;

  /** So many entries or fewer are sorted by insertion. */
  private static final int FEW = 12;

  private static final int MOST_RADIX_BITS = 11;

  /** A pass over many entries reports its work after each strip of them. */
  private static final int STRIP = 4096;

  private final Chunk entries;
  private final IntConsumer worked;
  private final int[] buckets = new int[1 << MOST_RADIX_BITS];

  /** Each holds an entry's number below a digit of its key, so that moving them reads no entry. */
  private long[] order = {};

  private long[] moved = {};
  private int unreported;

  KeyOrder(Chunk entries, IntConsumer worked) {
    this.entries = entries;
    this.worked = worked;
  }

  void sort() {
    int count = entries.count();
    if (count > order.length) {
      order = new long[count + count / 8];
      moved = new long[order.length];
    }
    for (int i = 0; i < count; i++) {
      order[i] = i;
    }
    sort(0, count, 0);
  }

  int entryAt(int place) {
    return (int) order[place] & (MOST_ENTRIES - 1);
  }

  /**
   * Sorts by the first bytes that differ, then each run of ties by the next. The longest run takes
   * no recursion, so the stack stays shallow whatever the keys.
   */
  private void sort(int from, int to, int equalBytes) {
    while (!inOrder(from, to, equalBytes)) {
      int depth = commonLength(from, to, equalBytes);
      for (int at = from; at < to; at = passed(at, to)) {
        readDigits(at, stripEnd(at, to), depth);
      }
      distribute(from, to);
      for (int at = from; at < to; at = passed(at, to)) {
        insert(from, at, stripEnd(at, to));
      }
      equalBytes = depth + DIGIT_BYTES;
      int half = (to - from) / 2;
      int end = to;
      to = from;
      for (int start = from, next; start < end; start = next) {
        next = endOfRun(start, end, -1L << INDEX_BITS);
        if (next - start > half) {
          from = start;
          to = next;
        } else if (next - start > 1) {
          sort(start, next, equalBytes);
        }
      }
    }
  }

  private boolean inOrder(int from, int to, int equalBytes) {
    for (int at = from + 1; at < to; at = passed(at, to)) {
      for (int place = at, end = stripEnd(at, to); place < end; place++) {
        if (!precedes(entryAt(place - 1), entryAt(place), equalBytes)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Prefix-free keys differ before either ends, so the bytes that follow them never count. */
  private boolean precedes(int first, int second, int equalBytes) {
    int at = entries.start(first) + equalBytes;
    int distance = entries.start(second) - entries.start(first);
    for (int end = entries.split(first); at < end; at += Long.BYTES) {
      long mine = entries.word(at);
      long other = entries.word(at + distance);
      if (mine != other) {
        return Long.compareUnsigned(mine, other) < 0;
      }
    }
    throw occursTwice(first);
  }

  private IllegalStateException occursTwice(int entry) {
    return new IllegalStateException("the key " + entries.copyKey(entry) + " occurs twice");
  }

  private int commonLength(int from, int to, int equalBytes) {
    int first = entries.start(entryAt(from)) + equalBytes;
    int more = entries.keyLength(entryAt(from)) - equalBytes;
    for (int at = from + 1; at < to && more > 0; at = passed(at, to)) {
      for (int place = at, end = stripEnd(at, to); place < end && more > 0; place++) {
        more = entries.sharedLength(first, entries.start(entryAt(place)) + equalBytes, more);
      }
    }
    if (equalBytes + more >= entries.keyLength(entryAt(from))) {
      throw occursTwice(entryAt(from));
    }
    return equalBytes + more;
  }

  private void readDigits(int from, int to, int depth) {
    for (int place = from; place < to; place++) {
      int entry = entryAt(place);
      long digit =
          entries.word(entries.start(entry) + depth) >>> (Long.SIZE - Byte.SIZE * DIGIT_BYTES);
      order[place] = digit << INDEX_BITS | entry;
    }
  }

  /** Sorts by digits, until each entry is within a few places of its own. */
  private void distribute(int from, int to) {
    long mask = to - from <= FEW ? 0 : radixMask(from, to);
    if (mask == 0) {
      return;
    }
    int used = 1 << Long.bitCount(mask);
    Arrays.fill(buckets, 0, used, 0);
    for (int at = from; at < to; at = passed(at, to)) {
      count(at, stripEnd(at, to), mask);
    }
    for (int bucket = 0, start = from; bucket < used; bucket++) {
      int size = buckets[bucket];
      buckets[bucket] = start;
      start += size;
    }
    for (int at = from; at < to; at = passed(at, to)) {
      move(at, stripEnd(at, to), mask);
    }
    System.arraycopy(moved, from, order, from, to - from);
    for (int start = from; start + FEW < to; ) {
      if (((order[start] ^ order[start + FEW]) & mask) != 0) {
        start++;
      } else {
        int end = endOfRun(start + FEW, to, mask);
        distribute(start, end);
        start = end;
      }
    }
  }

  /** Returns the highest bits in which the digits differ, about enough to tell them all apart. */
  private long radixMask(int from, int to) {
    long[] digits = order;
    long first = digits[from];
    long mask = 0;
    for (int place = from; place < to; place++) {
      mask |= digits[place] ^ first;
    }
    mask &= -1L << INDEX_BITS;
    int bits = Math.min(MOST_RADIX_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
    for (int extra = Long.bitCount(mask) - bits; extra > 0; extra--) {
      mask &= mask - 1;
    }
    return mask;
  }

  private void count(int from, int to, long mask) {
    long[] digits = order;
    int[] sizes = buckets;
    for (int place = from; place < to; place++) {
      sizes[(int) Long.compress(digits[place], mask)]++;
    }
  }

  private void move(int from, int to, long mask) {
    long[] digits = order;
    long[] target = moved;
    int[] next = buckets;
    for (int place = from; place < to; place++) {
      target[next[(int) Long.compress(digits[place], mask)]++] = digits[place];
    }
  }

  /** Inserts each of some digits among the sorted ones before it, which start at {@code first}. */
  private void insert(int first, int from, int to) {
    long[] digits = order;
    for (int place = from; place < to; place++) {
      long digit = digits[place];
      int at = place;
      for (; at > first && digits[at - 1] > digit; at--) {
        digits[at] = digits[at - 1];
      }
      digits[at] = digit;
    }
  }

  /** Returns the first place whose digit differs from the one at the start in some bits. */
  private int endOfRun(int start, int to, long mask) {
    long[] digits = order;
    int end = start + 1;
    while (end < to && ((digits[end] ^ digits[start]) & mask) == 0) {
      end++;
    }
    return end;
  }

  private static int stripEnd(int from, int to) {
    return Math.min(to, from + STRIP);
  }

  /** Reports a strip, in which an entry costs about what a byte does elsewhere. */
  private int passed(int from, int to) {
    int end = stripEnd(from, to);
    unreported += end - from;
    if (unreported >= STRIP) {
      worked.accept(unreported);
      unreported = 0;
    }
    return end;
  }
}
