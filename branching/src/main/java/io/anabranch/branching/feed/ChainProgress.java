package io.anabranch.branching.feed;

import io.anabranch.base.Scheduler;
import io.anabranch.branching.log.FeedRequests;
import java.time.Duration;

/**
 * Tells whether a seed is still moving towards this replica. A neighbour passes on only whole
 * files, and one of those may take long to reach it, so what the replicas ahead receive counts too.
 */
final class ChainProgress {
  /** Asks a replica how many bytes of a seed it and those ahead of it have received, together. */
  record AskProgress(String id) implements FeedRequests.Bulk<Long> {}

  private static final Duration STALL = Duration.ofSeconds(5);

  /** Far less than production sends in that time. A neighbour that gets less holds nobody up. */
  private static final long LEAST_BYTES_AHEAD = 8 << 20;

  private final Scheduler scheduler;
  private long own;
  private long ahead;
  private long aheadWhenMoved;
  private long movedAtNanos;

  ChainProgress(Scheduler scheduler) {
    this.scheduler = scheduler;
    movedAtNanos = scheduler.nanos();
  }

  /** Takes the bytes that this replica holds, and returns whether that is more than before. */
  synchronized boolean holds(long bytes) {
    boolean more = bytes > own;
    if (more) {
      own = bytes;
      movedAtNanos = scheduler.nanos();
    }
    return more;
  }

  /** Takes the neighbour's answer to {@link AskProgress}. */
  synchronized void heard(long bytes) {
    ahead = Math.max(ahead, bytes);
    if (ahead - aheadWhenMoved >= LEAST_BYTES_AHEAD) {
      aheadWhenMoved = ahead;
      movedAtNanos = scheduler.nanos();
    }
  }

  synchronized long own() {
    return own;
  }

  synchronized long answer() {
    return own + ahead;
  }

  synchronized boolean stalled() {
    return scheduler.nanos() - movedAtNanos >= STALL.toNanos();
  }
}
