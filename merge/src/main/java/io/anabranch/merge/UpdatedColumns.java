package io.anabranch.merge;

import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.change.ObjectChange;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a branch's UPDATE to the columns that it was tested on. Its text has their names, and its
 * guards have their constraints.
 */
final class UpdatedColumns {
  private final Side production;
  private final Side branch;
  private final Map<ColumnId, String> statements = new HashMap<>();

  UpdatedColumns(Side production, Side branch) {
    this.production = production;
    this.branch = branch;
    ColumnLineage lineage = branch.lineage();
    Set<ColumnId> unmerged =
        lineage.sources(
            branch.table().columns().stream().map(Column::id).toList(),
            id -> production.agreesWith(branch, id));
    for (ColumnLineage.Fill fill : lineage.fills()) {
      if (unmerged.contains(fill.column().id())) {
        Updates.find(fill.value())
            .ifPresent(update ->
                Exprs.columns(update)
                    .forEach(version ->
                        statements.putIfAbsent(lineage.columnOf(version), update.statement())));
      }
    }
  }

  /** Throws if an update uses the column, and production changed it as the branch did not. */
  void requireUnchanged(ColumnId id) {
    String statement = statements.get(id);
    if (statement == null || production.base().findColumn(id).isEmpty()) {
      return;
    }
    boolean lostCheck =
        production.base().checks().stream()
            .filter(check -> Exprs.columns(check.condition()).contains(id))
            .anyMatch(check -> !has(production, check) && has(branch, check));
    if (lostCheck || onlyProductionChanged(id)) {
      throw new Clash(
          "Production has changed it, and the branch uses it in: " + statement, Clash.START_AGAIN);
    }
  }

  private static boolean has(Side side, Check check) {
    return side.table().checks().stream().anyMatch(kept -> kept.id() == check.id());
  }

  private boolean onlyProductionChanged(ColumnId id) {
    if (!production.has(id) || !branch.has(id)) {
      return production.has(id)
          ? !asTested(production.table(), id).equals(asTested(production.base(), id))
          : branch.has(id);
    }
    Column ours = asTested(production.table(), id);
    return !Collections.disjoint(
        ObjectChange.differences(ours, asTested(production.base(), id)),
        ObjectChange.differences(ours, asTested(branch.table(), id)));
  }

  /** A generation expression follows other columns, and a sequence's name follows a rename. */
  private static Column asTested(Table table, ColumnId id) {
    Column column = table.column(id).withoutSequenceName();
    return column.generated() == null ? column : column.withGenerated(Exprs.TRUE);
  }
}
