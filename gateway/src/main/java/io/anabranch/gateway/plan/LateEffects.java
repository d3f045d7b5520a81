package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.protocol.client.RejectedRowException;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.SubqueryValues.Attempt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The subqueries with effects in an INSERT's ON CONFLICT and RETURNING, of which only a shard can
 * tell whether they are needed. It is sent an error in place of each. If it raises that, the
 * subquery is run, and the rows are sent again.
 */
final class LateEffects {
  private final ParameterSlots slots;
  private final Map<Expr.Parameter, Expr> standIns = new HashMap<>();

  /** The errors that the shards have raised in one execution. */
  private record Asked(Set<String> messages) {}

  LateEffects(ParameterSlots slots) {
    this.slots = slots;
  }

  Expr deferredIn(Expr expr) {
    return Exprs.rewrite(
        expr,
        part ->
            part instanceof Expr.Parameter slot
                    && slots.hasEffectOnce(slot)
                    && slots.isPortable(slot, List.copyOf(slots.reads(List.of(slot))))
                ? standIns.computeIfAbsent(slot, this::standIn)
                : part);
  }

  /** Repeats a step, which a failure undoes, until it has all the values that it reads. */
  <T> T supplying(Execution execution, Supplier<T> step) {
    while (true) {
      try {
        return step.get();
      } catch (RejectedRowException e) {
        String message = e.error().getMessage();
        if (standIns.keySet().stream().noneMatch(slot -> request(slot).equals(message))
            || !asked(execution).add(message)) {
          throw e;
        }
      }
    }
  }

  private Expr standIn(Expr.Parameter slot) {
    ParameterSlots.Computation value = execution -> execution.get(slot.index());
    return Attempt.onShard(
        slot.type(),
        slots,
        execution ->
            asked(execution).contains(request(slot))
                ? Attempt.once(value, execution)
                : new Attempt(null, new SqlException(SqlState.DATA_EXCEPTION, request(slot))));
  }

  private Set<String> asked(Execution execution) {
    return execution.once(this, Asked.class, () -> new Asked(new HashSet<>())).messages();
  }

  private static String request(Expr.Parameter slot) {
    return "the shard needs subquery " + slot.index();
  }
}
