package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A change of production's schema, and its way back (reverting.md).
 *
 * @param branch production itself, for direct DDL
 */
record Merge(String branch, List<Edit> edits, Schema before) {
  Swap forward() {
    return new Swap(
        before,
        before.after(edits),
        edits,
        (table, row) -> {
          var given = Edit.convertAll(edits, table, row).values();
          return Optional.of(new Row(given, new Row.Kept(row.values(), given)));
        });
  }

  Swap backward(Schema present, boolean discardNewData) {
    Schema old = present;
    for (int table : forward().tables()) {
      old = before.has(table) ? old.with(before.table(table)) : old.without(table);
    }
    return new Swap(
        present,
        old,
        edits,
        (table, row) ->
            !before.has(table)
                ? Optional.of(row).filter(_ -> discardNewData)
                : restore(present.table(table), row)
                    .filter(_ -> discardNewData || !hasNewData(present.table(table), row)));
  }

  private boolean hasNewData(Table present, Row row) {
    return present.columns().values().stream()
        .anyMatch(column ->
            !before.table(present.id()).columns().containsKey(column.id())
                && !Objects.equals(row.get(column.id()), column.fallback())
                && !isAsGiven(row, column.id()));
  }

  private static boolean isAsGiven(Row row, int column) {
    return row.kept() != null && Objects.equals(row.get(column), row.kept().given().get(column));
  }

  private Optional<Row> restore(Table present, Row row) {
    Table old = before.table(present.id());
    Row restored = old.read(row, present);
    for (int column : old.columns().keySet()) {
      if (isAsGiven(row, column)) {
        restored = restored.with(column, row.kept().before().get(column));
      } else if (row.get(column) != null) {
        Optional<Long> value = Optional.of(row.get(column));
        for (Edit edit : edits.reversed()) {
          if (edit instanceof Edit.Rewrite rewrite && rewrite.column() == column) {
            value = value.flatMap(rewrite.formula()::undo);
          }
        }
        if (value.isEmpty()) {
          return Optional.empty();
        }
        restored = restored.with(column, value.get());
      }
    }
    return Optional.of(restored);
  }
}
