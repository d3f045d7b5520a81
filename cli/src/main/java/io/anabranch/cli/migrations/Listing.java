package io.anabranch.cli.migrations;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a history lists, as its rows are added in order. Flyway and goose delete no row to undo a
 * migration. They add one that says so, after which the same row may come again.
 */
final class Listing {
  private static final Set<String> FLYWAY_UNDOINGS =
      Set.of("'DELETE'", "'UNDO_SQL'", "'UNDO_JDBC'", "'UNDO_SCRIPT'");

  /** The rows of one version since it was last run or undone. */
  private record Latest(boolean undone, Set<List<String>> names) {}

  private final HistoryTable table;
  private final Map<String, Latest> byVersion = new HashMap<>();

  Listing(HistoryTable table) {
    this.table = table;
  }

  /** Adds a row, and returns whether it says anything new. */
  boolean add(HistoryTable.Row row) {
    Map<String, String> values = row.values();
    String version = values.getOrDefault(table.isRanked() ? "\"version\"" : "\"version_id\"", "");
    boolean undone =
        table.isRanked()
            ? !version.equals("NULL")
                && FLYWAY_UNDOINGS.contains(values.getOrDefault("\"type\"", ""))
            : values.getOrDefault("\"is_applied\"", "").equals("'f'");
    Latest latest = byVersion.get(version);
    if (latest == null || latest.undone() != undone) {
      latest = new Latest(undone, new HashSet<>());
      byVersion.put(version, latest);
    }
    return latest.names().add(MigrationNames.of(table, row));
  }
}
