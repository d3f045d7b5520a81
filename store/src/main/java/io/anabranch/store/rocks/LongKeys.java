package io.anabranch.store.rocks;

import java.util.HashMap;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;

/**
 * Packs the indexes of a family whose keys are long and alike. A file's index needs nearly a whole
 * such key for each block, and is in memory while the file is written, as its top level is for
 * good. Packed, each entry leaves out what it shares with the one before, and is slower to find.
 */
final class LongKeys {
  private static final long LONG_BYTES = 1 << 10;
  private static final long LONG_ON_AVERAGE = 256;
  private static final long SWOLLEN_TOP_BYTES = 1 << 20;
  private static final int ENTRIES_AFTER_A_WHOLE_KEY = 128;
  private static final int WHOLE_KEYS_OF_A_PARTITION = 8;
  private static final long MOST_PARTITION_BYTES = 16 << 20;

  private final Map<Long, Long> keyBytesOfFamily = new HashMap<>();

  /** Looks at a family's files, for the sake of those that are written from now on. Blocks. */
  void review(RocksDB db, long family, ColumnFamilyHandle handle) throws RocksDBException {
    long keyBytes =
        db.getPropertiesOfAllTables(handle).values().stream()
            .mapToLong(LongKeys::lengthInIndex)
            .max()
            .orElse(0);
    if (keyBytes >= Math.max(LONG_BYTES, 2 * keyBytesOfFamily.getOrDefault(family, 0L))) {
      long partition = Math.min(WHOLE_KEYS_OF_A_PARTITION * keyBytes, MOST_PARTITION_BYTES);
      try {
        db.setOptions(
            handle,
            tableOptions(
                "{index_block_restart_interval=%d;metadata_block_size=%d}"
                    .formatted(ENTRIES_AFTER_A_WHOLE_KEY, partition)));
      } catch (RocksDBException e) {
        // RocksDB takes the options, and then rewrites a file of them that nothing reads.
        if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.IOError) {
          throw e;
        }
      }
      keyBytesOfFamily.put(family, keyBytes);
    }
  }

  /** A file's last key is in its index whole, and says nothing if it is the only long one. */
  private static long lengthInIndex(TableProperties file) {
    return file.getRawKeySize() > file.getNumEntries() * LONG_ON_AVERAGE
            || file.getTopLevelIndexSize() >= SWOLLEN_TOP_BYTES
        ? file.getTopLevelIndexSize() / Math.max(1, file.getIndexPartitions())
        : 0;
  }

  /** RocksDB can change these while it runs, but its builder in Java does not know them. */
  private static MutableColumnFamilyOptions tableOptions(String options) {
    try {
      var constructor =
          MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      return constructor.newInstance(
          new String[] {"block_based_table_factory"}, new String[] {options});
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RocksDB's options have changed", e);
    }
  }
}
