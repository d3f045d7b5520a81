package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the way of a value that is first converted back to its old type and then to another. On
 * that detour it would have to fit a type that neither side has any more.
 */
public final class Detours {
  private Detours() {}

  /** Takes the detours out of a mapping that starts with the way back from a change. */
  public static RowMapping without(RowMapping mapping, RowMapping back) {
    Set<Expr> narrowings = Set.copyOf(back.values());
    return mapping.map(value -> Exprs.rewrite(value, node -> shortened(node, narrowings)));
  }

  /**
   * Joins the steps back through the versions of an enum, of which each value that production adds
   * would otherwise leave one. The result fails on the same values.
   */
  public static Expr joined(Expr value) {
    return Exprs.rewrite(
        value,
        node ->
            node instanceof Expr.ExactCast outer
                    && outer.type().scalar().isEnum()
                    && outer.operand() instanceof Expr.ExactCast inner
                    && Casts.keepsBytes(outer.type(), inner.type())
                    && Casts.keepsBytes(inner.type(), inner.operand().type())
                ? exactly(inner.operand(), outer.type())
                : node);
  }

  /**
   * Takes out of a way back the narrower integers at which a merge stopped, as from integer by
   * smallint to bigint. The result agrees on every value that those hold.
   */
  public static RowMapping straight(RowMapping back) {
    return back.map(Detours::straight);
  }

  static Expr straight(Expr back) {
    return Exprs.rewrite(back, Detours::pastNarrowerInteger);
  }

  private static Expr pastNarrowerInteger(Expr node) {
    if (!(node instanceof Expr.Cast cast)) {
      return node;
    }
    Type wanted = cast.type();
    Type stop = cast.operand().type();
    Expr source = converted(cast.operand());
    if (source == null || !stop.isInteger()) {
      return node;
    }
    Type from = source.type();
    if (wanted.isText() || wanted.kind() == Type.Kind.NUMERIC) {
      // The way back from a revert is its merge's own.
      return from.isInteger() && !Casts.keepsBytes(from, stop)
          ? new Expr.Cast(wanted, source, cast.explicit())
          : node;
    }
    if (!wanted.isInteger() || !Casts.keepsBytes(stop, wanted)) {
      return node;
    }
    if (from.isInteger()) {
      return from.equals(wanted) ? source : new Expr.Cast(wanted, source, false);
    }
    return cast.operand() instanceof Expr.ExactCast
            && (from.isText() || from.kind() == Type.Kind.NUMERIC)
        ? exactly(source, wanted)
        : node;
  }

  private static Expr shortened(Expr node, Set<Expr> narrowings) {
    return node instanceof Expr.Cast cast
            && narrowings.contains(cast.operand())
            && converted(cast.operand()) instanceof Expr.ColumnRef stored
        ? direct(stored, cast.operand().type(), cast.type()).orElse(node)
        : node;
  }

  private static @Nullable Expr converted(Expr value) {
    return switch (value) {
      case Expr.Cast cast -> cast.operand();
      case Expr.ExactCast cast -> cast.operand();
      default -> null;
    };
  }

  /** Returns a conversion that agrees with the detour on every value that the old type holds. */
  private static Optional<Expr> direct(Expr.ColumnRef stored, Type old, Type wanted) {
    Type from = stored.type();
    if (from.equals(wanted)) {
      return Optional.of(stored);
    }
    if (Casts.keepsBytes(old, from) && Casts.keepsBytes(old, wanted)) {
      return Optional.of(
          Casts.keepsBytes(from, wanted) || wanted.isInteger()
              ? new Expr.Cast(wanted, stored, false)
              : exactly(stored, wanted));
    }
    if (old.isInteger() && from.isInteger() && wanted.kind() == Type.Kind.NUMERIC) {
      return Optional.of(new Expr.Cast(wanted, stored, false));
    }
    boolean fixesScale =
        wanted.isInteger() || (wanted.kind() == Type.Kind.NUMERIC && wanted.length() >= 0);
    return from.kind() == Type.Kind.NUMERIC
            && fixesScale
            && (old.isInteger() || Conversions.widens(old, wanted))
        ? Optional.of(exactly(stored, wanted))
        : Optional.empty();
  }

  private static Expr exactly(Expr value, Type type) {
    return new Expr.ExactCast(type, value, new Expr.Cast(type, value, false).revision());
  }
}
