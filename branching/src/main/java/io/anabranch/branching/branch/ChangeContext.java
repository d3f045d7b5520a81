package io.anabranch.branching.branch;

import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.Placer;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a branch is changed against while one command is applied.
 *
 * @param store the state before the command
 * @param complete the trees that follow the mirror and were in use before the command
 */
public record ChangeContext(
    Batch batch, Store store, ForestDraft draft, History history, Set<TreeId> complete) {
  /** Plans a base over production's tables, keeping those of an earlier base that pass a test. */
  Optional<Base> plan(
      TablePlanner planner,
      Tables production,
      SwitchPlan.Anchor anchor,
      Schema schema,
      Map<TableId, BaseTable> kept) {
    long version = production.schema().version();
    return history
        .mappings(version, anchor, schema)
        .map(mappings -> {
          Map<TableId, BaseTable> tables = new HashMap<>();
          for (Table table : schema.tables()) {
            RowMapping mapping = mappings.get(table.id());
            if (mapping != null) {
              BaseTable planned = kept.get(table.id());
              if (planned == null) {
                Table source = production.schema().table(table.id());
                TreeId rows = production.placement(table.id()).rows();
                RowMapping reading = mapping.reading(source.layout());
                planned =
                    anchor.needsCopy(reading)
                        ? planner.copied(source, rows, table, reading)
                        : planner.built(source, rows, table, reading);
              }
              tables.put(table.id(), planned);
            }
          }
          return new Base(version, tables);
        });
  }

  public Rules rules() {
    return history.rules();
  }

  TablePlanner livePlanner(boolean keepsRows) {
    return new TablePlanner(new Placer(draft::derive), complete, keepsRows);
  }
}
