package io.anabranch.model.change;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Set;

/**
 * Tells which expressions have a value for every row. Whatever is not known to is taken as able to
 * fail, which only costs a scan.
 *
 * <p>Replicas must agree on the answers for a command that is already in their logs, so a change to
 * them needs a new flag in that command.
 */
public final class Fallibility {
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          "lower",
          "upper",
          "length",
          "char_length",
          "nullif",
          "anabranch_identical",
          MaskCalls.FUNCTION,
          "gen_random_uuid",
          "random");

  private static final Set<String> DIVISIONS = Set.of("/", "%", "mod");

  private Fallibility() {}

  public static boolean canFail(RowMapping mapping) {
    return mapping.values().stream().anyMatch(Fallibility::canFail);
  }

  public static boolean canFail(Expr expr) {
    return !Exprs.walk(expr).allMatch(Fallibility::isTotal);
  }

  /** Returns whether a mapping repeats a value so often that a row could pass its limit. */
  public static boolean canOutgrow(RowMapping mapping) {
    Multiset<ColumnId> copies = HashMultiset.create();
    for (Expr value : mapping.values()) {
      if (canBeLong(value.type())) {
        copies.addAll(Exprs.columns(value));
      }
    }
    return mapping.from().fields().stream()
        .anyMatch(field ->
            canBeLong(field.type())
                && copies.count(field.id()) >= RowLimits.COMPUTED_BYTES / RowLimits.STORED_BYTES);
  }

  private static boolean canBeLong(Type type) {
    return type.size() < 0;
  }

  /** Returns a condition that fails where the expression does, and is true elsewhere. */
  public static Expr evaluates(Expr expr) {
    return new Expr.Or(List.of(new Expr.IsNull(expr), Exprs.TRUE));
  }

  /** Returns whether a condition only {@link #evaluates} an expression that cannot fail. */
  public static boolean isTrial(Expr condition) {
    return condition instanceof Expr.Or(List<Expr> operands)
        && operands.getFirst() instanceof Expr.IsNull(Expr value)
        && condition.equals(evaluates(value))
        && !canFail(value);
  }

  /** Returns whether a node has a value wherever its operands have. */
  public static boolean isTotal(Expr node) {
    return switch (node) {
      case Expr.Cast cast -> convertsAll(cast.operand().type(), cast.type());
      case Expr.Call call -> TOTAL_FUNCTIONS.contains(call.function()) || dividesSafely(call);
      case Expr.ExactCast _, Expr.Parameter _, Expr.Bounded _ -> false;
      case Expr.Updated update -> update.guards().isEmpty();
      case Expr.Constant _,
          Expr.Input _,
          Expr.ColumnRef _,
          Expr.Compare _,
          Expr.And _,
          Expr.Or _,
          Expr.Not _,
          Expr.IsNull _,
          Expr.In _,
          Expr.Case _,
          Expr.Coalesce _,
          Expr.OnError _,
          Expr.Pinned _,
          Expr.Seeded _ ->
          true;
    };
  }

  private static boolean convertsAll(Type from, Type to) {
    boolean toUnlimitedText = to.isText() && to.length() < 0;
    return Conversions.widens(from, to)
        || (toUnlimitedText && (from.isText() || from.isInteger()))
        || (from.isInteger() && (to.equals(Type.DOUBLE) || holdsEvery(from, to)));
  }

  private static boolean holdsEvery(Type integer, Type to) {
    int digits = Long.toString(Long.MAX_VALUE >> (Long.SIZE - integer.size() * Byte.SIZE)).length();
    return to.kind() == Type.Kind.NUMERIC
        && (to.length() < 0 || to.length() - to.scale() >= digits);
  }

  /** Dividing the lowest integer by -1 overflows, so only positive divisors count. */
  private static boolean dividesSafely(Expr.Call call) {
    return DIVISIONS.contains(call.function())
        && call.type().isInteger()
        && Conversions.unwidened(call.arguments().getLast()) instanceof Expr.Constant divisor
        && Exprs.value(divisor) instanceof Long value
        && value > 0;
  }
}
