package io.anabranch.store.sst;

import io.anabranch.base.Words;

/**
 * Writes LZ4's block format, but looks for a repeat only at each entry's tag and at a few fields of
 * its row. Those places are only guesses: bytes are compared before they count as repeated, so any
 * block is packed rightly.
 */
final class FieldPacker {
  /** A repeat's distance has 16 bits. */
  static final int MOST_BYTES = 1 << 16;

  /** How far it may write past its result. */
  static final int SLACK_BYTES = Words.SLACK_BYTES;

  private static final int LEAST_REPEAT = 4;

  /** The format ends a block with 12 bytes that start no repeat. Copies read further. */
  private static final int PLAIN_END_BYTES = 32;

  /** A length from here on takes further bytes. */
  private static final int LONG_LENGTH = 15;

  private static final int TABLE_BITS = 11;

  /** Drops a word's last byte, and spreads the others. */
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L << Byte.SIZE;

  /** Where some bytes were last seen, perhaps in an earlier block. */
  private final char[] seen = new char[1 << TABLE_BITS];

  private int[] walked = {};
  private int[] places = {};

  /**
   * Packs a block into room for LZ4's worst case and the slack, and returns where it ends there.
   *
   * @param fields has a bit for each field to look at
   */
  int pack(BlockWriter block, int fields, byte[] out, int at) {
    byte[] in = block.bytes().array();
    int length = block.bytes().length();
    int limit = Math.max(0, length - PLAIN_END_BYTES);
    int count = findPlaces(in, limit, block.tags(), block.entries(), fields);
    return write(in, length, limit, count, out, at);
  }

  /** Steps through all rows at once, since each step of one row waits for the one before. */
  private int findPlaces(byte[] in, int limit, int[] tags, int entries, int fields) {
    int each = 1 + Integer.bitCount(fields);
    if (places.length < entries * each || walked.length < entries) {
      places = new int[2 * entries * each];
      walked = new int[2 * entries];
    }
    note(tags, entries, 0, each);
    int[] at = walked;
    for (int i = 0; i < entries; i++) {
      at[i] = tags[i] + Format.TAG_BYTES + 1;
    }
    for (int column = 1; fields != 0; fields >>>= 1) {
      if ((fields & 1) != 0) {
        note(at, entries, column++, each);
      }
      if (fields != 1) {
        step(in, limit, at, entries);
      }
    }
    return entries * each;
  }

  private void note(int[] at, int entries, int column, int each) {
    int[] all = places;
    for (int i = 0; i < entries; i++, column += each) {
      all[column] = at[i];
    }
  }

  /** A short field starts with its own size. */
  private static void step(byte[] in, int limit, int[] at, int entries) {
    for (int i = 0; i < entries; i++) {
      int field = Math.min(at[i], limit);
      at[i] = field + Math.max(in[field], 1);
    }
  }

  private int write(byte[] in, int length, int limit, int count, byte[] out, int at) {
    int[] all = places;
    char[] table = seen;
    int done = 0;
    for (int i = 0; i < count; i++) {
      int from = all[i];
      if (from < done || from >= limit) {
        continue;
      }
      // Texts that start alike may differ in their size, which comes first.
      long word = Words.get(in, from + 1);
      int slot = (int) ((word * MULTIPLIER) >>> (Long.SIZE - TABLE_BITS));
      int earlier = table[slot];
      table[slot] = (char) from;
      if (earlier >= from) {
        continue;
      }
      int bits = Long.numberOfTrailingZeros(word ^ Words.get(in, earlier + 1));
      int more = Long.numberOfTrailingZeros(Words.get(in, from + 9) ^ Words.get(in, earlier + 9));
      int repeated = (bits + (more & -(bits >> 6))) >> 3;
      if (repeated >= LEAST_REPEAT) {
        int sameSize = (((in[from] ^ in[earlier]) & 0xff) - 1) >>> 31;
        int end = from + 1 + repeated;
        at =
            plain(
                in, done, from + 1 - sameSize - done, repeated + sameSize - LEAST_REPEAT, out, at);
        Format.INT.set(out, at, from - earlier);
        at += Short.BYTES;
        done = end;
      }
    }
    return longPlain(in, done, length - done, 0, out, at);
  }

  /** Writes bytes that repeat nothing, after their count and the next repeat's length. */
  private static int plain(byte[] in, int from, int count, int repeated, byte[] out, int at) {
    if (count >= LONG_LENGTH) {
      return longPlain(in, from, count, repeated, out, at);
    }
    out[at] = (byte) (count << 4 | repeated);
    Words.set(out, at + 1, Words.get(in, from));
    Words.set(out, at + 9, Words.get(in, from + 8));
    return at + 1 + count;
  }

  private static int longPlain(byte[] in, int from, int count, int repeated, byte[] out, int at) {
    out[at++] = (byte) (Math.min(count, LONG_LENGTH) << 4 | repeated);
    for (int left = count - LONG_LENGTH; left >= 0; left -= 0xff) {
      out[at++] = (byte) Math.min(left, 0xff);
    }
    System.arraycopy(in, from, out, at, count);
    return at + count;
  }
}
