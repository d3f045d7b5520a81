package io.anabranch.query.rewrite;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.query.access.ShardConditions;
import io.anabranch.query.algebra.CommonQuery;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Moves each condition of a tree as near to the scans as it can go. */
public final class Rewriter {
  /** Replacing variables by their values must not let nested queries multiply a condition. */
  private static final int MOST_ADDED_TERMS = 200;

  private final Variables variables;
  private final ParameterSlots slots;
  private final SubqueryJoins subqueries;

  public Rewriter(Variables variables) {
    this.variables = variables;
    this.slots = variables.slots();
    this.subqueries = new SubqueryJoins(variables);
  }

  /** Rewrites a whole query, whose columns stay as they are. */
  public Node rewrite(Node query) {
    Node pruned = new Pruner(variables).prune(push(query, List.of()), Set.copyOf(query.columns()));
    return new LateColumns(variables).moved(pruned);
  }

  /** Returns whether a join has taken the place of a subquery. */
  public boolean hasJoined(Expr.Parameter subquery) {
    return subqueries.hasJoined(subquery);
  }

  /** Returns the rows of a node that meet conditions, of which none is volatile. */
  private Node push(Node node, List<Expr> conditions) {
    Binder.checkCancelled();
    return switch (node) {
      case Node.Scan scan -> scan(scan, conditions);
      case Node.Filter filter -> filter(filter, conditions);
      case Node.Join join -> join(join, conditions);
      case Node.Project project -> through(project, project.outputs(), conditions);
      case Node.Sort _, Node.Distinct _, Node.With _, Node.Lateral _ ->
          through(node, passed(node.columns()), conditions);
      case Node.FirstOfEach first -> through(first, passed(first.keys()), conditions);
      case Node.Window window -> through(window, passed(window.partition()), conditions);
      case Node.Group group when group.sets().size() == 1 && !group.keys().isEmpty() ->
          through(group, group.keys(), conditions);
      // A condition may fail on the rows that EXCEPT takes away, or tell equal ones apart.
      case Node.SetOp set when set.kind() != Query.SetKind.EXCEPT -> {
        var split = Split.of(conditions, condition -> slots.isPortable(condition, set.columns()));
        yield set.mapInputs(part ->
                push(
                    part,
                    split.taken().stream()
                        .map(Definition.inlining(Definition.zip(set.columns(), part.columns())))
                        .toList()))
            .filtered(split.left());
      }
      case Node.Mention(CommonQuery common, var columns)
          when common.mayBeInlined() && !variables.isVolatile(node) ->
          push(
              new Node.Project(common.query(), Definition.zip(columns, common.query().columns())),
              conditions);
      default -> node.mapInputs(input -> push(input, List.of())).filtered(conditions);
    };
  }

  private Node scan(Node.Scan scan, List<Expr> conditions) {
    Set<Expr> forShards = Sets.newIdentityHashSet();
    forShards.addAll(ShardConditions.among(conditions, scan, slots));
    var split =
        Split.of(
            conditions,
            condition ->
                scan.reading() == Node.Plain.AHEAD
                    ? slots.readsOnlyParameters(scan.row().stored(condition))
                    : forShards.contains(condition));
    var read =
        new Node.Scan(
            scan.row(),
            scan.columns(),
            Node.concat(scan.conditions(), split.taken()),
            scan.reading());
    return new Alternatives(slots).narrow(read, split.left()).filtered(split.left());
  }

  private Node filter(Node.Filter filter, List<Expr> fromAbove) {
    Optional<Node> joined = subqueries.join(filter);
    if (joined.isPresent()) {
      return push(joined.get(), fromAbove);
    }
    if (filter.input() instanceof Node.Scan scan) {
      return scan(scan, Node.concat(filter.conditions(), fromAbove));
    }
    var split = Split.of(filter.conditions(), condition -> !slots.isVolatile(condition));
    return push(filter.input(), Node.concat(split.taken(), fromAbove)).filtered(split.left());
  }

  /** Moves below a node the conditions that read, of its columns, only these. */
  private Node through(Node node, List<Definition> known, List<Expr> conditions) {
    if (conditions.isEmpty()) {
      return node.mapInputs(input -> push(input, List.of()));
    }
    List<Definition> plain =
        known.stream()
            .filter(each ->
                !slots.isVolatile(each.value()) && slots.isPortable(each.value(), List.of()))
            .toList();
    Set<Expr.Parameter> unknown = new HashSet<>(node.columns());
    plain.forEach(each -> unknown.remove(each.variable()));
    UnaryOperator<Expr> inline = Definition.inlining(plain);
    var split =
        Split.of(
            conditions,
            condition ->
                slots.isPortable(condition, node.columns())
                    && Collections.disjoint(unknown, slots.reads(List.of(condition)))
                    && staysSmall(condition, inline));
    return node.mapInputs(input ->
            push(
                input,
                split.taken().stream()
                    .map(inline)
                    .flatMap(condition -> Exprs.conjuncts(condition).stream())
                    .toList()))
        .filtered(split.left());
  }

