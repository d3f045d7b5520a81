package io.anabranch.branching.branch;

import io.anabranch.model.schema.TableId;
import io.anabranch.store.TreeId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What a branch has from one version of production's schema. A table that production lacks is
 * absent.
 */
public record Base(long productionVersion, Map<TableId, BaseTable> tables) {
  public Set<TreeId> trees() {
    Set<TreeId> trees = new HashSet<>();
    for (BaseTable table : tables.values()) {
      trees.addAll(table.placement().trees());
      trees.add(table.sourceRows());
    }
    return trees;
  }
}
