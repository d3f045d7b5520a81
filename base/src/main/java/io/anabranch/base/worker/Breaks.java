package io.anabranch.base.worker;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes one thread step aside, about every 100 microseconds. Low priority alone is not enough:
 * Linux may let even such a thread finish its time slice before one that has just woken.
 */
final class Breaks {
  /** A longer rest is taken in parts, so that a task can be stopped in it. */
  private static final long LONGEST_SLEEP_NANOS = Duration.ofMillis(50).toNanos();

  private static final long NANOS_BETWEEN_RESTS = Duration.ofMillis(1).toNanos();

  /** After giving way for some time, a task keeps the processor for this fraction of it. */
  private static final int KEPT_ONE_IN = 10;

  private final Runnable requireWanted;
  private final Supplier<Duration> restOwed;
  private long restedAt = System.nanoTime();
  private long keepUntil = restedAt;

  Breaks(Runnable requireWanted, Supplier<Duration> restOwed) {
    this.requireWanted = requireWanted;
    this.restOwed = restOwed;
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  void take() {
    requireWanted.run();
    long now = System.nanoTime();
    if (now - restedAt >= NANOS_BETWEEN_RESTS) {
      for (long rest = restOwed.get().toNanos(); rest > 0; rest -= LONGEST_SLEEP_NANOS) {
        LockSupport.parkNanos(Math.min(rest, LONGEST_SLEEP_NANOS));
        requireWanted.run();
      }
      restedAt = System.nanoTime();
    } else if (now - keepUntil >= 0) {
      Thread.yield();
      long back = System.nanoTime();
      keepUntil = back + (back - now) / KEPT_ONE_IN;
    }
  }
}
