package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.Slots;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the select list of a table. Shards compute what they can. The gateway computes a value that
 * calls a function with an effect, for each row that the query gives.
 */
final class RowValues {
  private RowValues() {}

  static Relation plan(
      Names names,
      Table table,
      @Nullable Expr filter,
      List<Expr> values,
      RowOrder order,
      Paging paging,
      Query.@Nullable Locking locking) {
    Slots slots = names.planning.slots;
    if (values.stream().noneMatch(slots::hasEffect)) {
      return TableSelect.plan(
          names, table, filter, values, order, paging, locking, names.isOutermost());
    }
    if (order.keys().stream().anyMatch(key -> slots.hasEffect(values.get(key.column())))) {
      throw SqlException.unsupported("ordering a table by a function that has an effect");
    }
    // Each value keeps its position, by which the order names it. Columns for the gateway follow.
    List<Expr> fetched =
        new ArrayList<>(
            values.stream().map(value -> slots.hasEffect(value) ? Exprs.TRUE : value).toList());
    List<Expr.Parameter> registers =
        new ArrayList<>(slots.registers(fetched.stream().map(Expr::type).toList()));
    List<Expr> results = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      results.add(
          slots.hasEffect(values.get(i))
              ? Exprs.rewrite(
                  values.get(i),
                  part -> {
                    if (!(part instanceof Expr.ColumnRef)) {
                      return part;
                    }
                    fetched.add(part);
                    registers.add(slots.register(part.type()));
                    return registers.getLast();
                  })
              : registers.get(i));
    }
    Relation rows = TableSelect.plan(names, table, filter, fetched, order, paging, locking, false);
    return Relations.project(Relations.loading(rows, registers), null, results);
  }
}
