package io.anabranch.branching.branch;

import io.anabranch.base.Shared;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * What a branch has from one version of production's schema. A table that production lacks is
 * absent.
 */
@Shared
public record Base(long productionVersion, Map<TableId, BaseTable> tables) {
  public Set<TreeId> trees() {
    Set<TreeId> trees = new HashSet<>();
    for (BaseTable table : tables.values()) {
      trees.addAll(table.placement().trees());
      trees.add(table.sourceRows());
    }
    return trees;
  }

  /** Returns what its interim tables will be, as far as they are being built. */
  Stream<BaseTable> targets() {
    return tables.values().stream().flatMap(table -> table.target().stream());
  }

  /** Changes each of its tables. They take turns in the schema's order, so that replicas agree. */
  Base map(Schema schema, BiFunction<Table, BaseTable, BaseTable> change) {
    Map<TableId, BaseTable> changed = new HashMap<>(tables);
    for (Table table : schema.tables()) {
      changed.computeIfPresent(table.id(), (_, base) -> change.apply(table, base));
    }
    return new Base(productionVersion, changed);
  }
}
