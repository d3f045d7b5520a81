package io.anabranch.backup.archive;

import java.time.Instant;

/**
 * Names an {@link Index}.
 *
 * @param number rises by one with each, so that a missing file shows
 * @param run names a stretch of the backup in which no shard's log has a gap
 */
public record IndexFile(
    long generation, long number, long run, long earliestMillis, long latestMillis) {
  public static IndexFile of(long generation, long number, long run, Index index) {
    var times =
        index.points().stream().mapToLong(point -> point.time().toEpochMilli()).summaryStatistics();
    return new IndexFile(generation, number, run, times.getMin(), times.getMax());
  }

  public Instant earliest() {
    return Instant.ofEpochMilli(earliestMillis);
  }

  public Instant latest() {
    return Instant.ofEpochMilli(latestMillis);
  }

  public String name() {
    return Names.MOMENTS
        + Names.numbers(generation)
        + "/"
        + Names.numbers(number, run, earliestMillis, latestMillis);
  }
}
