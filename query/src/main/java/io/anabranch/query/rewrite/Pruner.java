package io.anabranch.query.rewrite;

import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.ParameterSlots;
import java.util.List;
import java.util.Set;

/** Drops the columns that nothing reads, so that they are neither sent nor kept. */
record Pruner(Variables variables) {
  Node prune(Node node, Set<Expr.Parameter> wanted) {
    ParameterSlots slots = variables.slots();
    Node narrow =
        switch (node) {
          case Node.Scan scan ->
              new Node.Scan(
                  scan.row(),
                  scan.columns().stream().filter(wanted::contains).toList(),
                  scan.conditions(),
                  scan.reading());
          case Node.Project project ->
              new Node.Project(
                  project.input(),
                  project.outputs().stream()
                      .filter(output ->
                          wanted.contains(output.variable())
                              || slots.isVolatile(output.value())
                              || !variables.atMostLockOnce(List.of(output.value())))
                      .toList());
          default -> node;
        };
    if (narrow.inputs().isEmpty()) {
      return narrow;
    }
    Set<Expr.Parameter> needed = slots.reads(narrow.expressions());
    if (!(node instanceof Node.Project || node instanceof Node.Group)) {
      needed.addAll(wanted);
    }
    if (node instanceof Node.Join join) {
      needed.addAll(variables.free(join.right()));
    }
    return narrow.mapInputs(input -> prune(input, needed));
  }
}
