package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;

/** Tells whether a mapping gives different keys to any two rows that have different keys. */
public final class OneToOne {
  private OneToOne() {}

  /** Returns false where it cannot be sure. The mapping must give only a key. */
  public static boolean keepsKeysApart(RowMapping key) {
    return key.readsOnlyKey()
        && key.from().key().stream()
            .allMatch(column -> key.values().stream().anyMatch(value -> keepsApart(value, column)));
  }

  /** Returns whether a value surely differs for any two values of the column. */
  public static boolean keepsApart(Expr value, ColumnId column) {
    return Conversions.undo(value, column).isPresent()
        || switch (value) {
          case Expr.ExactCast cast -> keepsApart(cast.operand(), column);
          case Expr.Cast cast -> keepsValues(cast) && keepsApart(cast.operand(), column);
          case Expr.Pinned pinned -> keepsApart(pinned.operand(), column);
          case Expr.Call call when call.arguments().size() == 2 ->
              keepsApart(call, call.arguments().getFirst(), call.arguments().getLast(), column)
                  || keepsApart(
                      call, call.arguments().getLast(), call.arguments().getFirst(), column);
          default -> false;
        };
  }

  private static boolean keepsValues(Expr.Cast cast) {
    Type from = cast.operand().type();
    Type to = cast.type();
    return (from.scalar().isEnum() && to.scalar().isEnum())
        || (from.isInteger() && to.isInteger())
        || (from.isInteger() && to.isText() && to.length() < 0)
        || Conversions.widens(from, to);
  }

  private static boolean keepsApart(Expr.Call call, Expr operand, Expr other, ColumnId column) {
    boolean isExact = call.type().isInteger() || call.type().kind() == Type.Kind.NUMERIC;
    boolean keepsValues =
        switch (call.function()) {
          case "+", "-" -> isExact;
          case "*" -> isExact && !isZero(other);
          case "||" -> call.type().isText();
          default -> false;
        };
    return keepsValues && Conversions.isConstant(other) && keepsApart(operand, column);
  }

  private static boolean isZero(Expr constant) {
    return Exprs.walk(constant)
        .anyMatch(part ->
            part instanceof Expr.Constant number
                && Exprs.value(number) instanceof Number value
                && value.doubleValue() == 0);
  }
}
