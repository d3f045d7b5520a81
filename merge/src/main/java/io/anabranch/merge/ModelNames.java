package io.anabranch.merge;

import io.anabranch.base.MigrationTables;
import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.ColumnId;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Django renames a model by an update of its content type's row. Two updates of one column
 * conflict, but these give the same rows in either order.
 */
final class ModelNames {
  private ModelNames() {}

  /**
   * Returns whether each side has only given some rows a constant there, and never the same row.
   */
  static boolean areSetApart(Side one, Side other, ColumnId column) {
    if (!one.base().name().equals(MigrationTables.CONTENT_TYPES)) {
      return false;
    }
    List<Expr> ours = renamedIds(one, column);
    List<Expr> theirs = renamedIds(other, column);
    return !ours.isEmpty() && !theirs.isEmpty() && Collections.disjoint(ours, theirs);
  }

  /** Returns none if the side has filled anything in another way. */
  private static List<Expr> renamedIds(Side side, ColumnId column) {
    List<ColumnLineage.Fill> fills = side.lineage().fills();
    List<Expr> ids =
        fills.stream()
            .filter(fill -> side.base().findColumn(column).equals(Optional.of(fill.column())))
            .flatMap(fill -> Updates.find(fill.value()).flatMap(ModelNames::renamedId).stream())
            .toList();
    return side.lineage().flattened() || ids.size() < fills.size() ? List.of() : ids;
  }

  private static Optional<Expr> renamedId(Expr.Updated update) {
    return update.condition() instanceof Expr.Compare compare
            && compare.comparison() == Expr.Comparison.EQUAL
            && compare.left() instanceof Expr.Input input
            && update.names().get(input.index()).equals("id")
            && compare.right() instanceof Expr.Constant id
            && id.type().equals(input.type())
            && Exprs.walk(update.value()).noneMatch(Expr.Input.class::isInstance)
        ? Optional.of(id)
        : Optional.empty();
  }
}
