package io.anabranch.branching.feed;

import java.time.Duration;

/**
 * What one branch has left of its {@link FeedBudget}, and when it may be fed again if it was shed.
 */
final class Account {
  private static final double SECONDS_SAVED = 0.06;

  /** Others wait while a reserve is spent, so that must be rarer than their p99. */
  private static final double SECONDS_FOR_A_RESERVE = 30;

  private static final long FIRST_WAIT = Duration.ofSeconds(1).toNanos();
  private static final long FORGIVEN_AFTER = Duration.ofMinutes(10).toNanos();

  private final FeedBudget budget;
  private double running;
  private double reserve;
  private long filledAt;
  private long overdrawnAt;
  private long wait;

  Account(FeedBudget budget, long now) {
    this.budget = budget;
    reserve = (double) budget.reserve();
    filledAt = now;
    overdrawnAt = now;
  }

  long balance(long now) {
    double seconds = (now - filledAt) / 1e9;
    filledAt = now;
    running = Math.min(running + seconds * budget.perSecond(), SECONDS_SAVED * budget.perSecond());
    reserve =
        Math.min(
            reserve + seconds * budget.reserve() / SECONDS_FOR_A_RESERVE,
            (double) budget.reserve());
    return (long) (running + reserve);
  }

  /** Returns false, and takes all that is left, if that is too little. */
  boolean pay(long steps, long now) {
    boolean covered = steps <= balance(now);
    reserve = Math.max(0, reserve - Math.max(0, steps - running));
    running = Math.max(0, running - steps);
    if (!covered) {
      wait = now - overdrawnAt > FORGIVEN_AFTER ? 0 : wait;
      overdrawnAt = now;
    }
    return covered;
  }

  /** Each time may waste a build, so the next one waits longer. */
  void shed() {
    wait = Math.min(Math.max(2 * wait, FIRST_WAIT), budget.longestWait().toNanos());
  }

  boolean hasWaited(long now) {
    return now - overdrawnAt >= Math.max(wait, FIRST_WAIT);
  }
}
