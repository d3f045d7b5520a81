package io.anabranch.sql.edit;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the name of a serial or identity column's sequence from passing to another counter, which
 * would give its values again. The name is stored once it no longer follows from the table's and
 * the column's.
 */
record CounterNames(SchemaDraft schema) {
  /** Stores the names of some columns' sequences, before the columns or their table are renamed. */
  void keep(TableDraft table, List<Column> columns) {
    List<Column> counted = columns.stream().filter(column -> column.identity() != null).toList();
    if (!counted.isEmpty()) {
      Map<ColumnId, String> names = schema.sequenceNames();
      counted.forEach(column -> store(table, column, names.get(column.id())));
    }
  }

  /** Stores a new sequence's name if an older one has kept the plain one. */
  void keepIfNumbered(TableDraft table, Column column) {
    if (schema.isKeptByCounter(DefaultNames.plainSequence(table.name, column))) {
      keep(table, List.of(column));
    }
  }

  void rename(Column column, RelationName name) {
    new SequenceEdits(schema).claim(name, false);
    TableDraft table =
        schema.tables().stream()
            .filter(each -> each.columns.contains(column))
            .findFirst()
            .orElseThrow();
    boolean isPlain = name.name().equals(DefaultNames.plainSequence(table.name, column));
    store(table, column, isPlain ? null : name.name());
  }

  private void store(TableDraft table, Column column, @Nullable String name) {
    if (name != null) {
      schema.noteKept(name);
    }
    table.replace(
        column.withIdentity(Objects.requireNonNull(column.identity()).withSequence(name)));
  }
}
