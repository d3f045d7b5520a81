package io.anabranch.api;

import java.util.Locale;
import java.util.Set;

/** The tables in which the usual migration tools keep their history. */
public final class MigrationTables {
  public static final String FLYWAY = "flyway_schema_history";

  private static final Set<String> NAMES =
      Set.of(
          "__diesel_schema_migrations",
          "__drizzle_migrations",
          "__efmigrationshistory",
          "_prisma_migrations",
          "_sqlx_migrations",
          "_yoyo_migration",
          "adonis_schema",
          "alembic_version",
          "atlas_schema_revisions",
          "databasechangelog",
          "django_migrations",
          "doctrine_migration_versions",
          FLYWAY,
          "goose_db_version",
          "gorp_migrations",
          "knex_migrations",
          "kysely_migration",
          "migrations",
          "mikro_orm_migrations",
          "pgmigrations",
          "phinxlog",
          "refinery_schema_history",
          "schema_migrations",
          "schemaversions",
          "seaql_migrations",
          "sequelizemeta");

  private MigrationTables() {}

  /**
   * Returns whether it is Alembic's, which keeps only the heads. golang-migrate keeps only a
   * version too, but there the higher number of a branch side by side rightly replaces the lower.
   */
  public static boolean keepsOnlyHeads(String table) {
    return table.equals("alembic_version");
  }

  public static boolean isKnown(String table) {
    return NAMES.contains(table.toLowerCase(Locale.ROOT));
  }
}
