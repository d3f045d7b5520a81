package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.DrawMarks;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.ParameterSlots.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Unless it makes {@link DrawsInTurn}, an update computes the new values of all its rows before it
 * returns one. So the calls on sequences in RETURNING, which may show an effect of SET, are made
 * right after their row's values, if all that move one can be. Other effects, such as locks, wait
 * for the write. A currval that stays there gives what it would have given early.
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
        && assignments.stream().map(Operation.Assignment::value).anyMatch(slots::usesSequence)) {
      var calls = new Calls(new ArrayList<>(), row, slots);
      List<Expr> returned = written.stream().map(calls::take).toList();
      if (returned.stream().noneMatch(value -> slots.has(value, Trait.MOVES_SEQUENCE))) {
        return new EarlyEffects(calls.early(), returned);
      }
      var none = new Calls(new ArrayList<>(), row, slots);
      Expr first = none.fromHere(written.getFirst());
      return new EarlyEffects(
          none.early(), Node.concat(List.of(first), written.subList(1, written.size())));
    }
    return none(written);
  }

  static EarlyEffects none(List<Expr> returned) {
    return new EarlyEffects(List.of(), returned);
  }

  /** Ends the RETURNING of a run, after which currval gives the latest values again. */
  static void end(Execution execution) {
    execution.forget(DrawMarks.class, DrawMarks.class).ifPresent(DrawMarks::showLatest);
  }

  private static DrawMarks marks(Execution execution) {
    return execution.once(
        DrawMarks.class,
        DrawMarks.class,
        () -> new DrawMarks(Exchange.of(execution).session().draws()));
  }

  static boolean computesAllOperands(Expr value) {
    return value instanceof Expr.Call
        || value instanceof Expr.Cast
        || value instanceof Expr.Compare;
  }

  /** The calls that are made early. */
  private record Calls(List<Definition> early, StoredRow row, ParameterSlots slots) {
    /** Takes the calls out of a value that is always computed. */
    Expr take(Expr value) {
      if (!slots.usesSequence(value)) {
        return value;
      }
      if (Collections.disjoint(slots.reads(List.of(value)), row.variables())
          && slots.slotsIn(List.of(value)).stream()
              .filter(slots::hasEffect)
              .allMatch(slots::usesSequence)) {
        return define(value);
      }
      return computesAllOperands(value) ? Exprs.mapChildren(value, this::take) : fromHere(value);
    }

    /** Returns a value that is computed late, but finds the sequences as they are at this point. */
    Expr fromHere(Expr value) {
      var mark =
          new Formula(
              define(
                  slots.withEffect(
                      DrawMarks.TYPE, List.of(), Set.of(), execution -> marks(execution).mark())));
      var late = new Formula(value);
      return slots.computed(
          value.type(),
          List.of(mark, late),
          execution -> {
            marks(execution).show((ArrayValue) Objects.requireNonNull(mark.evaluate(execution)));
            return late.evaluate(execution);
          });
    }

    private Expr.Parameter define(Expr value) {
      early.add(new Definition(slots.register(value.type()), value));
      return early.getLast().variable();
    }
  }
}
