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
import java.util.stream.IntStream;

/**
 * Django renames a model by an update of its content type's row. Two updates of one column
 * conflict, but these give the same rows in either order.
 */
final class ModelNames {
  private ModelNames() {}

  /**
   * Returns whether each side has only given some rows a constant there, and none of the other's
   * rows since the steps that both began with.
   */
  static boolean areSetApart(Side one, Side other, ColumnId column) {
    if (!one.base().name().equals(MigrationTables.CONTENT_TYPES)) {
      return false;
    }
    List<Expr> ours = renamedIds(one, column);
    List<Expr> theirs = renamedIds(other, column);
    int shared = commonSteps(one, other);
    return !ours.isEmpty()
        && !theirs.isEmpty()
        && shared < Math.max(ours.size(), theirs.size())
        && Collections.disjoint(ours.subList(shared, ours.size()), theirs)
        && Collections.disjoint(theirs.subList(shared, theirs.size()), ours);
  }

  /** Returns how many of a side's first fills are renames that the other began with too. */
  static int sharedRenames(Side one, Side other, ColumnId column) {
    return areSetApart(one, other, column) ? commonSteps(one, other) : 0;
  }

  private static int commonSteps(Side one, Side other) {
    int most = Math.min(one.lineage().fills().size(), other.lineage().fills().size());
    return (int)
        IntStream.range(0, most)
            .mapToObj(ColumnLineage::versionOf)
            .takeWhile(step -> one.versions().of(step).equals(other.versions().of(step)))
            .count();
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
