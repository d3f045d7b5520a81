package io.anabranch.store.rocks;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
 * The top level is then left to the cache, and files end before their indexes grow large.
 */
final class LongKeys {
  private static final long LONG_BYTES = 1 << 10;
  private static final long LONG_ON_AVERAGE = 256;
  private static final long SWOLLEN_TOP_BYTES = 1 << 20;
  private static final int ENTRIES_AFTER_A_WHOLE_KEY = 128;
  private static final int WHOLE_KEYS_OF_A_PARTITION = 8;
  private static final long MOST_PARTITION_BYTES = 16 << 20;
  private static final long INDEX_BYTES_OF_A_FILE = 12 << 20;
  private static final long LEAST_FILE_BYTES = 16 << 10;

  private final Map<Long, Long> keyBytesOfFamily = new HashMap<>();
  private final Map<Long, Long> fileBytesOfFamily = new ConcurrentHashMap<>();

  /** Looks at a family's files, for the sake of those that are written from now on. Blocks. */
  void review(RocksDB db, long family, ColumnFamilyHandle handle) throws RocksDBException {
    Collection<TableProperties> files = db.getPropertiesOfAllTables(handle).values();
    long keyBytes = files.stream().mapToLong(LongKeys::lengthInIndex).max().orElse(0);
    if (keyBytes >= Math.max(LONG_BYTES, 2 * keyBytesOfFamily.getOrDefault(family, 0L))) {
      long partition = Math.min(WHOLE_KEYS_OF_A_PARTITION * keyBytes, MOST_PARTITION_BYTES);
      set(
          db,
          handle,
          "block_based_table_factory",
          "{index_block_restart_interval=%d;metadata_block_size=%d;pin_top_level_index_and_filter=false}"
              .formatted(ENTRIES_AFTER_A_WHOLE_KEY, partition));
      keyBytesOfFamily.put(family, keyBytes);
    }
    long fileBytes = keyBytesOfFamily.containsKey(family) ? fileBytesFor(files) : Tuning.FILE_BYTES;
    if (fileBytes != fileBytes(family)) {
      set(db, handle, "target_file_size_base", Long.toString(fileBytes));
      fileBytesOfFamily.put(family, fileBytes);
    }
  }

  /** Returns the size at which a family's files end. Any thread. */
  long fileBytes(long family) {
    return fileBytesOfFamily.getOrDefault(family, Tuning.FILE_BYTES);
  }

  /** A file ends by its compressed size, in which its keys may take next to nothing. */
  private static long fileBytesFor(Collection<TableProperties> files) {
    double stored = files.stream().mapToLong(TableProperties::getDataSize).sum();
    long inIndexes = files.stream().mapToLong(TableProperties::getIndexSize).sum();
    return inIndexes == 0
        ? Tuning.FILE_BYTES
        : Long.highestOneBit(
            Math.clamp(
                (long) (stored / inIndexes * INDEX_BYTES_OF_A_FILE),
                LEAST_FILE_BYTES,
                Tuning.FILE_BYTES));
  }

  /** Changes an option of an open family. Blocks. */
  static void set(RocksDB db, ColumnFamilyHandle handle, String name, String value)
      throws RocksDBException {
    try {
      db.setOptions(handle, option(name, value));
    } catch (RocksDBException e) {
      // RocksDB takes the options, and then rewrites a file of them that nothing reads.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.IOError) {
        throw e;
      }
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
  private static MutableColumnFamilyOptions option(String name, String value) {
    try {
      var constructor =
          MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      return constructor.newInstance(new String[] {name}, new String[] {value});
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RocksDB's options have changed", e);
    }
  }
}
