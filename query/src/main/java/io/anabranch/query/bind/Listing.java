package io.anabranch.query.bind;

import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Relation;
import java.util.List;

/** Rows that the gateway makes itself, and their columns. */
public record Listing(List<ResultColumn> columns, Relation rows) {
  /** Returns it as a query whose rows depend on these arguments. */
  BoundQuery bound(String name, List<Expr> arguments, ParameterSlots slots) {
    return new BoundQuery(
        columns,
        new Node.Source(name, slots.registers(ResultColumn.types(columns)), arguments, rows));
  }
}
