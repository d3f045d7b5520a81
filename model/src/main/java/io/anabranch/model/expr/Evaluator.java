package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It is immutable: all that changes lives in a {@link Frame}. */
public final class Evaluator {
  private static final Layout NO_COLUMNS = new Layout(List.of(), List.of());

  private final Layout layout;
  private final Node root;

  private Evaluator(Layout layout, Node root) {
    this.layout = layout;
    this.root = root;
  }

  public static Evaluator compile(Expr expr, Layout layout) {
    return new Evaluator(layout, new NodeCompiler(layout).compile(expr));
  }

  /** Compiles what replicas compute while they apply a log: see {@link ContainedNode}. */
  public static Evaluator ofStored(Expr expr, Layout layout) {
    return new Evaluator(layout, new ContainedNode(new NodeCompiler(layout).compile(expr)));
  }

  /** Compiles an index's part or predicate, which also keeps its {@link SlowValues}. */
  public static Evaluator ofIndex(Expr expr, Layout layout) {
    Evaluator stored = ofStored(expr, layout);
    return CostlyExpressions.mayBeSlow(expr) && Exprs.volatility(expr) == Volatility.IMMUTABLE
        ? new Evaluator(layout, SlowValues.keeping(expr, layout, stored.root))
        : stored;
  }

  /**
   * Compiles a WHERE, to be {@link #test}ed. A condition that is NULL rules the row out, so those
   * after it, which it may guard, are not tried.
   */
  public static Evaluator filter(Expr condition, Layout layout) {
    var compiler = new NodeCompiler(layout);
    Node[] conditions =
        Exprs.conjuncts(condition).stream().map(compiler::compile).toArray(Node[]::new);
    return new Evaluator(
        layout,
        conditions.length == 1
            ? conditions[0]
            : frame -> {
              for (Node each : conditions) {
                if (!Boolean.TRUE.equals(each.value(frame))) {
                  return false;
                }
              }
              return true;
            });
  }

  /** Evaluates, once, an expression that reads no column. */
  public static @Nullable Object constant(
      Expr expr, List<? extends @Nullable Object> parameters, Environment environment) {
    return compile(expr, NO_COLUMNS).evaluate(new Frame(NO_COLUMNS, parameters, environment));
  }

  /**
   * Returns the value for the frame's row.
   *
   * @throws SqlException with the error that PostgreSQL would raise
   */
  public @Nullable Object evaluate(Frame frame) {
    return root.value(frame);
  }

  /** Evaluates an immutable expression without parameters on one row. */
  public @Nullable Object evaluate(Bytes row) {
    return evaluate(new Frame(layout).row(row));
  }

  /** Returns an integer, date or timestamp unboxed. {@link Frame#wasNull} tells if it is NULL. */
  public long evaluateLong(Frame frame) {
    return root.unboxed(frame);
  }

  /** Returns whether a condition is true, as WHERE asks: NULL is not. */
  public boolean test(Frame frame) {
    return root.value(frame) instanceof Boolean truth && truth;
  }
}
