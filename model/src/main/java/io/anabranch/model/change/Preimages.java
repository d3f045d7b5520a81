package io.anabranch.model.change;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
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
 * again. Through an update it counts only if no other value leads there too.
 */
public final class Preimages {
  /** Functions that give NULL only for NULL. */
  private static final Set<String> TOTAL =
      Set.of(
          "+", "-", "*", "/", "%", "||", "abs", "round", "lower", "upper", "btrim", "ltrim",
          "rtrim", "replace");

  private Preimages() {}

  /**
   * Returns an old column's value over the present one. It fails where there is none.
   *
   * @param intact the old values, over the present row, of the columns that the merge left whole
   */
  static Expr of(Expr rewrite, Column old, Column present, Map<ColumnId, Expr> intact) {
    Expr forward = Updates.anyIn(rewrite) ? Exprs.substitute(unguarded(rewrite), intact) : rewrite;
    Set<ColumnId> known = Updates.anyIn(rewrite) ? intact.keySet() : Set.of();
    Expr nothing = Exprs.constant(old.type(), null);
    if (!Sets.difference(Exprs.columns(forward), known).equals(Set.of(old.id()))) {
      return unknown(old, present);
    }
    Expr candidate =
        solve(forward, present.reference(), old, UnaryOperator.identity()).orElse(nothing);
    return checked(candidate, forward, old, present);
  }

  /** Returns a value that fails on every row. It reads the column, so that it is no constant. */
  static Expr unknown(Column old, Column present) {
    return require(
        new Expr.And(List.of(new Expr.IsNull(present.reference()), Exprs.FALSE)),
        Exprs.constant(old.type(), null),
        old);
  }

  /** Like {@link #of}, but empty if the rewrite is of a kind that has no way back. */
  public static Optional<Expr> find(Expr forward, Column old, Column present) {
    return readsOnly(forward, old)
        ? solve(forward, present.reference(), old, UnaryOperator.identity())
            .map(candidate -> checked(candidate, forward, old, present))
        : Optional.empty();
  }

  /** Returns whether what {@link #find} works out is sure to be the value that a row had. */
  public static boolean isOneToOne(Expr forward, ColumnId column) {
    return Conversions.undo(forward, column).isPresent()
        || Exprs.walk(forward).allMatch(Preimages::isExactArithmetic);
  }

  private static boolean isExactArithmetic(Expr node) {
    return isExact(node.type())
        && !mayShrink(node)
        && !(node instanceof Expr.Updated)
        && (!(node instanceof Expr.Cast cast)
            || Conversions.keepsMostValues(cast.operand().type(), cast.type(), cast.explicit()));
  }

  /**
   * Returns a column's value before one update. Either the update passed the row by, or it made the
   * result from another value. This fails unless those leave exactly one value.
   */
  private static Expr before(Expr.Updated update, Expr result, Column old) {
    List<ColumnId> places = new ArrayList<>();
    List<Expr> row = new ArrayList<>();
    for (Expr input : update.inputs()) {
      places.add(new ColumnId(places.size()));
      row.add(new Expr.ColumnRef(input.type(), places.getLast()));
    }
    ColumnId own = places.getFirst();
    Expr now = row.getFirst();
    Expr condition = Updates.opened(update.condition(), row);
    Expr value = Updates.opened(update.value(), row);
    Expr passedBy = new Expr.Not(isTrue(condition));
    Optional<Expr> solved =
        Exprs.columns(value).equals(Set.of(own)) && !roundsTogether(value, now.type())
            ? solve(value, now, old, UnaryOperator.identity())
            : Optional.empty();
    Expr source = solved.orElse(Exprs.constant(now.type(), null));
    Expr made =
        Exprs.substitute(
            new Expr.And(List.of(isTrue(condition), same(value, new Expr.Input(now.type(), 0)))),
            Map.of(own, source));

    List<Expr> mayBeMadeOfOthers = new ArrayList<>();
    mayBeMadeOfOthers.add(solved.isEmpty() ? Exprs.TRUE : Exprs.FALSE);
    Exprs.conjuncts(condition).stream()
        .filter(part -> !Exprs.columns(part).contains(own))
        .forEach(part -> mayBeMadeOfOthers.add(isTrue(part)));
    mayBeMadeOfOthers.add(
        !Exprs.columns(value).contains(own)
            ? same(value, now)
            : makesNoNull(value, own) ? new Expr.Not(new Expr.IsNull(now)) : Exprs.TRUE);

    Expr single =
        new Expr.Case(
            Type.BOOLEAN,
            List.of(
                new Expr.When(new Expr.And(mayBeMadeOfOthers), Exprs.FALSE),
                new Expr.When(
                    passedBy, new Expr.Or(List.of(new Expr.Not(made), same(source, now))))),
            made);
    Expr back =
        require(
            single, new Expr.Case(now.type(), List.of(new Expr.When(passedBy, now)), source), old);
    // An update computes its inputs once, so a series of these grows only by addition.
    List<Expr> inputs = new ArrayList<>(update.inputs());
    inputs.set(0, result);
    return new Expr.Updated(
        update.statement(),
        update.names(),
        inputs,
        Exprs.TRUE,
        Updates.closed(back, places),
        List.of());
  }

