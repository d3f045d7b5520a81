package io.anabranch.gateway.plan;

import io.anabranch.base.Wire;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.exec.Formula;
import io.anabranch.gateway.exec.Rehearsal;
import io.anabranch.gateway.exec.Slots;
import io.anabranch.gateway.introspect.SystemFunction;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Tuple;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One mention of a system function. A {@link Rehearsal} does not repeat its effects. */
final class SystemCall implements Slots.Computation {
  private final SystemFunction function;
  private final boolean hasEffect;
  private final List<Formula> arguments;
  private final List<Type> types;

  SystemCall(SystemFunction function, boolean hasEffect, List<Expr> arguments) {
    this.hasEffect = hasEffect;
    this.function = function;
    this.arguments = Formula.all(arguments);
    this.types = arguments.stream().map(Expr::type).toList();
  }

  @Override
  public @Nullable Object compute(Execution execution) {
    List<Object> values = Formula.evaluate(arguments, execution);
    Rehearsal rehearsal = execution.rehearsal();
    if (rehearsal == null) {
      return function.apply(execution, values);
    }
    if (hasEffect) {
      return rehearsal.callOnce(
          this, values, () -> Optional.ofNullable(function.apply(execution, values)));
    }
    return rehearsal.observe(
        this,
        Wire.encode(Tuple.class, Tuple.of(types, values)),
        function.result(),
        () -> Optional.ofNullable(function.apply(execution, values)));
  }
}
