package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;

/**
 * Refuses to store an expression whose value PostgreSQL would take from a session's IntervalStyle.
 * One that is stored always prints an interval in the style {@code postgres}.
 */
final class IntervalTexts {
  private IntervalTexts() {}

  /** Existing rows are filled in the style of the statement's own session. */
  static void refuseInFill(Expr value, EditContext context) {
    if (context.isoIntervals() && Exprs.printsInterval(value)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "filling a column with an interval's text under IntervalStyle iso_8601 is not supported",
          "A schema change can write an interval only as \"1 day\", and not as \"P1D\".",
          "Run SET IntervalStyle = postgres first, or fill a new column on production with an ordinary UPDATE.");
    }
  }

  /** A check would follow the style of each later writer, so the present one does not matter. */
  static void refuseInCheck(Expr before, Expr retyped) {
    if (Exprs.printsInterval(retyped) && !Exprs.printsInterval(before)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a new type that makes a check read an interval's text is not supported",
          "That text depends on each writer's IntervalStyle.",
          "Drop the check, and add one that compares intervals.");
    }
  }
}
