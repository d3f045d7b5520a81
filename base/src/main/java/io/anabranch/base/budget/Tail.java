package io.anabranch.base.budget;

import java.time.Duration;

/** Counts how many of some latencies are slow, against the p99 that is usual for them. */
final class Tail {
  /**
   * The share of latencies that may be slow. At one in a hundred the p99 would be over its limit
   * half of the time.
   */
  private static final double SLOW_SHARE = 0.008;

  /** The limit while nothing is known, as on a node that goes on with a build when it starts. */
  private static final long FIRST_LIMIT_NANOS = Duration.ofMillis(25).toNanos();

  /** Whatever is usual, this is too near to the 300 ms for which a write may be held. */
  private static final long LARGEST_LIMIT_NANOS = Duration.ofMillis(100).toNanos();

  /** What was measured at the floor is then measured again, since its cause may have gone. */
  private static final long FLOOR_REMEMBERED_NANOS = Duration.ofSeconds(30).toNanos();

  /** The few samples at the floor give a rough p99, so its limit is higher by this part. */
  private static final int NOISE_ONE_IN = 4;

  /** What background work was doing while a latency was measured. */
  enum Beside {
    NOTHING,
    /** As little as it may, so that resting cannot mend what is still slow. */
    FLOOR,
    WORK
  }

  /** The latencies of one step. */
  record Count(int all, int slow) {
    static final Count NONE = new Count(0, 0);

    Count plus(Count other) {
      return new Count(all + other.all, slow + other.slow);
    }

    double excess() {
      return slow - SLOW_SHARE * all;
    }
  }

  private final Windows usual = new Windows(Duration.ofSeconds(5), 500, 36);
  private final Windows atFloor = new Windows(Duration.ofSeconds(2), 100, 1);
  private long limitNanos = FIRST_LIMIT_NANOS;
  private int all;
  private int slow;

  synchronized void record(long nanos, Beside beside) {
    all++;
    if (nanos > limitNanos) {
      slow++;
    }
    switch (beside) {
      case NOTHING -> usual.add(nanos);
      case FLOOR -> atFloor.add(nanos);
      case WORK -> {}
    }
  }

  /** Ends a step. From now on a latency is slow if it is this much over the usual p99. */
  synchronized Count endStep(long now, long slackNanos) {
    usual.endStep(now);
    atFloor.endStep(now);
    long unavoidable = now - atFloor.endedAt() < FLOOR_REMEMBERED_NANOS ? atFloor.p99() : 0;
    long expected = Math.max(usual.p99() + slackNanos, unavoidable + unavoidable / NOISE_ONE_IN);
    limitNanos =
        usual.p99() + unavoidable == 0
            ? FIRST_LIMIT_NANOS
            : Math.min(expected, LARGEST_LIMIT_NANOS);
    var count = new Count(all, slow);
    all = 0;
    slow = 0;
    return count;
  }

  /** Returns the usual p99, or 0 while it is not known. */
  synchronized long usualNanos() {
    return usual.p99();
  }
}
