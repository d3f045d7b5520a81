package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;
import org.rocksdb.Snapshot;

/** An unchanging view of a database, for any thread. Spaces are not deleted from under it. */
public final class View implements AutoCloseable {
  /**
   * A range's entries in memory, which the caller must close, and its older ones.
   *
   * @param files named by their whole paths. A compaction may shorten or delete one at any time
   */
  public record Layers(MemtableScan memory, List<TableFile> files) {}

  private final RocksDB db;
  private final Families families;
  private final LoopReads reads;
  private final Consumer<View> onClose;
  private final Snapshot snapshot;
  private final ReadOptions options;
  private final Set<SpaceScan> scans = ConcurrentHashMap.newKeySet();
  private @Nullable ReadOptions cached;
  private boolean closed;

  View(RocksDB db, Families families, LoopReads reads, Consumer<View> onClose) {
    this.reads = reads;
    this.db = db;
    this.families = families;
    this.onClose = onClose;
    snapshot = db.getSnapshot();
    options = new ReadOptions().setSnapshot(snapshot);
  }

  public synchronized @Nullable Bytes get(Space space, Bytes key) {
    requireOpen();
    return reads.get(db, space, key, options, this::cached).orElse(null);
  }

  /** Does what {@link LoopReads#peek} does. */
  public synchronized List<@Nullable Bytes> peek(Space space, List<Bytes> keys) {
    requireOpen();
    return reads.peek(db, space, keys, options, this::cached);
  }

  /** Does likewise for keys that may lie side by side. Brief work finds those in one pass. */
  public List<@Nullable Bytes> peekNear(Space space, List<Bytes> keys) {
    return reads.isBrief() ? NearKeys.find(this, space, keys) : peek(space, keys);
  }

  private ReadOptions cached() {
    if (cached == null) {
      cached = new ReadOptions(options).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    }
    return cached;
  }

  public synchronized Scan scan(Space space, KeyRange range, SpaceScan.Order order) {
    requireOpen();
    ColumnFamilyHandle handle = families.handle(space.family());
    SpaceScan scan =
        new SpaceScan(
            Miss.Seek.of(space, range, order),
            reads,
            bounded -> db.newIterator(handle, bounded.setSnapshot(snapshot)),
            scans::remove);
    scans.add(scan);
    return scan;
  }

  /** Returns the two parts that together hold the view's entries in a range. */
  public synchronized Layers layers(Space space, KeyRange range) {
    requireOpen();
    ColumnFamilyHandle handle = families.handle(space.family());
    // The scan keeps its memtables, so whatever is flushed before the listing is in both parts.
    SpaceScan scan =
        new SpaceScan(
            Miss.Seek.of(space, range, SpaceScan.Order.FORWARD),
            reads,
            bounded ->
                db.newIterator(
                    handle, bounded.setSnapshot(snapshot).setReadTier(ReadTier.MEMTABLE_TIER)),
            scans::remove);
    scans.add(scan);
    List<TableFile> files =
        db.getColumnFamilyMetaData(handle).levels().stream()
            .flatMap(level -> level.files().stream())
            .map(file -> TableFile.of(Path.of(file.path(), file.fileName()).toString(), file))
            .filter(file -> file.overlaps(space, range))
            .toList();
    return new Layers(new MemtableScan(db, space, scan), files);
  }

  public Scan scan(Space space) {
    return scan(space, KeyRange.ALL, SpaceScan.Order.FORWARD);
  }

  /** Returns RocksDB's number of the last write that the view sees. */
  public synchronized long sequence() {
    requireOpen();
    return snapshot.getSequenceNumber();
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  private void requireOpen() {
    if (closed) {
      throw Failures.closed();
    }
  }

  /** Closes the view and its scans. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    scans.forEach(SpaceScan::close);
    options.close();
    if (cached != null) {
      cached.close();
    }
    db.releaseSnapshot(snapshot);
    onClose.accept(this);
  }
}
