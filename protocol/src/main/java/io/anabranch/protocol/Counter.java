package io.anabranch.protocol;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a sequence or a serial or identity column makes its values of the positions that a shard
 * leases. A column's positions count its values. A sequence's are the values, so that none repeats
 * whatever is altered.
 *
 * <p>A branch keeps receiving production's rows, so its own values start near the far end of the
 * type, where production's will not meet them.
 *
 * @param origin the value at position 0
 * @param unit how much the value grows with each position
 * @param stride how many positions one value takes
 * @param floor the least position
 * @param grain how many positions the shard counts as one, as an earlier identity had it do
 */
public record Counter(
    long id,
    String name,
    boolean isSequence,
    Sequence.Range range,
    long origin,
    long unit,
    long stride,
    long floor,
    long grain) {
  public static Counter of(DatabaseId database, Column column) {
    Column.Identity identity = Objects.requireNonNull(column.identity());
    var range =
        new Sequence.Range(
            column.type(),
            identity.start(),
            identity.increment(),
            -column.largestCount() - 1,
            column.largestCount());
    long skipped = skipped(database, range, range.maximum());
    long id = column.id().value();
    Column.Scale scale = identity.inherited();
    if (scale == null) {
      return new Counter(
          id, column.name(), false, range, identity.start(), identity.increment(), 1, skipped, 1);
    }
    long first = new Column.Scale(identity.start(), identity.increment()).valueAt(skipped);
    return new Counter(
        id,
        column.name(),
        false,
        range,
        scale.origin(),
        1,
        identity.increment(),
        first - scale.origin(),
        scale.unit());
  }

  public static Counter of(DatabaseId database, Sequence sequence, Schema schema) {
    Sequence.Range range = sequence.range();
    long end =
        database.equals(DatabaseId.PRODUCTION)
            ? range.maximum()
            : schema.tables().stream()
                .flatMap(table -> table.columns().stream())
                .filter(column ->
                    column.type().isInteger()
                        && (column.id().equals(sequence.owner())
                            || SequenceCalls.usedBy(column).anyMatch(sequence.name()::equals)))
                .mapToLong(Column::largestCount)
                .reduce(range.maximum(), Math::min);
    long skipped = skipped(database, range, end);
    long first =
        skipped == 0
            ? range.minimum()
            : LongMath.saturatedAdd(
                range.start(), LongMath.saturatedMultiply(skipped, range.increment()));
    return new Counter(
        sequence.id(),
        sequence.name(),
        true,
        range,
        0,
        1,
        range.increment(),
        Math.max(first, sequence.floor()),
        1);
  }

  /** Returns the counter from which a counted column draws, be that its own or a sequence. */
  public static Counter ofCounted(DatabaseId database, Column column, Schema schema) {
    return column.identity() != null
        ? of(database, column)
        : of(
            database,
            schema
                .find(Sequence.class, SequenceCalls.usedBy(column).findFirst().orElseThrow())
                .orElseThrow(),
            schema);
  }

  /** Returns the counter with an id, as a schema defines it. */
  public static Optional<Counter> find(DatabaseId database, long id, Schema schema) {
    var column = new ColumnId(id);
    return schema
        .findDefinition(id)
        .map(sequence -> of(database, (Sequence) sequence, schema))
        .or(() ->
            schema
                .tableOf(column)
                .map(table -> table.column(column))
                .filter(found -> found.identity() != null)
                .map(found -> of(database, found)));
  }

  /** Returns how many values a database leaves to production, if it can use none above the end. */
  private static long skipped(DatabaseId database, Sequence.Range range, long end) {
    if (database.equals(DatabaseId.PRODUCTION)) {
      return 0;
    }
    // The bigint start is below 2^53, so that JavaScript clients read the values exactly.
    long lastSixteenth = end - (end - range.start()) / 16 - 1;
    long usual =
        end == Short.MAX_VALUE
            ? 30_000L
            : end == Integer.MAX_VALUE
                ? 2_000_000_000L
                : end == Long.MAX_VALUE ? 8_000_000_000_000_000L : lastSixteenth;
    long branchStart = range.start() < usual - usual / 16 ? usual : lastSixteenth;
    return Math.max(0, (branchStart - range.start()) / range.increment() + 1);
  }

  /**
   * A shard counts from 0. So the values of a later identity that lie below the origin have a
   * counter of their own, whose positions are the values. It is of use only below the origin.
   */
  public @Nullable Counter early() {
    return isSequence || floor >= 0 ? null : earlyFrom(origin + floor);
  }

  /** Returns the early part that this or any other definition of the column may have. */
  public @Nullable Counter anyEarly() {
    return isSequence || origin <= 1 ? early() : earlyFrom(0);
  }

  private Counter earlyFrom(long first) {
    return new Counter(Column.Identity.idOfEarly(id), name, false, range, 0, 1, stride, first, 1);
  }

  /**
   * Returns the id of the counter that notes its last setval, below which gateways give nothing.
   */
  public long idOfNote() {
    return id + (1L << 41);
  }

  /** Returns the value below which it gives none. */
  public long leastValue() {
    return LongMath.saturatedAdd(origin, LongMath.saturatedMultiply(floor, unit));
  }

  /** Returns whether the other is this counter or its early part, under any definition. */
  public boolean includes(Counter other) {
    return other.id == id || other.id == Column.Identity.idOfEarly(id);
  }

  /** Returns the least count of the shard's that leaves no position below this one. */
  public long countPast(long position) {
    return Math.ceilDiv(position, grain);
  }

  /** Returns the count of the shard's at which its first value lies. */
  public long leastCount() {
    return Math.floorDiv(floor, grain);
  }

  public long positionOf(long count) {
    return LongMath.saturatedMultiply(count, grain);
  }

  /** Returns the next position that has a value: a column's is its start plus whole steps. */
  public long aligned(long position) {
    return isSequence
        ? position
        : LongMath.saturatedAdd(position, Math.floorMod(floor - position, stride));
  }

  public long stepAbove(long position) {
    return LongMath.saturatedAdd(position, stride);
  }

  public long valueAt(long position) {
    if (position > Math.floorDiv(range.maximum() - origin, unit)) {
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          isSequence
              ? "nextval: reached maximum value of sequence \"%s\" (%d)"
                  .formatted(name, range.maximum())
              : "the counter of column \"%s\" has reached the end of type %s"
                  .formatted(name, range.type()));
    }
    if (position > Long.MAX_VALUE - stride) {
      // No position follows it, so the value would be given again.
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED, "the counter has reached its maximum value");
    }
    return origin + position * unit;
  }

  /** Returns the first position that is left after setval. */
  public long positionAfter(long value, boolean taken) {
    if (value < range.minimum() || value > range.maximum()) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          isSequence
              ? "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
                  .formatted(value, name, range.minimum(), range.maximum())
              : range.type() + " out of range");
    }
    long distance = LongMath.saturatedSubtract(value, origin);
    return taken ? stepAbove(Math.floorDiv(distance, unit)) : Math.ceilDiv(distance, unit);
  }

  /** Returns the most values that one gateway may hold, and lose when it stops. */
  public long largestBlock() {
    return Math.max(1, ((range.maximum() - range.start()) / range.increment()) / 1000);
  }
}
