package io.anabranch.query.run;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import java.util.List;

/** What an operator reads: rows, and the registers by which expressions know their columns. */
public record Input(Relation rows, List<Expr.Parameter> columns) {
  public List<Type> types() {
    return RowLists.types(columns);
  }

  /** Returns the rows, each of which is put into the registers as it is read. */
  public RowSource loading(Execution execution) {
    return rows.open(execution)
        .map(row -> {
          execution.checkCancelled();
          execution.load(columns, row);
          return row;
        });
  }

  public Relation filter(List<Formula> conditions) {
    return execution -> loading(execution).filter(_ -> Formula.allHold(conditions, execution));
  }

  public Relation project(List<Formula> values) {
    return execution -> loading(execution).map(_ -> Formula.evaluate(values, execution));
  }
}
