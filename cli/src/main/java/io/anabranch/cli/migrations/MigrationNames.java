package io.anabranch.cli.migrations;

import io.anabranch.base.MigrationTables;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells which migration a row of history lists. Stacked branches each run the migrations that they
 * share, and their rows then differ only in when and how that was done.
 */
final class MigrationNames {
  private static final Set<String> OF_THE_RUN =
      Set.of("batch", "checksum", "execution_time", "installed_by", "logs", "applied_steps_count");

  /** More of those, in tables whose key is the name. Some tools keep a time as text or a number. */
  private static final Set<String> OF_A_KEYED_RUN =
      Set.of(
          "deployment_id",
          "orderexecuted",
          "exectype",
          "liquibase",
          "timestamp",
          "applied_on",
          "applied_at");

  private MigrationNames() {}

  /** Returns values that are equal for two rows exactly if they list the same migration. */
  static List<String> of(HistoryTable table, HistoryTable.Row row) {
    if (isKeyTheName(table)) {
      return row.of(table.key());
    }
    List<String> content = table.content();
    // Flyway lists a repeatable migration, which has no version, each time that it runs.
    boolean repeatable = table.isRanked() && "NULL".equals(row.values().get("\"version\""));
    if (repeatable
        || content.stream().map(MigrationNames::bare).noneMatch(MigrationTables::namesMigration)) {
      return row.of(content);
    }
    return outcome(table, row, column -> !(hasRandomKey(table) && table.key().contains(column)));
  }

  /** Returns whether two rows of one key say the same, but for when and how a migration was run. */
  static boolean differOnlyInTheRun(
      HistoryTable table, HistoryTable.Row one, HistoryTable.Row other) {
    Predicate<String> counts = column -> !OF_A_KEYED_RUN.contains(bare(column));
    return isKeyTheName(table)
        ? outcome(table, one, counts).equals(outcome(table, other, counts))
        : of(table, one).equals(of(table, other));
  }

  private static List<String> outcome(
      HistoryTable table, HistoryTable.Row row, Predicate<String> counts) {
    return table.content().stream()
        .filter(column -> !OF_THE_RUN.contains(bare(column)))
        .filter(counts)
        .map(column ->
            // Whether a time is set tells a run that failed from one that finished.
            table.times().contains(column)
                    && !table.key().contains(column)
                    && !MigrationTables.namesMigration(bare(column))
                ? String.valueOf(row.get(column).equals("NULL"))
                : row.get(column))
        .toList();
  }

  private static boolean isKeyTheName(HistoryTable table) {
    return table.content().containsAll(table.key()) && !hasRandomKey(table);
  }

  private static boolean hasRandomKey(HistoryTable table) {
    return MigrationTables.hasRandomKey(bare(table.name()));
  }

  private static String bare(String quoted) {
    return quoted.replace("\"", "").toLowerCase(Locale.ROOT);
  }
}
