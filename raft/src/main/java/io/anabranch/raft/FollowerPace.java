package io.anabranch.raft;

import java.time.Duration;

/**
 * Tells a leader whether its followers keep so closely in step that they make a majority about as
 * soon without its own disk as with it. It can then sync many entries at once.
 *
 * <p>It times how long the followers alone take to hold what they would hold with the leader, one
 * index at a time. Only speed depends on it: an entry commits once a majority has synced it.
 */
final class FollowerPace {
  private static final long LATE_NANOS = Duration.ofMillis(2).toNanos();

  private final int timesNeeded;
  private int timesInStep;
  private boolean timing;
  private long timedIndex;
  private long sinceNanos;

  FollowerPace(int timesNeeded) {
    this.timesNeeded = timesNeeded;
  }

  /**
   * Notes how far the log is on a majority.
   *
   * @param withLeader if the leader had synced all of it
   * @param withoutLeader on followers alone
   */
  void observe(long withLeader, long withoutLeader, long nowNanos) {
    if (timing && withoutLeader >= timedIndex) {
      timesInStep = isLate(nowNanos) ? 0 : Math.min(timesNeeded, timesInStep + 1);
      timing = false;
    }
    if (!timing && withLeader > withoutLeader) {
      timing = true;
      timedIndex = withLeader;
      sinceNanos = nowNanos;
    }
  }

  boolean inStep(long nowNanos) {
    return timesInStep == timesNeeded && !isLate(nowNanos);
  }

  private boolean isLate(long nowNanos) {
    return timing && nowNanos - sinceNanos > LATE_NANOS;
  }
}
