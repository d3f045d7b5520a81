package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The expression that masks a value. It fails on no row, so no error can quote its operand. */
public final class MaskCalls {
  /** No identifier can hold this character, so SQL cannot call it. */
  public static final String FUNCTION = "\0mask";

  private MaskCalls() {}

  static void defineIn(Library library) {
    library
        .define(FUNCTION, Kind.UNKNOWN, Library.ANY, Kind.TEXT, Kind.BYTEA)
        .forCall(call -> {
          MaskKind kind = kindOf(call);
          var masker = new Masker((Bytes) constant(call, 2));
          return a ->
              a.nullable(0) == null || kind == MaskKind.NULL
                  ? null
                  : masker.mask(kind, call.type(), a.value(0));
        });
  }

  /** The kind must suit the value's type. */
  public static Expr of(MaskKind kind, Bytes key, Expr value) {
    // Conversions are substituted into the operand later, and theirs would be the error.
    return new Expr.Call(
        value.type(),
        FUNCTION,
        List.of(
            new Expr.OnError(value, Exprs.constant(value.type(), null)),
            Exprs.constant(Type.TEXT, kind.name()),
            Exprs.constant(Type.BYTEA, key)));
  }

  public static boolean is(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(FUNCTION);
  }

  public static boolean isIn(Expr expr) {
    return Exprs.walk(expr).anyMatch(MaskCalls::is);
  }

  /** Returns the expression as it would be on the real values. */
  public static Expr without(Expr expr) {
    return isIn(expr) ? Exprs.rewrite(expr, node -> is(node) ? operand(node) : node) : expr;
  }

  /** Returns the column under a mask that is NULL only where that column is. */
  public static Optional<Expr> nullOnlyWith(Expr expr) {
    return is(expr)
            && kindOf((Expr.Call) expr) != MaskKind.NULL
            && operand(expr) instanceof Expr.ColumnRef column
        ? Optional.of(column)
        : Optional.empty();
  }

  private static Expr operand(Expr mask) {
    return ((Expr.OnError) ((Expr.Call) mask).arguments().getFirst()).attempt();
  }

  private static MaskKind kindOf(Expr.Call call) {
    return MaskKind.valueOf((String) constant(call, 1));
  }

  private static Object constant(Expr.Call call, int index) {
    return Objects.requireNonNull(Exprs.value((Expr.Constant) call.arguments().get(index)));
  }
}
