package io.anabranch.store.rocks;

import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Says when the flushed files of each family are merged with the level below. RocksDB counts them,
 * so the small flush of a seed, a build or a sweep could be the fourth, and have most of a table
 * rewritten for a few rows (journal/settling.md). Here they count by their bytes. One thread at a
 * time.
 */
final class TopLevel {
  /** So many files are merged whatever their sizes, since each slows every scan. */
  static final int MOST_FILES = 8;

  private static final int FULL_FILES = 4;

  /** Full flushes differ a little in size. */
  private static final double TIMES_THE_LARGEST = FULL_FILES - 0.25;

  private final Set<Long> due = new HashSet<>();

  /** Returns whether RocksDB is left to merge them. Blocks. */
  boolean mergeIfDue(RocksDB db, long family, ColumnFamilyHandle handle) throws RocksDBException {
    boolean isDue = isDue(db, handle);
    if (isDue != due.contains(family)) {
      int files = isDue ? FULL_FILES : MOST_FILES;
      LongKeys.set(db, handle, "level0_file_num_compaction_trigger", Integer.toString(files));
      var _ = isDue ? due.add(family) : due.remove(family);
    }
    return isDue;
  }

  private static boolean isDue(RocksDB db, ColumnFamilyHandle handle) throws RocksDBException {
    if (Integer.parseInt(db.getProperty(handle, "rocksdb.num-files-at-level0")) < FULL_FILES) {
      return false;
    }
    LongSummaryStatistics sizes =
        db.getColumnFamilyMetaData(handle).levels().getFirst().files().stream()
            .filter(file -> !file.beingCompacted())
            .mapToLong(SstFileMetaData::size)
            .summaryStatistics();
    return sizes.getSum() >= TIMES_THE_LARGEST * sizes.getMax();
  }
}
