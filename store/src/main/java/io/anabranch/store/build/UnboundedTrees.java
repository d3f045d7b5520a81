package io.anabranch.store.build;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeCost;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.tree.Build;
import java.util.Map;

/**
 * Keeps an expression from before 0.3.0, which has no bound on its work, from taking all the heap.
 * It must never give a new result, so a row that is past today's bound fails the whole build.
 */
final class UnboundedTrees {
  private UnboundedTrees() {}

  static Sink guard(Build.Member member, Layout source, Sink sink) {
    TreeDef.Derived tree = member.definition();
    if ((tree instanceof TreeDef.Entries index && EntryEncoder.isBounded(index.parts()))
        || tree.expressions().stream().noneMatch(CostlyExpressions::lacksBound)) {
      return sink;
    }
    var cost = new TreeCost(tree.source(), source, Map.of(member.id(), tree), Long.MAX_VALUE);
    return rows -> {
      for (int i = 0; i < rows.count(); i++) {
        cost.add(rows.copyKey(i), null, rows.value(i, new Span()).copy());
        if (cost.metBound()) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "an index, check or conversion takes too many steps or too much memory on one row;"
                  + " drop it, and make it again");
        }
      }
      sink.add(rows);
    };
  }
}
