package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Write;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** Writes a migration's UPDATE so that it means, in a diff, what the merge does. */
public record UpdateText(Table table, Expr condition, SequencedMap<ColumnId, Expr> values) {
  /**
   * Returns the statement as it was written, if its words mean this in UTC and with these types.
   * Otherwise it is printed from its values.
   */
  public String or(String written, Binder.Enums types) {
    String meant = print();
    try {
      return read(written, types).print().equals(meant) ? written : meant;
    } catch (SqlException namesSomethingGone) {
      return meant;
    }
  }

  private UpdateText read(String statement, Binder.Enums types) {
    var update = (Write.Update) Parser.parse(statement).getFirst().statement();
    Binder binder = EditScope.binder(table.columns(), update.table().alias(), types);
    var assigned = new LinkedHashMap<ColumnId, Expr>();
    for (Write.Assignment assignment : update.assignments()) {
      Column column = table.column(assignment.column());
      RowUpdate.valueOf(assignment, column, binder)
          .ifPresent(
              value -> assigned.put(column.id(), Exprs.readLiterals(value, Environment.DEFAULT)));
    }
    return new UpdateText(
        table,
        Exprs.readLiterals(RowUpdate.conditionOf(update, binder), Environment.DEFAULT),
        assigned);
  }

  private String print() {
    return "UPDATE "
        + SqlPrinter.name(table)
        + " SET "
        + values.entrySet().stream()
            .map(set ->
                Names.quote(table.column(set.getKey()).name())
                    + " = "
                    + SqlPrinter.assigned(set.getValue(), table))
            .collect(Collectors.joining(", "))
        + (condition.equals(Exprs.TRUE) ? "" : " WHERE " + SqlPrinter.expression(condition, table));
  }
}
