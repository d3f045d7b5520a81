package io.anabranch.model.expr;

import io.anabranch.base.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes an {@link Expr.Updated}. */
final class UpdateNode implements Node {
  private final Node[] inputs;
  private final Node[] conditions;
  private final Node assigned;
  private final Node[] tests;
  private final List<Expr.Guard> guards;

  UpdateNode(Expr.Updated update, NodeCompiler compiler) {
    inputs = compiler.compileAll(update.inputs());
    conditions = compiler.compileAll(Exprs.conjuncts(update.condition()));
    assigned = compiler.compile(update.value());
    guards = update.guards();
    tests = compiler.compileAll(guards.stream().map(Expr.Guard::condition).toList());
  }

  @Override
  public @Nullable Object value(Frame frame) {
    @Nullable Object[] outer = frame.inputs;
    long earlier = frame.heldSoFar();
    try {
      @Nullable Object[] values = new Object[inputs.length + 1];
      for (int i = 0; i < inputs.length; i++) {
        values[i] = frame.held(inputs[i].value(frame));
      }
      frame.inputs = values;
      for (Node condition : conditions) {
        if (!Boolean.TRUE.equals(condition.value(frame))) {
          return values[0];
        }
      }
      values[inputs.length] = frame.held(assigned.value(frame));
      for (int i = 0; i < tests.length; i++) {
        if (Boolean.FALSE.equals(tests[i].value(frame))) {
          throw new SqlException(guards.get(i).state(), guards.get(i).message());
        }
      }
      return values[inputs.length];
    } finally {
      frame.inputs = outer;
      frame.releaseTo(earlier);
    }
  }
}
