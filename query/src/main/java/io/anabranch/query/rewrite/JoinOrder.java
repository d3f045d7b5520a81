package io.anabranch.query.rewrite;

import com.google.common.collect.Sets;
import io.anabranch.model.expr.Expr;
import io.anabranch.query.access.AccessChooser;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.JoinKind;
import io.anabranch.sql.bind.Binder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Orders inner joins greedily: the item that looks smallest comes first, and then always the one
 * that those before it narrow the most. Ties keep the written order. A lateral item that draws
 * keeps its place among those that could multiply its rows, since that decides how often it runs.
 */
final class JoinOrder {
  private static final double TABLE_ROWS = 1e6;
  private static final double FEW_ROWS = 100;

  private record Candidate(int position, boolean unrelated, double rows) {}

  private final Variables variables;
  private final List<Node> waiting;
  private final Set<Node> drawing = Sets.newIdentityHashSet();

  JoinOrder(Variables variables, List<Node> items) {
    this.variables = variables;
    this.waiting = new ArrayList<>(items);
    items.stream()
        .filter(variables::isVolatile)
        .filter(item -> items.stream().anyMatch(other -> variables.dependsOn(item, other)))
        .forEach(drawing::add);
  }

  Node join(List<Expr> conditions) {
    List<Expr> untested = new ArrayList<>(conditions);
    Node joined = takeBest(_ -> List.of());
    while (!waiting.isEmpty()) {
      Node left = joined;
      Node right =
          takeBest(item ->
              untested.stream()
                  .flatMap(condition -> variables.joinKey(condition, left, item).stream())
                  .map(Expr.class::cast)
                  .toList());
      List<Expr> ready =
          untested.stream()
              .filter(
                  condition -> waiting.stream().noneMatch(item -> variables.reads(condition, item)))
              .toList();
      untested.removeAll(ready);
      joined = new Node.Join(JoinKind.INNER, left, right, ready);
    }
    return joined;
  }

  private Node takeBest(Function<Node, List<Expr>> keysOf) {
    Binder.checkCancelled();
    return waiting.remove(
        IntStream.range(0, waiting.size())
            .filter(i ->
                waiting.stream().noneMatch(other -> variables.dependsOn(waiting.get(i), other)))
            .mapToObj(i -> {
              List<Expr> keys = keysOf.apply(waiting.get(i));
              return new Candidate(i, keys.isEmpty(), rows(waiting.get(i), keys));
            })
            .filter(this::mayComeNext)
            .min(
                Comparator.comparing(Candidate::unrelated)
                    .thenComparingDouble(Candidate::rows)
                    .thenComparingInt(Candidate::position))
            .orElseThrow()
            .position());
  }

  private boolean mayComeNext(Candidate candidate) {
    List<Node> passed = waiting.subList(0, candidate.position());
    return drawing.contains(waiting.get(candidate.position()))
        ? passed.isEmpty()
        : drawing.isEmpty()
            || candidate.rows() <= 1
            || passed.stream().noneMatch(drawing::contains);
  }

  /** Guesses how many rows a node has for one value of the keys. */
  private static double rows(Node node, List<Expr> keys) {
    return switch (node) {
      case Node.Scan scan ->
          Math.max(
              1,
              TABLE_ROWS
                  * AccessChooser.selectivity(
                      scan.row().table(),
                      Node.concat(scan.conditions(), keys).stream()
                          .map(scan.row()::stored)
                          .toList())
                  / (scan.conditions().isEmpty() ? 1 : 2));
      case Node.Source _, Node.Mention _, Node.Limit _ -> FEW_ROWS;
      case Node.Group group when group.keys().isEmpty() -> 1;
      case Node.Group _, Node.Distinct _ -> rows(node.inputs().getFirst(), List.of()) / 2;
      default ->
          node.inputs().stream().mapToDouble(input -> rows(input, List.of())).max().orElseThrow();
    };
  }
}
