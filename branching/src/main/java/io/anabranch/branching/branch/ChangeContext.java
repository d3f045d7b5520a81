package io.anabranch.branching.branch;

import com.google.common.collect.Sets;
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
    Batch batch,
    Store store,
    ForestDraft draft,
    History history,
    Set<TreeId> complete,
    Claims claims) {
  /**
   * Plans a base over production's tables and some pins, keeping some of an earlier base.
   *
   * @param missing the tables whose rows of production's must not be used
   */
  Optional<Base> plan(
      TablePlanner planner,
      Tables production,
      SwitchPlan.Anchor anchor,
      Schema schema,
      Map<TableId, Overlay.Pinned> pins,
      Set<TableId> missing,
      Map<TableId, BaseTable> kept) {
    long version = production.schema().version();
    return history
        .mappings(version, anchor, schema, Sets.union(pins.keySet(), missing))
        .map(mappings -> {
          Map<TableId, BaseTable> tables = new HashMap<>();
          for (Table table : schema.tables()) {
            TableId id = table.id();
            Overlay.Pinned pin = pins.get(id);
            RowMapping mapping =
                pin == null ? mappings.get(id) : History.fromBase(anchor, table).orElse(null);
            if (mapping != null && !anchor.masking().withheld().contains(id)) {
              BaseTable planned = kept.get(id);
              if (planned == null) {
                Table source = pin == null ? production.schema().table(id) : pin.source();
                TreeId rows = pin == null ? production.placement(id).rows() : pin.rows();
                planned =
                    planner.built(anchor, source, rows, table, mapping.reading(source.layout()));
              }
              tables.put(id, planned);
            }
          }
          return new Base(version, tables);
        });
  }

  public Rules rules() {
    return history.rules();
  }

  TablePlanner livePlanner(boolean keepsRows) {
    return new TablePlanner(new Placer(draft::derive), complete, draft.definitions(), keepsRows);
  }
}
