package io.anabranch.query.run;

import io.anabranch.base.Heap;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.PrintedLengths;
import io.anabranch.model.type.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that the gateway evaluates, over {@link ParameterSlots} alone. */
public final class Formula {
  public static final Layout NO_ROW = new Layout(List.of(), List.of());

  private final Expr expr;
  private final Evaluator evaluator;

  /** Other values are counted where they come from: a statement, a message or a shard. */
  private final boolean makesValue;

  public Formula(Expr expr) {

    this.expr = expr;
    this.evaluator = Evaluator.compile(expr, NO_ROW);
    this.makesValue = callsFunction(expr);
  }

  public static List<Formula> all(List<? extends Expr> exprs) {
    return exprs.stream().map(Formula::new).toList();
  }

  public static List<Object> evaluate(List<Formula> formulas, Execution execution) {
    Object[] values = new Object[formulas.size()];
    long bytes = 0;
    long made = 0;
    for (int i = 0; i < values.length; i++) {
      values[i] = formulas.get(i).evaluate(execution);
      if (formulas.get(i).makesValue && values[i] instanceof Json json) {
        // Measuring it prints it.
        long least = PrintedLengths.of(json);
        requireWithinLimit(bytes + least);
        execution.makeRoomForRow(made + least);
      }
      long length = RowSizes.content(values[i]);
      bytes += length;
      requireWithinLimit(bytes);
      if (formulas.get(i).makesValue) {
        made += Heap.ofArray(length);
        execution.makeRoomForRow(made);
      }
    }
    return Arrays.asList(values);
  }

  private static void requireWithinLimit(long rowBytes) {
    if (rowBytes > QueryLimits.COMPUTED_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a computed row is over the limit of " + QueryLimits.COMPUTED_ROW_BYTES + " bytes");
    }
  }

  private static boolean callsFunction(Expr expr) {
    return !(expr instanceof Expr.Constant || expr instanceof Expr.Parameter)
        && Exprs.walk(expr).anyMatch(Expr.Call.class::isInstance);
  }

  public Type type() {
    return expr.type();
  }

  public Expr expr() {
    return expr;
  }

  /** Returns whether all the conditions are true. Those after one that is not are not tried. */
  public static boolean allHold(List<Formula> conditions, Execution execution) {
    for (Formula condition : conditions) {
      if (!condition.holds(execution)) {
        return false;
      }
    }
    return true;
  }

  public @Nullable Object evaluate(Execution execution) {
    return evaluator.evaluate(execution.frame());
  }

  public boolean holds(Execution execution) {
    return evaluator.test(execution.frame());
  }
}
