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
            : new Expr.Not(
                Typing.compare(Expr.Comparison.DISTINCT, cast(converted, from.unlimited()), value));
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

  private static Expr cast(Expr value, Type type) {
    return Typing.cast(
        Casts.allowed(value.type(), type, Casts.Context.EXPLICIT)
            ? value
            : Typing.cast(value, Type.TEXT),
        type);
  }
}
