package io.anabranch.branching.feed;

import io.anabranch.base.Scheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogTail;
import java.util.List;

/** What the leader knows of how far production is ahead. Any thread may use it. */
public final class Freshness {
  /** A read that has been out for longer than this says nothing about production any more. */
  private static final long SILENCE_MILLIS = 2 * Feeder.IDLE_WAIT.toMillis();

  private final Scheduler scheduler;
  private long productionPosition;
  private long heardAtMillis;
  private long behindSinceMillis;
  private boolean listening;

  Freshness(Scheduler scheduler) {
    this.scheduler = scheduler;
    heardAtMillis = scheduler.epochMillis();
  }

  synchronized void asking() {
    listening = true;
  }

  synchronized void heard(FeedRequests.LogPage page, List<LogEntry> entries, long applied) {
    listening = false;
    heardAtMillis = scheduler.epochMillis();
    productionPosition = Math.max(productionPosition, page.lastPosition());
    if (!entries.isEmpty() && entries.getFirst().position() == applied + 1) {
      behindSinceMillis = entries.getFirst().tail().epochMillis();
    }
  }

  public synchronized long productionPosition(LogTail applied) {
    return Math.max(productionPosition, applied.position());
  }

  /** Returns how long ago something applied this far last had all that production had. */
  public synchronized long lagMillis(LogTail applied, boolean fed) {
    long now = scheduler.epochMillis();
    if (applied.position() < productionPosition) {
      return Math.max(0, now - Math.max(applied.epochMillis(), fed ? behindSinceMillis : 0));
    }
    return listening && now - heardAtMillis < SILENCE_MILLIS ? 0 : Math.max(0, now - heardAtMillis);
  }
}
