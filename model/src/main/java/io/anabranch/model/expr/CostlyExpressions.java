package io.anabranch.model.expr;

import io.anabranch.model.type.Type;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells which stored expressions need {@link Expr.Bounded}. One with few long values cannot do much
 * harm, and stays as it is written, so that it costs no counting and equals those of old schemas.
 */
public final class CostlyExpressions {
  private static final int FEW_LONG_VALUES = 32;
  private static final int FEW_AT_ONCE = 3;

  private static final Pattern SLOW_FUNCTIONS =
      Pattern.compile("~.*|regexp_.*|substring|translate|power|pow|\\^|exp|ln|log.*");

  private CostlyExpressions() {}

  /**
   * Returns about how long each of these expressions' {@link Steps} takes, going by the slowest
   * kind of work among them. No result may depend on it.
   */
  public static int nanosPerStep(List<Expr> expressions) {
    boolean slow =
        expressions.stream()
            .flatMap(Exprs::walk)
            .anyMatch(node ->
                (node.type().isJson() && !Exprs.children(node).isEmpty())
                    || Exprs.children(node).stream().anyMatch(child -> child.type().isJson())
                    || (node instanceof Expr.Call call
                        && SLOW_FUNCTIONS.matcher(call.function()).matches()));
    return slow ? 20 : 2;
  }

  /** Returns whether it would get a bound today and has none, as one from before 0.3.0 may. */
  public static boolean lacksBound(Expr expr) {
    return Exprs.walk(expr).noneMatch(Expr.Bounded.class::isInstance) && !bound(expr).equals(expr);
  }

  /** Returns whether its work on a row could be far more than the row's length. */
  public static boolean mayBeSlow(Expr expr) {
    return Exprs.walk(expr)
        .anyMatch(node ->
            node instanceof Expr.Call call
                && (mayBeLong(call)
                    || call.arguments().stream().anyMatch(CostlyExpressions::mayBeLong)));
  }

  /** Returns whether it does more with a value of any length than pass it on. */
  public static boolean worksOnLongValues(Expr expr) {
    return Exprs.walk(expr).skip(1).anyMatch(CostlyExpressions::mayBeLong) || mayBeSlow(expr);
  }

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
