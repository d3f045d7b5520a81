package io.anabranch.model.schema;

import java.util.List;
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

  /** Returns a table without its hidden columns. */
  public static Table strip(Table table) {
    return hasColumns(table)
        ? copy(table, table.name(), table.columns().stream().filter(column -> !is(column)).toList())
        : table;
  }

  /** Returns a schema as clients and branches see it. */
  public static Schema strip(Schema schema) {
    return schema.tables().stream().anyMatch(table -> is(table) || hasColumns(table))
        ? schema.withTables(
            schema.tables().stream().filter(table -> !is(table)).map(Hidden::strip).toList())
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
