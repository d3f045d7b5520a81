package io.anabranch.merge;

import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Retyping;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses a merge in which it cannot be told whether the two sides made the same edit. */
final class SharedSteps {
  private SharedSteps() {}

  static void requireCertain(Side production, Side branch) {
    requireSameFate(production.versions(), branch.versions());
    if (branch.lineage().flattened() && mayBuildOnProduction(production, branch)) {
      throw new Clash(
          "The branch computes values, and production has changed columns that they may come from. Its edits were stored without their order, so it cannot be told whether they do.",
          Clash.START_AGAIN);
    }
  }

  /** A table that both sides created has rows, so a rewrite of it must not be taken for done. */
  static void requireSameRewrites(Table table, ColumnLineage production, ColumnLineage branch) {
    Versions ours = new Versions(table, table, production, Map.of());
    Versions theirs = new Versions(table, table, branch, Map.of());
    for (Column column : table.columns()) {
      if (!ours.last(column.id()).equals(theirs.last(column.id()))) {
        throw new Clash(
            "Production and the branch each created it, and then gave its column %s different values."
                .formatted(column.name()),
            Clash.START_AGAIN);
      }
    }
  }

  /**
   * New columns match by their last names. Two that began alike and ended apart may be one column,
   * which a side went on to rename or drop, or they may be two.
   */
  private static void requireSameFate(Versions ours, Versions theirs) {
    for (Versions.Addition addition : ours.additions().keySet()) {
      Set<ColumnId> twins = theirs.additions().get(addition);
      if (!twins.isEmpty() && !twins.equals(ours.additions().get(addition))) {
        throw new Clash(
            "Production and the branch each added the column %s, and one of them has renamed or dropped it since. It cannot be told whether that is one column or two."
                .formatted(addition.definition().name()),
            Clash.START_AGAIN);
      }
    }
  }

  /** A net value no longer shows the columns that it was computed through. */
  private static boolean mayBuildOnProduction(Side production, Side branch) {
    List<Expr> computed =
        branch.table().columns().stream()
            .filter(column -> isComputed(branch, column))
            .filter(column -> !production.agreesWith(branch, column.id()))
            .map(column -> branch.value(column.id()))
            .toList();
    return !computed.isEmpty()
        && production.table().columns().stream()
            .anyMatch(column -> mayBeAnInput(column, production, branch, computed));
  }

  private static boolean isComputed(Side side, Column column) {
    Expr value = side.value(column.id());
    return column.generated() == null
        && (side.base().findColumn(column.id()).isPresent()
            ? side.rewrites(column.id())
            : !Expressions.alike(value, Retyping.valueOfDefault(column)));
  }

  private static boolean mayBeAnInput(
      Column column, Side production, Side branch, List<Expr> computed) {
    ColumnId id = column.id();
    Column old = production.base().findColumn(id).orElse(null);
    if (old == null || production.rewrites(id)) {
      return branch.has(id) && column.generated() == null;
    }
    boolean hadLimit = production.converts(id) && old.type().length() >= 0;
    return (old.generated() != null && column.generated() == null)
        || (hadLimit && computed.stream().anyMatch(value -> Exprs.columns(value).contains(id)));
  }
}
