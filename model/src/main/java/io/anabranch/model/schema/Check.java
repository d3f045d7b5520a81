package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import java.util.function.UnaryOperator;

/** A check constraint. A row breaks it when the condition is false. */
public record Check(long id, String name, Expr condition) {
  public Check withName(String newName) {
    return new Check(id, newName, condition);
  }

  /** Returns the check with its condition replaced. */
  public Check map(UnaryOperator<Expr> change) {
    return new Check(id, name, change.apply(condition));
  }
}
