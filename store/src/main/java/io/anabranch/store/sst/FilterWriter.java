package io.anabranch.store.sst;

import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Space;
import java.util.Arrays;

/**
 * Makes one partition of a Bloom filter at a time, of the older of the two kinds that RocksDB
 * reads. The newer one needs a draft of XXH3 that no library has.
 */
final class FilterWriter {
  private static final int BITS_PER_KEY = 10;
  private static final int PROBES = 6;
  private static final int LINE_BYTES = 64;
  private static final int LINE_BITS = LINE_BYTES * Byte.SIZE;
  private static final int SEED = 0xbc9f1d34;
  private static final int MULTIPLIER = 0xc6a4a793;

  private final long prefix;
  private int[] hashes = new int[64];
  private int count;

  /** Makes the filter of keys that are stored after a slot's number. */
  FilterWriter(long slot) {
    prefix = Long.reverseBytes(slot);
  }

  /** Returns about how many bytes the partition would take. */
  int size() {
    return count * BITS_PER_KEY / Byte.SIZE;
  }

  void add(Chunk chunk, int from, int to) {
    if (count + to - from > hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * (count + to - from));
    }
    for (int entry = from; entry < to; entry++) {
      hashes[count++] = hash(chunk.data(), chunk.start(entry), chunk.split(entry));
    }
  }

  /** Returns the partition, and starts the next. All bits of one key lie in one cache line. */
  byte[] finish() {
    int lines = Math.ceilDiv(count * BITS_PER_KEY, LINE_BITS) | 1;
    byte[] filter = new byte[lines * LINE_BYTES + 1 + Integer.BYTES];
    for (int i = 0; i < count; i++) {
      set(filter, Integer.remainderUnsigned(hashes[i], lines) * LINE_BYTES, hashes[i]);
    }
    filter[lines * LINE_BYTES] = PROBES;
    Format.INT.set(filter, lines * LINE_BYTES + 1, lines);
    count = 0;
    return filter;
  }

  private static void set(byte[] filter, int line, int hash) {
    int step = Integer.rotateRight(hash, 17);
    for (int probe = 0; probe < PROBES; probe++, hash += step) {
      int bit = hash & (LINE_BITS - 1);
      filter[line + (bit >> 3)] |= (byte) (1 << (bit & 7));
    }
  }

  private static int mix(int hash, int word) {
    hash = (hash + word) * MULTIPLIER;
    return hash ^ hash >>> 16;
  }

  private int hash(byte[] key, int at, int end) {
    int hash = SEED ^ (Space.PREFIX_BYTES + end - at) * MULTIPLIER;
    hash = mix(mix(hash, (int) prefix), (int) (prefix >>> Integer.SIZE));
    for (; at + Integer.BYTES <= end; at += Integer.BYTES) {
      hash = mix(hash, (int) Format.INT.get(key, at));
    }
    if (at == end) {
      return hash;
    }
    // The format takes these last bytes as signed.
    for (int shift = 0; at < end; at++, shift += Byte.SIZE) {
      hash += key[at] << shift;
    }
    hash *= MULTIPLIER;
    return hash ^ hash >>> 24;
  }
}
