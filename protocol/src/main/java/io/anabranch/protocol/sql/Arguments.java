package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What varies between executions of a {@link Plan}, and between its shards.
 *
 * @param keys whole primary keys, ascending and distinct
 * @param ranges ascending and disjoint; used when there are no keys
 * @param rows encoded rows to insert
 * @param limit the most rows that a select returns from this shard
 */
public record Arguments(
    Tuple parameters,
    Environment environment,
    List<Bytes> keys,
    List<KeyRange> ranges,
    List<Bytes> rows,
    long limit,
    @Nullable Begun begun) {
  public static final long NO_LIMIT = -1;

  /**
   * Says that a statement which locks rows began before it came to this shard.
   *
   * @param logIndex an index of this shard's log from before then
   * @param foundKeys whether a query found its keys here; if not, it has passed the lower shards
   */
  public record Begun(long logIndex, boolean foundKeys) {}

  public Arguments begun(Begun earlier) {
    return new Arguments(parameters, environment, keys, ranges, rows, limit, earlier);
  }

  public Arguments withKeys(List<Bytes> newKeys) {
    return new Arguments(parameters, environment, newKeys, List.of(), rows, limit, begun);
  }

  public Arguments withRanges(List<KeyRange> newRanges) {
    return new Arguments(parameters, environment, List.of(), newRanges, rows, limit, begun);
  }

  public Arguments withRows(List<Bytes> newRows) {
    return new Arguments(parameters, environment, List.of(), List.of(), newRows, limit, begun);
  }

  public Arguments withLimit(long newLimit) {
    return new Arguments(parameters, environment, keys, ranges, rows, newLimit, begun);
  }

  /** Returns whether it names no key, range or row. */
  public boolean isEmpty() {
    return keys.isEmpty() && ranges.isEmpty() && rows.isEmpty();
  }

  /** Returns whether a result of this many rows is all that was asked for. */
  public boolean satisfiedBy(long rowCount) {
    return limit != NO_LIMIT && rowCount >= limit;
  }
}
