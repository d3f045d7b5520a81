package io.anabranch.shard.txn;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.shard.query.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a transaction has deleted in one table past those that it lists. It holds their
 * fingerprints while there is room, and otherwise only their range, so it may say yes in error.
 */
final class DeletedKeys {
  /** Sorting this many does not hold up the loop for long. */
  static final int MAX_FINGERPRINTS = 1 << 18;

  private static final int FIRST_CAPACITY = 1 << 10;

  private Bytes lowest;
  private Bytes highest;
  private long @Nullable [] fingerprints = new long[FIRST_CAPACITY];
  private int count;
  private boolean sorted;

  DeletedKeys(Bytes first) {
    lowest = first;
    highest = first;
  }

  void add(Bytes key, MemoryAccount memory) {
    lowest = key.compareTo(lowest) < 0 ? key : lowest;
    highest = key.compareTo(highest) > 0 ? key : highest;
    if (fingerprints != null && count == fingerprints.length) {
      fingerprints =
          count < MAX_FINGERPRINTS && memory.addIfSpare((long) count * Long.BYTES)
              ? Arrays.copyOf(fingerprints, 2 * count)
              : null;
    }
    if (fingerprints != null) {
      fingerprints[count++] = fingerprint(key);
      sorted = false;
    }
  }

  boolean mayContain(Bytes key) {
    if (key.compareTo(lowest) < 0 || key.compareTo(highest) > 0) {
      return false;
    }
    if (fingerprints == null) {
      return true;
    }
    if (!sorted) {
      Arrays.sort(fingerprints, 0, count);
      sorted = true;
    }
    return Arrays.binarySearch(fingerprints, 0, count, fingerprint(key)) >= 0;
  }

  long heapBytes() {
    return (fingerprints == null ? 0 : (long) fingerprints.length * Long.BYTES)
        + lowest.length()
        + highest.length();
  }

  private static long fingerprint(Bytes key) {
    return Hashing.farmHashFingerprint64().hashBytes(key.array(), 0, key.length()).asLong();
  }
}
