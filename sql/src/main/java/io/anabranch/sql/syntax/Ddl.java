package io.anabranch.sql.syntax;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.TablePlacement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement that edits the schema. */
public sealed interface Ddl extends Statement {
  /** Returns the command tag that reports its success. */
  default String tag() {
    return switch (this) {
      case CreateTable _ -> "CREATE TABLE";
      case CreateSchema _ -> "CREATE SCHEMA";
      case DropSchema _ -> "DROP SCHEMA";
      case CreateSequence _ -> "CREATE SEQUENCE";
      case AlterSequence _, RenameSequence _ -> "ALTER SEQUENCE";
      case DropSequence _ -> "DROP SEQUENCE";
      case CreateDomain _ -> "CREATE DOMAIN";
      case AddDomainCheck _, DropDomainCheck _ -> "ALTER DOMAIN";
      case DropDomain _ -> "DROP DOMAIN";

      case CreateView _ -> "CREATE VIEW";
      case AlterView _ -> "ALTER VIEW";
      case DropView _ -> "DROP VIEW";
      case DropTable _ -> "DROP TABLE";
      case AlterTable _ -> "ALTER TABLE";
      case CreateIndex _ -> "CREATE INDEX";
      case DropIndex _ -> "DROP INDEX";
      case RenameIndex _ -> "ALTER INDEX";
      case CreateType create -> create.unlessExists() ? "DO" : "CREATE TYPE";
      case AddEnumValue _, RenameEnumValue _, RenameType _ -> "ALTER TYPE";
      case DropType _ -> "DROP TYPE";
      case CreateExtension _ -> "CREATE EXTENSION";
      case Skipped skipped -> skipped.command();
      case Comment _ -> "COMMENT";
      case Update _ -> "UPDATE";
    };
  }

  /** Returns a statement as the edit that it is in a schema change, if it can be one. */
  static Optional<Ddl> of(Parsed parsed) {
    return switch (parsed.statement()) {
      case Ddl ddl -> Optional.of(ddl);
      case Write.Update update -> Optional.of(new Update(update, parsed.text()));
      default -> Optional.empty();
    };
  }

  /** A migration's UPDATE. */
  record Update(Write.Update write, String text) implements Ddl {}

  /** CREATE TABLE. Constraints written on a column are listed with the table's. */
  record CreateTable(
      RelationName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      List<Constraint> constraints,
      @Nullable String shardKey,
      @Nullable TablePlacement placement)
      implements Ddl {}

  /** CREATE EXTENSION. */
  record CreateExtension(String name) implements Ddl {}

  /**
   * A statement that only a loading session accepts, and that does nothing.
   *
   * @param construct how a refusal names it
   */
  record Skipped(String command, String construct, @Nullable String warning) implements Ddl {}

  /** CREATE SCHEMA. */
  record CreateSchema(String name, boolean ifNotExists) implements Ddl {}

  /** DROP SCHEMA. */
  record DropSchema(List<String> names, boolean ifExists, boolean cascade) implements Ddl {}

  /** CREATE SEQUENCE. */
  record CreateSequence(RelationName name, boolean ifNotExists, SequenceOptions options)
      implements Ddl {}

  /** ALTER SEQUENCE with options. */
  record AlterSequence(RelationName name, boolean ifExists, SequenceOptions options)
      implements Ddl {}

  /** DROP SEQUENCE. */
  record DropSequence(List<RelationName> names, boolean ifExists, boolean cascade) implements Ddl {}

  /** CREATE DOMAIN, which is written like a column. */
  record CreateDomain(RelationName name, ColumnDefinition like, List<CheckCondition> checks)
      implements Ddl {}

  /** ALTER DOMAIN ... ADD CHECK. */
  record AddDomainCheck(RelationName domain, CheckCondition check) implements Ddl {}

  /** ALTER DOMAIN ... DROP CONSTRAINT. */
  record DropDomainCheck(RelationName domain, boolean ifExists, String name) implements Ddl {}

