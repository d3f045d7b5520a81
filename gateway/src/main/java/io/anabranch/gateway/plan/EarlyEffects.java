package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.ParameterSlots.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * An update computes the new values of all its rows before it returns one. So the calls on
 * sequences in RETURNING, which may show an effect of SET, are made right after their row's values,
 * if all that move one can be. Other effects, such as locks, wait for the write.
 *
 * @param early those calls, in order
 * @param returned RETURNING, which reads their variables
 */
record EarlyEffects(List<Definition> early, List<Expr> returned) {
  static EarlyEffects of(
      List<Expr> written,
      List<Operation.Assignment> assignments,
      StoredRow row,
      ParameterSlots slots) {
    if (written.stream().anyMatch(value -> slots.has(value, Trait.READS_SEQUENCE))
        && assignments.stream().map(Operation.Assignment::value).anyMatch(slots::hasEffect)) {
      var calls = new Calls(new ArrayList<>(), row, slots);
      List<Expr> returned = written.stream().map(value -> calls.take(value, true)).toList();
      if (returned.stream().noneMatch(value -> slots.has(value, Trait.MOVES_SEQUENCE))) {
        return new EarlyEffects(calls.early(), returned);
      }
    }
    return new EarlyEffects(List.of(), written);
  }

  static boolean computesAllOperands(Expr value) {
    return value instanceof Expr.Call
        || value instanceof Expr.Cast
        || value instanceof Expr.Compare;
  }

  private record Calls(List<Definition> early, StoredRow row, ParameterSlots slots) {
    /** Takes the calls out of a value, which is always computed or only in some branch. */
    Expr take(Expr value, boolean always) {
      if (!slots.usesSequence(value)) {
        return value;
      }
      if (Collections.disjoint(slots.reads(List.of(value)), row.variables())
          && slots.slotsIn(List.of(value)).stream()
              .filter(slots::hasEffect)
              .allMatch(slots::usesSequence)) {
        if (always) {
          return define(value);
        }
        if (value instanceof Expr.Parameter && !slots.has(value, Trait.MOVES_SEQUENCE)) {
          return new Expr.Coalesce(value.type(), List.of(define(orNull(value)), value));
        }
      }
      return Exprs.mapChildren(value, part -> take(part, always && computesAllOperands(value)));
    }

    private Expr define(Expr value) {
      early.add(new Definition(slots.register(value.type()), value));
      return early.getLast().variable();
    }

    /** A sequence that nothing has drawn from must fail only the branch that reads it. */
    private Expr orNull(Expr read) {
      var formula = new Formula(read);
      return slots.withEffect(
          read.type(),
          List.of(formula),
          Set.of(),
          execution -> {
            try {
              return formula.evaluate(execution);
            } catch (SqlException e) {
              if (e.state() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                throw e;
              }
              return null;
            }
          });
    }
  }
}
