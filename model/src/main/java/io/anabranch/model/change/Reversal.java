package io.anabranch.model.change;

import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Marks a schema change as the revert of a merge. No other change to any of its tables came between
 * the two.
 *
 * @param merged what the merge did to the tables that it altered, as clients saw it
 * @param requirements what every row must meet, so that the revert discards nothing, and leaves no
 *     later write with another meaning
 */
public record Reversal(List<TableChange.Altered> merged, List<Requirement> requirements) {
  /** The error of a row that does not meet a requirement. */
  public static final SqlState NEW_DATA = SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;

  /** A condition on the rows of a table before the revert, and what is wrong where it is false. */
  public record Requirement(TableId table, Expr condition, String reason) {}

  /** Returns the part that concerns some of its tables. */
  Reversal of(List<TableChange> tables) {
    Set<TableId> ids = tables.stream().map(TableChange::id).collect(Collectors.toSet());
    return new Reversal(
        merged.stream().filter(table -> ids.contains(table.id())).toList(),
        requirements.stream().filter(required -> ids.contains(required.table())).toList());
  }

  public List<Requirement> requirementsOf(TableId table) {
    return requirements.stream().filter(required -> required.table().equals(table)).toList();
  }

  /**
   * Returns how a branch that has the merged table reads the reverted one: by the merge's own
   * mapping. What that does not give back exactly counts as lost.
   */
  RowMapping.Inverse inverseOf(TableId table) {
    TableChange.Altered merge =
        merged.stream().filter(altered -> altered.id().equals(table)).findFirst().orElseThrow();
    Set<ColumnId> lost = new HashSet<>();
    for (Column column : merge.after().columns()) {
      if (column.generated() == null && KeptTable.undo(merge, column.id()).isEmpty()) {
        lost.add(column.id());
      }
    }
    for (Column column : merge.after().columns()) {
      if (column.generated() != null
          && !Collections.disjoint(Exprs.columns(column.generated()), lost)) {
        lost.add(column.id());
      }
    }
    return new RowMapping.Inverse(merge.rows(), lost);
  }

  /**
   * Takes each merge and its revert out of a series of changes, where it has both. Composing the
   * two would lose the dropped values that the revert brought back.
   */
  public static List<SchemaChange> cancelPairs(Collection<SchemaChange> changes) {
    List<SchemaChange> left = new ArrayList<>(changes.size());
    for (SchemaChange change : changes) {
      SchemaChange rest = change;
      for (TableChange table :
          change.reversal() == null ? List.<TableChange>of() : change.tables()) {
        if (table instanceof TableChange.Altered altered
            && StoredChanges.visibleColumns(altered).changesNothing()) {
          // It only loses its marks, so clients saw neither this nor its part in the merge.
          rest = without(rest, table.id());
          continue;
        }
        for (int earlier = left.size() - 1; earlier >= 0; earlier--) {
          if (left.get(earlier).find(table.id()).isPresent()) {
            left.set(earlier, without(left.get(earlier), table.id()));
            rest = without(rest, table.id());
            break;
          }
        }
      }
      left.add(rest);
    }
    return left;
  }

  /**
   * Returns the ids of the tables and columns that a series of changes brings back, by reverting
   * merges from before its start. They look new, but hold their old values.
   */
  public static Set<Long> restoredBy(Collection<SchemaChange> changes) {
    Set<Long> restored = new HashSet<>();
    for (SchemaChange change : cancelPairs(changes)) {
      for (TableChange table :
          change.reversal() == null ? List.<TableChange>of() : change.tables()) {
        if (table instanceof TableChange.Created) {
          restored.add(table.id().value());
        } else if (table instanceof TableChange.Altered altered) {
          altered.after().columns().stream()
              .filter(column -> altered.before().findColumn(column.id()).isEmpty())
              .forEach(column -> restored.add(column.id().value()));
        }
      }
    }
    return restored;
  }

  private static SchemaChange without(SchemaChange change, TableId table) {
    return change.withTables(
        change.tables().stream().filter(other -> !other.id().equals(table)).toList());
  }
}
