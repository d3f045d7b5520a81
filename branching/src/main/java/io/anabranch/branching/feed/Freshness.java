package io.anabranch.branching.feed;

import io.anabranch.base.Scheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogTail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the leader knows of how far production is ahead. Any thread may use it. */
public final class Freshness {
  /** A read that has been out for longer than this says nothing about production any more. */
  private static final long SILENCE_MILLIS = 2 * Feeder.IDLE_WAIT.toMillis();

  private static final int MOST_SIGHTINGS = 1024;
  private static final long SIGHTING_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private final Scheduler scheduler;

  /** When this node first saw production at each of some positions, by its own steady clock. */
  private final NavigableMap<Long, Long> sightings = new TreeMap<>();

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
    noteSighting();
    if (!entries.isEmpty() && entries.getFirst().position() == applied + 1) {
      behindSinceMillis = entries.getFirst().tail().epochMillis();
    }
  }

  private void noteSighting() {
    long now = scheduler.nanos();
    if (sightings.isEmpty() || now - sightings.lastEntry().getValue() >= SIGHTING_GAP_NANOS) {
      sightings.putIfAbsent(productionPosition, now);
    }
    if (sightings.size() > MOST_SIGHTINGS) {
      List<Long> positions = List.copyOf(sightings.keySet());
      for (int i = 1; i < positions.size(); i += 2) {
        sightings.remove(positions.get(i));
      }
    }
  }

  /** The log's times stay ahead after production's clock has been, and this is true regardless. */
  private long leastLagMillis(LogTail applied) {
    Map.Entry<Long, Long> ahead = sightings.higherEntry(applied.position());
    return ahead == null ? 0 : Duration.ofNanos(scheduler.nanos() - ahead.getValue()).toMillis();
  }

  public synchronized long productionPosition(LogTail applied) {
    return Math.max(productionPosition, applied.position());
  }

  /** Returns how long ago something applied this far last had all that production had. */
  public synchronized long lagMillis(LogTail applied, boolean fed) {
    long now = scheduler.epochMillis();
    if (applied.position() < productionPosition) {
      return Math.max(
          leastLagMillis(applied),
          now - Math.max(applied.epochMillis(), fed ? behindSinceMillis : 0));
    }
    return listening && now - heardAtMillis < SILENCE_MILLIS ? 0 : Math.max(0, now - heardAtMillis);
  }
}