  private static boolean staysSmall(Expr condition, UnaryOperator<Expr> inline) {
    return Exprs.walk(condition)
        .filter(Expr.Parameter.class::isInstance)
        .flatMap(variable -> Exprs.walk(inline.apply(variable)).skip(1))
        .skip(MOST_ADDED_TERMS)
        .findAny()
        .isEmpty();
  }

  private Node join(Node.Join join, List<Expr> conditions) {
    Node left = join.left();
    Node right = join.right();
    boolean inner =
        join.kind() == JoinKind.INNER
            || (join.kind() == JoinKind.LEFT
                && conditions.stream()
                    .anyMatch(condition -> rejectsNulls(condition, right.columns())));
    if (inner && join.conditions().stream().noneMatch(slots::isVolatile)) {
      return inner(join, conditions);
    }
    if (join.kind() == JoinKind.FULL) {
      return join.mapInputs(input -> push(input, List.of())).filtered(conditions);
    }
    var above = Split.of(conditions, condition -> !variables.reads(condition, right));
    var on =
        Split.of(
            join.conditions(),
            condition -> !variables.reads(condition, left) && !slots.isVolatile(condition));
    Node newLeft = push(left, above.taken());
    List<Expr> implied =
        Equalities.implied(
                Node.concat(Equalities.holdingIn(newLeft), on.left()),
                Node.concat(newLeft.columns(), right.columns()),
                slots)
            .stream()
            .filter(condition -> variables.reads(condition, right))
            .toList();
    return new Node.Join(
            join.kind(), newLeft, push(right, Node.concat(on.taken(), implied)), on.left())
        .filtered(above.left());
  }

  private Node inner(Node.Join join, List<Expr> fromAbove) {
    List<Node> items = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    flatten(join, items, conditions);
    conditions.addAll(fromAbove);
    conditions.addAll(Equalities.implied(conditions, join.columns(), slots));
    Map<Expr.Parameter, Integer> owners = new HashMap<>();
    IntStream.range(0, items.size())
        .forEach(i -> items.get(i).columns().forEach(column -> owners.put(column, i)));
    ListMultimap<Integer, Expr> own = ArrayListMultimap.create();
    List<Expr> shared = new ArrayList<>();
    List<Expr> guards = new ArrayList<>();
    for (Expr condition : conditions) {
      List<Integer> read =
          slots.reads(List.of(condition)).stream()
              .filter(owners::containsKey)
              .map(owners::get)
              .distinct()
              .toList();
      (read.size() > 1 ? shared : own.get(read.isEmpty() ? 0 : read.getFirst())).add(condition);
      if (read.isEmpty()
          && slots.slotsIn(List.of(condition)).stream().noneMatch(slots::isComputed)) {
        guards.add(condition);
      }
    }
    // Any item may be read first, so one whose conditions can fail needs their guards too.
    for (int i = 1; i < items.size() && !guards.isEmpty(); i++) {
      if (own.get(i).stream().anyMatch(Fallibility::canFail)) {
        own.get(i).addAll(0, guards);
      }
    }
    return new JoinOrder(
            variables,
            IntStream.range(0, items.size()).mapToObj(i -> push(items.get(i), own.get(i))).toList())
        .join(shared);
  }

  private void flatten(Node.Join join, List<Node> items, List<Expr> conditions) {
    for (Node side : join.inputs()) {
      if (side instanceof Node.Join nested
          && nested.kind() == JoinKind.INNER
          && nested.conditions().stream().noneMatch(slots::isVolatile)) {
        flatten(nested, items, conditions);
      } else {
        items.add(side);
      }
    }
    conditions.addAll(join.conditions());
  }

  /**
   * Returns whether a condition cannot be true where all these columns are NULL. It errs toward no.
   */
  private static boolean rejectsNulls(Expr condition, List<Expr.Parameter> columns) {
    List<Expr> operands =
        switch (condition) {
          case Expr.Compare compare when compare.comparison() != Expr.Comparison.DISTINCT ->
              List.of(compare.left(), compare.right());
          case Expr.In in -> List.of(in.operand());
          case Expr.Not(Expr.IsNull(Expr operand)) -> List.of(operand);
          default -> List.of(condition);
        };
    return operands.stream()
        .anyMatch(
            operand -> operand instanceof Expr.Parameter variable && columns.contains(variable));
  }

  private static List<Definition> passed(List<Expr.Parameter> columns) {
    return Definition.zip(columns, columns);
  }

  /** The conditions that pass a test, and the others. */
  private record Split(List<Expr> taken, List<Expr> left) {
    static Split of(List<Expr> conditions, Predicate<Expr> test) {
      var split = new Split(new ArrayList<>(), new ArrayList<>());
      conditions.forEach(
          condition -> (test.test(condition) ? split.taken : split.left).add(condition));
      return split;
    }
  }
}
