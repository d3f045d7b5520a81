package io.anabranch.model.expr;

import io.anabranch.base.SqlException;
import io.anabranch.model.type.RecordedZones;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index keeps the rules of the zones that it names, so that every replica computes the same
 * entries for ever, whatever its JDK. A query has the present rules, and so matches the index only
 * while those are the same.
 */
public final class IndexZones {
  private IndexZones() {}

  /** Makes an immutable expression independent of the JDK's rules. */
  public static Expr record(Expr expr) {
    return Exprs.rewrite(expr, node -> node instanceof Expr.Call call ? recorded(call) : node);
  }

  private static Expr recorded(Expr.Call call) {
    RecordedZones zones = zonesFor(call);
    if (zones != null) {
      ConstantBudget.charge(zones.packed());
    }
    return call.withZones(zones);
  }

  /** Takes out the rules that this JDK still has, which changes no result. */
  public static Expr withoutCurrent(Expr expr) {
    return without(expr, RecordedZones::areCurrent);
  }

  /** Returns the expression as it was written. */
  public static Expr withoutAny(Expr expr) {
    return without(expr, _ -> true);
  }

  private static Expr without(Expr expr, Predicate<RecordedZones> which) {
    return Exprs.rewrite(
        expr,
        node ->
            node instanceof Expr.Call call && call.zones() != null && which.test(call.zones())
                ? call.withZones(null)
                : node);
  }

  private static @Nullable RecordedZones zonesFor(Expr.Call call) {
    Expr name = TimeFunctions.zoneName(call);
    if (name == null) {
      return null;
    }
    if (!Exprs.columns(name).isEmpty()) {
      return RecordedZones.ofAll();
    }
    try {
      return Evaluator.constant(name, List.of(), Environment.DEFAULT) instanceof String text
          ? RecordedZones.of(text).orElse(null)
          : null;
    } catch (SqlException _) {
      // It fails on every row too.
      return null;
    }
  }
}
