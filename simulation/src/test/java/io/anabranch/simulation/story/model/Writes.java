package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.TreePSet;

/**
 * Rows that were written, and keys that were deleted, by a transaction or on a branch.
 *
 * @param replacing the tables that have had more than inserts
 */
record Writes(PMap<Key, Optional<Row>> byKey, PSet<Integer> replacing) {
  static final Writes NONE = new Writes(HashTreePMap.empty(), TreePSet.empty());

  Writes plus(Writes later) {
    return new Writes(byKey.plusAll(later.byKey), replacing.plusAll(later.replacing));
  }

  Writes put(Table table, Row row) {
    return new Writes(byKey.plus(table.keyOf(row), Optional.of(row)), replacing);
  }

  Writes delete(Key key) {
    return new Writes(byKey.plus(key, Optional.empty()), replacing.plus(key.table()));
  }

  List<Key> keys(int table) {
    return byKey.keySet().stream().filter(key -> key.table() == table).toList();
  }

  boolean touches(int table) {
    return !keys(table).isEmpty();
  }

  List<Row> rows(int table) {
    return keys(table).stream().flatMap(key -> byKey.get(key).stream()).toList();
  }

  Writes without(int table) {
    return new Writes(byKey.minusAll(keys(table)), replacing.minus(table));
  }

  List<Row> over(Table table, List<Row> below) {
    return Stream.concat(
            below.stream().filter(row -> !byKey.containsKey(table.keyOf(row))),
            rows(table.id()).stream())
        .sorted(table.order())
        .toList();
  }

  /** Replaces a table's rows by their new versions. Deletes are of the old key, and go with it. */
  Writes translated(Table table, List<Row> rows, boolean keepDeletes) {
    Writes result = keepDeletes ? this : without(table.id());
    for (Row row : rows) {
      result = result.put(table, row);
    }
    return result;
  }
}
