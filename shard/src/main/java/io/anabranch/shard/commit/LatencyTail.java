package io.anabranch.shard.commit;

import java.util.Arrays;

/** The tail of recent latencies, against the tail of those from quiet times. */
final class LatencyTail {
  private static final double QUANTILE = 0.95;

  /** A window's tail is noisy, so it is read this many standard errors low. */
  private static final double CONFIDENCE = 1.5;

  private static final int WINDOW_CAPACITY = 2048;
  private static final int QUIET_CAPACITY = 8192;

  private final long[] window = new long[WINDOW_CAPACITY];
  private final long[] quiet = new long[QUIET_CAPACITY];
  private int windowCount;
  private long quietCount;
  private long usualNanos;

  void record(long latencyNanos) {
    window[windowCount++ % WINDOW_CAPACITY] = latencyNanos;
  }

  int windowCount() {
    return windowCount;
  }

  /** Ends the window, and takes it as usual. */
  void learn() {
    for (int i = 0; i < Math.min(windowCount, WINDOW_CAPACITY); i++) {
      quiet[(int) (quietCount++ % QUIET_CAPACITY)] = window[i];
    }
    windowCount = 0;
    usualNanos = 0;
  }

  /**
   * Ends the window, and returns a ratio to the usual tail that its own is unlikely to be below.
   */
  double compare() {
    int count = Math.min(windowCount, WINDOW_CAPACITY);
    windowCount = 0;
    if (count == 0 || quietCount == 0) {
      return 1;
    }
    if (usualNanos == 0) {
      long[] sorted = Arrays.copyOf(quiet, (int) Math.min(quietCount, QUIET_CAPACITY));
      Arrays.sort(sorted);
      usualNanos = Math.max(1, sorted[(int) (sorted.length * QUANTILE)]);
    }
    Arrays.sort(window, 0, count);
    int rank = (int) (count * QUANTILE - CONFIDENCE * Math.sqrt(count * QUANTILE * (1 - QUANTILE)));
    return (double) window[rank] / usualNanos;
  }
}
