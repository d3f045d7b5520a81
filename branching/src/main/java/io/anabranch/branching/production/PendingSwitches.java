package io.anabranch.branching.production;

import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.ProductionTables.Shadow;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.TreeId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds production's pending switches in constant time, since every write asks. Immutable. */
final class PendingSwitches {
  private final Map<@Nullable Long, Set<TreeId>> trees = new HashMap<>();
  private final Map<TableId, Shadow> byTable = new HashMap<>();

  PendingSwitches(ProductionTables tables) {
    for (Shadow shadow : tables.shadows()) {
      trees.put(shadow.switchId(), Collections.unmodifiableSet(tables.treesOf(shadow)));
      for (TableChange table : shadow.change().tables()) {
        byTable.put(table.id(), shadow);
        if (table instanceof TableChange.Altered altered) {
          byTable.put(altered.after().id(), shadow);
        }
      }
    }
  }

  /** Returns the trees that only this switch uses, or none if it is not pending. */
  Set<TreeId> treesOf(SwitchPlan plan) {
    return trees.getOrDefault(plan.loggedId(), Set.of());
  }

  /** Returns the switch that changes or gives a table. */
  @Nullable Shadow of(TableId table) {
    return byTable.get(table);
  }
}
