package io.anabranch.gateway.plan;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.TableId;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.ParameterSlots.Trait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The new values of an update whose SET uses a sequence, and whose RETURNING moves one. As in
 * PostgreSQL, each row is computed, written and returned before the next, so a write that fails
 * leaves no later draw behind. That takes a round trip for each row.
 *
 * @param inputs the variables that the values read
 * @param found what the query that finds the rows must give for each of those
 */
record DrawsInTurn(List<Formula> values, List<Expr.Parameter> inputs, List<Expr> found) {
  /**
   * Returns nothing for other updates, or if a value would then read the statement's own writes.
   *
   * @param changed the tables that the update may write
   */
  static Optional<DrawsInTurn> of(
      List<Expr> assigned, List<Expr> returned, Set<TableId> changed, Variables variables) {
    ParameterSlots slots = variables.slots();
    if (assigned.stream().noneMatch(slots::usesSequence)
        || returned.stream().noneMatch(value -> slots.has(value, Trait.MOVES_SEQUENCE))) {
      return Optional.empty();
    }
    List<Definition> first = new ArrayList<>();
    List<Expr> values = assigned.stream().map(value -> takeOut(value, first, slots)).toList();
    if (variables.scanAny(values, changed)) {
      return Optional.empty();
    }
    List<Expr.Parameter> inputs = List.copyOf(slots.reads(values));
    return Optional.of(
        new DrawsInTurn(
            Formula.all(values), inputs, inputs.stream().map(Definition.inlining(first)).toList()));
  }

  /** Leaves the subqueries and locks that are always needed to the query, before any write. */
  private static Expr takeOut(Expr value, List<Definition> first, ParameterSlots slots) {
    if (slots.usesSequence(value)) {
      return EarlyEffects.computesAllOperands(value)
          ? Exprs.mapChildren(value, operand -> takeOut(operand, first, slots))
          : value;
    }
    if (slots.slotsIn(List.of(value)).stream().noneMatch(slots::isComputed)) {
      return value;
    }
    first.add(new Definition(slots.register(value.type()), value));
    return first.getLast().variable();
  }
}
