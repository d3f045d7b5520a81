package io.anabranch.branching.written;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.store.StoreReader;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Finds the columns in which one commit on a branch changes rows that production has. */
final class ChangedColumns {

  private ChangedColumns() {}

  /**
   * Returns those of the sought columns that the changes of one table set to other values. A row
   * that is deleted and inserted again is changed like one that is updated.
   */
  static Set<ColumnId> among(
      Set<ColumnId> sought,
      Branch branch,
      Table table,
      List<RowChange> changes,
      StoreReader store) {
    BaseTable base = branch.base().tables().get(table.id());
    List<ColumnId> columns =
        table.columns().stream()
            .filter(column -> sought.contains(column.id()) && column.generated() == null)
            .map(Column::id)
            .toList();
    if (base == null || columns.isEmpty()) {
      return Set.of();
    }
    PlacedReader production = base.reader(table, branch.baseTrees(store));
    if (!table.hasPrimaryKey() && deletesRow(changes, production)) {
      // Without a key, nothing tells which later insert is that row with other values.
      return Set.copyOf(columns);
    }
    var codec = new RowCodec(table.layout());
    List<ColumnId> inKey = columns.stream().filter(table.primaryKey().columns()::contains).toList();
    Set<ColumnId> changed = new HashSet<>();
    if (!inKey.isEmpty() && movesRow(changes, production)) {
      changed.addAll(inKey);
    }
    for (RowChange change : changes) {
      Bytes after = change.after();
      Bytes fed =
          after == null || changed.size() == columns.size() ? null : production.get(change.key());
      if (after == null || fed == null) {
        continue;
      }
      // Production may have changed the row since the branch first wrote it.
      Bytes before = Objects.requireNonNullElse(change.before(), fed);
      for (ColumnId column : columns) {
        int field = RowCodec.fieldOf(codec.layout(), column);
        if (!Objects.equals(codec.get(before, field), codec.get(after, field))) {
          changed.add(column);
        }
      }
    }
    return changed;
  }

  /** A change of a key comes as a delete and an insert. */
  private static boolean movesRow(List<RowChange> changes, PlacedReader production) {
    return changes.stream().anyMatch(change -> change.before() == null && change.after() != null)
        && deletesRow(changes, production);
  }

  private static boolean deletesRow(List<RowChange> changes, PlacedReader production) {
    return changes.stream()
        .anyMatch(change -> change.after() == null && production.get(change.key()) != null);
  }
}
