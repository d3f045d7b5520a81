package io.anabranch.model.expr;

import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.List;
import java.util.Optional;
import java.util.function.LongBinaryOperator;

/**
 * An expression over longs alone, from which code can be generated. A condition is 1 or 0. It has
 * the expression's value wherever none of its fields is NULL and no operator throws.
 */
public sealed interface Arithmetic {
  /** A field that is not NULL. If its type is no long, its value is not used. */
  record Field(int number) implements Arithmetic {}

  /** A constant. */
  record Literal(long value) implements Arithmetic {}

  /** The operator may throw {@link ArithmeticException}. */
  record Operation(LongBinaryOperator operator, Arithmetic left, Arithmetic right)
      implements Arithmetic {}

  /** Returns nothing for an expression that needs other values. */
  static Optional<Arithmetic> of(Expr expr, Layout layout) {
    int field = RowCodec.storedField(layout, expr);
    if (field >= 0) {
      return expr.type().isLong() ? Optional.of(new Field(field)) : Optional.empty();
    }
    return switch (expr) {
      case Expr.Constant constant when constant.type().isLong() && constant.value() != null ->
          Optional.of(new Literal((Long) Values.decode(constant.type(), constant.value())));
      case Expr.Constant _ when expr.equals(Exprs.TRUE) -> Optional.of(new Literal(1));
      case Expr.Cast cast -> integer(cast.type(), cast.operand(), layout);
      case Expr.ExactCast cast -> integer(cast.type(), cast.operand(), layout);
      case Expr.Call call
          when Functions.of(call).implementation() instanceof Signature.OnLongs(var operator) -> {
        int width = call.type().size();
        yield fold((a, b) -> fit(operator.applyAsLong(a, b), width), call.arguments(), layout);
      }
      case Expr.Compare(Expr.Comparison comparison, Expr left, Expr right) ->
          fold(
              (a, b) -> comparison.holds(Long.compare(a, b)) ? 1 : 0, List.of(left, right), layout);
      case Expr.And and -> fold((a, b) -> a & b, and.operands(), layout);
      case Expr.Or or -> fold((a, b) -> a | b, or.operands(), layout);
      case Expr.Not not -> with(of(not.operand(), layout), (a, _) -> a ^ 1);
      case Expr.IsNull(Expr operand) -> {
        int stored = RowCodec.storedField(layout, operand);
        yield with(stored >= 0 ? Optional.of(new Field(stored)) : of(operand, layout), (_, _) -> 0);
      }
      default -> Optional.empty();
    };
  }

  private static Optional<Arithmetic> integer(Type to, Expr operand, Layout layout) {
    Type from = operand.type();
    int width = to.size();
    return from.isInteger() && to.isInteger() && from.alias() == null && to.alias() == null
        ? with(of(operand, layout), (a, _) -> fit(a, width))
        : Optional.empty();
  }

  private static Optional<Arithmetic> with(Optional<Arithmetic> only, LongBinaryOperator operator) {
    return only.map(operand -> new Operation(operator, operand, new Literal(0)));
  }

  private static Optional<Arithmetic> fold(
      LongBinaryOperator operator, List<Expr> operands, Layout layout) {
    return operands.stream()
        .map(operand -> of(operand, layout))
        .reduce((left, right) -> left.flatMap(a -> right.map(b -> new Operation(operator, a, b))))
        .orElse(Optional.empty());
  }

  private static long fit(long value, int width) {
    int spare = Long.SIZE - Byte.SIZE * width;
    if (value << spare >> spare != value) {
      throw new ArithmeticException();
    }
    return value;
  }
}
