package io.anabranch.merge;

import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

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
    List<Function<Table, Object>> attributes =
        List.of(
            table -> table.findColumn(id).map(Column::name),
            table -> table.findColumn(id).map(Column::type),
            table -> table.findColumn(id).map(Column::notNull),
            table -> table.findColumn(id).map(Column::defaultValue),
            table -> table.findColumn(id).map(Column::generated).isPresent());
    Stream<Function<Table, Object>> checks =
        production.base().checks().stream()
            .filter(check -> Exprs.columns(check.condition()).contains(id))
            .map(check ->
                table -> table.checks().stream().anyMatch(kept -> kept.id() == check.id()));
    if (Stream.concat(attributes.stream(), checks).anyMatch(this::onlyProductionChanged)) {
      throw new Clash(
          "Production has changed it, and the branch uses it in: " + statement, Clash.START_AGAIN);
    }
  }

  private boolean onlyProductionChanged(Function<Table, Object> attribute) {
    Object ours = attribute.apply(production.table());
    return !ours.equals(attribute.apply(production.base()))
        && !ours.equals(attribute.apply(branch.table()));
  }
}
