package io.anabranch.sql.syntax;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ForeignKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE. */
public sealed interface TableAction {
  /** ADD COLUMN, where {@code using} fills the column in the rows that exist. */
  record AddColumn(
      Ddl.ColumnDefinition column,
      boolean ifNotExists,
      List<Ddl.Constraint> constraints,
      @Nullable Term using)
      implements TableAction {}

  /** DROP COLUMN. */
  record DropColumn(String column, boolean ifExists, boolean cascade) implements TableAction {}

  /** RENAME COLUMN. */
  record RenameColumn(String column, String newName) implements TableAction {}

  /** RENAME TO. */
  record RenameTable(String newName) implements TableAction {}

  /** RENAME CONSTRAINT. */
  record RenameConstraint(String name, String newName) implements TableAction {}

  /** ALTER COLUMN ... TYPE. */
  record SetType(String column, TypeName type, @Nullable Term using) implements TableAction {}

  /** SET NOT NULL or DROP NOT NULL. */
  record SetNotNull(String column, boolean notNull) implements TableAction {}

  /** SET DEFAULT, or DROP DEFAULT when there is no value. */
  record SetDefault(String column, @Nullable Term value) implements TableAction {}

  /** DROP EXPRESSION, which makes a generated column an ordinary one. */
  record DropExpression(String column, boolean ifExists) implements TableAction {}

  /** ADD GENERATED ... AS IDENTITY. */
  record AddIdentity(String column, Column.Identity identity, SequenceOptions sequence)
      implements TableAction {}

  /** DROP IDENTITY. */
  record DropIdentity(String column, boolean ifExists) implements TableAction {}

  /** ADD CONSTRAINT. */
  record AddConstraint(Ddl.Constraint constraint) implements TableAction {}

  /** VALIDATE CONSTRAINT. */
  record ValidateConstraint(String name) implements TableAction {}

  /** DROP CONSTRAINT. */
  record DropConstraint(String name, boolean ifExists, boolean cascade) implements TableAction {}

  /** ALTER CONSTRAINT. */
  record AlterConstraint(String name, ForeignKey.Timing timing) implements TableAction {}
}
