package io.anabranch.query.algebra;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.query.run.ParameterSlots;
import java.util.List;

/**
 * One mention of a user's table.
 *
 * @param variables one for each of its columns, in their order
 */
public record StoredRow(Table table, List<Expr.Parameter> variables) {
  public List<Expr.Parameter> key() {
    return table.keyColumns().stream()
        .map(column -> variables.get(table.position(column.id())))
        .toList();
  }

  /** Returns the expression as a shard reads it, with the table's columns for their variables. */
  public Expr stored(Expr expr) {
    int first = variables.getFirst().index();
    return Exprs.rewrite(
        expr,
        part ->
            part instanceof Expr.Parameter(_, int index)
                    && index >= first
                    && index < first + variables.size()
                ? table.columns().get(index - first).reference()
                : part);
  }

  public static StoredRow of(Table table, ParameterSlots slots) {
    return new StoredRow(
        table, slots.registers(table.columns().stream().map(Column::type).toList()));
  }
}
