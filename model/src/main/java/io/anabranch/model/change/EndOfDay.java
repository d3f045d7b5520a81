package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;

/**
 * The time 24:00 becomes an interval of 24 hours, which a cast takes to 00:00. Replicas work out a
 * change's way back as they apply their log, so the change says whether that way gives 24:00. Its
 * own casts stay as they are, and so equal to those in indexes and in other branches' edits.
 */
public final class EndOfDay {
  private EndOfDay() {}

  /** Marks a change that makes intervals of times. It needs version 7. */
  public static SchemaChange marked(SchemaChange change) {
    return change.tables().stream()
            .anyMatch(table ->
                table instanceof TableChange.Altered altered
                    && altered.rows().values().stream().anyMatch(EndOfDay::makesInterval))
        ? change.withWholeDays()
        : change;
  }

  private static boolean makesInterval(Expr value) {
    return (value instanceof Expr.Cast cast
            && areTimeAndInterval(cast.operand().type(), cast.type()))
        || Exprs.children(value).stream().anyMatch(EndOfDay::makesInterval);
  }

  /** Returns a marked change's way back. */
  static RowMapping.Inverse kept(RowMapping.Inverse back) {
    return new RowMapping.Inverse(
        back.rows().map(value -> Exprs.rewrite(value, EndOfDay::kept)), back.lost());
  }

  static Expr kept(Expr node) {
    return node instanceof Expr.ExactCast cast
            && areTimeAndInterval(cast.type(), cast.operand().type())
        ? cast.revised()
        : node;
  }

  private static boolean areTimeAndInterval(Type time, Type interval) {
    return time.scalar().kind() == Type.Kind.TIME && interval.scalar().kind() == Type.Kind.INTERVAL;
  }
}
