package io.anabranch.branching.support;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowCursor;

/** Hashes of entries, whose sum is a digest that does not depend on their order. */
public final class Digests {
  private Digests() {}

  public static long of(Bytes bytes) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong();
  }

  /** The row holds its key's columns, so the two hashes need no further mixing. */
  public static long of(RowCursor entry) {
    return 31 * of(entry.key()) + of(entry.value());
  }
}
