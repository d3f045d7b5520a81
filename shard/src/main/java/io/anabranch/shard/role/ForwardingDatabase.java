package io.anabranch.shard.role;

import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A database that answers as another does, but for the methods that it overrides. */
public interface ForwardingDatabase extends Database {
  Database below();

  @Override
  default long digest(TableId table, StoreReader store) {
    return below().digest(table, store);
  }

  @Override
  default TableReader table(TableId table, StoreReader store) {
    return below().table(table, store);
  }

  @Override
  default boolean awaits(TableId table) {
    return below().awaits(table);
  }

  @Override
  default Schema schema() {
    return below().schema();
  }

  @Override
  default TableReader shadow(TableId table, StoreReader store) {
    return below().shadow(table, store);
  }

  @Override
  default Set<IndexId> unfinishedIndexes(TableId table, StoreReader store) {
    return below().unfinishedIndexes(table, store);
  }

  @Override
  default boolean stopsSwitch(List<RowChange> changes, StoreReader store) {
    return below().stopsSwitch(changes, store);
  }

  @Override
  default int rowCost(TableId table) {
    return below().rowCost(table);
  }

  @Override
  default boolean switchPlanned() {
    return below().switchPlanned();
  }

  @Override
  default @Nullable String standstill() {
    return below().standstill();
  }

  @Override
  default long pausedAt() {
    return below().pausedAt();
  }

  @Override
  default boolean hasMisfits(TableId table, StoreReader store) {
    return below().hasMisfits(table, store);
  }

  @Override
  default Set<TreeId> switchTrees(SwitchPlan plan) {
    return below().switchTrees(plan);
  }

  @Override
  default Misfit.Listing switchMisfits(SwitchPlan plan, StoreReader store, int limit) {
    return below().switchMisfits(plan, store, limit);
  }

  @Override
  default List<SwitchRequests.TableSize> sizes(Store store) {
    return below().sizes(store);
  }
}
