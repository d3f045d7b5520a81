package io.anabranch.query.access;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Index;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.QueryLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a list of conditions that must all hold says about the parts of a key. */
public final class Constraints {
  private final List<Expr> conjuncts;

  public Constraints(List<Expr> conjuncts) {
    this.conjuncts = conjuncts;
  }

  /** Returns the tightest span of a key with these parts. */
  KeySpan span(List<Index.Part> parts, Expr shardKey) {
    List<List<Formula>> prefix = new ArrayList<>();
    long combinations = 1;
    int shardPart = -1;
    for (Index.Part part : parts) {
      List<Expr> choices = equalities(part.value());
      if (choices == null
          && !part.value().equals(shardKey)
          && conjuncts.contains(new Expr.IsNull(part.value()))) {
        choices = List.of();
      }
      combinations *= choices == null ? 1 : Math.max(1, choices.size());
      if (choices == null || (combinations > QueryLimits.KEY_RANGES && !prefix.isEmpty())) {
        break;
      }
      if (part.value().equals(shardKey)) {
        shardPart = prefix.size();
      }
      prefix.add(Formula.all(choices));
    }
    Expr next = prefix.size() < parts.size() ? parts.get(prefix.size()).value() : null;
    List<Expr> shardKeys = equalities(shardKey);
    return new KeySpan(
        prefix,
        next == null ? null : edge(next, Expr.Comparison.GREATER, Expr.Comparison.GREATER_OR_EQUAL),
        next == null ? null : edge(next, Expr.Comparison.LESS, Expr.Comparison.LESS_OR_EQUAL),
        shardPart >= 0 ? prefix.get(shardPart) : shardKeys == null ? null : Formula.all(shardKeys),
        shardPart);
  }

  /** Returns whether all rows have the same value here, so that it does not affect their order. */
  boolean fixes(Expr value) {
    List<Expr> choices = equalities(value);
    return choices != null && choices.size() == 1;
  }

  /** Returns whether every row that meets the conditions meets this one. It errs toward no. */
  public boolean implies(Expr predicate) {
    return Exprs.conjuncts(predicate).stream()
        .allMatch(needed ->
            conjuncts.contains(needed)
                || isExcludedByList(needed)
                || (needed instanceof Expr.Not(Expr.IsNull(Expr value))
                    && Stream.of(Expr.Comparison.values())
                        .anyMatch(comparison ->
                            comparison != Expr.Comparison.DISTINCT
                                && operand(value, comparison) != null)));
  }

  /** 0.2.0 stored {@code <> ALL} as a comparison with each value, where it is now NOT IN. */
  private boolean isExcludedByList(Expr needed) {
    return needed instanceof Expr.Compare(Expr.Comparison comparison, Expr value, Expr other)
        && comparison == Expr.Comparison.NOT_EQUAL
        && conjuncts.stream()
            .anyMatch(known ->
                known instanceof Expr.Not(Expr.In list)
                    && list.operand().equals(value)
                    && list.candidates().contains(other));
  }

  /** Removes conversions that change neither a value nor its place in a key. */
  static Expr uncast(Expr expr) {
    return expr instanceof Expr.Cast cast && Casts.keepsBytes(cast.operand().type(), cast.type())
        ? uncast(cast.operand())
        : expr;
  }

  private @Nullable List<Expr> equalities(Expr part) {
    Expr single = operand(part, Expr.Comparison.EQUAL);
    if (single != null) {
      return List.of(single);
    }
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Expr.In in
          && isPart(in.operand(), part)
          && in.candidates().stream().allMatch(candidate -> isKeyValue(candidate, part))) {
        return in.candidates();
      }
      if (part.type().equals(Type.BOOLEAN)
          && (conjunct.equals(part) || conjunct.equals(new Expr.Not(part)))) {
        return List.of(Exprs.constant(Type.BOOLEAN, conjunct.equals(part)));
      }
    }
    return null;
  }

  private KeySpan.@Nullable Edge edge(
      Expr part, Expr.Comparison strict, Expr.Comparison inclusive) {
    Expr value = operand(part, strict);
    if (value != null) {
      return new KeySpan.Edge(new Formula(value), false);
    }
    value = operand(part, inclusive);
    if (value == null) {
      value = widenedBound(part, strict, inclusive);
    }
    return value == null ? null : new KeySpan.Edge(new Formula(value), true);
  }

  private @Nullable Expr widenedBound(
      Expr part, Expr.Comparison strict, Expr.Comparison inclusive) {
    for (Type wider : WidenedBounds.widerThan(part.type())) {
      for (Expr.Comparison comparison : List.of(Expr.Comparison.EQUAL, strict, inclusive)) {
        Expr value = operand(new Expr.Cast(wider, part, false), comparison);
        if (value != null) {
          return WidenedBounds.bound(value, part.type(), strict == Expr.Comparison.GREATER);
        }
      }
    }
    return null;
  }

  /** Finds x in a condition {@code part comparison x}, written either way round. */
  private @Nullable Expr operand(Expr part, Expr.Comparison comparison) {
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Expr.Compare compare) {
        if (compare.comparison() == comparison
            && isPart(compare.left(), part)
            && isKeyValue(compare.right(), part)) {
          return compare.right();
        }
        if (compare.comparison() == comparison.mirrored()
            && isPart(compare.right(), part)
            && isKeyValue(compare.left(), part)) {
          return compare.left();
        }
      }
    }
    return null;
  }

  private static boolean isPart(Expr expr, Expr part) {
    return uncast(expr).equals(uncast(part));
  }

  /** Returns whether the value is the same for all rows, and encodes as the part does. */
  private static boolean isKeyValue(Expr value, Expr part) {
    Type type = value.type();
    boolean alike =
        Casts.keepsBytes(type, part.type().unlimited())
            || (type.isInteger() && part.type().isInteger());
    return alike
        && Exprs.columns(value).isEmpty()
        && Exprs.volatility(value) != Volatility.VOLATILE;
  }
}
