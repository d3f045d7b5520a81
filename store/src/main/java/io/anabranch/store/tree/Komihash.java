package io.anabranch.store.tree;

import io.anabranch.base.Words;

/**
 * Komihash 5.0 with no seed, for bytes that have {@link #SLACK_BYTES} after them in their array.
 * The library may not read there, and so branches on the length, which no processor predicts.
 * Commits hash with the library and builds with this, so each build also compares the two.
 */
final class Komihash {
  static final int SLACK_BYTES = 16;

  /** The state before any byte. */
  private static final long LOW = 0x01D2EE0AE40A48DCL;

  private static final long HIGH = 0x4EF2E8526FEA8BC9L;

  private Komihash() {}

  static long of(byte[] bytes, int from, int length) {
    return length < 16
        ? finish(LOW, HIGH, bytes, from, length, length == 0 ? 0 : 1)
        : ofLong(bytes, from, length);
  }

  private static long ofLong(byte[] bytes, int at, int left) {
    long low = LOW;
    long high = HIGH;
    if (left >= 64) {
      long low2 = 0x13198A2E03707344L ^ low;
      long low3 = 0xA4093822299F31D0L ^ low;
      long low4 = 0x082EFA98EC4E6C89L ^ low;
      long high2 = 0xBE5466CF34E90C6CL ^ high;
      long high3 = 0xC0AC29B7C97C50DDL ^ high;
      long high4 = 0x3F84D5B5B5470917L ^ high;
      do {
        long a1 = low ^ Words.get(bytes, at);
        long a2 = low2 ^ Words.get(bytes, at + 8);
        long a3 = low3 ^ Words.get(bytes, at + 16);
        long a4 = low4 ^ Words.get(bytes, at + 24);
        long b1 = high ^ Words.get(bytes, at + 32);
        long b2 = high2 ^ Words.get(bytes, at + 40);
        long b3 = high3 ^ Words.get(bytes, at + 48);
        long b4 = high4 ^ Words.get(bytes, at + 56);
        high += Math.unsignedMultiplyHigh(a1, b1);
        high2 += Math.unsignedMultiplyHigh(a2, b2);
        high3 += Math.unsignedMultiplyHigh(a3, b3);
        high4 += Math.unsignedMultiplyHigh(a4, b4);
        low = a1 * b1 ^ high4;
        low2 = a2 * b2 ^ high;
        low3 = a3 * b3 ^ high2;
        low4 = a4 * b4 ^ high3;
        at += 64;
        left -= 64;
      } while (left >= 64);
      high ^= high2 ^ high3 ^ high4;
      low ^= low2 ^ low3 ^ low4;
    }
    for (; left >= 32; at += 16, left -= 16) {
      long a = low ^ Words.get(bytes, at);
      long b = high ^ Words.get(bytes, at + 8);
      high += Math.unsignedMultiplyHigh(a, b);
      low = a * b ^ high;
    }
    long wanted = -(left >> 4);
    long a = low ^ Words.get(bytes, at);
    long b = high ^ Words.get(bytes, at + 8);
    high += Math.unsignedMultiplyHigh(a, b) & wanted;
    low ^= (low ^ a * b ^ high) & wanted;
    return finish(low, high, bytes, at + (left & 16), left & 15, 1);
  }

  /** Takes in the last bytes, which are under 16, and one more that marks their end. */
  private static long finish(long low, long high, byte[] bytes, int at, int left, long mark) {
    long inSecond = -(left >> 3);
    int bits = Byte.SIZE * (left & 7);
    long last = (Words.get(bytes, at + (left & 8)) & ~(-1L << bits)) | mark << bits;
    long a = low ^ (Words.get(bytes, at) & inSecond) ^ (last & ~inSecond);
    long b = high ^ (last & inSecond);
    high += Math.unsignedMultiplyHigh(a, b);
    low = a * b ^ high;
    return low * high ^ (high + Math.unsignedMultiplyHigh(low, high));
  }
}
