package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;

/**
 * A scan of the entries that are not flushed yet. RocksDB does not show which keys they delete, but
 * it counts those that it steps over. Right rows rest on that count being exact, so {@code
 * MemtableScanTest} must pass with every release of RocksDB that is taken.
 */
public final class MemtableScan implements Scan {
  private final Space space;
  private final SpaceScan entries;
  private long deletions;

  MemtableScan(RocksDB db, Space space, SpaceScan entries) {
    this.space = space;
    this.entries = entries;
    entries.stepThrough(step -> {
      // The counters are the system thread's, which can change between two steps.
      db.setPerfLevel(PerfLevel.ENABLE_COUNT);
      PerfContext counters = db.getPerfContext();
      long before = counters.getInternalDeleteSkippedCount();
      step.run();
      deletions = counters.getInternalDeleteSkippedCount() - before;
    });
  }

  @Override
  public boolean next() {
    return entries.next();
  }

  /** Steps to the first entry above a key. */
  public boolean nextAfter(Bytes key) {
    entries.moveTo(space.stored(Keys.after(key)));
    return entries.next();
  }

  /** Returns how many deleted keys the last step passed, on its way to an entry or to the end. */
  public long deletionsPassed() {
    return deletions;
  }

  @Override
  public Span key() {
    return entries.key();
  }

  @Override
  public Span value() {
    return entries.value();
  }

  @Override
  public void close() {
    entries.close();
  }
}
