package io.anabranch.sql.edit;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.TablePlacement;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * All that an edit takes from outside, so that the same statements and context give the same
 * change.
 *
 * @param ids gives a positive number never given before, for each new table, column, index and
 *     check
 * @param now what now() means where existing rows are filled
 * @param seed decides the random values with which existing rows are filled
 * @param timeZone the session's, in which times are read and converted
 * @param isoIntervals whether the session's IntervalStyle is iso_8601
 * @param placement the session's, for new tables that name none
 * @param oneShard whether the cluster has only one shard, which can then check every constraint
 */
public record EditContext(
    LongSupplier ids,
    Instant now,
    long seed,
    String timeZone,
    boolean isoIntervals,
    TablePlacement placement,
    boolean oneShard) {
  /** Makes the context of a session that shards its tables over several shards. */
  public EditContext(LongSupplier ids, Instant now, long seed, String timeZone) {
    this(ids, now, seed, timeZone, false, TablePlacement.SHARDED, false);
  }

  /** Makes the context of a session in the default time zone. */
  public EditContext(LongSupplier ids, Instant now, long seed) {
    this(ids, now, seed, Environment.DEFAULT.timeZone());
  }

  public EditContext onShards(int count) {
    return new EditContext(ids, now, seed, timeZone, isoIntervals, placement, count == 1);
  }

  EditContext inSession(String zone, boolean iso, TablePlacement usual) {
    return new EditContext(ids, now, seed, zone, iso, usual, oneShard);
  }

  Environment environment() {
    return Environment.at(now.toEpochMilli(), timeZone);
  }
}
