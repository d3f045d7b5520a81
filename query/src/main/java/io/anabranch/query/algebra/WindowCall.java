package io.anabranch.query.algebra;

import io.anabranch.model.expr.Expr;
import io.anabranch.query.run.WindowFrame;
import io.anabranch.query.run.WindowFunction;
import java.util.List;
import java.util.function.UnaryOperator;

/** A function over a window. */
public record WindowCall(
    Expr.Parameter result,
    WindowFunction function,
    Expr filter,
    List<Expr> arguments,
    WindowFrame frame) {
  public WindowCall map(UnaryOperator<Expr> change) {
    return new WindowCall(
        result, function, change.apply(filter), arguments.stream().map(change).toList(), frame);
  }
}
