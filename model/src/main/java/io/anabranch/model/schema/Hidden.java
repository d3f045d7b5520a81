package io.anabranch.model.schema;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The columns and tables that only production's shards and their mirrors see. They hold the values
 * that a revert needs. To a shard they are ordinary, so every write, log entry, snapshot and seed
 * carries them. Hidden columns come last, and give an inserted row their default.
 */
public final class Hidden {
  /** No identifier can hold this character. */
  private static final String PREFIX = "\0";

  private Hidden() {}

  public static String name(String name) {
    return PREFIX + name;
  }

  public static boolean is(Column column) {
    return column.name().startsWith(PREFIX);
  }

  public static boolean is(Table table) {
    return table.name().startsWith(PREFIX);
  }

  public static boolean hasColumns(Table table) {
    return !table.columns().isEmpty() && is(table.columns().getLast());
  }

  public static List<Column> columnsOf(Table table) {
    return table.columns().stream().filter(Hidden::is).toList();
  }

  /**
   * Returns a whole table as a hidden one. It leaves its namespace, which may be dropped too, and
   * loses its foreign keys.
   */
  public static Table hide(Table table) {
    return new Table(
        table.id(),
        name(table.name()),
        table.columns(),
        table.primaryKey(),
        table.shardKey(),
        table.indexes(),
        table.checks(),
        null,
        table.unsharded());
  }

  /** Returns a table with hidden columns added. */
  public static Table extend(Table table, List<Column> hidden) {
    return hidden.isEmpty()
        ? table
        : copy(
            table, table.name(), Stream.concat(table.columns().stream(), hidden.stream()).toList());
  }

  /** Returns whether a table has what {@link #strip} takes. */
  public static boolean hasExtras(Table table) {
    return hasColumns(table) || table.overlap() != null;
  }

  /** Returns a table without its hidden columns and its {@link Overlap}. */
  public static Table strip(Table table) {
    return forGateways(table.overlap() == null ? table : table.with(Overlap.NONE));
  }

  /** Returns a table without its hidden columns. */
  public static Table forGateways(Table table) {
    return hasColumns(table)
        ? copy(table, table.name(), table.columns().stream().filter(column -> !is(column)).toList())
        : table;
  }

  /** Returns a schema as the catalog and branches see it. */
  public static Schema strip(Schema schema) {
    return shown(schema, Hidden::strip);
  }

  /** Returns a schema as statements see it. */
  public static Schema forGateways(Schema schema) {
    return shown(schema, Hidden::forGateways);
  }

  private static Schema shown(Schema schema, UnaryOperator<Table> show) {
    return schema.tables().stream().anyMatch(table -> is(table) || hasExtras(table))
        ? schema.withTables(schema.tables().stream().filter(table -> !is(table)).map(show).toList())
        : schema;
  }

  private static Table copy(Table table, String name, List<Column> columns) {
    return table.with(
        table.id(),
        name,
        columns,
        table.primaryKey(),
        table.shardKey(),
        table.indexes(),
        table.checks());
  }
}
