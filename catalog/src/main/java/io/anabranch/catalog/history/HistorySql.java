package io.anabranch.catalog.history;

import io.anabranch.api.Diff;
import io.anabranch.base.MigrationTables;
import io.anabranch.catalog.state.HistoryScript.Cell;
import io.anabranch.catalog.state.HistoryScript.Edit;
import io.anabranch.catalog.state.HistoryScript.Row;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Writes edits of a tool's table as statements that hold whatever production has numbered since.
 */
final class HistorySql {
  private HistorySql() {}

  static List<Diff.Change> of(ToolTable table, List<Edit> edits) {
    String name = SqlPrinter.name(table.table());
    String object = (table.isRefilled() ? Diff.ROWS : Diff.HISTORY) + table.table().name();
    Set<Optional<String>> runs = new HashSet<>();
    List<Diff.Change> statements = new ArrayList<>();
    for (Edit edit : edits.stream().filter(Edit::changesRow).toList()) {
      Row before = edit.before();
      Row after = edit.after();
      String sql;
      if (after == null) {
        sql =
            "DELETE FROM %s WHERE %s"
                .formatted(name, matching(table, Objects.requireNonNull(before)));
      } else if (before == null) {
        sql = insert(table, after, runs.add(after.text(ToolTable.BATCH)));
      } else {
        sql =
            "UPDATE %s SET %s WHERE %s"
                .formatted(
                    name,
                    table.content(after).stream()
                        .filter(cell -> !before.cells().contains(cell))
                        .map(cell -> column(cell) + " = " + literal(cell))
                        .collect(Collectors.joining(", ")),
                    matching(table, before));
      }
      statements.add(new Diff.Change(object, sql));
    }
    return statements;
  }

  private static String insert(ToolTable table, Row row, boolean startsRun) {
    String name = SqlPrinter.name(table.table());
    List<String> columns = new ArrayList<>();
    List<String> values = new ArrayList<>();
    String source = null;
    for (Cell cell : row.cells()) {
      if (table.table().column(cell.column()).isCounted()) {
        continue;
      }
      columns.add(column(cell));
      if (table.isNumbered(cell.column())) {
        values.add(
            "(SELECT coalesce(max(%s), 0)%s FROM %s)"
                .formatted(
                    column(cell),
                    startsRun || !cell.column().equals(ToolTable.BATCH) ? " + 1" : "",
                    name));
      } else if (table.table().name().equals(ToolTable.PERMISSIONS)
          && cell.column().equals(ToolTable.TYPE_OF_PERMISSION)) {
        values.add("id");
        source =
            "FROM %s WHERE app_label || '.' || model = %s"
                .formatted(
                    SqlPrinter.nameBeside(table.table(), MigrationTables.CONTENT_TYPES),
                    literal(cell));
      } else {
        values.add(literal(cell));
      }
    }
    String into = "INSERT INTO %s (%s) ".formatted(name, String.join(", ", columns));
    if (table.table().name().equals(ToolTable.KNEX_LOCK)) {
      return into
          + "SELECT %s WHERE NOT EXISTS (SELECT FROM %s)"
              .formatted(String.join(", ", values), name);
    }
    return into
        + (source == null
            ? "VALUES (" + String.join(", ", values) + ")"
            : "SELECT " + String.join(", ", values) + " " + source)
        + (table.isRefilled() ? " ON CONFLICT DO NOTHING" : "");
  }

  private static String matching(ToolTable table, Row row) {
    List<Cell> content = table.content(row);
    return (content.isEmpty() ? row.cells() : content)
        .stream()
            .map(cell -> column(cell) + (cell.text() == null ? " IS " : " = ") + literal(cell))
            .collect(Collectors.joining(" AND "));
  }

  private static String column(Cell cell) {
    return SqlPrinter.identifier(cell.column());
  }

  private static String literal(Cell cell) {
    return cell.text() == null ? "NULL" : SqlPrinter.literal(cell.text());
  }
}
