package io.anabranch.query.rewrite;

import io.anabranch.model.change.Fallibility;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.query.access.ShardConditions;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Narrows a scan by an OR that the gateway must test for its effects. As in PostgreSQL, a subquery
 * that gives one of the keys runs first, whatever the other alternatives find.
 */
record Alternatives(ParameterSlots slots) {
  Node.Scan narrow(Node.Scan scan, List<Expr> onGateway) {
    Node.Scan best = scan;
    for (Expr condition : onGateway) {
      if (condition instanceof Expr.Or or
          && slots.hasEffect(or)
          && scan.reading() != Node.Plain.AHEAD) {
        best = ifNarrower(best, or, part -> !slots.hasEffect(part));
        best = ifNarrower(best, or, _ -> true);
      }
    }
    return best;
  }

  /** Adds what the alternatives imply by their wanted parts, if fewer rows are then read. */
  private Node.Scan ifNarrower(Node.Scan scan, Expr.Or or, Predicate<Expr> wanted) {
    List<Expr> alternatives =
        or.operands().stream().map(each -> implied(each, scan, wanted)).toList();
    var narrowed =
        new Node.Scan(
            scan.row(),
            scan.columns(),
            Node.concat(scan.conditions(), List.of(new Expr.Or(alternatives))),
            scan.reading());
    return ShardConditions.share(narrowed, List.of()) < ShardConditions.share(scan, List.of())
        ? narrowed
        : scan;
  }

  private Expr implied(Expr alternative, Node.Scan scan, Predicate<Expr> wanted) {
    List<Expr> kept = new ArrayList<>();
    boolean guarded = true;
    for (Expr part : Exprs.conjuncts(alternative)) {
      if (wanted.test(part)
          && slots.isPortable(part, scan.columns())
          && !slots.isVolatile(part)
          && (guarded || cannotFail(part))) {
        kept.add(part);
      } else {
        guarded = false;
      }
    }
    return kept.isEmpty() ? Exprs.TRUE : new Expr.And(kept);
  }

  private static boolean cannotFail(Expr part) {
    return Exprs.walk(part)
        .allMatch(node -> node instanceof Expr.Parameter || Fallibility.isTotal(node));
  }
}
