package io.anabranch.shard.exec;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.exec.ScanQueue.Kind;
import io.anabranch.shard.query.Pass;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** A scan of one snapshot, driven from the loop and run off it. */
final class BackgroundScan {
  private final ScanQueue queue;
  private final DatabaseId database;
  private final boolean locks;
  private final Snapshot snapshot;
  private final Pass scan;

  private boolean begun;
  private boolean more = true;
  private boolean running;
  private boolean closed;

  BackgroundScan(
      ScanQueue queue, DatabaseId database, boolean locks, Snapshot snapshot, Pass scan) {
    this.queue = queue;
    this.database = database;
    this.locks = locks;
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
    if (begun) {
      return run(locks ? Kind.WRITERS_SLICE : Kind.READERS_SLICE, nanos -> scan.next(nanos));
    }
    begun = true;
    return run(locks ? Kind.WRITERS_GLANCE : Kind.READERS_GLANCE, nanos -> scan.glance(nanos))
        .thenCompose(seen ->
            seen.more() && seen.results().isEmpty()
                ? next()
                : CompletableFuture.completedFuture(seen));
  }

  private CompletableFuture<Scan.Slice> run(Kind kind, Function<LongSupplier, Scan.Slice> work) {
    if (closed) {
      return CompletableFuture.failedFuture(Transactions.lost());
    }
    running = true;
    return queue
        .run(database, kind, work)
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