  /** Returns whether a cast may give neighboring values of a column the same result. */
  private static boolean roundsTogether(Expr value, Type column) {
    return Exprs.walk(value)
        .anyMatch(node ->
            node instanceof Expr.Cast cast
                && !Exprs.columns(cast).isEmpty()
                && !Conversions.keepsMostValues(cast.operand().type(), cast.type(), cast.explicit())
                && (!cast.type().equals(column)
                    || Exprs.walk(cast).anyMatch(Preimages::mayShrink)));
  }

  private static boolean mayShrink(Expr node) {
    return node instanceof Expr.Call call
        && (call.function().equals("/")
            || (call.function().equals("*")
                && call.arguments().stream().noneMatch(Preimages::isAtLeastOne)));
  }

  private static boolean isAtLeastOne(Expr factor) {
    return Exprs.volatility(factor) == Volatility.IMMUTABLE
        && Conversions.isConstant(factor)
        && Evaluator.constant(factor, List.of(), Environment.DEFAULT) instanceof Number number
        && Math.abs(number.doubleValue()) >= 1;
  }

  /** Returns whether a value is surely NULL only where the column is. */
  private static boolean makesNoNull(Expr value, ColumnId column) {
    return Exprs.walk(value)
        .allMatch(node ->
            switch (node) {
              case Expr.ColumnRef reference -> reference.column().equals(column);
              case Expr.Constant constant -> constant.value() != null;
              case Expr.Cast cast -> !cast.operand().type().isJson();
              case Expr.Call call -> TOTAL.contains(call.function());
              case Expr.Pinned _, Expr.Bounded _ -> true;
              default -> false;
            });
  }

  private static Expr isTrue(Expr condition) {
    return new Expr.Coalesce(Type.BOOLEAN, List.of(condition, Exprs.FALSE));
  }

  private static Expr same(Expr left, Expr right) {
    return left.type().scalar().kind() == Type.Kind.JSON
        ? KeptTable.same(left, right)
        : new Expr.Not(Typing.compare(Expr.Comparison.DISTINCT, left, right));
  }

  private static Expr unguarded(Expr forward) {
    return Exprs.rewrite(
        forward, node -> node instanceof Expr.Updated update ? withoutGuards(update) : node);
  }

  /** The revert checks the old constraints itself, so what only the guards read does not count. */
  private static Expr withoutGuards(Expr.Updated update) {
    Set<Expr> read =
        Stream.of(update.condition(), update.value())
            .flatMap(Exprs::walk)
            .collect(Collectors.toSet());
    List<Expr> inputs = new ArrayList<>();
    for (Expr input : update.inputs()) {
      inputs.add(
          inputs.isEmpty() || read.contains(new Expr.Input(input.type(), inputs.size()))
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
    return require(same(again, present.reference()), candidate, old);
  }

  private static Expr require(Expr fits, Expr candidate, Column old) {
    String reason =
        "the old value of column \"%s\" cannot be worked out from its present one"
            .formatted(old.name());
    return require(fits, candidate, reason);
  }

  static Expr require(Expr fits, Expr candidate, String reason) {
    Expr required =
        Typing.function("anabranch_require", List.of(fits, Exprs.constant(Type.TEXT, reason)));
    return new Expr.Case(
        candidate.type(),
        List.of(new Expr.When(required, candidate)),
        Exprs.constant(candidate.type(), null));
  }

  /**
   * Returns what the column must be for an expression over it to give a result.
   *
   * @param pin gives a value the time and the zone in which the rewrite ran
   */
  private static Optional<Expr> solve(
      Expr forward, Expr result, Column old, UnaryOperator<Expr> pin) {
    try {
      return switch (forward) {
        case Expr.ColumnRef _ -> Optional.of(result);
        case Expr.Bounded bounded when Updates.anyIn(bounded) ->
            solve(bounded.operand(), result, old, pin);
        case Expr.Updated update
            when update.inputs().stream()
                .skip(1)
                .noneMatch(input -> Exprs.columns(input).contains(old.id())) ->
            solve(update.inputs().getFirst(), pin.apply(before(update, result, old)), old, pin);
        case Expr.Pinned pinned ->
            solve(
                pinned.operand(), result, old, back -> new Expr.Pinned(pinned.environment(), back));
        case Expr.Cast cast ->
            solve(cast.operand(), pin.apply(Typing.cast(result, cast.operand().type())), old, pin);
        case Expr.Call call when isExact(call.type()) && call.arguments().size() == 2 -> {
          boolean onLeft = Conversions.isConstant(call.arguments().getLast());
          Expr operand = call.arguments().get(onLeft ? 0 : 1);
          Expr constant = call.arguments().get(onLeft ? 1 : 0);
          yield Conversions.isConstant(constant) && isExact(operand.type())
              ? undo(
                      call,
                      result,
                      Exprs.volatility(constant) == Volatility.IMMUTABLE
                          ? constant
                          : pin.apply(constant),
                      onLeft)
                  .flatMap(back -> solve(operand, Typing.cast(back, operand.type()), old, pin))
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
