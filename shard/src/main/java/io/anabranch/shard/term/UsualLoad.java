package io.anabranch.shard.term;

import java.time.Duration;

/**
 * How much a leader gets done while it has no backlog. One that has a backlog and does no more than
 * that is not offered too much: its machine has become slow, or it is making up for that. Such a
 * spell ends, or the lead moves (journal/refusals-at-the-peak.md). Any thread.
 */
final class UsualLoad {
  /** Lets the lead move. Later the waiting clients harm other shards more than refusals would. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final double MEMORY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double MARGIN = 1.1;

  private double perNano;
  private long doneWhenCalm;
  private long calmNanos;

  UsualLoad(long nowNanos) {
    calmNanos = nowNanos;
  }

  /** Hears, at a moment without a backlog, how much has been done in all. */
  synchronized void calm(long done, long nowNanos) {
    double since = (double) (nowNanos - calmNanos);
    perNano += (done - doneWhenCalm - perNano * since) / Math.max(MEMORY_NANOS, since);
    doneWhenCalm = done;
    calmNanos = nowNanos;
  }

  /** Returns whether all that has been done since then is only what usually comes. */
  synchronized boolean explains(long done, long nowNanos) {
    long since = nowNanos - calmNanos;
    return since < PATIENCE_NANOS && done - doneWhenCalm < MARGIN * perNano * since;
  }
}
