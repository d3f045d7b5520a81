package io.anabranch.store.rocks;

import java.time.Duration;

/**
 * The waits for a quick disk that a loop can afford. A trip to another thread and back takes as
 * long as such a read, and more of the processor (journal/waiting-for-a-quick-disk.md). Any thread.
 */
final class BriefWaits {
  /** A disk is quick if one of its last few reads took less. The others met a busy processor. */
  private static final long QUICK_NANOS = 500_000;

  private static final int READS_REMEMBERED = 8;

  /** A disk that takes so long may have turned slow, and the loop must not wait to find out. */
  private static final long LONGEST_NANOS = Duration.ofMillis(20).toNanos();

  /** A loop may wait for one part in so many of its time. Beyond that, reads must overlap. */
  private static final int PARTS = 3;

  /** What a read takes beyond a quick one counts less, since that is often not the disk's. */
  private static final int PARTS_OF_THE_REST = 2;

  private static final long BURST_NANOS = Duration.ofMillis(100).toNanos();

  private int slowInARow = READS_REMEMBERED;
  private long repaidAtNanos;

  BriefWaits(long nowNanos) {
    repaidAtNanos = nowNanos;
  }

  /** Hears of a read that has waited for the disk, and returns whether it is one of those. */
  synchronized boolean affords(long nowNanos, long tookNanos) {
    slowInARow = tookNanos < QUICK_NANOS ? 0 : Math.min(slowInARow + 1, READS_REMEMBERED);
    long owed = Math.max(0, repaidAtNanos - nowNanos);
    if (slowInARow == READS_REMEMBERED || tookNanos >= LONGEST_NANOS || owed > BURST_NANOS) {
      return false;
    }
    long quick = Math.min(tookNanos, QUICK_NANOS);
    repaidAtNanos = nowNanos + owed + PARTS * quick + PARTS_OF_THE_REST * (tookNanos - quick);
    return true;
  }
}
