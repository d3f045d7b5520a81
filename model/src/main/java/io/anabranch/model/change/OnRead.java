package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells which mappings are cheap enough to run on each read, for as long as a branch lives.
 *
 * <p>Replicas choose trees by the answers while they apply their logs, so a change to them needs a
 * new flag in the switch.
 */
public final class OnRead {
  private static final int MOST_STEPS = 64;

  /** Of a constant, and of a type that pads its values. */
  private static final int MOST_BYTES = 256;

  /** The work of each is about the size of its operands. */
  private static final Set<String> FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "abs",
          "round",
          "trunc",
          "floor",
          "ceil",
          "nullif",
          "least",
          "greatest",
          "lower",
          "upper",
          "length",
          "char_length",
          "btrim",
          "||");

  /** Dividing a {@code numeric} takes as long as all the rest of a scan. */
  private static final Set<String> DIVISIONS = Set.of("/", "%", "mod");

  private OnRead() {}

  /**
   * Returns whether a row keeps its key, and is quickly computed within the limit on its size.
   * Masks count for nothing, so that they never cost a copy.
   */
  public static boolean suits(RowMapping mapping) {
    List<Expr> computed =
        mapping.values().stream().map(MaskCalls::without).filter(OnRead::isComputed).toList();
    // A narrowing only looks at a value, however many columns a merge has widened.
    List<Expr> steps =
        computed.stream()
            .filter(value -> InPlace.sameBytes(value).isEmpty() || value.type().isArray())
            .flatMap(Exprs::walk)
            .limit(MOST_STEPS + 1)
            .toList();
    return mapping.keepsKey()
        && !Fallibility.canOutgrow(mapping)
        && computed.stream().allMatch(value -> Exprs.volatility(value) == Volatility.IMMUTABLE)
        && steps.size() <= MOST_STEPS
        && steps.stream().allMatch(OnRead::isCheap);
  }

  /** Returns whether a value takes more than copying bytes. */
  public static boolean isComputed(Expr value) {
    return !(value instanceof Expr.Constant) && Exprs.storedColumn(value).isEmpty();
  }

  private static boolean isCheap(Expr step) {
    return switch (step) {
      case Expr.Constant constant ->
          constant.value() == null || constant.value().length() <= MOST_BYTES;
      case Expr.Call call when DIVISIONS.contains(call.function()) -> call.type().size() > 0;
      case Expr.Call call -> FUNCTIONS.contains(call.function()) && hasPlainTypes(call);
      case Expr.Cast _, Expr.ExactCast _, Expr.Compare _, Expr.In _ -> hasPlainTypes(step);
      case Expr.ColumnRef _,
          Expr.And _,
          Expr.Or _,
          Expr.Not _,
          Expr.IsNull _,
          Expr.Case _,
          Expr.Coalesce _,
          Expr.Pinned _ ->
          true;
      case Expr.Parameter _,
          Expr.Input _,
          Expr.OnError _,
          Expr.Seeded _,
          Expr.Bounded _,
          Expr.Updated _ ->
          false;
    };
  }

  private static boolean hasPlainTypes(Expr step) {
    return Stream.concat(Stream.of(step), Exprs.children(step).stream())
        .map(Expr::type)
        .noneMatch(type ->
            type.isArray()
                || type.isJson()
                || (type.kind() == Type.Kind.CHAR && type.length() > MOST_BYTES));
  }
}
