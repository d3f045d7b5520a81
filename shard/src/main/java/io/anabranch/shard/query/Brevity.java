package io.anabranch.shard.query;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers whether a plan's runs have been brief enough for the loop, so that one which seldom is
 * wastes few tries there. It decides only where a read runs, so threads may race on it.
 */
public final class Brevity {
  private static final int MOST_CREDIT = 16;
  private static final int COST_OF_A_FAILURE = 4;
  private static final int RUNS_BETWEEN_TRIES = 32;

  private int credit = MOST_CREDIT;
  private int skipped;

  /** Returns what the attempt gives, which is null if it fails, or null without making it. */
  public <T> @Nullable T attempt(Supplier<@Nullable T> attempt) {
    if (credit <= 0 && ++skipped < RUNS_BETWEEN_TRIES) {
      return null;
    }
    skipped = 0;
    T result = attempt.get();
    credit = Math.clamp(credit + (result == null ? -COST_OF_A_FAILURE : 1L), 0, MOST_CREDIT);
    return result;
  }
}
