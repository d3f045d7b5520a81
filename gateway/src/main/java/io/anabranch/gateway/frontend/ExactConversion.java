package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Formula;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts values to another type, if they survive the way there and back. */
record ExactConversion(Evaluator value, Evaluator isExact) {
  /** A length or scale is no part of how a client reads a value, so it is not enforced. */
  static ExactConversion of(Type from, Type to) {
    Expr value = new Expr.Parameter(from, 0);
    Type type = to.unlimited();
    boolean sameKind = from.kind() == type.kind() && from.scalar().kind() == type.scalar().kind();
    Expr converted = sameKind ? value : cast(value, type);
    Expr exact =
        sameKind || type.isText() || (from.isArray() && type.scalar().isText())
            ? Exprs.TRUE
            : same(cast(converted, from.unlimited()), value);
    return new ExactConversion(
        Evaluator.compile(converted, Formula.NO_ROW), Evaluator.compile(exact, Formula.NO_ROW));
  }

  /** Fails with a data exception if the value would change. */
  @Nullable Object apply(@Nullable Object given, Environment environment) {
    Frame frame = new Frame(Formula.NO_ROW, Collections.singletonList(given), environment);
    if (!isExact.test(frame)) {
      throw new SqlException(SqlState.DATA_EXCEPTION, "It would be rounded or cut.");
    }
    return value.evaluate(frame);
  }

  /** A type without equality, such as json, is compared by its text. */
  private static Expr same(Expr one, Expr other) {
    return one.type().isComparable()
        ? new Expr.Not(Typing.compare(Expr.Comparison.DISTINCT, one, other))
        : same(cast(one, Type.TEXT), cast(other, Type.TEXT));
  }

  private static Expr cast(Expr value, Type type) {
    if (value.type().equals(Type.INET) && type.isText()) {
      // The cast would add a mask, which the type itself does not show.
      return Typing.cast(Typing.function("abbrev", List.of(value)), type);
    }
    return Typing.cast(
        Casts.allowed(value.type(), type, Casts.Context.EXPLICIT)
            ? value
            : Typing.cast(value, Type.TEXT),
        type);
  }
}
