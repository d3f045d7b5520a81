package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A check constraint. A row breaks it when the condition is false.
 *
 * @param notValid true if only the rows written since it was added must meet it; otherwise null
 */
public record Check(long id, String name, Expr condition, @Nullable Boolean notValid) {
  public Check(long id, String name, Expr condition) {
    this(id, name, condition, null);
  }

  /** Returns whether every row meets it. */
  public boolean isValid() {
    return notValid == null;
  }

  public Check withValidity(boolean valid) {
    return new Check(id, name, condition, valid ? null : true);
  }

  public Check withName(String newName) {
    return new Check(id, newName, condition, notValid);
  }

  /** Returns the check with its condition replaced. */
  public Check map(UnaryOperator<Expr> change) {
    return new Check(id, name, change.apply(condition), notValid);
  }
}
