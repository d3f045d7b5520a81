package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;
import org.rocksdb.Snapshot;

/** An unchanging view of a database, for any thread. Spaces are not deleted from under it. */
public final class View implements AutoCloseable {
  private final RocksDB db;
  private final Families families;
  private final Consumer<View> onClose;
  private final Snapshot snapshot;
  private final ReadOptions options;
  private final Set<SpaceScan> scans = ConcurrentHashMap.newKeySet();
  private boolean closed;

  View(RocksDB db, Families families, Consumer<View> onClose) {
    this.db = db;
    this.families = families;
    this.onClose = onClose;
    snapshot = db.getSnapshot();
    options = new ReadOptions().setSnapshot(snapshot);
  }

  public synchronized @Nullable Bytes get(Space space, Bytes key) {
    requireOpen();
    return Failures.call(
            () -> Rocks.found(db.get(families.handle(space.family()), options, space.stored(key))))
        .orElse(null);
  }

  public synchronized Scan scan(Space space, KeyRange range, SpaceScan.Order order) {
    requireOpen();
    ColumnFamilyHandle handle = families.handle(space.family());
    SpaceScan scan =
        new SpaceScan(
            space.lowerBound(range),
            space.upperBound(range),
            order,
            bounded -> db.newIterator(handle, bounded.setSnapshot(snapshot)),
            scans::remove);
    scans.add(scan);
    return scan;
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
    db.releaseSnapshot(snapshot);
    onClose.accept(this);
  }
}
