package io.anabranch.query.place;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.Probe;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Hands a join's keys to a scan of its right side, so that only the rows which may match are read.
 */
record Lookups(Fragments fragments, Probe probe) {
  /**
   * Returns the node with a scan that is narrowed by these equalities, if a key or an index serves.
   */
  Optional<Node> narrow(Node node, List<Expr> keys) {
    return switch (node) {
      case Node.Scan scan when scan.reading() == Node.Plain.WHEN_NEEDED -> {
        Node.Scan probed = scan.with(new Node.Probed(probe, keys));
        yield fragments.path(probed, List.of(), false).probe() == null
            ? Optional.empty()
            : Optional.of(probed);
      }
      case Node.Filter _, Node.Distinct _, Node.Sort _ ->
          below(node, Definition.zip(node.columns(), node.columns()), keys);
      case Node.Project project -> below(node, project.outputs(), keys);
      case Node.Group group when group.sets().size() == 1 -> below(node, group.keys(), keys);
      case Node.FirstOfEach first -> below(node, Definition.zip(first.keys(), first.keys()), keys);
      case Node.Window window ->
          below(node, Definition.zip(window.partition(), window.partition()), keys);
      case Node.Join(var kind, Node left, Node right, var conditions) when kind != JoinKind.FULL ->
          narrow(left, keys).map(narrowed -> new Node.Join(kind, narrowed, right, conditions));
      default -> Optional.empty();
    };
  }

  /** Goes on with the keys that read, of the node's columns, only plain copies among these. */
  private Optional<Node> below(Node node, List<Definition> known, List<Expr> keys) {
    List<Definition> copies =
        known.stream().filter(each -> each.value() instanceof Expr.Parameter).toList();
    Set<Expr> unknown = new HashSet<>(node.columns());
    copies.forEach(each -> unknown.remove(each.variable()));
    List<Expr> usable =
        keys.stream()
            .filter(key -> Exprs.walk(key).noneMatch(unknown::contains))
            .map(Definition.inlining(copies))
            .toList();
    return narrow(node.inputs().getFirst(), usable).map(narrowed -> node.mapInputs(_ -> narrowed));
  }
}
