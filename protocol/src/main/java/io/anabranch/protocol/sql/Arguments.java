package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.KeyRange;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What varies between executions of a {@link Plan}, and between its shards.
 *
 * @param keys whole primary keys, ascending and distinct
 * @param ranges ascending and disjoint; used when there are no keys
 * @param rows encoded rows to insert
 * @param limit the most rows that a select returns from this shard
 * @param begun null unless a statement that locks rows has been elsewhere first
 * @param pageBytes about how much a page of a query should hold, or the most that a statement which
 *     locks may answer with
 * @param rivals other ways to the rows in the ranges
 * @param parametersByKey what an update assigns each of its keys from; only from version 7 on
 */
public record Arguments(
    Tuple parameters,
    Environment environment,
    List<Bytes> keys,
    List<KeyRange> ranges,
    List<Bytes> rows,
    long limit,
    @Nullable Begun begun,
    int pageBytes,
    @Nullable Rivals rivals,
    @Nullable SequencedMap<Bytes, Tuple> parametersByKey) {
  public static final long NO_LIMIT = -1;

  /** The size of a page while the gateway has memory to spare. */
  public static final int PAGE_BYTES = 512 << 10;

  public Arguments(
      Tuple parameters,
      Environment environment,
      List<Bytes> keys,
      List<KeyRange> ranges,
      List<Bytes> rows,
      long limit,
      @Nullable Begun begun,
      int pageBytes) {
    this(parameters, environment, keys, ranges, rows, limit, begun, pageBytes, null, null);
  }

  public Arguments begun(Begun earlier) {
    return new Arguments(
        parameters,
        environment,
        keys,
        ranges,
        rows,
        limit,
        earlier,
        pageBytes,
        rivals,
        parametersByKey);
  }

  Arguments withParameters(Tuple others) {
    return new Arguments(
        others, environment, keys, ranges, rows, limit, begun, pageBytes, rivals, parametersByKey);
  }

  public Arguments withKeys(List<Bytes> newKeys) {
    return new Arguments(
        parameters,
        environment,
        newKeys,
        List.of(),
        rows,
        limit,
        begun,
        pageBytes,
        null,
        parametersByKey);
  }

  public Arguments withParametersByKey(SequencedMap<Bytes, Tuple> byKey) {
    return new Arguments(
        parameters, environment, keys, ranges, rows, limit, begun, pageBytes, rivals, byKey);
  }

  /** Returns the arguments for one of the keys of {@link #parametersByKey}. */
  public Arguments ofKey(Bytes key) {
    return parametersByKey == null
        ? this
        : withParameters(Objects.requireNonNull(parametersByKey.get(key)));
  }

  public Arguments withRanges(List<KeyRange> newRanges) {
    return withRanges(newRanges, null);
  }

  public Arguments withRanges(List<KeyRange> newRanges, @Nullable Rivals others) {
    return new Arguments(
        parameters,
        environment,
        List.of(),
        newRanges,
        rows,
        limit,
        begun,
        pageBytes,
        others,
        parametersByKey);
  }

  /** Makes a scan choose among its rivals as an earlier one did. */
  public Arguments withEstimates(Rivals.@Nullable Estimates earlier) {
    return rivals == null
        ? this
        : new Arguments(
            parameters,
            environment,
            keys,
            ranges,
            rows,
            limit,
            begun,
            pageBytes,
            new Rivals(rivals.ways(), rivals.ordered(), rivals.narrowed(), earlier),
            parametersByKey);
  }

  public Arguments withRows(List<Bytes> newRows) {
    return new Arguments(
        parameters, environment, List.of(), List.of(), newRows, limit, begun, pageBytes);
  }

  public Arguments withLimit(long newLimit) {
    return new Arguments(
        parameters,
        environment,
        keys,
        ranges,
        rows,
        newLimit,
        begun,
        pageBytes,
        rivals,
        parametersByKey);
  }

  public Arguments withPageBytes(int bytes) {
    return new Arguments(
        parameters, environment, keys, ranges, rows, limit, begun, bytes, rivals, parametersByKey);
  }

  /** Returns the size of its parameters and rows. */
  public long bytes() {
    long bytes = parameters.row().length();
    for (Bytes row : rows) {
      bytes += row.length();
    }
    if (parametersByKey != null) {
      bytes += parametersByKey.values().stream().mapToLong(own -> own.row().length()).sum();
    }
    return bytes;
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
