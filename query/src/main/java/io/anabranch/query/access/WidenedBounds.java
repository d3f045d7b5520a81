package io.anabranch.query.access;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import java.util.List;

/**
 * Bounds a date or timestamp key that is compared in a wider type, as in {@code at > now()}. The
 * bound may let in too much, since the whole condition is checked on each row.
 */
final class WidenedBounds {
  /** Longer than any change of a zone's offset, and shorter than the time between two. */
  private static final Expr REACH = Typing.cast(Exprs.literal("48 hours"), Type.INTERVAL);

  private static final Expr EARLIEST =
      Typing.cast(Exprs.literal("4713-01-01 00:00Z BC"), Type.TIMESTAMPTZ);
  private static final Expr LATEST =
      Typing.cast(Exprs.literal("294276-01-01 00:00Z"), Type.TIMESTAMPTZ);

  private WidenedBounds() {}

  /** Returns the types that values of this one are converted to for a comparison. */
  static List<Type> widerThan(Type type) {
    return switch (type.kind()) {
      case DATE -> List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ);
      case TIMESTAMP -> List.of(Type.TIMESTAMPTZ);
      default -> List.of();
    };
  }

  /** Returns an inclusive bound, in the key's type, on the keys that are on one side of a value. */
  static Expr bound(Expr value, Type keyType, boolean lower) {
    return Typing.cast(
        value.type().kind() == Type.Kind.TIMESTAMPTZ ? boundOfInstant(value, lower) : value,
        keyType.unlimited());
  }

  /** Near the ends of time, the arithmetic below would overflow, so a wider bound is taken. */
  private static Expr boundOfInstant(Expr instant, boolean lower) {
    Expr beyond =
        Typing.compare(
            lower ? Expr.Comparison.LESS : Expr.Comparison.GREATER,
            instant,
            lower ? EARLIEST : LATEST);
    Expr within =
        Typing.function(lower ? "least" : "greatest", List.of(instant, lower ? LATEST : EARLIEST));
    return Typing.caseOf(
        List.of(
            new Expr.When(new Expr.IsNull(instant), Exprs.NULL),
            new Expr.When(beyond, Exprs.literal(lower ? "-infinity" : "infinity"))),
        localTime(within, lower));
  }

  /** Local time is out of order where the clocks change, so the offsets on both sides are tried. */
  private static Expr localTime(Expr instant, boolean lower) {
    return Typing.function(
        lower ? "least" : "greatest",
        List.of(
            Typing.cast(instant, Type.TIMESTAMP),
            atOtherOffset(instant, "-", "+"),
            atOtherOffset(instant, "+", "-")));
  }

  private static Expr atOtherOffset(Expr instant, String there, String back) {
    Expr local = Typing.cast(Typing.operator(there, List.of(instant, REACH)), Type.TIMESTAMP);
    return Typing.operator(back, List.of(local, REACH));
  }
}
