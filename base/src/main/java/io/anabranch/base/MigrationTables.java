package io.anabranch.base;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The tables that the usual migration tools keep for themselves. */
public final class MigrationTables {
  public static final String FLYWAY = "flyway_schema_history";
  public static final String CONTENT_TYPES = "django_content_type";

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

  /** Locks and logs. */
  private static final Set<String> BOOKKEEPING =
      Set.of(
          "_yoyo_log",
          "_yoyo_version",
          "adonis_schema_versions",
          "ar_internal_metadata",
          "databasechangeloglock",
          "knex_migrations_lock",
          "kysely_migration_lock",
          "yoyo_lock");

  /** The columns of "migrations" in TypeORM, Laravel and db-migrate. */
  private static final Set<Set<String>> GENERIC_LAYOUTS =
      Set.of(
          Set.of("id", "timestamp", "name"),
          Set.of("id", "migration", "batch"),
          Set.of("id", "name", "run_on"));

  private static final Set<String> NAMING_COLUMNS =
      Set.of(
          "app",
          "name",
          "migration",
          "migration_name",
          "script",
          "scriptname",
          "filename",
          "version",
          "version_id");

  private MigrationTables() {}

  /** Returns whether tools keep a migration's name, or a part of it, in such a column. */
  public static boolean namesMigration(String column) {
    return NAMING_COLUMNS.contains(column.toLowerCase(Locale.ROOT));
  }

  /** Prisma gives each run a random id. */
  public static boolean hasRandomKey(String table) {
    return table.equals("_prisma_migrations");
  }

  /** Django inserts their missing rows in every database that it migrates. */
  public static boolean isRefilled(String table) {
    return table.equals(CONTENT_TYPES) || table.equals("auth_permission");
  }

  public static boolean isBookkeeping(String table) {
    return BOOKKEEPING.contains(table.toLowerCase(Locale.ROOT));
  }

  /** Several tools call their table "migrations", and so may an application. */
  public static boolean mayHoldOtherData(String table, List<String> columns) {
    return table.equalsIgnoreCase("migrations") && !GENERIC_LAYOUTS.contains(Set.copyOf(columns));
  }

  /** Returns whether these are Alembic's or golang-migrate's, which list no earlier version. */
  public static boolean keepsOnlyThePresent(List<String> columns) {
    return columns.contains("version_num") || columns.equals(List.of("version", "dirty"));
  }

  public static boolean isKnown(String table) {
    return NAMES.contains(table.toLowerCase(Locale.ROOT));
  }
}
