package io.anabranch.shard.staging;

import io.anabranch.base.Bytes;
import io.anabranch.store.ScratchReader;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keys that a scratch was found to lack since its last piece. A new row is asked for when it is
 * written, and again for its lock and for its write when it is staged.
 */
public final class Misses {
  private static final int MOST_KEY_BYTES = 256 << 10;

  private final Set<Bytes> keys = new HashSet<>();
  private long keyBytes;

  @Nullable Bytes get(ScratchReader scratch, Bytes key) {
    if (keys.contains(key)) {
      return null;
    }
    Bytes value = scratch.get(key);
    if (value == null && keyBytes + key.length() <= MOST_KEY_BYTES) {
      keys.add(key);
      keyBytes += key.length();
    }
    return value;
  }
}
