package io.anabranch.model.expr;

import io.anabranch.model.type.Type;

/**
 * Tells which stored expressions need {@link Expr.Bounded}. One with few long values cannot do much
 * harm, and stays as it is written, so that it costs no counting and equals those of old schemas.
 */
public final class CostlyExpressions {
  private static final int FEW_LONG_VALUES = 32;
  private static final int FEW_AT_ONCE = 3;

  private CostlyExpressions() {}

  /** Returns an expression that gives the same values, but whose work on a row has a bound. */
  public static Expr bound(Expr expr) {
    // A change of type looks for the conversion that binding has put around a value.
    if (expr instanceof Expr.Cast cast && !cast.explicit()) {
      return Exprs.mapChildren(cast, CostlyExpressions::bound);
    }
    // Replayed commands of this release call it too, so which expressions get a bound must stay.
    return unboundedValues(expr) > FEW_LONG_VALUES || atOnce(expr) > FEW_AT_ONCE
        ? new Expr.Bounded(expr)
        : expr;
  }

  /** Returns how many values of any length an expression reads or makes outside every bound. */
  public static int unboundedValues(Expr expr) {
    return expr instanceof Expr.Bounded
        ? 0
        : (mayBeLong(expr) ? 1 : 0)
            + Exprs.children(expr).stream().mapToInt(CostlyExpressions::unboundedValues).sum();
  }

  /** Returns the most such values that are on the heap together. */
  private static int atOnce(Expr expr) {
    boolean keepsOperands =
        expr instanceof Expr.Call
            || expr instanceof Expr.Compare
            || expr instanceof Expr.In
            || expr instanceof Expr.Updated;
    int most = mayBeLong(expr) ? 1 : 0;
    int kept = 0;
    for (Expr operand : Exprs.children(expr)) {
      most = Math.max(most, kept + atOnce(operand));
      kept += keepsOperands && mayBeLong(operand) ? 1 : 0;
    }
    return most;
  }

  private static boolean mayBeLong(Expr expr) {
    Type type = expr.type();
    return !(expr instanceof Expr.Constant)
        && (type.isText()
            || type.kind() == Type.Kind.BYTEA
            || type.isJson()
            || type.isArray()
            || type.kind() == Type.Kind.NUMERIC);
  }
}
