package io.anabranch.importer;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What a run of changes does to one table in all, so that a few statements can do the same. */
interface NetChanges {
  /** A change cannot be applied to a table, now or later. */
  final class Diverged extends RuntimeException {
    private final transient SourceTable table;

    Diverged(SourceTable table) {
      this(table, "production's rows or columns are not those that the source has changed");
    }

    Diverged(SourceTable table, String reason) {
      super(reason);
      this.table = table;
    }

    SourceTable table() {
      return table;
    }
  }

  /** Adds an insert, an update or a delete. The old row has at least its identifying columns. */
  void add(@Nullable Row before, @Nullable Row after);

  void apply(Connection production) throws SQLException, InterruptedException;
}
