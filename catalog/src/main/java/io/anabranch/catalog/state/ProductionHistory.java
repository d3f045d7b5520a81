package io.anabranch.catalog.state;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Production's schema, back to the oldest version that a branch is based on.
 *
 * @param changes each raises the version by one, from the oldest to the current
 * @param keys null if an older version wrote it
 * @param values null until the first change in a cluster that uses version 6
 */
public record ProductionHistory(
    Schema oldest,
    List<SchemaChange> changes,
    Schema current,
    @Nullable KeyAges keys,
    @Nullable ValueAges values) {
  static final ProductionHistory EMPTY = startingAt(Schema.EMPTY, null);

  /** What a backfill must know of the changes that a restore forgets. */
  public record Ages(KeyAges keys, @Nullable ValueAges values) {}

  static ProductionHistory startingAt(Schema schema, @Nullable Ages saved) {
    Ages ages = saved == null ? new Ages(KeyAges.from(schema.version()), null) : saved;
    return new ProductionHistory(schema, List.of(), schema, ages.keys(), ages.values());
  }

  public Ages ages() {
    return new Ages(keyAges(), values);
  }

  /** Returns the version since which no change can have given a table's rows other keys. */
  public long keysKeptSince(TableId table) {
    return keyAges().keptSince(table);
  }

  /** Returns the version since which no change is known to have rewritten a column's values. */
  public long valuesKeptSince(ColumnId column) {
    return valueAges().rewrittenAt().getOrDefault(column, 0L);
  }

  private ValueAges valueAges() {
    return values == null ? ValueAges.NONE : values;
  }

  private KeyAges keyAges() {
    return keys == null ? KeyAges.from(0) : keys;
  }

  public Schema at(long version) {
    Schema schema = oldest;
    for (SchemaChange change : changes.subList(0, indexOf(version))) {
      schema = change.applyTo(schema);
    }
    return schema;
  }

  /** Returns the net change from a version to the current one. */
  public SchemaChange since(long version) {
    try {
      return SchemaChange.net(Reversal.cancelPairs(changesSince(version)));
    } catch (SqlException e) {
      throw e.state() == SqlState.STATEMENT_TOO_COMPLEX
          ? new SqlException(
              e.state(),
              "production's conversions since the branch's base add up to too large an expression;"
                  + " create the branch anew")
          : e;
    }
  }

  /** Returns the tables, as they were named at a version, whose rows have been changed since. */
  public List<String> convertedSince(long version) {
    List<SchemaChange> missed = Reversal.cancelPairs(changesSince(version));
    return at(version).tables().stream()
        .filter(table ->
            missed.stream()
                .anyMatch(change ->
                    change.find(table.id()).orElse(null) instanceof TableChange.Altered altered
                        && !altered.rows().isIdentity()))
        .map(Table::name)
        .toList();
  }

  public long encodedBytesSince(long version) {
    return changesSince(version).stream()
        .mapToLong(change -> Bytes.totalLength(Wire.encodeInPieces(SchemaChange.class, change)))
        .sum();
  }

  ProductionHistory then(SchemaChange change, VersionGate.Level logged) {
    return new ProductionHistory(
        oldest,
        Stream.concat(changes.stream(), Stream.of(change)).toList(),
        change.applyTo(current),
        keyAges().then(change, current.version() + 1),
        logged.used() >= 6 ? valueAges().then(change, current.version() + 1) : null);
  }

  /** Returns a history that reaches back to a version, given at least the changes that it lacks. */
  public ProductionHistory backTo(long version, List<SchemaChange> since) {
    List<SchemaChange> lacking = since.subList(0, Math.max(0, -indexOf(version)));
    Schema schema = oldest;
    for (SchemaChange change : lacking.reversed()) {
      schema = change.takeFrom(schema);
    }
    return new ProductionHistory(
        schema, Stream.concat(lacking.stream(), changes.stream()).toList(), current, keys, values);
  }

  /** Returns the net change between two versions. */
  public SchemaChange between(long from, long to) {
    return new ProductionHistory(oldest, changes.subList(0, indexOf(to)), at(to), keys, values)
        .since(from);
  }

  ProductionHistory from(long version) {
    return new ProductionHistory(
        at(version), List.copyOf(changesSince(version)), current, keys, values);
  }

  List<SchemaChange> changesSince(long version) {
    return changes.subList(indexOf(version), changes.size());
  }

  private int indexOf(long version) {
    return Math.toIntExact(version - oldest.version());
  }
}