  /** DROP DOMAIN. */
  record DropDomain(List<RelationName> names, boolean ifExists, boolean cascade) implements Ddl {}

  /** ALTER SEQUENCE ... RENAME TO. */
  record RenameSequence(RelationName name, boolean ifExists, String newName) implements Ddl {}

  /** CREATE VIEW, which may name the first of its columns. */
  record CreateView(RelationName name, boolean orReplace, List<String> columns, Query query)
      implements Ddl {}

  /** ALTER VIEW. ALTER TABLE may name a view too. */
  record AlterView(RelationName name, boolean ifExists, List<TableAction> actions) implements Ddl {}

  /** DROP VIEW. */
  record DropView(List<RelationName> names, boolean ifExists, boolean cascade) implements Ddl {}

  /** DROP TABLE. */
  record DropTable(List<RelationName> names, boolean ifExists, boolean cascade) implements Ddl {}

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
      List<String> included,
      boolean nullsDistinct,
      @Nullable Term predicate)
      implements Ddl {}

  /** DROP INDEX. */
  record DropIndex(
      List<RelationName> names, boolean ifExists, boolean concurrently, boolean cascade)
      implements Ddl {}

  /** ALTER INDEX ... RENAME TO. */
  record RenameIndex(RelationName name, boolean ifExists, String newName) implements Ddl {}

  /**
   * CREATE TYPE ... AS ENUM.
   *
   * @param unlessExists whether it stood in a DO block that ignores {@code duplicate_object}
   */
  record CreateType(RelationName name, List<String> labels, boolean unlessExists) implements Ddl {}

  /** ALTER TYPE ... ADD VALUE, at the end if there is no neighbour. */
  record AddEnumValue(
      RelationName type,
      String label,
      boolean ifNotExists,
      @Nullable String neighbour,
      boolean before)
      implements Ddl {}

  /** ALTER TYPE ... RENAME VALUE. */
  record RenameEnumValue(RelationName type, String label, String newLabel) implements Ddl {}

  /** ALTER TYPE ... RENAME TO. */
  record RenameType(RelationName type, String newName) implements Ddl {}

  /** DROP TYPE. */
  record DropType(List<RelationName> names, boolean ifExists, boolean cascade) implements Ddl {}

  /**
   * COMMENT ON. An empty text removes the comment.
   *
   * @param target the object, or the table of a column or constraint
   * @param part that column or constraint, and otherwise empty
   */
  record Comment(SchemaObject.Kind kind, RelationName target, String part, String text)
      implements Ddl {}

  /** A column of CREATE TABLE or ADD COLUMN. */
  record ColumnDefinition(
      String name,
      TypeName type,
      boolean notNull,
      @Nullable Term defaultValue,
      @Nullable Term generated,
      Column.@Nullable Identity identity,
      SequenceOptions sequence) {}

  /** A constraint, whose name is null when none was written. */
  sealed interface Constraint {
    @Nullable String name();
  }

  /** PRIMARY KEY. */
  record PrimaryKey(@Nullable String name, List<String> columns) implements Constraint {}

  /** UNIQUE. */
  record Unique(
      @Nullable String name, List<String> columns, List<String> included, boolean nullsDistinct)
      implements Constraint {}

  /** CHECK, which is valid unless ALTER TABLE adds it as NOT VALID. */
  record CheckCondition(@Nullable String name, Term condition, boolean valid)
      implements Constraint {}

  /**
   * FOREIGN KEY, which is valid unless ALTER TABLE adds it as NOT VALID.
   *
   * @param referenced empty for the parent's primary key
   */
  record References(
      @Nullable String name,
      List<String> columns,
      RelationName parent,
      List<String> referenced,
      List<String> setOnDelete,
      ForeignKey.Options options,
      boolean valid)
      implements Constraint {
    public References notValid() {
      return new References(name, columns, parent, referenced, setOnDelete, options, false);
    }
  }
}
