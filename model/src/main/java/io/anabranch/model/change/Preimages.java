package io.anabranch.model.change;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out backwards a value that was written after its column was rewritten. It undoes casts and
 * exact arithmetic with constants, and the result counts only if rewriting it gives the value
 * again.
 */
public final class Preimages {
  private Preimages() {}

  /**
   * Returns an old column's value over the present one. It fails where there is none.
   *
   * @param rewritten this column, and the others that the merge rewrote
   */
  static Expr of(Expr forward, Column old, Column present, Set<ColumnId> rewritten) {
    if (Updates.anyIn(forward)) {
      Optional<Expr> back = beforeUpdates(withoutOverwrites(forward, rewritten), old, present);
      if (back.isPresent()) {
        return back.get();
      }
    }
    Expr nothing = Exprs.constant(old.type(), null);
    if (!readsOnly(forward, old)) {
      return require(
          new Expr.And(List.of(new Expr.IsNull(present.reference()), Exprs.FALSE)), nothing, old);
    }
    return find(forward, old, present).orElseGet(() -> checked(nothing, forward, old, present));
  }

  /** Like {@link #of}, but empty if the rewrite is of a kind that has no way back. */
  public static Optional<Expr> find(Expr forward, Column old, Column present) {
    return readsOnly(forward, old)
        ? solve(forward, present.reference(), UnaryOperator.identity())
            .map(candidate -> checked(candidate, forward, old, present))
        : Optional.empty();
  }

  /** A value that the updates would not change stays, even if they make it of another too. */
  private static Optional<Expr> beforeUpdates(Expr converted, Column old, Column present) {
    if (Exprs.volatility(converted) != Volatility.IMMUTABLE) {
      return Optional.empty();
    }
    Optional<Expr> solved = find(converted, old, present);
    Expr unmatched =
        Exprs.rewrite(
            converted,
            node ->
                switch (node) {
                  case Expr.Updated update -> update.inputs().getFirst();
                  case Expr.Bounded bounded -> bounded.operand();
                  default -> node;
                });
    if (!readsOnly(converted, old) || !Updates.anyIn(converted)) {
      return solved;
    }
    return solve(unmatched, present.reference(), UnaryOperator.identity())
        .map(candidate -> checked(candidate, converted, old, present))
        .map(same -> solved.<Expr>map(back -> new Expr.OnError(same, back)).orElse(same))
        .or(() -> solved);
  }

  /**
   * A column that is set from none of the rewritten ones keeps its meaning, so a later value stays.
   */
  private static Expr withoutOverwrites(Expr forward, Set<ColumnId> rewritten) {
    // After 2 has become 3 and 1 has become 2, a later 2 is not the old 2.
    boolean recodes =
        Exprs.walk(forward)
                .filter(node -> node instanceof Expr.Updated update && replacesValues(update))
                .distinct()
                .count()
            > 1;
    return Exprs.rewrite(
        Exprs.unseeded(forward),
        node -> {
          if (node instanceof Expr.Bounded(Expr operand)
              && CostlyExpressions.bound(operand).equals(operand)
              && !Updates.anyIn(operand)) {
            return operand;
          }
          if (!(node instanceof Expr.Updated update)) {
            return node;
          }
          return Collections.disjoint(
                      Exprs.columns(Updates.opened(update.value(), update.inputs())), rewritten)
                  && !(recodes && replacesValues(update))
              ? update.inputs().getFirst()
              : unguarded(update);
        });
  }

  /**
   * Returns whether an update picks rows by its column's value, and not just by the lack of one.
   */
  private static boolean replacesValues(Expr.Updated update) {
    var own = new Expr.Input(update.type(), 0);
    var lack = new Expr.IsNull(own);
    return Exprs.walk(update.condition()).filter(own::equals).count()
        > Exprs.walk(update.condition()).filter(lack::equals).count();
  }

  /** The revert checks the old constraints itself, so what only the guards read does not count. */
  private static Expr unguarded(Expr.Updated update) {
    Set<Expr> read =
        Stream.of(update.condition(), update.value())
            .flatMap(Exprs::walk)
            .collect(Collectors.toSet());
    List<Expr> inputs = new ArrayList<>();
    for (Expr input : update.inputs()) {
      inputs.add(
          read.contains(new Expr.Input(input.type(), inputs.size()))
              ? input
              : Exprs.constant(input.type(), null));
    }
    return new Expr.Updated(
        update.statement(), update.names(), inputs, update.condition(), update.value(), List.of());
  }

  private static boolean readsOnly(Expr forward, Column old) {
    return Exprs.columns(forward).equals(Set.of(old.id()));
  }

  private static Expr checked(Expr candidate, Expr forward, Column old, Column present) {
    Expr again = Exprs.substitute(forward, Map.of(old.id(), candidate));
    return require(
        new Expr.Not(Typing.compare(Expr.Comparison.DISTINCT, again, present.reference())),
        candidate,
        old);
  }

  private static Expr require(Expr fits, Expr candidate, Column old) {
    String reason =
        "the old value of column \"%s\" cannot be worked out from its present one"
            .formatted(old.name());
    Expr required =
        Typing.function("anabranch_require", List.of(fits, Exprs.constant(Type.TEXT, reason)));
    return new Expr.Case(
        old.type(), List.of(new Expr.When(required, candidate)), Exprs.constant(old.type(), null));
  }

  /**
   * Returns what the column must be for an expression over it to give a result.
   *
   * @param pin gives a cast the time zone in which the rewrite ran
   */
  private static Optional<Expr> solve(Expr forward, Expr result, UnaryOperator<Expr> pin) {
    try {
      return switch (forward) {
        case Expr.ColumnRef _ -> Optional.of(result);
        case Expr.Bounded bounded when Updates.anyIn(bounded) ->
            solve(bounded.operand(), result, pin);
        case Expr.Updated update ->
            solve(Updates.opened(update.value(), update.inputs()), result, pin);
        case Expr.Pinned pinned ->
            solve(pinned.operand(), result, back -> new Expr.Pinned(pinned.environment(), back));
        case Expr.Cast cast ->
            solve(cast.operand(), pin.apply(Typing.cast(result, cast.operand().type())), pin);
        case Expr.Call call when isExact(call.type()) && call.arguments().size() == 2 -> {
          boolean onLeft = Conversions.isConstant(call.arguments().getLast());
          Expr operand = call.arguments().get(onLeft ? 0 : 1);
          Expr constant = call.arguments().get(onLeft ? 1 : 0);
          yield Conversions.isConstant(constant) && isExact(operand.type())
              ? undo(call, result, constant, onLeft)
                  .flatMap(back -> solve(operand, Typing.cast(back, operand.type()), pin))
              : Optional.empty();
        }
        default -> Optional.empty();
      };
    } catch (SqlException noSuchCast) {
      return Optional.empty();
    }
  }

  /** A division of integers drops its remainder, so it has no way back. */
  private static Optional<Expr> undo(Expr.Call call, Expr result, Expr constant, boolean onLeft) {
    return Optional.ofNullable(
        switch (call.function()) {
          case "+" -> Typing.operator("-", List.of(result, constant));
          case "-" ->
              onLeft
                  ? Typing.operator("+", List.of(result, constant))
                  : Typing.operator("-", List.of(constant, result));
          case "*" -> Typing.operator("/", List.of(result, constant));
          case "/" ->
              onLeft && !call.type().isInteger()
                  ? Typing.operator("*", List.of(result, constant))
                  : null;
          default -> null;
        });
  }

  private static boolean isExact(Type type) {
    return type.isInteger() || type.kind() == Type.Kind.NUMERIC;
  }
}
