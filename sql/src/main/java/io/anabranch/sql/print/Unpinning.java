package io.anabranch.sql.print;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spells out the time zone that a check was fixed to when its column became timestamptz, so that
 * the printed check means the same in any session.
 */
final class Unpinning {
  private Unpinning() {}

  static Expr withZonesNamed(Expr condition) {
    return Exprs.rewrite(
        condition,
        node ->
            node instanceof Expr.Pinned(Environment environment, Expr operand)
                ? Exprs.rewrite(operand, inner -> inZone(inner, environment))
                : node);
  }

  private static Expr inZone(Expr node, Environment environment) {
    if (!(node instanceof Expr.Cast(Type to, Expr operand, boolean _, _))
        || Exprs.volatility(node) == Volatility.IMMUTABLE) {
      return node;
    }
    if (operand instanceof Expr.Constant) {
      return Exprs.constant(to, Evaluator.constant(node, List.of(), environment));
    }
    if (Stream.of(to, operand.type())
        .anyMatch(type -> Casts.Category.of(type.kind()) != Casts.Category.TIME)) {
      return node;
    }
    Expr time = operand.type().isTimestamp() ? operand : Typing.cast(operand, Type.TIMESTAMP);
    return Typing.cast(
        Typing.function(
            "timezone",
            List.of(Exprs.literal(TimeZones.nameForClock(environment.zoneName())), time)),
        to);
  }
}
