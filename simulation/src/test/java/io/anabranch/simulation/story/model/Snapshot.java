package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * Production at one moment. Each table's rows are in the order of its key.
 *
 * @param merges those that made its schema, in order, without the reverted ones
 */
record Snapshot(Schema schema, PMap<Integer, List<Row>> tables, PVector<Merge> merges) {
  static final Snapshot EMPTY = new Snapshot(Schema.EMPTY, TreePMap.empty(), TreePVector.empty());

  List<Row> rows(int table) {
    return tables.getOrDefault(table, List.of());
  }

  Snapshot withoutRows() {
    return new Snapshot(schema, EMPTY.tables, merges);
  }

  Snapshot with(Writes writes) {
    var written = tables;
    for (Table table : schema.tables().values()) {
      written = written.plus(table.id(), writes.over(table, rows(table.id())));
    }
    return new Snapshot(schema, written, merges);
  }

  /** Returns the edits of the merges that the other lacks. */
  List<Edit> editsBeyond(Snapshot other) {
    return merges.minusAll(other.merges).stream().flatMap(merge -> merge.edits().stream()).toList();
  }

  /** Returns nothing if a row blocks the swap. A dropped table's rows stay, for a revert. */
  Optional<Snapshot> across(Swap swap, PVector<Merge> newMerges) {
    var swapped = tables;
    for (int id : swap.tables()) {
      if (schema.has(id)) {
        Optional<List<Row>> rows =
            swap.fitting(id, rows(id))
                .filter(all -> !swap.to().has(id) || swap.to().table(id).admitsAll(all));
        if (rows.isEmpty()) {
          return Optional.empty();
        } else if (swap.to().has(id)) {
          swapped = swapped.plus(id, rows.get());
        }
      }
    }
    return Optional.of(new Snapshot(swap.to(), swapped, newMerges).with(Writes.NONE));
  }
}
