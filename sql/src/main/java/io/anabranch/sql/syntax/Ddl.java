package io.anabranch.sql.syntax;

import io.anabranch.model.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that edits the schema. */
public sealed interface Ddl extends Statement {
  /** Returns the command tag that reports its success. */
  default String tag() {
    return switch (this) {
      case CreateTable _ -> "CREATE TABLE";
      case DropTable _ -> "DROP TABLE";
      case AlterTable _ -> "ALTER TABLE";
      case CreateIndex _ -> "CREATE INDEX";
      case DropIndex _ -> "DROP INDEX";
      case RenameIndex _ -> "ALTER INDEX";
    };
  }

  /** CREATE TABLE. Constraints written on a column are listed with the table's. */
  record CreateTable(
      RelationName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      List<Constraint> constraints,
      @Nullable String shardKey)
      implements Ddl {}

  /** DROP TABLE. */
  record DropTable(List<RelationName> names, boolean ifExists) implements Ddl {}

  /** ALTER TABLE. */
  record AlterTable(RelationName name, boolean ifExists, List<TableAction> actions)
      implements Ddl {}

  /** CREATE INDEX. */
  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      boolean unique,
      boolean concurrently,
      RelationName table,
      List<Query.SortKey> parts,
      @Nullable Term predicate)
      implements Ddl {}

  /** DROP INDEX. */
  record DropIndex(List<RelationName> names, boolean ifExists, boolean concurrently)
      implements Ddl {}

  /** ALTER INDEX ... RENAME TO. */
  record RenameIndex(RelationName name, boolean ifExists, String newName) implements Ddl {}

  /** A column of CREATE TABLE or ADD COLUMN. */
  record ColumnDefinition(
      String name,
      TypeName type,
      boolean notNull,
      @Nullable Term defaultValue,
      @Nullable Term generated,
      Column.@Nullable Identity identity) {}

  /** A constraint, whose name is null when none was written. */
  sealed interface Constraint {
    @Nullable String name();
  }

  /** PRIMARY KEY. */
  record PrimaryKey(@Nullable String name, List<String> columns) implements Constraint {}

  /** UNIQUE. */
  record Unique(@Nullable String name, List<String> columns) implements Constraint {}

  /** CHECK. */
  record CheckCondition(@Nullable String name, Term condition) implements Constraint {}
}
