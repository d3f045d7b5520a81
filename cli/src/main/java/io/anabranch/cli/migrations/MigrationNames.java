package io.anabranch.cli.migrations;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Tells which migration a row of history lists. Stacked branches each run the migrations that they
 * share, and their rows then differ only in when and how that was done.
 */
final class MigrationNames {
  private static final Set<String> NAMES =
      Set.of(
          "name",
          "migration",
          "migration_name",
          "script",
          "scriptname",
          "filename",
          "version",
          "version_id");

  private static final Set<String> OF_THE_RUN =
      Set.of("batch", "checksum", "execution_time", "installed_by", "logs", "applied_steps_count");

  private MigrationNames() {}

  /** Returns values that are equal for two rows exactly if they list the same migration. */
  static List<String> of(HistoryTable table, HistoryTable.Row row) {
    List<String> content = table.content();
    // Flyway lists a repeatable migration, which has no version, each time that it runs.
    boolean repeatable = table.isRanked() && "NULL".equals(row.values().get("\"version\""));
    if (repeatable || content.stream().map(MigrationNames::bare).noneMatch(NAMES::contains)) {
      return row.of(content);
    }
    // Prisma gives each run a random id.
    boolean randomKey = bare(table.name()).equals("_prisma_migrations");
    return content.stream()
        .filter(column -> !OF_THE_RUN.contains(bare(column)))
        .filter(column -> !(randomKey && table.key().contains(column)))
        .map(column ->
            // Whether a time is set tells a run that failed from one that finished.
            table.times().contains(column)
                    && !table.key().contains(column)
                    && !NAMES.contains(bare(column))
                ? String.valueOf(row.get(column).equals("NULL"))
                : row.get(column))
        .toList();
  }

  private static String bare(String quoted) {
    return quoted.replace("\"", "").toLowerCase(Locale.ROOT);
  }
}
