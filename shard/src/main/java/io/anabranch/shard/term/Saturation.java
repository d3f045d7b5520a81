package io.anabranch.shard.term;

import java.time.Duration;

/**
 * Decides, from a look at a leader's backlog in each {@link ShardTerm#TICK}, how much of one it
 * accepts.
 *
 * <p>A shard is saturated when a long backlog has stood for seconds, although work gets done, and
 * is not shrinking. A stall gets nothing done, and the backlog of a burst or a failover shrinks.
 */
final class Saturation {
  static final int NO_LIMIT = Integer.MAX_VALUE;

  /** Below this, waiting is not for want of capacity, however long it takes. */
  static final int LEAST_BACKLOG = 128;

  /** A saturated shard accepts so much work. It takes twice as much to count as saturated. */
  private static final Duration ACCEPTED_WAIT = Duration.ofMillis(100);

  /**
   * What any write waits for a slow disk is no queue: a sync that frees the follower's window, the
   * one that is then under way, and its own.
   */
  private static final int DELAYS_OF_A_WRITE = 3;

  private static final int MOST_STEPS_COUNTED = 4;
  private static final int STANDING_LOOKS = 20;
  private static final int LOOKS_TO_RECOVER = 8;
  private static final double WEIGHT_OF_A_LOOK = 0.1;

  /** A backlog shrinks if it loses one in so many of the things that get done. */
  private static final int SHRINKING = 10;

  /**
   * What has happened since the last look.
   *
   * @param delay what the machine adds to any write
   * @param excused whether an election or a swap may be the cause of a backlog
   * @param usual whether the {@link UsualLoad} explains it
   */
  record Look(
      Duration since,
      int backlog,
      int done,
      boolean refused,
      Duration delay,
      boolean excused,
      boolean usual) {
    Look unexcused() {
      return new Look(since, backlog, done, refused, delay, false, usual);
    }
  }

  private double recentlyBegun;
  private double recentlyDone;
  private double recentNanos;
  private boolean saturated;
  private boolean inherited;
  private int standing;
  private int backlogHalfway;
  private long doneSinceHalfway;
  private int calmLooks;

  /**
   * Returns that of a shard whose last leader was saturated. That may have been its machine's
   * fault, so the backlog gets half the usual time to go, and no excuse.
   */
  static Saturation inherited() {
    var saturation = new Saturation();
    saturation.inherited = true;
    saturation.standing = STANDING_LOOKS / 2;
    return saturation;
  }

  /** Hears how many transactions and lone statements were let in since the last look. */
  void began(int count) {
    recentlyBegun += WEIGHT_OF_A_LOOK * (count - recentlyBegun);
  }

  /** Returns the backlog beyond which new work is refused until the next look. */
  int limitAfter(Look look) {
    recentlyDone += WEIGHT_OF_A_LOOK * (look.done() - recentlyDone);
    recentNanos += WEIGHT_OF_A_LOOK * (look.since().toNanos() - recentNanos);
    long wait = Math.max(ACCEPTED_WAIT.toNanos(), DELAYS_OF_A_WRITE * look.delay().toNanos());
    int accepted = (int) Math.max(LEAST_BACKLOG, recentlyDone * wait / recentNanos);
    boolean pressed = look.refused() || look.backlog() > 2L * accepted;
    calmLooks = pressed ? 0 : calmLooks + 1;
    if (calmLooks >= LOOKS_TO_RECOVER || (!saturated && !inherited && look.excused())) {
      saturated = false;
      standing = 0;
    } else if (!saturated && pressed && look.done() > 0) {
      saturated = stands(look) && !look.usual();
    }
    return saturated ? Math.max(LEAST_BACKLOG, (int) (accepted / stepsOfEach())) : NO_LIMIT;
  }

  /** A transaction is in the backlog once at a time, but those behind it wait for all its steps. */
  private double stepsOfEach() {
    return recentlyBegun == 0 ? 1 : Math.clamp(recentlyDone / recentlyBegun, 1, MOST_STEPS_COUNTED);
  }

  /** Returns whether refusals have begun, or would within about a second. */
  boolean isNear() {
    return standing >= STANDING_LOOKS / 4;
  }

  /** Returns whether there is nothing to look at until the backlog grows again. */
  boolean isCalm() {
    return calmLooks >= LOOKS_TO_RECOVER;
  }

  private boolean stands(Look look) {
    doneSinceHalfway += look.done();
    if (++standing % (STANDING_LOOKS / 2) != 0) {
      return false;
    }
    boolean shrinks = backlogHalfway - look.backlog() > doneSinceHalfway / SHRINKING;
    backlogHalfway = look.backlog();
    doneSinceHalfway = 0;
    return standing >= STANDING_LOOKS && !shrinks;
  }
}
