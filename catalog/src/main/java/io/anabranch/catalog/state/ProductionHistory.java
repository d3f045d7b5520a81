package io.anabranch.catalog.state;

import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import java.util.List;
import java.util.stream.Stream;

/**
 * Production's schema, back to the oldest version that a branch is based on.
 *
 * @param changes each raises the version by one, from the oldest to the current
 */
public record ProductionHistory(Schema oldest, List<SchemaChange> changes, Schema current) {
  static final ProductionHistory EMPTY =
      new ProductionHistory(Schema.EMPTY, List.of(), Schema.EMPTY);

  public Schema at(long version) {
    Schema schema = oldest;
    for (SchemaChange change : changes.subList(0, indexOf(version))) {
      schema = change.applyTo(schema);
    }
    return schema;
  }

  /** Returns the net change from a version to the current one. */
  public SchemaChange since(long version) {
    return Reversal.cancelPairs(changesSince(version)).stream()
        .reduce(SchemaChange.NONE, SchemaChange::then);
  }

  ProductionHistory then(SchemaChange change) {
    return new ProductionHistory(
        oldest,
        Stream.concat(changes.stream(), Stream.of(change)).toList(),
        change.applyTo(current));
  }

  ProductionHistory from(long version) {
    return new ProductionHistory(at(version), List.copyOf(changesSince(version)), current);
  }

  List<SchemaChange> changesSince(long version) {
    return changes.subList(indexOf(version), changes.size());
  }

  private int indexOf(long version) {
    return Math.toIntExact(version - oldest.version());
  }
}
