package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.TableAction;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** What a dump needs beyond ordinary DDL. */
final class Loading {
  /**
   * These only add functions, types and operator classes, so what is missing fails where it is
   * used.
   */
  private static final Set<String> EXTENSIONS =
      Set.of(
          "btree_gin",
          "btree_gist",
          "citext",
          "fuzzystrmatch",
          "hstore",
          "ltree",
          "pg_buffercache",
          "pg_stat_statements",
          "pg_trgm",
          "pgcrypto",
          "pgstattuple",
          "plpgsql",
          "tablefunc",
          "unaccent",
          "uuid-ossp");

  private final SchemaDraft schema;
  private final Set<TableId> replaced = new HashSet<>();
  private boolean on;
  private Predicate<TableId> isEmpty = _ -> false;

  Loading(SchemaDraft schema) {
    this.schema = schema;
  }

  void begin(Predicate<TableId> emptyTables) {
    on = true;
    isEmpty = emptyTables;
  }

  /** Returns the tables that were made anew because they had no rows. */
  Set<TableId> replaced() {
    return Set.copyOf(replaced);
  }

  void created(TableDraft table) {
    table.awaitsKey =
        on
            && table.shardKey == null
            && table.placement == TablePlacement.SHARDED
            && !schema.context().oneShard();
  }

  void skip(Ddl.Skipped statement) {
    if (!on) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          statement.construct() + " is not supported",
          null,
          "To load a dump, SET anabranch.loading = on, which skips it.");
    }
    if (statement.warning() != null) {
      schema.warn(statement.warning());
    }
  }

  void createExtension(String name) {
    if (!EXTENSIONS.contains(name)) {
      throw SqlException.unsupported("the extension " + name);
    }
    schema.notice("extension \"" + name + "\" adds nothing to what is built in");
  }

  /**
   * A dump creates a table without its primary key, so it is sharded by its first column. While it
   * is empty, it is made anew with the shard key that the key chooses. A new id keeps rows that
   * were routed the old way out of it.
   */
  void prepareFor(Ddl.AlterTable alter) {
    if (!on
        || alter.actions().size() != 1
        || !(alter.actions().getFirst() instanceof TableAction.AddConstraint(Ddl.PrimaryKey key))) {
      return;
    }
    TableDraft table = schema.ownerOf(alter.name()).orElse(null);
    if (table == null || table.origin == null || table.primaryKey != null || !table.awaitsKey) {
      return;
    }
    Column present = table.shardKeyColumn().orElseThrow();
    if (present.name().equals(key.columns().getFirst())) {
      return;
    }
    if (!isLinked(table) && isEmpty.test(table.id())) {
      replaced.add(table.id());
      schema.remake(table);
      return;
    }
    String stays =
        "table \"%s\" stays sharded by its first column \"%s\", since its rows or foreign keys came before its primary key"
            .formatted(table.name, present.name());
    if (!key.columns().contains(present.name())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a primary key without the shard key is not supported",
          "The " + stays + ".",
          "Load the schema first (pg_dump --schema-only) and then the rows (--data-only), or SET anabranch.placement = 'single'.");
    }
    schema.warn(stays);
  }

  private boolean isLinked(TableDraft table) {
    return !table.foreignKeys.isEmpty()
        || schema.tables().stream()
            .flatMap(child -> child.foreignKeys.stream())
            .anyMatch(key -> key.parent().equals(table.id()));
  }
}
