package io.anabranch.simulation.story.model;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table's foreign keys, which all reference its own primary key (foreign-keys.md). */
record Parents(Table table) {
  static final String VIOLATION = "23503";

  boolean any() {
    return table.rules(Rule.Kind.REFERENCE).findAny().isPresent();
  }

  boolean join(int column) {
    return table.rules(Rule.Kind.REFERENCE).anyMatch(rule -> joins(rule, column));
  }

  boolean joins(Rule rule, int column) {
    return rule.column() == column || table.key().contains(column);
  }

  /** Returns the keys under which some row has no parent. */
  List<Rule> broken(List<Row> rows) {
    Set<Key> present = keysOf(rows);
    return table
        .rules(Rule.Kind.REFERENCE)
        .filter(rule ->
            rows.stream()
                .flatMap(row -> parent(rule, row).stream())
                .anyMatch(key -> !present.contains(key)))
        .toList();
  }

  /** Says whether a statement makes an orphan. One that a branch had already need not stop it. */
  boolean refuse(List<Row> visible, Dml.Effect effect) {
    Set<Key> found = keysOf(effect.found());
    List<Row> after =
        Stream.concat(
                visible.stream().filter(row -> !found.contains(table.keyOf(row))),
                effect.written().stream())
            .toList();
    Set<Key> present = keysOf(after);
    for (Rule rule : table.rules(Rule.Kind.REFERENCE).toList()) {
      for (Row row : after) {
        Optional<Key> missing = parent(rule, row).filter(key -> !present.contains(key));
        if (missing.isPresent()
            && (found.contains(missing.get()) || wantsAnew(rule, row, effect))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean wantsAnew(Rule rule, Row row, Dml.Effect effect) {
    int place = effect.written().indexOf(row);
    if (place < 0 || place >= effect.found().size()) {
      return place >= 0;
    }
    Row old = effect.found().get(place);
    return !table.keyOf(old).equals(table.keyOf(row))
        || !parent(rule, old).equals(parent(rule, row));
  }

  private Optional<Key> parent(Rule rule, Row row) {
    return Optional.ofNullable(row.get(rule.column()))
        .map(value ->
            new Key(
                table.id(), Key.PRIMARY, Arrays.asList(row.get(table.key().getFirst()), value)));
  }

  private Set<Key> keysOf(List<Row> rows) {
    return rows.stream().map(table::keyOf).collect(Collectors.toSet());
  }
}
