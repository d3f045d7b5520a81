package io.anabranch.sql.edit;

import io.anabranch.base.version.VersionGate;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.TableAction;
import io.anabranch.sql.syntax.TableAction.AddColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One ALTER TABLE. As in PostgreSQL, its actions run by kind and not in the order written. */
final class TableAlteration {
  private enum Pass {
    DROP,
    TYPE,
    ADD_COLUMN,
    OTHER,
    VALIDATE
  }

  private final SchemaDraft schema;
  private final TableDraft table;
  private final ColumnEdits columns;
  private final ConstraintEdits constraints;
  private final List<Ddl.Constraint> newConstraints = new ArrayList<>();

  TableAlteration(SchemaDraft schema, TableDraft table) {
    this.schema = schema;
    this.table = table;
    this.columns = new ColumnEdits(schema, table);
    this.constraints = new ConstraintEdits(schema, table);
  }

  void run(List<TableAction> actions) {
    for (Pass pass : Pass.values()) {
      actions.stream()
          .filter(action -> passOf(action) == pass)
          .forEach(action -> new ViewEdits(schema).around(table, action, () -> apply(action)));
      if (pass == Pass.TYPE) {
        columns.followNewTypes();
        followInForeignKeys(actions);
      } else if (pass == Pass.OTHER) {
        constraints.addAll(newConstraints);
      }
    }
  }

  private void followInForeignKeys(List<TableAction> actions) {
    Set<ColumnId> retyped = new HashSet<>();
    for (TableAction action : actions) {
      if (action instanceof TableAction.SetType set) {
        table.findColumn(set.column()).map(Column::id).ifPresent(retyped::add);
      }
    }
    if (!retyped.isEmpty()) {
      var keys = new ForeignKeyEdits(schema, table);
      keys.requireMatchingTypes();
      if (VersionGate.allows(7)) {
        keys.actLast(retyped);
      }
    }
  }

  private static Pass passOf(TableAction action) {
    return switch (action) {
      case TableAction.DropColumn _,
          TableAction.DropConstraint _,
          TableAction.DropExpression _,
          TableAction.DropIdentity _ ->
          Pass.DROP;
      case TableAction.SetDefault set when set.value() == null -> Pass.DROP;
      case TableAction.SetNotNull set when !set.notNull() -> Pass.DROP;
      case TableAction.SetType _ -> Pass.TYPE;
      case AddColumn _ -> Pass.ADD_COLUMN;
      case TableAction.ValidateConstraint _, TableAction.AlterConstraint _ -> Pass.VALIDATE;
      default -> Pass.OTHER;
    };
  }

  private void apply(TableAction action) {
    switch (action) {
      case AddColumn add -> {
        if (columns.add(add)) {
          newConstraints.addAll(add.constraints());
        }
      }
      case TableAction.DropColumn drop -> columns.drop(drop);
      case TableAction.RenameColumn rename -> columns.rename(rename);
      case TableAction.SetType set -> columns.setType(set);
      case TableAction.SetNotNull set -> columns.setNotNull(set);
      case TableAction.SetDefault set -> columns.setDefault(set);
      case TableAction.DropExpression drop -> columns.dropExpression(drop);
      case TableAction.DropIdentity drop -> columns.dropIdentity(drop);
      case TableAction.AddIdentity add -> columns.addIdentity(add);
      case TableAction.AddConstraint add -> newConstraints.add(add.constraint());
      case TableAction.ValidateConstraint validate -> constraints.validate(validate.name());
      case TableAction.AlterConstraint alter -> constraints.alter(alter);
      case TableAction.DropConstraint drop -> constraints.drop(drop);
      case TableAction.RenameConstraint rename -> constraints.rename(rename);
      case TableAction.RenameTable rename -> {
        schema.claim(table.namespace, rename.newName(), false);
        schema.types().requireFree(rename.newName());
        new CounterNames(schema).keep(table, List.copyOf(table.columns));
        table.name = rename.newName();
      }
    }
  }
}
