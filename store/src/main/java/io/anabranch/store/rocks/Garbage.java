package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Ranges of keys that no view reads and nothing will write again, to be deleted together. */
public final class Garbage {
  /** Less than a tree leaves behind when it moves, which no later purge of a column would reach. */
  private static final long WORTH_COMPACTING_BYTES = 128 << 10;

  private static final long CHEAP_TO_COMPACT_BYTES = 4 << 20;

  /** A compaction that is stopped loses its work, which less than a file is not worth. */
  private static final long WORTH_STOPPING_BYTES = 64 << 20;

  private record Range(long family, Bytes from, Bytes to) {}

  private final Rocks rocks;
  private final List<Range> ranges = new ArrayList<>();

  public Garbage(Rocks rocks) {
    this.rocks = rocks;
  }

  public void add(Space space, KeyRange range) {
    ranges.add(
        new Range(
            space.family(),
            Bytes.wrap(space.lowerBound(range)),
            Bytes.wrap(space.upperBound(range))));
  }

  public void addSlots(long family, long fromSlot, long toSlot) {
    ranges.add(new Range(family, Keys.of(fromSlot), Keys.of(toSlot)));
  }

  /** Deletes the ranges, and frees their disk where that is worth a compaction. Blocks. */
  public void delete() {
    rocks.run(db -> {
      if (rocks.compacting()
          && ranges.stream().anyMatch(range -> size(range) > WORTH_STOPPING_BYTES)) {
        deleteFilesFromUnderCompactions(db);
      }
      List<Range> worthwhile = new ArrayList<>();
      for (Range range : ranges) {
        boolean held = delete(db, range);
        if (worthCompacting(db, range, held)) {
          worthwhile.add(range);
        }
      }
      if (!worthwhile.isEmpty()) {
        compact(db, worthwhile);
      }
    });
  }

  /** Returns whether deleting would do nothing. Blocks. */
  public boolean isEmpty() {
    return rocks.call(db ->
        ranges.stream()
            .noneMatch(range -> holdsAny(db, range) || worthCompacting(db, range, false)));
  }

  private boolean holdsAny(RocksDB db, Range range) {
    try (Scan scan = rocks.scan(db, range.family(), range.from().array(), range.to().array())) {
      return scan.next();
    }
  }

  /**
   * RocksDB deletes no file that a compaction is reading, and the sweep's own flush may just have
   * started one, which would copy the dead rows. Nothing is written or flushed meanwhile, since
   * that could wait for a compaction.
   */
  private void deleteFilesFromUnderCompactions(RocksDB db) throws RocksDBException {
    db.abortAllCompactions();
    try {
      for (Range range : ranges) {
        deleteFiles(db, range);
      }
    } finally {
      db.resumeAllCompactions();
    }
  }

  private void deleteFiles(RocksDB db, Range range) throws RocksDBException {
    db.deleteFilesInRanges(handle(range), List.of(range.from().array(), range.to().array()), false);
  }

  private long size(Range range) {
    return rocks.size(range.family(), range.from().array(), range.to().array());
  }

  /** Returns whether the range held anything. */
  private boolean delete(RocksDB db, Range range) throws RocksDBException {
    byte[] from = range.from().array();
    byte[] to = range.to().array();
    if (!holdsAny(db, range)) {
      return false;
    }
    deleteFiles(db, range);
    db.deleteRange(handle(range), rocks.unlogged(), from, to);
    return true;
  }

  /**
   * An idle store rewrites no file by itself, so this is true if much is gained or little spent. A
   * large range counts even if it held nothing, since a crash may have followed its deletion.
   */
  private boolean worthCompacting(RocksDB db, Range range, boolean held) {
    if (rocks.repeatable()) {
      return false;
    }
    return size(range) > WORTH_COMPACTING_BYTES
        || (held && db.getColumnFamilyMetaData(handle(range)).size() <= CHEAP_TO_COMPACT_BYTES);
  }

  /**
   * RocksDB flushes first if a write buffer holds a key of the range, its end included. That flush
   * would need {@link Families#flushing}, which is not to be held for a whole compaction. So the
   * deletions are flushed here, and each compaction ends short of the live key at its range's end.
   */
  private void compact(RocksDB db, List<Range> deleted) throws RocksDBException {
    rocks.families().flushGently();
    try (var options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
      for (Range range : deleted) {
        db.compactRange(
            handle(range), range.from().array(), justBelow(range.to().array()), options);
      }
    }
  }

  private static byte[] justBelow(byte[] key) {
    byte[] below = Arrays.copyOf(key, key.length + Long.BYTES);
    int at = below.length - 1;
    while (below[at]-- == 0) {
      at--;
    }
    return below;
  }

  private ColumnFamilyHandle handle(Range range) {
    return rocks.families().handle(range.family());
  }
}
