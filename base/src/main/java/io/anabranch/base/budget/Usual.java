package io.anabranch.base.budget;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Queue;

/** What one measure of a step's commits has lately been, when no work disturbed them. */
final class Usual {
  /** The limit while nothing is known, as on a node that goes on with a build when it starts. */
  private static final long FIRST_LIMIT_NANOS = Duration.ofMillis(25).toNanos();

  private static final long LEAST_SLACK_NANOS = Duration.ofMillis(2).toNanos();
  private static final int STEPS_REMEMBERED = 300;
  private static final int STEPS_BETWEEN_ESTIMATES = 10;

  private final int percentile;
  private final Queue<Long> steps = EvictingQueue.create(STEPS_REMEMBERED);
  private long learned;
  private long nanos;

  /** It is what this percentage of the steps stayed under. */
  Usual(int percentile) {
    this.percentile = percentile;
  }

  void learn(long stepNanos) {
    steps.add(stepNanos);
    if (++learned % STEPS_BETWEEN_ESTIMATES == 0) {
      estimate();
    }
  }

  /** Forgets all but the latest steps. */
  void keepOnly(int latest) {
    if (steps.size() > latest) {
      while (steps.size() > latest) {
        steps.remove();
      }
      estimate();
    }
  }

  private void estimate() {
    nanos = (long) Quantiles.percentiles().index(percentile).compute(steps);
  }

  /**
   * Returns the usual value with some slacks added. One is half of it: a client's wait may grow by
   * a quarter, and a commit, which is all that a shard can time, is at most about half of that.
   */
  long limitNanos(int slacks) {
    return learned < STEPS_BETWEEN_ESTIMATES
        ? FIRST_LIMIT_NANOS
        : nanos + slacks * Math.max(LEAST_SLACK_NANOS, nanos / 2);
  }
}
