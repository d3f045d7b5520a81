package io.anabranch.store.build;

import io.anabranch.store.BuildProgress;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.concurrent.atomic.AtomicLong;

/** How far one build is. Any thread. */
final class Meter {
  private static final Counter ROWS = Metrics.counter("anabranch.store.build.rows");

  private final long rowsTotal;
  private final AtomicLong rows = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  Meter(long rowsTotal) {
    this.rowsTotal = rowsTotal;
  }

  void add(long moreRows, long moreBytes) {
    rows.addAndGet(moreRows);
    bytes.addAndGet(moreBytes);
    ROWS.increment((double) moreRows);
  }

  BuildProgress report(BuildProgress.Phase phase) {
    return new BuildProgress(
        phase,
        phase == BuildProgress.Phase.BUILDING ? rows.get() : rowsTotal,
        rowsTotal,
        bytes.get(),
        null);
  }
}
