package io.anabranch.gateway.plan;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An update computes the new values of all its rows before it returns one. So a call in RETURNING
 * that may show an effect of SET, as currval does, is made right after its row's values, if all
 * such calls can be.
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
    if (written.stream().anyMatch(slots::showsEffects)
        && assignments.stream().map(Operation.Assignment::value).anyMatch(slots::hasEffect)) {
      List<Definition> early = new ArrayList<>();
      List<Expr> returned = written.stream().map(value -> take(value, early, row, slots)).toList();
      if (returned.stream().noneMatch(slots::hasEffect)) {
        return new EarlyEffects(early, returned);
      }
    }
    return new EarlyEffects(List.of(), written);
  }

  /** Goes only into the parts that are always computed. */
  private static Expr take(
      Expr value, List<Definition> early, StoredRow row, ParameterSlots slots) {
    if (slots.hasEffect(value)
        && Collections.disjoint(slots.reads(List.of(value)), row.variables())) {
      early.add(new Definition(slots.register(value.type()), value));
      return early.getLast().variable();
    }
    return value instanceof Expr.Call || value instanceof Expr.Cast || value instanceof Expr.Compare
        ? Exprs.mapChildren(value, part -> take(part, early, row, slots))
        : value;
  }
}
