package io.anabranch.store.rocks;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.KeyMayExist;
import org.rocksdb.KeyMayExist.KeyMayExistEnum;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Looks a key up in memory alone. A get reports each miss by exceptions in C++ and in Java, which
 * cost several lookups (journal/gathering-requests.md).
 */
final class CacheProbe {
  private static final int MOST_BYTES = 4096;
  private static final ThreadLocal<CacheProbe> OF_THREAD = ThreadLocal.withInitial(CacheProbe::new);

  private final ByteBuffer key = ByteBuffer.allocateDirect(MOST_BYTES);
  private final ByteBuffer value = ByteBuffer.allocateDirect(MOST_BYTES);

  private CacheProbe() {}

  /** Does a get whose options keep it to the block cache, or throws a {@link Miss}. */
  static byte @Nullable [] get(
      RocksDB db, ColumnFamilyHandle family, ReadOptions cached, Miss.Lookup read) {
    byte[] found = OF_THREAD.get().find(db, family, cached, read);
    try {
      return found != null ? found : db.get(family, cached, read.key().array());
    } catch (RocksDBException e) {
      throw LoopReads.failure(e, read);
    }
  }

  /**
   * Returns the value, throws a {@link Miss}, or returns null if only a get can tell. RocksDB calls
   * a key absent here after any failure too, and may give an empty value for one that it missed.
   */
  private byte @Nullable [] find(
      RocksDB db, ColumnFamilyHandle family, ReadOptions options, Miss.Lookup read) {
    if (read.key().length() > MOST_BYTES) {
      return null;
    }
    KeyMayExist answer =
        db.keyMayExist(family, options, key.clear().put(read.key().array()).flip(), value.clear());
    if (answer.exists == KeyMayExistEnum.kExistsWithoutValue) {
      throw new Miss(read);
    }
    if (answer.exists == KeyMayExistEnum.kNotExist
        || answer.valueLength == 0
        || answer.valueLength > MOST_BYTES) {
      return null;
    }
    var found = new byte[answer.valueLength];
    value.get(0, found);
    return found;
  }
}
