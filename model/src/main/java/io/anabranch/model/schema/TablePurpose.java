package io.anabranch.model.schema;

import io.anabranch.base.MigrationTables;
import java.util.List;

/** Whose rows a table holds: the application's, or a migration tool's. */
public enum TablePurpose {
  DATA,
  /** A tool lists its migrations in it. */
  HISTORY,
  /** A tool's lock, or something else that the tool fills by itself. */
  BOOKKEEPING;

  public static TablePurpose of(Table table) {
    if (MigrationTables.isKnown(table.name())) {
      List<String> columns = table.visibleColumns().stream().map(Column::name).toList();
      return MigrationTables.mayHoldOtherData(table.name(), columns) ? DATA : HISTORY;
    }
    return MigrationTables.isBookkeeping(table.name()) ? BOOKKEEPING : DATA;
  }
}
