package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A database's step from one schema to another, by DDL, a merge, a rebase or a revert.
 *
 * @param edits those that it makes or undoes
 */
record Swap(Schema from, Schema to, List<Edit> edits, Translation translation) {
  interface Translation {
    /** Returns nothing for a row that has no new version. */
    Optional<Row> of(int table, Row row);
  }

  static Swap by(List<Edit> edits, Schema from) {
    return new Swap(
        from,
        from.after(edits),
        edits,
        (table, row) -> Optional.of(Edit.convertAll(edits, table, row)));
  }

  Set<Integer> tables() {
    return from.differences(to);
  }

  /** Returns the rows' new versions, if each has one and together they fit. */
  Optional<List<Row>> fitting(int table, List<Row> rows) {
    return Optional.of(rows.stream().flatMap(row -> translation.of(table, row).stream()).toList())
        .filter(all -> all.size() == rows.size())
        .filter(all -> !to.has(table) || to.table(table).violations(all).isEmpty());
  }

  boolean keepsKeyOf(int table) {
    return to.has(table) && from.table(table).keepsKeyIn(to.table(table));
  }

  /** The manual does not say whether that counts as another key. */
  boolean narrowsKeyOf(int table) {
    return to.has(table)
        && !keepsKeyOf(table)
        && from.table(table).widest().keepsKeyIn(to.table(table).widest());
  }

  /** Nor does it say so of a key that is narrowed and widened again. */
  boolean narrowsKeyOnTheWay(int table) {
    return keepsKeyOf(table)
        && Edit.of(table, edits).stream()
            .anyMatch(edit ->
                edit instanceof Edit.Retype retype
                    && retype.destroys()
                    && to.table(table).key().contains(retype.column()));
  }

  /** Says whether an edit changes the meaning of values of which the net change shows no trace. */
  boolean mayChangeMeaningOf(int table) {
    return !changesMeaningOf(table)
        && Edit.of(table, edits).stream().anyMatch(Edit::changesMeaning);
  }

  /** Says whether the table keeps a column that is rewritten, or gains one filled from others. */
  boolean changesMeaningOf(int table) {
    return to.has(table)
        && Edit.of(table, edits).stream()
            .anyMatch(edit ->
                edit.changesMeaning()
                    && to.table(table).columns().containsKey(edit.columns().getFirst())
                    && from.table(table).columns().containsKey(edit.columns().getLast()));
  }
}
