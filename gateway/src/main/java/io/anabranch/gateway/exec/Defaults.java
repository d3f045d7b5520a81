package io.anabranch.gateway.exec;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.query.run.Slots;
import io.anabranch.sql.bind.Binder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives a column its value in a row that names none. */
public final class Defaults {
  private Defaults() {}

  /** Returns the default. A generated column's is NULL, since the shard computes it. */
  public static Expr of(Column column, Slots slots) {
    if (column.identity() != null) {
      return slots.computed(
          column.type(),
          execution ->
              Exchange.of(execution)
                  .session()
                  .services()
                  .counters()
                  .next(
                      Exchange.of(execution).session().databaseId(),
                      column,
                      Exchange.of(execution).session().cancellation()));
    }
    return column.defaultValue() == null
        ? new Expr.Constant(column.type(), null)
        : Binder.assign(column.defaultValue(), column);
  }

  /** Returns the named columns, or all if none are named. */
  public static List<Column> columns(Table table, List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return names.isEmpty() ? table.visibleColumns() : names.stream().map(table::column).toList();
  }
}
