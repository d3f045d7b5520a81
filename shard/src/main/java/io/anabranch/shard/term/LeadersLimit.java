package io.anabranch.shard.term;

import java.time.Duration;

/**
 * The backlog beyond which a follower's leader refuses work. An overload follows the lead, so a
 * successor goes on refusing until it has caught up. Any thread.
 */
public final class LeadersLimit {
  /** Outlasts an election. */
  private static final long LIFE_NANOS = Duration.ofSeconds(2).toNanos();

  private int limit = Saturation.NO_LIMIT;
  private long heardNanos;

  public synchronized void heard(int backlog, long nowNanos) {
    limit = backlog;
    heardNanos = nowNanos;
  }

  synchronized int at(long nowNanos) {
    return nowNanos - heardNanos < LIFE_NANOS ? limit : Saturation.NO_LIMIT;
  }
}
