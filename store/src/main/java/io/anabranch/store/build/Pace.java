package io.anabranch.store.build;

import io.anabranch.base.Scheduler;
import java.time.Duration;

/**
 * The share of their time that builder threads may work. It settles where write latency is on
 * average at the tolerated ratio. Each report rests on few samples, so good and bad ones weigh
 * alike, and none weighs much. While this process stalls, the share is lower still.
 */
final class Pace {
  private static final double TOLERATED_RATIO = 1.2;

  /**
   * Latency may be high for reasons that resting does not mend, and a merge waits for its slowest
   * shard.
   */
  private static final double LEAST_SHARE = 0.35;

  private static final double GAIN = 0.1;
  private static final double LARGEST_ERROR = Math.log(1.5);
  private static final long REPORT_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Scheduler scheduler;
  private volatile double share = 1;
  private volatile long reportedAt;

  Pace(Scheduler scheduler) {
    this.scheduler = scheduler;
    reportedAt = scheduler.nanos() - REPORT_LIFE_NANOS;
  }

  void report(double ratio) {
    double error = Math.clamp(Math.log(ratio / TOLERATED_RATIO), -LARGEST_ERROR, LARGEST_ERROR);
    share = Math.clamp((hasWrites() ? share : 1) - GAIN * error, LEAST_SHARE, 1);
    reportedAt = scheduler.nanos();
  }

  /** Returns how long to rest after working for a time, at no more than the given share. */
  long restNanos(long workedNanos, double ceiling) {
    return hasWrites() ? (long) (workedNanos * (1 / Math.min(share, ceiling) - 1)) : 0;
  }

  private boolean hasWrites() {
    return scheduler.nanos() - reportedAt < REPORT_LIFE_NANOS;
  }
}
