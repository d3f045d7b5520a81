package io.anabranch.shard.state;

import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The schema version that last changed each table. It is replicated, so that work on an untouched
 * table goes on under a new leader.
 *
 * @param through the version that the last swap made
 * @param allChangedAt any table may have changed up to this version
 */
public record TableVersions(long through, long allChangedAt, Map<TableId, Long> changedAt) {
  static final TableVersions NONE = new TableVersions(-1, -1, Map.of());

  public long lastChangeOf(TableId table) {
    return changedAt.getOrDefault(table, allChangedAt);
  }

  TableVersions after(SwitchPlan swapped, boolean sparesTables) {
    long made = swapped.fromVersion() + 1;
    Set<TableId> reset = swapped.resetTables();
    boolean retypes =
        swapped.change().types().stream().anyMatch(type -> !sparesTables || type.before() != null);
    if ((swapped.resets() && reset == null) || retypes) {
      return new TableVersions(made, made, Map.of());
    }
    boolean follows = swapped.fromVersion() == through;
    var next = new HashMap<TableId, Long>(follows ? changedAt : Map.of());
    for (TableChange table : swapped.change().tables()) {
      if (table instanceof TableChange.Dropped) {
        next.remove(table.id());
      } else {
        next.put(table.id(), made);
      }
    }
    swapped.repinned().forEach(table -> next.put(table, made));
    if (reset != null) {
      reset.forEach(table -> next.put(table, made));
    }
    return new TableVersions(made, follows ? allChangedAt : swapped.fromVersion(), next);
  }
}
