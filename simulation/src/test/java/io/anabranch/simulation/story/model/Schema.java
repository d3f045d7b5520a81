package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/** Tables by id. */
public record Schema(PMap<Integer, Table> tables) {
  static final Schema EMPTY = new Schema(TreePMap.empty());

  Table table(int id) {
    return Unmodelled.ifNull(tables.get(id), "no such table");
  }

  boolean has(int table) {
    return tables.containsKey(table);
  }

  Schema with(Table table) {
    return new Schema(tables.plus(table.id(), table));
  }

  Schema without(int table) {
    return new Schema(tables.minus(table));
  }

  Schema after(List<Edit> edits) {
    Schema schema = this;
    for (Edit edit : edits) {
      schema = edit.apply(schema);
    }
    return schema;
  }

  /** Returns the tables that the two do not have alike. */
  Set<Integer> differences(Schema other) {
    var ids = new TreeSet<>(Sets.union(tables.keySet(), other.tables.keySet()));
    ids.removeIf(id -> Objects.equals(tables.get(id), other.tables.get(id)));
    return ids;
  }
}
