package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.RowOrder;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.exec.Sorter;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The steps of a query that the gateway takes on its own rows. */
final class Relations {
  private Relations() {}

  /** Returns the same rows, each of which is put into the registers as it is read. */
  static Relation loading(Relation input, List<Expr.Parameter> registers) {
    return execution ->
        input
            .open(execution)
            .map(row -> {
              execution.load(registers, row);
              return row;
            });
  }

  static Relation project(Relation input, @Nullable Expr condition, List<Expr> values) {
    Formula test = new Formula(Objects.requireNonNullElse(condition, Exprs.TRUE));
    List<Formula> formulas = Formula.all(values);
    return execution ->
        input
            .open(execution)
            .filter(_ -> test.holds(execution))
            .map(_ -> Formula.evaluate(formulas, execution));
  }

  static Relation finish(
      Relation input, boolean distinct, List<Type> types, RowOrder order, Paging paging) {
    return execution -> {
      Paging.Page page = paging.page(execution);
      RowSource rows = input.open(execution);
      if (distinct) {
        Set<List<Object>> seen = new TreeSet<>(RowOrder.ofAll(types));
        rows =
            rows.filter(seen::add)
                .map(row -> {
                  execution.hold(row, "DISTINCT");
                  return row;
                });
      }
      if (!order.keys().isEmpty()) {
        return page.of(Sorter.sort(execution, rows, types, order, page.end()));
      }
      return page.of(rows);
    };
  }
}
