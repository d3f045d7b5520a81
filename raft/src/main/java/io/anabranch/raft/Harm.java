package io.anabranch.raft;

import java.time.Duration;
import java.util.function.LongPredicate;

/**
 * Says for how much each tick counts against a slow leader. One that hardly runs has few ticks, and
 * one whose writes or reads queue up has no seconds in which to see whether that passes.
 */
final class Harm {
  private static final long LONG_WAIT_NANOS = Duration.ofMillis(90).toNanos();
  private static final int WEIGHT_OF_A_QUEUE = 4;

  /** So many requests that a tick does not clear are no single slow one. */
  private static final int SMALLEST_PILE = 32;

  /** One pause, however long, is not yet a slow leader. */
  private static final int MOST_TICKS = Ticks.SLOW_STEADY / 2;

  private long tickNanos;
  private long timedIndex;
  private long timedNanos;
  private long entered;
  private boolean queued;
  private boolean pilesUp;
  private int ticks = 1;

  Harm(long nowNanos) {
    tickNanos = nowNanos;
    timedNanos = nowNanos;
  }

  void tick(
      long nowNanos,
      long lastIndex,
      LongPredicate applied,
      StateMachine.Backlog backlog,
      boolean readsSlowly) {
    if (applied.test(timedIndex)) {
      // A queue lasts until an entry has got through within a tick.
      queued &= timedNanos != tickNanos;
      timedIndex = lastIndex;
      timedNanos = nowNanos;
    } else if (nowNanos - timedNanos > LONG_WAIT_NANOS) {
      queued = true;
    }
    long gap = nowNanos - tickNanos;
    long passed = Math.max(1, gap / Ticks.LENGTH.toNanos());
    long weighted = queued || gap > LONG_WAIT_NANOS ? WEIGHT_OF_A_QUEUE * passed : passed;
    pilesUp = readsSlowly || backlog.waiting() - (backlog.entered() - entered) >= SMALLEST_PILE;
    entered = backlog.entered();
    ticks = pilesUp ? MOST_TICKS : (int) Math.min(MOST_TICKS, weighted);
    tickNanos = nowNanos;
  }

  /** Returns whether requests come faster than they are served, or wait long for the disk. */
  boolean pilesUp() {
    return pilesUp;
  }

  int ticks() {
    return ticks;
  }
}
