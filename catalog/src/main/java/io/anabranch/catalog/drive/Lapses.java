package io.anabranch.catalog.drive;

import com.google.common.collect.Comparators;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Judges whether a moment stands for a later time. The catalog's own moments say so if it saw
 * production stay idle. Otherwise only the shards' clocks tell when the next write came, less what
 * they were ahead by at the moments before and after it.
 *
 * @param kept gives the last moment at or before a time, or the oldest that matters
 */
record Lapses(Function<Instant, Moment> kept, Instant now) {
  /** A failover leaves a few seconds without a moment. */
  private static final Duration LONGEST_MISSED = Duration.ofSeconds(10);

  /** Takes, by shard, what each log has after the moment. */
  boolean missesWrites(Moment moment, List<MomentRequests.Traced> logs, Instant time) {
    Instant lately = time.minus(LONGEST_MISSED);
    if (!moment.time().isBefore(lately) || logs.stream().allMatch(log -> log.next() == null)) {
      return false;
    }
    Optional<Moment> next = firstAfter(time);
    // A write that claims to be later than a moment which holds it was stamped by a fast clock.
    Instant latest = next.map(Moment::time).orElse(now).plus(LONGEST_MISSED);
    for (int shard = 0; shard < logs.size(); shard++) {
      Instant written = logs.get(shard).next();
      boolean idle =
          next.isPresent() && next.get().positions().get(shard).equals(moment.starts().get(shard));
      Duration lead = Comparators.max(moment.leadOf(shard), next.orElse(moment).leadOf(shard));
      if (written != null
          && !idle
          && (written.minus(lead).isBefore(lately) || written.isAfter(latest))) {
        return true;
      }
    }
    return false;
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
