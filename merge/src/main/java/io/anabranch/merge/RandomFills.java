package io.anabranch.merge;

import com.google.common.collect.Maps;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.RowIds;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /**
   * Warns of the columns that get other random values than their branch shows. Those derive from a
   * key that production has rewritten with no way back.
   */
  static Stream<String> aboutRedrawn(SchemaChange production, SchemaChange merge) {
    List<String> warnings = new ArrayList<>();
    for (TableChange table : merge.tables()) {
      if (table instanceof TableChange.Altered(_, Table after, RowMapping rows)
          && production.find(table.id()).orElse(null) instanceof TableChange.Altered since) {
        Map<ColumnId, Expr> rewritten =
            Maps.filterEntries(
                since.rows().valuesById(),
                column -> !Conversions.isWidening(column.getValue(), column.getKey()));
        for (Column column : after.columns()) {
          if (derivesFrom(rows.valuesById().get(column.id()), rewritten.keySet())) {
            warnings.add(
                "Column %s.%s gets other random values than the branch shows, since production has changed the key that they derive from. To see them, rebase the branch."
                    .formatted(after.name(), column.name()));
          }
        }
      }
    }
    return warnings.stream();
  }

  private static boolean derivesFrom(@Nullable Expr value, Set<ColumnId> columns) {
    return switch (value) {
      case null -> false;
      case Expr.OnError _ -> false;
      case Expr.Seeded seeded ->
          seeded.key().stream()
              .anyMatch(part -> !Collections.disjoint(Exprs.columns(part), columns));
      default -> Exprs.children(value).stream().anyMatch(child -> derivesFrom(child, columns));
    };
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
