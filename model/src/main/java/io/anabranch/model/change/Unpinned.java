package io.anabranch.model.change;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.type.Type;
import java.util.List;

/**
 * Gives one meaning, the same on every replica, to the parts of a way back that depend on a
 * session. Logs hold such mappings, so this meaning must stay.
 */
final class Unpinned {
  private Unpinned() {}

  /**
   * Returns an immutable value. Text is read as a time in a fixed session: a way back checks its
   * result, and no text that a time prints as depends on the session. Any other such part fails on
   * the rows that reach it, since its session is not known.
   */
  static Expr settle(Expr value) {
    if (Exprs.volatility(value) == Volatility.IMMUTABLE) {
      return value;
    }
    if (value instanceof Expr.Seeded(long seed, List<Expr> key, Expr operand)) {
      // Its operand is volatile only by itself.
      Expr seeded = new Expr.Seeded(seed, key.stream().map(Unpinned::settle).toList(), operand);
      if (Exprs.volatility(seeded) == Volatility.IMMUTABLE) {
        return seeded;
      }
    }
    Expr node = Exprs.mapChildren(value, Unpinned::settle);
    if (Exprs.volatility(node) == Volatility.IMMUTABLE) {
      return node;
    }
    return readsTime(node)
        ? new Expr.Pinned(Environment.DEFAULT, node)
        : Preimages.require(
            Exprs.FALSE,
            Exprs.constant(node.type(), null),
            "the value depends on a time or a time zone that was not recorded");
  }

  private static boolean readsTime(Expr node) {
    return (node instanceof Expr.Cast || node instanceof Expr.ExactCast)
        && node.type().scalar().kind() == Type.Kind.TIME
        && Exprs.children(node).getFirst().type().scalar().isText();
  }
}
