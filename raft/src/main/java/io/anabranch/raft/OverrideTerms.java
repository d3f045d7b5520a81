package io.anabranch.raft;

import io.anabranch.base.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * The terms that follow an operator's override. The replicas that are missing have used terms that
 * nobody remembers, so the group skips far past them. No log of theirs can then win an election, or
 * pass for the group's own.
 */
final class OverrideTerms {
  /** More elections than a group holds while one of its replicas is away. */
  private static final long GAP = 1L << 20;

  private OverrideTerms() {}

  /** The time puts this override after an earlier one that only the missing replicas know of. */
  static long after(long highestKnown, Scheduler scheduler) {
    return Math.max(highestKnown + GAP, TimeUnit.MILLISECONDS.toMicros(scheduler.epochMillis()))
        + scheduler.random().nextLong(GAP);
  }

  static boolean liesBetween(long earlierTerm, long laterTerm) {
    return laterTerm - earlierTerm >= GAP;
  }
}
