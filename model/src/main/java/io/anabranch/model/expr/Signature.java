package io.anabranch.model.expr;

import io.anabranch.model.type.Type.Kind;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or an operator.
 *
 * @param parameters the kinds that it takes; UNKNOWN stands for any
 * @param variadic whether the last parameter repeats
 * @param revision gives the revision that a call with these arguments needs, if any; see {@link
 *     Revisions}
 */
record Signature(
    String name,
    List<Kind> parameters,
    boolean variadic,
    Kind result,
    Volatility volatility,
    Function<List<Expr>, @Nullable Integer> revision,
    Implementation implementation) {
  /** How a result is computed. */
  sealed interface Implementation {}

  /** Integer arithmetic, which throws ArithmeticException on overflow or a zero divisor. */
  record OnLongs(LongBinaryOperator operator) implements Implementation {}

  /** Any other function. A strict one gives NULL, uncalled, if an argument is NULL. */
  record OnValues(Body body, boolean strict) implements Implementation {}

  /** A function whose code is chosen once for each call. It is called on NULL too. */
  record ForCall(Function<Expr.Call, Body> body) implements Implementation {}

  /** A function's code. */
  interface Body {
    @Nullable Object apply(Arguments arguments);
  }

  boolean takes(int count) {
    return variadic ? count >= parameters.size() - 1 : count == parameters.size();
  }

  Kind parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }
}
