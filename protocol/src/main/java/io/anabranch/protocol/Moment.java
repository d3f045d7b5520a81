package io.anabranch.protocol;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One instant on all shards of production: the entries of their change logs whose stamp is at most
 * this one. It holds each transaction and each swap on all shards or on none.
 *
 * @param time read from one clock after the last shard was closed, so it holds no commit that began
 *     later. Nothing else depends on that clock.
 * @param starts for each shard, a position through which its log has only such entries
 * @param positions for each shard, a position after which its log has no such entry
 * @param checksums of each log through that position, which a shard that is put back gives again
 * @param counters by id, a number above all that each counter had given out
 * @param millisAhead unused. Moments that 0.5.0 kept may have it.
 */
public record Moment(
    long stamp,
    Instant time,
    long schemaVersion,
    List<Long> starts,
    List<Long> positions,
    List<Long> checksums,
    Map<Long, Long> counters,
    @Nullable List<Long> millisAhead) {
  /** Returns this moment for a later time, until which nothing was written. */
  public Moment at(Instant later) {
    return new Moment(
        stamp, later, schemaVersion, starts, positions, checksums, counters, millisAhead);
  }

  public Moment withoutCounters() {
    return new Moment(
        stamp, time, schemaVersion, starts, positions, checksums, Map.of(), millisAhead);
  }
}
