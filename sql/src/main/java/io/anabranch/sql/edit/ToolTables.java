package io.anabranch.sql.edit;

import io.anabranch.base.MigrationTables;
import io.anabranch.model.schema.Column;
import io.anabranch.sql.syntax.Ddl;
import java.util.List;
import java.util.Optional;

/**
 * The tables that migration tools create for themselves and that break a rule of sharding. Users
 * cannot change their DDL, so each gets what it needs to keep its meaning.
 */
final class ToolTables {
  private static final String CHANGELOG = "databasechangelog";

  /** Liquibase identifies a changeset by these. */
  private static final List<String> CHANGESET = List.of("id", "author", "filename");

  private ToolTables() {}

  /** Django's list of models has two keys with no column in common, and a row for each model. */
  static boolean isUnsharded(String table) {
    return table.equals(MigrationTables.CONTENT_TYPES);
  }

  /** A dump shows the implied key like any other, and so adds it to a table that has it again. */
  static boolean repeatsImpliedKey(TableDraft table, Ddl.PrimaryKey key) {
    return table.primaryKey != null
        && table.name.equalsIgnoreCase(CHANGELOG)
        && key.columns().equals(CHANGESET)
        && table
            .primaryKey
            .columns()
            .equals(
                CHANGESET.stream()
                    .flatMap(name -> table.findColumn(name).stream())
                    .map(Column::id)
                    .toList());
  }

  /** Returns the primary key of a table whose tool declares none. */
  static Optional<Ddl.PrimaryKey> impliedKey(TableDraft table) {
    return table.primaryKey == null
            && table.name.equalsIgnoreCase(CHANGELOG)
            && CHANGESET.stream().allMatch(column -> table.findColumn(column).isPresent())
        ? Optional.of(new Ddl.PrimaryKey(null, CHANGESET))
        : Optional.empty();
  }
}
