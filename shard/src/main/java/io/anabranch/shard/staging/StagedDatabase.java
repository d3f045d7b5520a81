package io.anabranch.shard.staging;

import com.google.common.base.Suppliers;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Set;

/** A database with one transaction's staged writes on top. */
public record StagedDatabase(Database below, StagedWrites staged) implements Database {
  @Override
  public TableReader table(TableId table, StoreReader store) {
    TableReader rows = below.table(table, store);
    return staged.touches(table)
        ? new StagedTable(
            rows,
            table,
            new StagedRows(staged, store),
            Suppliers.memoize(() -> new TableRules(schema().table(table))))
        : rows;
  }

  @Override
  public Schema schema() {
    return below.schema();
  }

  @Override
  public TableReader shadow(TableId table, StoreReader store) {
    return below.shadow(table, store);
  }

  @Override
  public Set<IndexId> unfinishedIndexes(TableId table, StoreReader store) {
    return below.unfinishedIndexes(table, store);
  }

  @Override
  public int rowCost(TableId table) {
    return below.rowCost(table);
  }

  @Override
  public boolean switchPlanned() {
    return below.switchPlanned();
  }

  @Override
  public boolean hasMisfits(TableId table, StoreReader store) {
    return below.hasMisfits(table, store);
  }

  @Override
  public Set<TreeId> switchTrees() {
    return below.switchTrees();
  }

  @Override
  public Misfit.Listing switchMisfits(StoreReader store, int limit) {
    return below.switchMisfits(store, limit);
  }

  @Override
  public List<SwitchRequests.TableSize> sizes(Store store) {
    return below.sizes(store);
  }
}
