package io.anabranch.gateway.plan;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.ParameterSlots.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
      Variables variables) {
    ParameterSlots slots = variables.slots();
    if (written.stream().anyMatch(value -> slots.has(value, Trait.READS_SEQUENCE))
        && assignments.stream().map(Operation.Assignment::value).anyMatch(slots::hasEffect)) {
      var calls = new Calls(new ArrayList<>(), new HashMap<>(), row, variables);
      List<Expr> returned = written.stream().map(calls::take).toList();
      if (returned.stream().noneMatch(value -> slots.has(value, Trait.MOVES_SEQUENCE))) {
        calls.reads().forEach(slots::prefer);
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

  /**
   * The calls that are made early.
   *
   * @param reads those that only read a sequence and stay in their place, with their variables
   */
  private record Calls(
      List<Definition> early,
      Map<Expr.Parameter, Expr.Parameter> reads,
      StoredRow row,
      Variables variables) {
    /** Takes the calls out of a value that is always computed. */
    Expr take(Expr value) {
      ParameterSlots slots = variables.slots();
      if (!slots.usesSequence(value)) {
        return value;
      }
      if (Collections.disjoint(slots.reads(List.of(value)), row.variables())
          && slots.slotsIn(List.of(value)).stream()
              .filter(slots::hasEffect)
              .allMatch(slots::usesSequence)) {
        return define(value);
      }
      if (computesAllOperands(value)) {
        return Exprs.mapChildren(value, this::take);
      }
      variables
          .effectsWithin(List.of(value))
          .filter(slots::onlyReadsSequence)
          .forEach(read -> reads.put(read, define(slots.attempting(read))));
      return value;
    }

    private Expr.Parameter define(Expr value) {
      early.add(new Definition(variables.slots().register(value.type()), value));
      return early.getLast().variable();
    }
  }
}
