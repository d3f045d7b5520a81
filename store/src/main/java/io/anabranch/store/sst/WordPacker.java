package io.anabranch.store.sst;

import io.anabranch.base.Words;

/**
 * Writes LZ4's block format, but looks for a repeat only where a word or a run of zeros starts,
 * such as a key's tag. The library tries nearly every byte, and most of its time goes to branches
 * that no processor predicts. These three loops have next to none.
 */
final class WordPacker {
  /** A repeat's distance has 16 bits. */
  static final int MOST_BYTES = 1 << 16;

  /** How far it reads past a block, and writes past its result. */
  static final int SLACK_BYTES = 2 * Long.SIZE;

  private static final int LEAST_REPEAT = 4;
  private static final int COMPARED_BYTES = 2 * Long.BYTES;

  /** The format ends a block with bytes that are no part of a repeat. */
  private static final int PLAIN_END_BYTES = 12;

  private static final int LONG_LENGTH = 15;
  private static final int TABLE_BITS = 12;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long GATHER = 0x0002040810204081L;
  static final int HB = Integer.getInteger("hb", 5);

  /** Where some bytes were last seen. Any value is safe, since the bytes there are compared. */
  private final char[] seen = new char[1 << TABLE_BITS];

  private int[] starts = {};
  private long[] repeats = {};

  /** Packs a block into room for LZ4's worst case and the slack, and returns where that ends. */
  int pack(byte[] block, int length, byte[] out, int at) {
    if (starts.length < length / 3 + Long.SIZE) {
      starts = new int[length / 2 + Long.SIZE];
      repeats = new long[starts.length];
    }
    int limit = length - PLAIN_END_BYTES;
    int count = findStarts(block, limit);
    while (count > 0 && starts[count - 1] + COMPARED_BYTES > limit) {
      count--;
    }
    return write(block, length, findRepeats(block, limit, count), out, at);
  }

  /** Notes the byte before each run of at least three letters, or zeros. */
  private int findStarts(byte[] block, int limit) {
    int[] found = starts;
    int count = 0;
    for (int at = 0; at < limit; at += 60) {
      long letters = 0;
      long zeros = 0;
      for (int i = 0; i < Long.SIZE; i += Long.BYTES) {
        long word = Words.get(block, at + i);
        letters |= (word << 1 & ~word & HIGH_BITS) * GATHER >>> 56 << i;
        zeros |= (word - (HIGH_BITS >>> 7) & ~word & HIGH_BITS) * GATHER >>> 56 << i;
      }
      long marks = (beforeRuns(letters) | beforeRuns(zeros)) & (1L << 60) - 1;
      int end = count + Long.bitCount(marks);
      do {
        for (int i = 0; i < 6; i++) {
          found[count + i] = at + Long.numberOfTrailingZeros(marks);
          marks &= marks - 1;
        }
        count += 6;
      } while (marks != 0);
      count = end;
    }
    return count;
  }

  private static long beforeRuns(long bits) {
    return ~bits & bits >>> 1 & bits >>> 2 & bits >>> 3;
  }

  private int[] earliers = new int[1 << 15];
  private int findRepeats(byte[] block, int limit, int count) {
    look(block, count);
    compare(block, count);
    return keep(count);
  }

  private void look(byte[] block, int count) {
    int[] found = starts, before = earliers;
    char[] table = seen;
    for (int i = 0; i < count; i++) {
      int at = found[i];
      int slot = (int) (Words.get(block, at + 1) * (0x9e3779b97f4a7c15L << 64 - 8 * HB) >>> Long.SIZE - TABLE_BITS);
      before[i] = table[slot];
      table[slot] = (char) at;
    }
  }

  private void compare(byte[] block, int count) {
    int[] found = starts, before = earliers;
    long[] kept = repeats;
    for (int i = 0; i < count; i++) {
      int at = found[i];
      int earlier = before[i];
      long first = Words.get(block, at) ^ Words.get(block, earlier);
      long second = Words.get(block, at + 8) ^ Words.get(block, earlier + 8);
      int bits = Long.numberOfTrailingZeros(first & ~0xffL);
      int end = at + (bits + (Long.numberOfTrailingZeros(second) & -(bits >> 6)) >> 3);
      int from = at + (((int) first & 0xff) + 0xff >> 8);
      kept[i] = (long) (at - earlier) << 32 | (long) (end & earlier - at >> 31) << 16 | from;
    }
  }

  private int keep(int count) {
    long[] kept = repeats;
    int keptCount = 0;
    int covered = 0;
    for (int i = 0; i < count; i++) {
      long r = kept[i];
      int from = Math.max((char) r, covered);
      int end = (char) (r >> 16);
      int worth = LEAST_REPEAT - 1 - (end - from) >> 31;
      kept[keptCount] = r & -1L << 32 | (long) (char) (end - from) << 16 | from;
      keptCount -= worth;
      covered = Math.max(covered, end & worth);
    }
    return keptCount;
  }

  private int write(byte[] block, int length, int count, byte[] out, int at) {
    long[] kept = repeats;
    int done = 0;
    for (int i = 0; i < count; i++) {
      long repeat = kept[i];
      int from = (char) repeat;
      int repeated = (char) (repeat >> 16);
      at = plain(block, done, from - done, repeated - LEAST_REPEAT, out, at);
      Format.INT.set(out, at, (int) (repeat >> 32));
      at += 2;
      done = from + repeated;
    }
    return plain(block, done, length - done, 0, out, at);
  }

  private static int plain(byte[] block, int from, int count, int repeated, byte[] out, int at) {
    Format.INT.set(out, at, Math.min(count, LONG_LENGTH) << 4 | repeated | count - LONG_LENGTH << 8);
    if (count > 24) {
      return longPlain(block, from, count, out, at + 1);
    }
    at += 1 + (LONG_LENGTH - 1 - count >>> 31);
    Words.set(out, at, Words.get(block, from));
    Words.set(out, at + 8, Words.get(block, from + 8));
    Words.set(out, at + 16, Words.get(block, from + 16));
    return at + count;
  }

  private static int longPlain(byte[] block, int from, int count, byte[] out, int at) {
    int left = count - LONG_LENGTH;
    for (; left >= 0xff; left -= 0xff) {
      out[at++] = (byte) 0xff;
    }
    out[at++] = (byte) left;
    System.arraycopy(block, from, out, at, count);
    return at + count;
  }
}
