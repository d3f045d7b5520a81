package io.anabranch.shard.exec;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Snapshot;
import java.util.concurrent.CompletableFuture;

/** A scan of one snapshot, driven from the loop and run off it. */
final class BackgroundScan {
  private final ScanQueue queue;
  private final DatabaseId database;
  private final Snapshot snapshot;
  private final Scan scan;

  private boolean more = true;
  private boolean running;
  private boolean closed;

  BackgroundScan(ScanQueue queue, DatabaseId database, Snapshot snapshot, Scan scan) {
    this.queue = queue;
    this.database = database;
    this.snapshot = snapshot;
    this.scan = scan;
  }

  DatabaseId database() {
    return database;
  }

  boolean hasMore() {
    return more;
  }

  /** Runs the next slice. The scan closes by itself after the last, or a failure. */
  CompletableFuture<Scan.Slice> next() {
    if (closed) {
      return CompletableFuture.failedFuture(Transactions.lost());
    }
    running = true;
    return queue
        .run(database, scan)
        .whenComplete((slice, failure) -> {
          running = false;
          more = failure != null || slice.more();
          if (closed) {
            free();
          } else if (failure != null || !more) {
            close();
          }
        });
  }

  void close() {
    if (!closed) {
      closed = true;
      scan.cancel();
      queue.closed(database);
      if (!running) {
        free();
      }
    }
  }

  private void free() {
    scan.close();
    snapshot.close();
  }
}
