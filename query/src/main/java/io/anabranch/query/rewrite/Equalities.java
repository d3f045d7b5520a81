package io.anabranch.query.rewrite;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Carries a known value across equal columns, so that each table of a join finds its shard. */
final class Equalities {
  private Equalities() {}

  /** Returns conditions that every row of a node meets. */
  static List<Expr> holdingIn(Node node) {
    return switch (node) {
      case Node.Scan scan -> scan.conditions();
      case Node.Filter filter -> Node.concat(holdingIn(filter.input()), filter.conditions());
      case Node.Join join when join.kind() == JoinKind.INNER ->
          Node.concat(holdingIn(join.left()), holdingIn(join.right()));
      case Node.Join join when join.kind() != JoinKind.FULL -> holdingIn(join.left());
      default -> List.of();
    };
  }

  /** Returns the further conditions {@code column = value} that follow from these. */
  static List<Expr> implied(
      List<Expr> conditions, List<Expr.Parameter> columns, ParameterSlots slots) {
    Set<Expr> own = Set.copyOf(columns);
    Map<Expr, Expr> values = new LinkedHashMap<>();
    ListMultimap<Expr, Expr> equal = ArrayListMultimap.create();
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Compare(var comparison, Expr left, Expr right)
          && comparison == Expr.Comparison.EQUAL) {
        Expr column = own.contains(left) ? left : right;
        Expr other = own.contains(left) ? right : left;
        if (own.contains(other)) {
          equal.put(column, other);
          equal.put(other, column);
        } else if (own.contains(column)
            && Collections.disjoint(own, slots.reads(List.of(other)))
            && !slots.isVolatile(other)) {
          values.putIfAbsent(column, other);
        }
      }
    }
    List<Expr> implied = new ArrayList<>();
    for (Deque<Expr> known = new ArrayDeque<>(values.keySet()); !known.isEmpty(); ) {
      Expr column = known.remove();
      Expr value = Objects.requireNonNull(values.get(column));
      for (Expr other : equal.get(column)) {
        if (values.putIfAbsent(other, value) == null) {
          known.add(other);
          implied.add(new Expr.Compare(Expr.Comparison.EQUAL, other, value));
        }
      }
    }
    return implied;
  }
}
