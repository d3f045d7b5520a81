package io.anabranch.model.row;

import io.anabranch.base.Words;

/**
 * What a {@link Shortcut} calls: the formats of {@link RowFormat} and {@link KeyPart}, with no
 * state and few branches. A field is named by where its header starts. Each writer returns where it
 * ended, or a negative number to refuse the row.
 *
 * <p>{@code flip} has all bits set for a descending part, and none otherwise.
 */
final class ShortcutSteps {
  private static final int REFUSED = -1;

  private ShortcutSteps() {}

  /** Returns where a field ends. */
  static int skip(byte[] in, int field) {
    int header = in[field];
    return field + (header >= 0 ? Math.max(header, 1) : longSize(in, field));
  }

  private static int longSize(byte[] in, int field) {
    return 1 + ((in[field] & 0x7f) | (in[field + 1] & 0xff) << 7);
  }

  static long number(byte[] in, int field) {
    int header = in[field];
    long bytes = Long.reverseBytes(Words.get(in, field + 1));
    return bytes >> (Long.SIZE - Byte.SIZE * (header - 1)) & (1 - header) >> 31;
  }

  static int copy(byte[] in, int from, int to, byte[] out, int at) {
    Words.copy(in, from, out, at, to - from);
    return at + to - from;
  }

  static int oneByte(int value, byte[] out, int at) {
    out[at] = (byte) value;
    return at + 1;
  }

  static int fourBytes(int value, byte[] out, int at) {
    Words.set(out, at, Integer.reverseBytes(value));
    return at + Integer.BYTES;
  }

  static int numberField(long value, byte[] out, int at) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63);
    int width = ((bits >> 3) + 1) & (int) ((value | -value) >> 63);
    return tagged(width + 1, value, width, out, at);
  }

  static int numberPart(long value, long flip, byte[] out, int at) {
    int sign = (int) (value >> 63);
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value ^ sign)) >> 3;
    return tagged((KeyPart.ZERO_TAG + width) ^ sign ^ (int) flip, value ^ flip, width, out, at);
  }

  private static int tagged(int tag, long value, int width, byte[] out, int at) {
    out[at] = (byte) tag;
    Words.set(out, at + 1, Long.reverseBytes(value << (Long.SIZE - Byte.SIZE * width)));
    return at + 1 + width;
  }

  /** Returns where a field's value ends without its padding. */
  static int unpadded(byte[] in, int field, int end) {
    int from = valueStart(in, field);
    while (end > from && in[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  private static int valueStart(byte[] in, int field) {
    return field + 1 + (in[field] >>> 31);
  }

  /** Writes a value whose stored form sorts, and refuses one that needs escapes. */
  static int runPart(byte[] in, int field, int end, long flip, byte[] out, int at) {
    int from = valueStart(in, field);
    int length = end - from;
    out[at] = (byte) (KeyPart.MARKER ^ flip);
    long low = word(in, from, length, flip, out, at + 1);
    if (length > Long.BYTES) {
      low |= laterWords(in, from, length, flip, out, at + 1);
    }
    out[at + 1 + length] = (byte) (KeyPart.END ^ flip);
    return low == 0 ? at + length + 2 : REFUSED;
  }

  private static long laterWords(byte[] in, int from, int length, long flip, byte[] out, int at) {
    long low = 0;
    for (int done = Long.BYTES; done < length; done += Long.BYTES) {
      low |= word(in, from + done, length - done, flip, out, at + done);
    }
    return low;
  }

  /** Copies a word, and returns zero unless it may have a byte to escape among so many. */
  private static long word(byte[] in, int from, int length, long flip, byte[] out, int at) {
    long word = Words.get(in, from);
    Words.set(out, at, word ^ flip);
    int half = Byte.SIZE / 2 * Math.min(length, Long.BYTES);
    return KeyPart.escapes(word | -1L << half << half);
  }
}
