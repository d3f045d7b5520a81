package io.anabranch.store.build;

import io.anabranch.store.BuildProgress;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.atomic.AtomicLong;

/** How far one build is. Any thread. */
final class Meter {
  private final Counter builtRows;
  private final long rowsTotal;
  private final AtomicLong rows = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong verifiedRows = new AtomicLong();

  Meter(long rowsTotal, Counter builtRows) {
    this.builtRows = builtRows;
    this.rowsTotal = rowsTotal;
  }

  Part part() {
    return new Part();
  }

  /**
   * The share of one range, which is passed on now and then so that threads do not contend for
   * every row.
   */
  final class Part {
    private static final int ROWS_PER_REPORT = 4096;
    private long seenRows;
    private long seenBytes;
    private long reportedRows;
    private long reportedBytes;

    Sink counting(Sink sink) {
      return chunk -> {
        sink.add(chunk);
        seenRows += chunk.count();
        seenBytes += chunk.bytes();
        if (seenRows - reportedRows >= ROWS_PER_REPORT) {
          reach(seenRows, seenBytes);
        }
      };
    }

    /** Reports the whole range, which may have been done before a restart. */
    void finish(Product product) {
      reach(product.consumed().count(), product.consumedBytes());
    }

    private void reach(long totalRows, long totalBytes) {
      rows.addAndGet(totalRows - reportedRows);
      bytes.addAndGet(totalBytes - reportedBytes);
      builtRows.increment((double) (totalRows - reportedRows));
      reportedRows = totalRows;
      reportedBytes = totalBytes;
    }
  }

  /** Counts one of so many pieces as read back. */
  void verifiedOneOf(int pieces) {
    verifiedRows.addAndGet(rowsTotal / pieces);
  }

  BuildProgress report(BuildProgress.Phase phase) {
    return new BuildProgress(
        phase,
        phase == BuildProgress.Phase.BUILDING ? rows.get() : rowsTotal,
        verifiedRows.get(),
        rowsTotal,
        bytes.get(),
        null);
  }
}
