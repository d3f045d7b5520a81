package io.anabranch.merge;

import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.RowIds;
import io.anabranch.model.schema.Table;
import java.util.List;

/** Keeps two rows from getting the same random value. */
public final class RandomFills {
  private RandomFills() {}

  /**
   * Returns a branch's edits with the keys that their merge would give production's rows. Under any
   * others, rows could collide on the branch, or come out from under its own writes at the merge.
   */
  public static SchemaChange withDistinctKeys(SchemaChange edits) {
    return edits.withTables(
        edits.tables().stream()
            .map(table ->
                table instanceof TableChange.Altered written
                        && !written.rows().keepsKey()
                        && distinct(table) instanceof TableChange.Altered merged
                        && !newKey(merged.rows()).equals(newKey(written.rows()))
                    ? merged
                    : table)
            .toList());
  }

  /**
   * A random fill derives from the key that the table had at its statement. Only the keys before
   * and after the whole change are enforced, so any other gives way to the one before.
   */
  static TableChange distinct(TableChange change) {
    if (!(change instanceof TableChange.Altered(Table before, Table after, RowMapping rows))) {
      return change;
    }
    List<Expr> oldKey = rows.from().keyReferences();
    List<Expr> newKey = newKey(rows);
    List<Expr> values =
        rows.values().stream().map(value -> distinct(value, oldKey, newKey)).toList();
    return new TableChange.Altered(before, after, new RowMapping(rows.from(), rows.to(), values));
  }

  private static List<Expr> newKey(RowMapping rows) {
    return rows.to().keyReferences().stream()
        .map(part -> Exprs.substitute(part, rows.valuesById()))
        .toList();
  }

  private static Expr distinct(Expr value, List<Expr> oldKey, List<Expr> newKey) {
    // A key that was worked out backwards counts only where it gives the present one again.
    if (value instanceof Expr.OnError(Expr attempt, Expr fallback)) {
      return new Expr.OnError(attempt, distinct(fallback, oldKey, newKey));
    }
    Expr node = Exprs.mapChildren(value, child -> distinct(child, oldKey, newKey));
    // A branch's own rows keep the written seed, and their keys may equal old ones of other rows.
    return node instanceof Expr.Seeded(long seed, List<Expr> key, Expr operand)
            && !covers(key, oldKey)
            && !covers(key, newKey)
            && key.stream().noneMatch(RandomFills::isRandomUuid)
        ? new Expr.Seeded(~seed, oldKey, operand)
        : node;
  }

  private static boolean isRandomUuid(Expr part) {
    return Expressions.alike(part, RowIds.NEXT);
  }

  private static boolean covers(List<Expr> parts, List<Expr> key) {
    return unwidened(parts).containsAll(unwidened(key));
  }

  private static List<Expr> unwidened(List<Expr> parts) {
    return parts.stream().map(Conversions::unwidened).toList();
  }
}
