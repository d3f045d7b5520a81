package io.anabranch.store.rocks;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Runs compactions of ranges that are still written. RocksDB starts each with a flush of its own,
 * during which {@link Families#flushing no family may be added}. A compaction is long and nobody
 * waits for it, so it is cancelled when a family is to be added or dropped. Any thread.
 */
final class LiveCompactions {
  /** One call of RocksDB's, which must use these options. */
  interface Compaction {
    void run(CompactRangeOptions options) throws RocksDBException;
  }

  private @Nullable CompactRangeOptions running;
  private CompletableFuture<Void> ended = CompletableFuture.completedFuture(null);
  private int waiting;

  /** Returns false if the compaction gave way before its end. Blocks. One thread at a time. */
  boolean run(Compaction compaction) throws RocksDBException {
    try (var options = new CompactRangeOptions()) {
      // Without force, a file of the last level keeps the versions that an ended view needed.
      options
          .setExclusiveManualCompaction(false)
          .setAllowWriteStall(true)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      if (!begin(options)) {
        return false;
      }
      try {
        compaction.run(options);
        return !options.canceled();
      } finally {
        end();
      }
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return false;
      }
      throw e;
    }
  }

  /** Makes a call while no compaction runs. One that must first end is hurried. Blocks. */
  <T> T excluding(Throttle throttle, Failures.Call<T> call) {
    CompletableFuture<Void> cancelled = cancel();
    try {
      if (!cancelled.isDone()) {
        throttle.hurry(cancelled::join);
      }
      return Failures.call(call);
    } finally {
      allow();
    }
  }

  private synchronized boolean begin(CompactRangeOptions options) {
    if (waiting > 0) {
      return false;
    }
    running = options;
    ended = new CompletableFuture<>();
    return true;
  }

  private synchronized void end() {
    running = null;
    ended.complete(null);
  }

  private synchronized CompletableFuture<Void> cancel() {
    waiting++;
    if (running != null) {
      running.setCanceled(true);
    }
    return ended;
  }

  private synchronized void allow() {
    waiting--;
  }
}
