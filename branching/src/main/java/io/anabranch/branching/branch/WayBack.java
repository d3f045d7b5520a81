package io.anabranch.branching.branch;

import io.anabranch.model.change.Detours;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.protocol.SwitchPlan;
import java.util.Optional;

/**
 * Puts the way back from one of production's changes before what a branch does with the old rows.
 */
record WayBack(RowMapping rows, SwitchPlan.Anchor anchor) {
  WayBack {
    // Only an anchor of version 7 computes on read, and an older plan must give its old trees.
    rows = anchor.computesOnRead() ? Detours.straight(rows) : rows;
  }

  /** Returns nothing if the two add up to too large an expression. */
  Optional<RowMapping> then(RowMapping later) {
    return byOldTypes(later)
        .map(both -> anchor.takesShortcuts() ? Detours.without(both, rows) : both);
  }

  /**
   * Does the same for trees that exist, which can only follow by way of the old types. So it also
   * returns nothing where that would set aside values that the branch's own types hold.
   */
  Optional<RowMapping> thenUnchanged(RowMapping later) {
    Optional<RowMapping> both = byOldTypes(later);
    return both.equals(then(later)) ? both : Optional.empty();
  }

  /** Restates an expression of the old rows for the new ones. */
  Expr restate(Expr overOldRows) {
    return joined(Exprs.substitute(overOldRows, rows.valuesById()));
  }

  private Optional<RowMapping> byOldTypes(RowMapping later) {
    return rows.tryThen(later).map(both -> both.map(this::joined));
  }

  private Expr joined(Expr value) {
    return anchor.takesShortcuts() ? Detours.joined(value) : value;
  }
}
