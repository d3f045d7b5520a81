package io.anabranch.base.budget;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides an allowance of processors among the priorities, and spaces out the work of each to fit
 * its share. Spending takes no lock, since a thread of low priority could hold it for long.
 */
final class Shares {
  /**
   * A priority keeps this many times what it used from those below it. With only what it used, it
   * could never win back the processors that they had taken.
   */
  private static final double HEADROOM = 2;

  /**
   * Awaited work that runs flat out keeps at least this many processors. A copy's threads outrank a
   * builder's, so on a small machine the copy would shrink the build's use, and so grow its own.
   */
  private static final double LEAST_AWAITED_CLAIM = 2;

  /** It keeps them over this many steps without work, as between two stages of a build. */
  private static final int STEPS_CLAIM_LASTS = 10;

  /** Work is paid for after it is done, so this much of the past counts in its favour. */
  private static final long CREDIT_NANOS = Duration.ofMillis(4).toNanos();

  /**
   * Lower priorities put off even their floors for this many steps of work above them, in which
   * most copies and builds end. Their floors took a fifth of what a build had on two processors.
   */
  private static final int STEPS_OF_DEFERRAL = 1200;

  /** Meanwhile, and at any pace, they get this, so that a copy is not taken for dead. */
  private static final double WHILE_DEFERRED = 0.02;

  /**
   * On a machine without writes, fills that are put off get only this for each shard. Behind a
   * tunnel a byte costs several times its price, and the full trickle took a seventh of an awaited
   * build's processors (journal/stragglers.md).
   */
  private static final double FILL_WHILE_DEFERRED = 0.0015;

  /** With less, a lender would keep a receiver's pieces until they are asked for again. */
  private static final double LEAST_FILL = 0.004;

  /** A wait cannot be taken back when the pace recovers, so a low pace adds at most this to it. */
  private static final long LONGEST_BRAKING_NANOS = Duration.ofSeconds(1).toNanos();

  private static final double UNBOUNDED = 1024;

  private static final class Share {
    final AtomicLong paidAt = new AtomicLong();
    final AtomicLong spentNanos = new AtomicLong();
    volatile double granted;
    volatile boolean deferred;
    double used;
    int stepsOfClaimLeft;
    int stepsBelowWork;

    void endStep(long stepNanos) {
      used = (double) spentNanos.getAndSet(0) / stepNanos;
      stepsOfClaimLeft =
          used > floor(Priority.BEHIND) / 2 ? STEPS_CLAIM_LASTS : Math.max(0, stepsOfClaimLeft - 1);
    }

    /**
     * A gap gives back only its own length, or work above that comes in bursts would never end it.
     */
    void noteWorkAbove(boolean any) {
      stepsBelowWork = Math.clamp(stepsBelowWork + (any ? 1 : -1), 0, STEPS_OF_DEFERRAL);
      deferred = any && stepsBelowWork < STEPS_OF_DEFERRAL;
    }
  }

  private final Map<Priority, Share> shares = new EnumMap<>(Priority.class);

  private volatile double fillTrickle = WHILE_DEFERRED;
  private boolean reserved;

  Shares(double allowance, long now) {
    for (Priority priority : Priority.values()) {
      var share = new Share();
      share.paidAt.set(now - CREDIT_NANOS);
      shares.put(priority, share);
    }
    divide(allowance, 1, true);
  }

  /** Hears how many shards have a replica on this node. */
  void shareAmong(int shards) {
    fillTrickle = Math.clamp(shards * FILL_WHILE_DEFERRED, LEAST_FILL, WHILE_DEFERRED);
  }

  /** Returns the nanoseconds until the work, and all before it at its priority, is paid for. */
  long spend(Priority priority, long workNanos, long now) {
    Share share = of(priority);
    share.spentNanos.addAndGet(workNanos);
    double granted = share.granted;
    long price = (long) (workNanos / granted);
    long leastPrice = (long) (workNanos / Math.max(granted, share.deferred ? 0 : floor(priority)));
    long earliest = now - CREDIT_NANOS;
    long due =
        share.paidAt.updateAndGet(paidAt -> {
          long from = paidAt - earliest < 0 ? earliest : paidAt;
          return from + Math.max(leastPrice, Math.min(price, now + LONGEST_BRAKING_NANOS - from));
        });
    return due - now;
  }

  /** Counts work that keeps to its share by itself. */
  void count(Priority priority, long workNanos) {
    of(priority).spentNanos.addAndGet(workNanos);
  }

  /** Returns whether a priority had work in the last step. */
  boolean isUsed(Priority priority) {
    return of(priority).used > 0;
  }

  double granted(Priority priority) {
    return of(priority).granted;
  }

  boolean isDeferred(Priority priority) {
    return of(priority).deferred;
  }

  /** Returns what a priority gets in any case, since the harm may be someone else's doing. */
  static double floor(Priority priority) {
    return switch (priority) {
      case AWAITED -> 0.25;
      case BEHIND, HOUSEKEEPING -> 0.1;
    };
  }

  /** Ends a step, and returns the processors that were used in it. */
  double measure(long stepNanos) {
    double used = 0;
    for (Share share : shares.values()) {
      share.endStep(stepNanos);
      used += share.used;
    }
    return used;
  }

  /** Makes the next division leave only their least to the priorities below awaited work. */
  void reserveForAwaited() {
    reserved = true;
  }

  /**
   * The pace lowers the floors. With {@code flatOut}, work that somebody will wait for is bounded
   * only by work above it.
   */
  void divide(double allowance, double pace, boolean flatOut) {
    double claimed = 0;
    boolean workAbove = false;
    for (Priority priority : Priority.values()) {
      Share share = of(priority);
      share.noteWorkAbove(workAbove);
      workAbove |= reserved || share.stepsOfClaimLeft > 0;
      double trickle = flatOut && priority == Priority.BEHIND ? fillTrickle : WHILE_DEFERRED;
      double least = Math.max(trickle, share.deferred ? 0 : pace * floor(priority));
      share.granted =
          flatOut && claimed == 0 && priority != Priority.HOUSEKEEPING
              ? UNBOUNDED
              : Math.max(least, allowance - claimed);
      claimed += reserved ? UNBOUNDED : HEADROOM * share.used;
      if (flatOut && of(Priority.AWAITED).stepsOfClaimLeft > 0) {
        claimed = Math.max(claimed, LEAST_AWAITED_CLAIM);
      }
    }
    reserved = false;
  }

  private Share of(Priority priority) {
    return Objects.requireNonNull(shares.get(priority));
  }
}
