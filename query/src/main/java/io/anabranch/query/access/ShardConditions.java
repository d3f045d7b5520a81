package io.anabranch.query.access;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Chooses the conditions of a scan that its shards test. */
public final class ShardConditions {
  private ShardConditions() {}

  /**
   * A subquery runs before the shards are asked. If it has an effect, PostgreSQL runs it so early
   * only for a key to look up, or in a condition that reads no column. Any other such condition is
   * left to the gateway, which runs the subquery when the first row reaches it.
   */
  public static List<Expr> among(List<Expr> conditions, Node.Scan scan, ParameterSlots slots) {
    List<Expr> kept =
        conditions.stream().filter(each -> slots.isPortable(each, scan.columns())).toList();
    for (Expr condition : kept.reversed()) {
      if (slots.hasEffect(condition)
          && Exprs.walk(condition).anyMatch(slots::hasEffectOnce)
          && !Collections.disjoint(slots.reads(List.of(condition)), scan.columns())) {
        List<Expr> others = new ArrayList<>(kept);
        others.remove(condition);
        kept = share(scan, kept) < share(scan, others) ? kept : others;
      }
    }
    return kept;
  }

  /** Guesses which share of its table a scan reads, given these conditions beside its own. */
  public static double share(Node.Scan scan, List<Expr> more) {
    return AccessChooser.selectivity(
        scan.row().table(),
        Node.concat(scan.conditions(), more).stream().map(scan.row()::stored).toList());
  }
}
