package io.anabranch.catalog.history;

import io.anabranch.base.MigrationTables;
import io.anabranch.catalog.state.HistoryScript.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Django's content types, whose ids differ from database to database. So a permission travels with
 * its type's name in place of the id.
 */
final class ContentTypes {
  private final Map<String, String> nameById = new HashMap<>();
  private final Map<String, String> idByName = new HashMap<>();

  /** Learns of a row, if it is a content type. */
  void add(ToolTable table, Row row) {
    if (table.table().name().equals(MigrationTables.CONTENT_TYPES)) {
      String name = row.text("app_label").orElse("") + "." + row.text("model").orElse("");
      row.text("id")
          .ifPresent(id -> {
            nameById.put(id, name);
            idByName.put(name, id);
          });
    }
  }

  /** Returns a row as it travels, unless it is a permission of no type that is known here. */
  Optional<Row> byName(ToolTable table, Row row) {
    return replace(table, row, nameById);
  }

  Optional<Row> byId(ToolTable table, Row row) {
    return replace(table, row, idByName);
  }

  private static Optional<Row> replace(ToolTable table, Row row, Map<String, String> by) {
    return table.table().name().equals(ToolTable.PERMISSIONS)
        ? row.text(ToolTable.TYPE_OF_PERMISSION)
            .map(by::get)
            .map(other -> row.with(ToolTable.TYPE_OF_PERMISSION, other))
        : Optional.of(row);
  }

  /** Orders tables so that the types come before the permissions. */
  static Comparator<String> first() {
    return Comparator.comparing((String table) -> table.equals(ToolTable.PERMISSIONS))
        .thenComparing(Comparator.naturalOrder());
  }
}
