package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.nio.ByteBuffer;

/**
 * An ordered map within RocksDB: the keys of one column family that start with one slot number. A
 * new space costs nothing, where a new column family costs several disk syncs.
 */
public record Space(long family, long slot) {
  /** The family of the store's own records, the caller's meta keys and before-images. */
  public static final long RECORDS_FAMILY = 0;

  /** The family of the change log. Its keys only rise, so its files move down unmerged. */
  public static final long LOG_FAMILY = 1;

  /** The family of trees that were born empty or small. Higher ones were built or imported. */
  public static final long SHARED_FAMILY = 2;

  public static final int PREFIX_BYTES = Long.BYTES;

  public static final Space HEADER = new Space(RECORDS_FAMILY, 0);
  public static final Space TALLIES = new Space(RECORDS_FAMILY, 1);
  public static final Space META = new Space(RECORDS_FAMILY, 2);
  public static final Space TREES = new Space(RECORDS_FAMILY, 3);
  public static final Space FREEZES = new Space(RECORDS_FAMILY, 4);
  public static final Space BUILDS = new Space(RECORDS_FAMILY, 5);
  public static final Space STAGED = new Space(RECORDS_FAMILY, 6);
  public static final Space EFFORTS = new Space(RECORDS_FAMILY, 7);
  public static final Space SCRATCHES = new Space(RECORDS_FAMILY, 8);
  public static final Space LOG = new Space(LOG_FAMILY, 0);

  /** Lower slots are kept for fixed spaces like those above. */
  public static final long FIRST_FREE_SLOT = 32;

  /** Returns whether this is one of the spaces named above, which hold no tree. */
  boolean isFixed() {
    return family <= LOG_FAMILY && slot < FIRST_FREE_SLOT;
  }

  /** Returns the key as RocksDB holds it. */
  public byte[] stored(Bytes key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length()).putLong(slot).put(key.array()).array();
  }

  public byte[] lowerBound(KeyRange range) {
    return stored(range.from());
  }

  public byte[] upperBound(KeyRange range) {
    return range.to() == null
        ? new Space(family, slot + 1).stored(Bytes.EMPTY)
        : stored(range.to());
  }
}
