package io.anabranch.query.rewrite;

import com.google.common.collect.Streams;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.CommonQuery;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Subquery;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.JoinKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns IN and EXISTS in a WHERE into joins, which ask the shards for many rows at a time. */
final class SubqueryJoins {
  private final Variables variables;
  private final Set<Expr> joined = new HashSet<>();

  SubqueryJoins(Variables variables) {
    this.variables = variables;
  }

  boolean hasJoined(Expr.Parameter subquery) {
    return joined.contains(subquery);
  }

  /** Returns the filter with joins for some conditions, if any can be one. It may gain columns. */
  Optional<Node> join(Node.Filter filter) {
    if (variables.subqueries().isEmpty() || variables.isVolatile(filter.input())) {
      return Optional.empty();
    }
    Node node = filter.input();
    List<Expr> rest = new ArrayList<>(filter.conditions());
    // Inner joins come first, so that they are ordered together with those of FROM.
    for (boolean inner : List.of(true, false)) {
      for (Iterator<Expr> conditions = rest.iterator(); conditions.hasNext(); ) {
        Expr condition = conditions.next();
        Node join = inner ? in(node, condition, filter) : exists(node, condition);
        if (join != null) {
          node = join;
          conditions.remove();
        }
      }
    }
    return rest.size() == filter.conditions().size()
        ? Optional.empty()
        : Optional.of(node.filtered(rest));
  }

  /**
   * In a correlated query the join would run the subquery for each outer row, where once will do.
   */
  private @Nullable Node in(Node input, Expr condition, Node.Filter filter) {
    if (!(find(condition)
            instanceof Subquery(Subquery.In(List<Expr> values), Node query, boolean correlated))
        || correlated
        || !hasScan(input)
        || !variables.free(filter).isEmpty()
        || !values.stream().allMatch(value -> variables.reads(value, input))
        || variables.slots().isVolatile(condition)) {
      return null;
    }
    joined.add(condition);
    // The join may yet be put where it runs again and again, but the subquery must draw only once.
    // One that only locks is left open to the outer conditions, so that it locks no more than they
    // ask for.
    Node once =
        variables.isVolatile(query) && !onlyLocks(query)
            ? new CommonQuery("of IN", query, true).mention(variables.slots())
            : query;
    Node rows = new Node.Distinct(once.projected(once.columns(), variables.slots()));
    return new Node.Join(
        JoinKind.INNER,
        input,
        rows,
        Streams.<Expr, Expr, Expr>zip(
                values.stream(),
                rows.columns().stream().map(Expr.class::cast),
                (value, column) -> new Expr.Compare(Expr.Comparison.EQUAL, value, column))
            .toList());
  }

  private @Nullable Node exists(Node input, Expr condition) {
    Expr slot = condition instanceof Expr.Not(Expr operand) ? operand : condition;
    if (!(find(slot) instanceof Subquery(var use, Node.Project(Node.Filter where, _), _))
        || use != Subquery.Whole.EXISTS
        || variables.isVolatile(where)
        || variables.dependsOn(where.input(), input)
        || guardsAKey(where, input)
        || where.conditions().stream()
            .noneMatch(each -> variables.joinKey(each, input, where.input()).isPresent())) {
      return null;
    }
    joined.add(slot);
    return new Node.Join(
        condition instanceof Expr.Not ? JoinKind.ANTI : JoinKind.SEMI,
        input,
        where.input(),
        where.conditions());
  }

  /** A join computes its keys for all outer rows, also those that a condition would rule out. */
  private boolean guardsAKey(Node.Filter where, Node outer) {
    return where.conditions().stream().anyMatch(each -> !variables.reads(each, where.input()))
        && where.conditions().stream()
            .flatMap(each -> variables.joinKey(each, outer, where.input()).stream())
            .anyMatch(key -> Fallibility.canFail(key.left()));
  }

  private @Nullable Subquery find(Expr expr) {
    return expr instanceof Expr.Parameter slot ? variables.subqueries().get(slot) : null;
  }

  /** Returns whether a second run would find the rows of the first, and do nothing more. */
  private boolean onlyLocks(Node node) {
    return !(node instanceof Node.Limit || node instanceof Node.Mention)
        && node.expressions().stream().noneMatch(variables.slots()::isVolatile)
        && node.inputs().stream().allMatch(this::onlyLocks);
  }

  private static boolean hasScan(Node node) {
    return node instanceof Node.Scan || node.inputs().stream().anyMatch(SubqueryJoins::hasScan);
  }
}
