package io.anabranch.store.build;

import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes one builder task step aside about every 100 microseconds. Low priority alone is not enough:
 * Linux lets even a nice thread finish its time slice, several milliseconds, before one that has
 * just woken.
 */
final class Shift {
  private static final int BYTES_BETWEEN_BREAKS = 24 << 10;
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(50).toNanos();

  /** Shorter sleeps cost more than they give. */
  private static final long SHORTEST_REST_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * After giving way for some time, a task keeps the processor for this fraction of it, so that it
   * cannot starve.
   */
  private static final int KEPT_ONE_IN = 10;

  private final Scheduler scheduler;
  private final Pace pace;
  private final Runnable requireWanted;
  private long workingSince;
  private long keepUntil;
  private long owedNanos;
  private int bytes;

  Shift(Scheduler scheduler, Pace pace, Runnable requireWanted) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.requireWanted = requireWanted;
    workingSince = scheduler.nanos();
    keepUntil = workingSince;
  }

  /** Counts bytes that were read or written. It throws if the build was stopped. */
  void worked(int moreBytes) {
    bytes += moreBytes;
    if (bytes >= BYTES_BETWEEN_BREAKS) {
      bytes = 0;
      takeBreak();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  private void takeBreak() {
    requireWanted.run();
    long now = scheduler.nanos();
    owedNanos += pace.restNanos(now - workingSince, scheduler.backgroundShare());
    workingSince = now;
    if (owedNanos >= SHORTEST_REST_NANOS) {
      LockSupport.parkNanos(Math.min(owedNanos, LONGEST_REST_NANOS));
      owedNanos = 0;
      workingSince = scheduler.nanos();
    } else if (now - keepUntil >= 0) {
      Thread.yield();
      workingSince = scheduler.nanos();
      keepUntil = workingSince + (workingSince - now) / KEPT_ONE_IN;
    }
  }
}
