package io.anabranch.base.budget;

import java.time.Duration;

/**
 * Sets the pace of all background work by how production's commits fare, once in each {@link
 * Budget#STEP}. It goes by their mean, which shows a queue at once, where a tail shows mostly the
 * host's own noise (journal/brake.md).
 */
final class Brake {
  private static final double LEAST_PACE = 1.0 / 32;

  /** Below this pace, work is at rest: whatever is still slow has another cause. */
  private static final double RESTING_PACE = 0.1;

  private static final double RECOVERY_A_STEP = 0.03;

  /** After so many steps at rest, work gets as many at a quarter, so that it ends in any case. */
  private static final int LONGEST_REST_STEPS = 150;

  private static final double PACE_AFTER_A_LONG_REST = 0.25;

  /** A queue that drains at rest must not pass for usual, so the limit rises only this far. */
  private static final long LARGEST_LIMIT_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * Slowness that outlasts a long rest is usual too, as when the near replica is lost and the work
   * is to replace it. But not above this, since twice as much would hold writes.
   */
  private static final long SLOWEST_LEARNED_AT_REST_NANOS = Duration.ofMillis(150).toNanos();

  /** Commits this quick can only lower the limit, so a raised one does not last as long as work. */
  private static final long SLOWEST_LEARNED_AT_WORK_NANOS = LARGEST_LIMIT_NANOS / 2;

  /** A leader brakes first. If that helps, its followers lose no time. */
  private static final int SLACKS_OF_A_FOLLOWER = 3;

  /** Few commits are reported only twice a second, and a stalled leader reports none. */
  private static final int STEPS_A_REPORT_HOLDS = 10;

  private final Usual usualMean = new Usual(90);

  /** For a shard whose commits are always slow, as between regions. */
  private final Usual withoutWork = new Usual(50);

  private int slowReports;
  private int silentSteps;
  private int restedSteps;
  private int stepsOwed;
  private volatile double pace = 1;

  /**
   * Takes one step.
   *
   * @param working whether this node has had background work lately
   * @param saturated whether a shard of this node is about to refuse clients
   */
  void step(Commits seen, boolean working, boolean saturated) {
    double cut = saturated ? 0 : 1;
    if (seen.count() > 0) {
      long mean = seen.nanos() / seen.count();
      long largest = Math.max(LARGEST_LIMIT_NANOS, withoutWork.limitNanos(2));
      long limit =
          Math.min(usualMean.limitNanos(seen.ledHere() ? 1 : SLACKS_OF_A_FOLLOWER), largest);
      silentSteps = 0;
      slowReports = mean > limit ? slowReports + 1 : 0;
      // One stall is no queue.
      if (slowReports > 1) {
        cut *= Math.min(0.5, (double) limit / mean);
      }
      if (working ? isResting() : seen.undisturbed()) {
        usualMean.learn(mean);
      }
      long slowestLearned =
          isResting() ? SLOWEST_LEARNED_AT_REST_NANOS : SLOWEST_LEARNED_AT_WORK_NANOS;
      if (working ? mean < slowestLearned : seen.undisturbed()) {
        withoutWork.learn(mean);
      }
    } else if (++silentSteps >= STEPS_A_REPORT_HOLDS) {
      slowReports = 0;
    }
    double recovery = slowReports == 0 && !saturated ? RECOVERY_A_STEP : 0;
    pace = Math.clamp(pace() * cut + recovery, leastPace(), 1);
    if (restedSteps >= LONGEST_REST_STEPS) {
      withoutWork.keepOnly(LONGEST_REST_STEPS);
    }
  }

  /** Returns the share of its speed that work may keep. Any thread. */
  double pace() {
    return pace;
  }

  /** Any thread. */
  boolean isResting() {
    return pace < RESTING_PACE;
  }

  private double leastPace() {
    restedSteps = Math.max(0, restedSteps + (isResting() ? 1 : -1));
    stepsOwed = restedSteps >= LONGEST_REST_STEPS ? restedSteps : Math.max(0, stepsOwed - 1);
    return stepsOwed > 0 ? PACE_AFTER_A_LONG_REST : LEAST_PACE;
  }
}
