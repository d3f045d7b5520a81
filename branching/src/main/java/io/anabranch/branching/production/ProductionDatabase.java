package io.anabranch.branching.production;

import io.anabranch.branching.placement.KeptTrees;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Production on one shard, as transactions see it. */
record ProductionDatabase(ProductionTables tables, PendingSwitches pending, KeptTrees kept)
    implements Database {
  /** A shadow's unique index may hold duplicates, so each write searches it for two values. */
  private static final int SEARCH_COST = 10;

  @Override
  public Schema schema() {
    return tables.current().schema();
  }

  @Override
  public TableReader table(TableId table, StoreReader store) {
    return PlacedReader.of(tables.current(), table, store);
  }

  @Override
  public TableReader shadow(TableId table, StoreReader store) {
    return PlacedReader.of(Objects.requireNonNull(pending.of(table)).tables(), table, store);
  }

  @Override
  public int rowCost(TableId table) {
    return kept.countOf(table) + costWithShadow(table);
  }

  private int costWithShadow(TableId table) {
    Placement present = tables.current().placement(table);
    ProductionTables.Shadow shadow = pending.of(table);
    if (shadow == null) {
      return present.treeCount();
    }
    // A table that gets a new id is guessed to keep as many trees.
    Placement next = shadow.tables().placements().get(table);
    if (next == null || present.equals(next)) {
      return present.treeCount() * (next == null ? 2 : 1);
    }
    long searched =
        shadow.tables().schema().table(table).indexes().stream().filter(Index::unique).count();
    return present.treeCount() + next.treeCount() + SEARCH_COST * (int) searched;
  }

  @Override
  public boolean hasMisfits(TableId table, StoreReader store) {
    return false;
  }

  @Override
  public boolean switchPlanned() {
    return true;
  }

  @Override
  public Set<TreeId> switchTrees(SwitchPlan plan) {
    return pending.treesOf(plan);
  }

  @Override
  public Misfit.Listing switchMisfits(SwitchPlan plan, StoreReader store, int limit) {
    ProductionTables.Shadow shadow = tables.pending(plan.loggedId());
    List<TableMisfits> altered = new ArrayList<>();
    for (TableChange change : shadow.change().tables()) {
      if (change instanceof TableChange.Altered(Table before, Table after, RowMapping rows)) {
        altered.add(
            new TableMisfits(
                before,
                after,
                shadow.tables().placement(after.id()),
                Translator.keepsKey(rows),
                Trees.live(store)));
      }
    }
    return TableMisfits.list(altered, limit);
  }

  @Override
  public List<SwitchRequests.TableSize> sizes(Store store) {
    return tables.current().sizes(store);
  }

  @Override
  public long digest(TableId table, StoreReader store) {
    return store.tree(tables.current().placement(table).rows(), null).digest();
  }
}
