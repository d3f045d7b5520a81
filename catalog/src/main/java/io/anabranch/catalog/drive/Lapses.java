package io.anabranch.catalog.drive;

import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Judges whether a moment stands for a later time. It does for a few seconds, and beyond that only
 * if the logs' positions show that nothing was written until the next moment. When a write between
 * two moments came, only a shard's clock could say.
 *
 * @param kept gives the last moment at or before a time, or the oldest that matters
 */
record Lapses(Function<Instant, Moment> kept, Instant now) {
  /** A failover leaves a few seconds without a moment. */
  private static final Duration LONGEST_MISSED = Duration.ofSeconds(10);

  /** Takes, by shard, what each log has after the moment. */
  boolean missesWrites(Moment moment, List<MomentRequests.Traced> logs, Instant time) {
    return moment.time().isBefore(time.minus(LONGEST_MISSED))
        && logs.stream().anyMatch(log -> log.next() != null)
        && firstAfter(time).filter(next -> next.positions().equals(moment.starts())).isEmpty();
  }

  private Optional<Moment> firstAfter(Instant time) {
    Moment first = kept.apply(now);
    if (!first.time().isAfter(time)) {
      return Optional.empty();
    }
    long none = time.toEpochMilli();
    while (none + 1 < first.time().toEpochMilli()) {
      long middle = (none + first.time().toEpochMilli()) / 2;
      Moment found = kept.apply(Instant.ofEpochMilli(middle));
      if (found.time().isAfter(time)) {
        first = found;
      } else {
        none = middle;
      }
    }
    return Optional.of(first);
  }
}
