package io.anabranch.sql.edit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds tables, indexes and constraints by name, in a time that does not grow with the schema.
 * Edits change a table's names in place, so the one table that is being edited is left out of the
 * maps and asked directly.
 */
final class Namespace {
  private final Map<String, TableDraft> relations = new HashMap<>();
  private final Multiset<String> constraints = HashMultiset.create();
  private @Nullable TableDraft edited;

  /** Adds a table if it is new, and lets it change its names until another is edited. */
  void edit(TableDraft table) {
    if (edited != null) {
      TableDraft finished = edited;
      relationsOf(finished).forEach(name -> relations.put(name, finished));
      finished.constraintNames().forEach(constraints::add);
    }
    if (table.equals(relations.get(table.name))) {
      relationsOf(table).forEach(relations::remove);
      table.constraintNames().forEach(constraints::remove);
    }
    edited = table;
  }

  /** Changes a table's names, and goes back to the one that was being edited. */
  void aside(TableDraft table, Runnable change) {
    TableDraft interrupted = edited;
    edit(table);
    change.run();
    if (interrupted != null) {
      edit(interrupted);
    }
  }

  void remove(TableDraft table) {
    edit(table);
    edited = null;
  }

  /** Returns the table that has the name, or has an index of that name. */
  Optional<TableDraft> ownerOf(String relation) {
    return edited != null && relationsOf(edited).anyMatch(relation::equals)
        ? Optional.of(edited)
        : Optional.ofNullable(relations.get(relation));
  }

  boolean hasConstraint(String name) {
    return constraints.contains(name) || (edited != null && edited.hasConstraint(name));
  }

  private static Stream<String> relationsOf(TableDraft table) {
    return Stream.concat(Stream.of(table.name), table.indexNames());
  }
}
