package io.anabranch.store.build;

import io.anabranch.base.Scheduler;
import java.time.Duration;

/**
 * The share of their time that builder threads may work. It falls quickly while writes suffer, but
 * never to nothing.
 */
final class Pace {
  private static final double TOLERATED_RATIO = 1.2;
  private static final double LEAST_SHARE = 0.2;
  private static final double BACK_OFF = 0.7;
  private static final double RECOVERY = 0.1;
  private static final long REPORT_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Scheduler scheduler;
  private volatile double share = 1;
  private volatile long reportedAt;

  Pace(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void report(double ratio) {
    double present = share();
    share =
        Math.clamp(
            ratio > TOLERATED_RATIO ? present * BACK_OFF : present + RECOVERY, LEAST_SHARE, 1);
    reportedAt = scheduler.nanos();
  }

  /** Returns how long to rest after working for a time. */
  long restNanos(long workedNanos) {
    return (long) (workedNanos * (1 / share() - 1));
  }

  private double share() {
    return scheduler.nanos() - reportedAt > REPORT_LIFE_NANOS ? 1 : share;
  }
}
