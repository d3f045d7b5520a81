package io.anabranch.store.build;

import io.anabranch.base.worker.TaskContext;
import io.anabranch.store.BuildProgress;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** How far one build is. Any thread. */
final class Meter {
  private final Counter builtRows;
  private final long rowsTotal;
  private final AtomicLong rows = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong verifiedRows = new AtomicLong();
  private volatile @Nullable String awaited;

  Meter(long rowsTotal, Counter builtRows) {
    this.builtRows = builtRows;
    this.rowsTotal = rowsTotal;
  }

  void waitFor(String lacking) {
    awaited = lacking;
  }

  /** Each finished range will be reported again. */
  void startAgain() {
    awaited = null;
    rows.set(0);
    bytes.set(0);
    verifiedRows.set(0);
  }

  Part part() {
    return new Part();
  }

  /** The share of one range. */
  final class Part implements TaskContext.Progress {
    private long reportedRows;
    private long reportedBytes;

    /** Reports the whole range, which may have been done before a restart. */
    void finish(Product product) {
      reached(product.consumed().count(), product.consumedBytes());
      verifiedRows.addAndGet(product.consumed().count());
    }

    @Override
    public synchronized void reached(long totalRows, long totalBytes) {
      if (totalRows < reportedRows) {
        return;
      }
      rows.addAndGet(totalRows - reportedRows);
      bytes.addAndGet(totalBytes - reportedBytes);
      builtRows.increment((double) (totalRows - reportedRows));
      reportedRows = totalRows;
      reportedBytes = totalBytes;
    }
  }

  BuildProgress report(BuildProgress.Phase phase) {
    return new BuildProgress(
        phase,
        phase == BuildProgress.Phase.BUILDING ? rows.get() : rowsTotal,
        verifiedRows.get(),
        rowsTotal,
        bytes.get(),
        null,
        awaited);
  }
}
