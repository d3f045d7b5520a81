package io.anabranch.merge;

import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Table;
import java.util.List;

/** Keeps two rows from getting the same random value. */
final class RandomFills {
  private RandomFills() {}

  /**
   * A random fill derives from the key that the table had at its statement. Only the keys before
   * and after the whole change are enforced, so any other gives way to the one before.
   */
  static TableChange distinct(TableChange change) {
    if (!(change instanceof TableChange.Altered(Table before, Table after, RowMapping rows))) {
      return change;
    }
    List<Expr> oldKey = rows.from().keyReferences();
    List<Expr> newKey =
        rows.to().keyReferences().stream()
            .map(part -> Exprs.substitute(part, rows.valuesById()))
            .toList();
    List<Expr> values =
        rows.values().stream().map(value -> distinct(value, oldKey, newKey)).toList();
    return new TableChange.Altered(before, after, new RowMapping(rows.from(), rows.to(), values));
  }

  private static Expr distinct(Expr value, List<Expr> oldKey, List<Expr> newKey) {
    // A key that was worked out backwards counts only where it gives the present one again.
    if (value instanceof Expr.OnError(Expr attempt, Expr fallback)) {
      return new Expr.OnError(attempt, distinct(fallback, oldKey, newKey));
    }
    Expr node = Exprs.mapChildren(value, child -> distinct(child, oldKey, newKey));
    return node instanceof Expr.Seeded(long seed, List<Expr> key, Expr operand)
            && !covers(key, oldKey)
            && !covers(key, newKey)
        ? new Expr.Seeded(seed, oldKey, operand)
        : node;
  }

  private static boolean covers(List<Expr> parts, List<Expr> key) {
    return unwidened(parts).containsAll(unwidened(key));
  }

  private static List<Expr> unwidened(List<Expr> parts) {
    return parts.stream().map(Conversions::unwidened).toList();
  }
}
