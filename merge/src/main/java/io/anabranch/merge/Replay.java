package io.anabranch.merge;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.bind.Retyping;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Restates a value that its author wrote over the base's columns, over the columns that the other
 * side has now.
 */
final class Replay {
  private final Side target;
  private final Side author;
  private final Map<ColumnId, Expr> widened = new HashMap<>();

  Replay(Side target, Side author) {
    this.target = target;
    this.author = author;
  }

  Expr of(Column column) {
    return Retyping.rebindAssigned(restate(author.value(column.id())), widened, column);
  }

  private Expr restate(Expr node) {
    return computedAlready(node)
        .orElseGet(() ->
            node instanceof Expr.ColumnRef reference
                ? read(reference)
                : Exprs.mapChildren(node, this::restate));
  }

  private Expr read(Expr.ColumnRef reference) {
    ColumnId id = reference.column();
    if (!target.has(id)) {
      throw target.dropped(id);
    }
    if (target.rewrites(id)) {
      throw target.rewrote(id);
    }
    if (target.converts(id)) {
      widened.put(id, target.table().column(id).reference());
    }
    return reference;
  }

  /**
   * Where both sides made the same edit and the author built on it, the target holds that part in a
   * column. The column may have been written since, so it is used only when the part's own inputs
   * are gone.
   */
  private Optional<Expr> computedAlready(Expr node) {
    if (Exprs.columns(node).stream().allMatch(id -> target.has(id) && !target.rewrites(id))) {
      return Optional.empty();
    }
    return target.table().columns().stream()
        .filter(column ->
            target.agreesWith(author, column.id()) && node.equals(author.value(column.id())))
        .findFirst()
        .map(Column::reference);
  }
}
