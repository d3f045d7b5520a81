package io.anabranch.protocol;

import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog sends to production's leaders to fix one moment in all their change logs: {@link
 * Look}, {@link Close} and {@link Seal}, each once all shards have answered the one before. No
 * write waits for any of them, and each may be repeated.
 */
public final class MomentRequests {
  private MomentRequests() {}

  /** Asks where a shard stands. */
  public record Look() implements Request<Looked> {}

  /**
   * Where a shard stands.
   *
   * @param stamp no change in its log has a higher one
   * @param amidSwap whether it has swapped, and not yet logged the rows that commit with the swap
   * @param checksum of its log, which ends at the position
   * @param logMillis unused. Shards of 0.5.0 send it.
   */
  public record Looked(
      long stamp,
      long schemaVersion,
      boolean amidSwap,
      long position,
      long checksum,
      @Nullable Long logMillis) {}

  /** Gives a higher stamp to every commit that has not yet prepared. */
  public record Close(long stamp) implements Request<Done> {}

  /**
   * Asks whether the change log holds all that will ever have a closed stamp or a lower one.
   *
   * @param looked each shard's answer when the moment was begun
   */
  public record Seal(long stamp, List<Looked> looked) implements Request<Sealed> {}

  /**
   * The answer, and the end of the log.
   *
   * @param sameLog whether the log is known to go on from the one that was looked at
   * @param counters by id, the lowest number that each may not have given out; only from the shard
   *     that gives them
   */
  public record Sealed(
      boolean sameLog,
      boolean complete,
      long position,
      long checksum,
      long schemaVersion,
      Map<Long, Long> counters) {}

  /** Has one shard keep a moment, for as long as a change log may be kept, if it has room. */
  public record Keep(Moment moment) implements Request<Done> {
    public static final int SHARD = 0;
  }

  /** Asks that shard for the last moment at or before a time. */
  public record Find(Instant time) implements Request<Found> {}

  /** The moment, if one is kept. */
  public record Found(@Nullable Moment moment) {}

  /** Asks what a shard's change log has after a moment. */
  public record Trace(Moment moment) implements Request<Traced> {}

  /**
   * The answer.
   *
   * @param whole whether the log has all that has happened since
   * @param next when the first of that was logged, by the shard's clock, if there is any
   */
  public record Traced(boolean whole, @Nullable Instant next) {}

  /** Has a restored shard go on from a moment's counters. */
  public record RaiseCounters(Map<Long, Long> counters) implements Request<Done> {}
}
