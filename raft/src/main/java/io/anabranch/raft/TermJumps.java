package io.anabranch.raft;

import io.anabranch.base.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Where a history may fork, the term jumps by a random amount, so that an entry of one side never
 * passes for an entry of the other.
 */
public final class TermJumps {
  private static final long SPREAD = 1L << 20;

  /** More than the elections and cold starts of a group while one of its replicas is away. */
  private static final long OVERRIDE_GAP = 1L << 24;

  private static final long FEW_ELECTIONS = 16;

  private TermJumps() {}

  /**
   * Returns the term of a candidate that has met no leader since it started. The whole group may be
   * a copy of one that runs elsewhere, or be copied while it was down.
   */
  static long afterColdStart(long term, Scheduler scheduler) {
    return term + FEW_ELECTIONS + 1 + scheduler.random().nextLong(SPREAD);
  }

  /**
   * Skips far past the terms of the missing replicas, so that no log of theirs can win an election.
   * The time puts this override after an earlier one that only they know of.
   */
  static long afterOverride(long highestKnown, Scheduler scheduler) {
    return Math.max(
            highestKnown + OVERRIDE_GAP, TimeUnit.MILLISECONDS.toMicros(scheduler.epochMillis()))
        + scheduler.random().nextLong(SPREAD);
  }

  /** Tells a jump from a few elections. */
  public static boolean jumpMayLieBetween(long earlierTerm, long laterTerm) {
    return laterTerm - earlierTerm > FEW_ELECTIONS;
  }

  public static boolean overrideLiesBetween(long earlierTerm, long laterTerm) {
    return laterTerm - earlierTerm >= OVERRIDE_GAP;
  }
}
