package io.anabranch.branching.production;

import java.time.Duration;

/**
 * Spaces out the pieces of a seed while this machine's processors are nearly full. Encrypting and
 * sending them is mostly the kernel's work, which no thread priority holds back, and it would take
 * the time that writes need.
 */
final class LendingPace {
  private static final double BUSY = 0.75;
  private static final long STEP_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SHORTEST_GAP_NANOS = Duration.ofMillis(2).toNanos();

  /** The load may be someone else's, so a seed always gets about 13 MB/s. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(40).toNanos();

  private long gapNanos;
  private long steppedAt;
  private long freeAt;

  LendingPace(long now) {
    steppedAt = now;
    freeAt = now;
  }

  /** Returns how many nanoseconds a piece must wait for its turn. */
  synchronized long reserve(long now, double processorLoad) {
    if (now - steppedAt >= STEP_NANOS) {
      steppedAt = now;
      long eased = gapNanos * 7 / 8;
      gapNanos =
          processorLoad > BUSY
              ? Math.clamp(gapNanos * 2, SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS)
              : eased < SHORTEST_GAP_NANOS ? 0 : eased;
    }
    long wait = Math.max(0, freeAt - now);
    freeAt = now + wait + gapNanos;
    return wait;
  }
}
