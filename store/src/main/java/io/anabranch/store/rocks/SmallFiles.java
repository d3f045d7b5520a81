package io.anabranch.store.rocks;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * Joins runs of small files. RocksDB moves a file that overlaps no other down as it is, so where
 * keys only rise, as in the change log, every flush would leave one more file open for good.
 */
final class SmallFiles {
  private static final int SHORTEST_RUN = 4;

  /** Bounds the work of one call, for a store that has gathered many. */
  private static final int LONGEST_RUN = 64;

  /** With one more of their size at the top level, all are merged with the level below. */
  private static final int MOST_FLUSHED_FILES = 3;

  /** The flushed files that are joined take at most one part in so many of a full file. */
  private static final int FLUSHED_PARTS = 8;

  /** That merge is put off while it would rewrite so many times their bytes. */
  private static final int TIMES_THEIR_BYTES = 10;

  private SmallFiles() {}

  /**
   * Joins the top level's newest files if they are small. Each seed, build and sweep flushes, so a
   * few of them would have a whole table rewritten for a handful of rows. RocksDB avoids that
   * itself only in a family of over 256 MB. Blocks.
   */
  static void joinFlushed(RocksDB db, ColumnFamilyHandle family, long fileBytes)
      throws RocksDBException {
    if (Integer.parseInt(db.getProperty(family, "rocksdb.num-files-at-level0"))
        < MOST_FLUSHED_FILES) {
      return;
    }
    ColumnFamilyMetaData all = db.getColumnFamilyMetaData(family);
    long room = Math.min(fileBytes / FLUSHED_PARTS, all.size() / TIMES_THEIR_BYTES);
    List<String> newest = new ArrayList<>();
    for (SstFileMetaData file : all.levels().getFirst().files()) {
      room -= file.size();
      if (room >= 0) {
        newest.add(file.fileName());
      }
    }
    if (newest.size() > 1) {
      compact(db, family, newest, 0);
    }
  }

  /** Joins the first run of each level but the top one, which RocksDB keeps short. Blocks. */
  static void join(RocksDB db, ColumnFamilyHandle family, long fileBytes) throws RocksDBException {
    for (LevelMetaData level : db.getColumnFamilyMetaData(family).levels()) {
      List<String> run = firstRun(level.files(), fileBytes / LONGEST_RUN);
      if (level.level() > 0 && run.size() >= SHORTEST_RUN) {
        compact(db, family, run, level.level());
      }
    }
  }

  private static List<String> firstRun(List<SstFileMetaData> files, long smallBytes) {
    List<String> run = new ArrayList<>();
    for (SstFileMetaData file : files) {
      if (file.size() < smallBytes && !file.beingCompacted() && run.size() < LONGEST_RUN) {
        run.add(file.fileName());
      } else if (run.size() >= SHORTEST_RUN) {
        break;
      } else {
        run.clear();
      }
    }
    return run;
  }

  private static void compact(RocksDB db, ColumnFamilyHandle family, List<String> run, int level)
      throws RocksDBException {
    try (var options = new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
      db.compactFiles(options, family, run, level, -1, null);
    } catch (RocksDBException e) {
      // These two say that another compaction took one of the files first.
      Status status = e.getStatus();
      if (status == null
          || (status.getCode() != Status.Code.Aborted
              && status.getCode() != Status.Code.InvalidArgument)) {
        throw e;
      }
    }
  }
}
