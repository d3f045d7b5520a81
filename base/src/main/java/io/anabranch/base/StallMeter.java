package io.anabranch.base;

import java.time.Duration;

/**
 * Turns the lateness of a thread's wake-ups into a limit on background work. A container that has
 * used up its quota, or a machine that its host holds back, stops all threads alike. Low priority
 * then protects nothing, and only using less does.
 */
final class StallMeter {
  /** Longer than a thread waits behind others of its own machine. */
  private static final long STALL_NANOS = Duration.ofMillis(15).toNanos();

  private static final double KEPT_AT_A_STALL = 0.6;
  private static final double REGAINED_A_SECOND = 0.1;

  /** The stalls may be someone else's doing, and the work must still end. */
  private static final double LEAST_SHARE = 0.1;

  private volatile double share = 1;

  /** Notes how long a sleep was meant to take and how long it took. Returns whether it stalled. */
  boolean slept(long meantNanos, long tookNanos) {
    boolean stalled = tookNanos - meantNanos > STALL_NANOS;
    double next = stalled ? share * KEPT_AT_A_STALL : share + REGAINED_A_SECOND * meantNanos / 1e9;
    share = Math.clamp(next, LEAST_SHARE, 1);
    return stalled;
  }

  double share() {
    return share;
  }
}
