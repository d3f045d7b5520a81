package io.anabranch.model.schema;

import io.anabranch.base.MigrationTables;
import java.util.List;

/** Whose rows a table holds: the application's, or a migration tool's. */
public enum TablePurpose {
  DATA,
  /** A tool lists its migrations in it. */
  HISTORY,
  /**
   * The application's, but a tool inserts what production lacks. Other changes are a migration's.
   */
  REFILLED,
  /** A tool's lock or log. */
  BOOKKEEPING;

  public static TablePurpose of(Table table) {
    if (MigrationTables.isKnown(table.name())) {
      List<String> columns = table.visibleColumns().stream().map(Column::name).toList();
      return MigrationTables.mayHoldOtherData(table.name(), columns) ? DATA : HISTORY;
    }
    if (MigrationTables.isRefilled(table.name())) {
      return REFILLED;
    }
    return MigrationTables.isBookkeeping(table.name()) ? BOOKKEEPING : DATA;
  }
}
