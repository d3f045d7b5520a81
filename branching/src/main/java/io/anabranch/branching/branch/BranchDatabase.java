package io.anabranch.branching.branch;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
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
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A branch on one shard, as transactions see it.
 *
 * @param mirrorIsWhole false while the trees that follow the mirror hold part of a transaction
 */
public record BranchDatabase(Branch branch, boolean mirrorIsWhole, ClashWatch clashes)
    implements Database {
  @Override
  public Schema schema() {
    return branch.schema();
  }

  @Override
  public TableReader table(TableId table, StoreReader store) {
    String reason = branch.hold() == null ? null : branch.hold().missing().get(table);
    if (reason != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this branch of the past cannot show table \"%s\": %s"
              .formatted(schema().table(table).name(), reason),
          null,
          "If a backup covers that time, use: anabranch restore");
    }
    return branch.table(table, store);
  }

  @Override
  public TableReader shadow(TableId table, StoreReader store) {
    return new PendingView(branch, store).table(table);
  }

  @Override
  public Set<IndexId> unfinishedIndexes(TableId table, StoreReader store) {
    BaseTable base = branch.base().tables().get(table);
    if (base == null || base.interim() == null) {
      return Set.of();
    }
    return schema().table(table).indexes().stream()
        .map(Index::id)
        .filter(index -> base.withIndex(index, branch.baseTrees(store)).isEmpty())
        .collect(Collectors.toSet());
  }

  @Override
  public long pausedAt() {
    return branch.paused() ? branch.cutId() : 0;
  }

  @Override
  public int rowCost(TableId table) {
    // One more tree lists the rows of production that the branch has replaced.
    int trees = branch.overlay().rows().placement(table).treeCount() + 1;
    return branch.pending() == null ? trees : 2 * trees;
  }

  @Override
  public boolean hasMisfits(TableId table, StoreReader store) {
    BaseTable base = branch.base().tables().get(table);
    if (base == null) {
      return false;
    }
    Table shown = schema().table(table);
    return base.misfits(shown, branch.baseTrees(store)).any()
        || clashes.known(branch, shown, store).count() > 0;
  }

  @Override
  public boolean switchPlanned() {
    Branch.Pending pending = branch.pending();
    return pending != null && pending.base() != null && (mirrorIsWhole || !pending.live());
  }

  @Override
  public boolean stopsSwitch(List<RowChange> changes, StoreReader store) {
    for (Table table : branch.rekeyedTables()) {
      TableReader own = PlacedReader.of(branch.overlay().rows(), table.id(), store);
      if (changes.stream()
          .anyMatch(change ->
              change.table().equals(table.id())
                  && change.foundRow()
                  && own.get(change.key()) == null)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Set<TreeId> switchTrees(SwitchPlan plan) {
    return branch.switchTrees();
  }

  @Override
  public Misfit.Listing switchMisfits(SwitchPlan plan, StoreReader store, int limit) {
    for (Table table : schema().tables()) {
      Long seen = plan.pinning() == null ? null : plan.pinning().seen().get(table.id());
      boolean changed = seen != null && seen != digest(table.id(), store);
      if (changed
          || (plan.requiresEmpty(table.id()) && branch.overlay().entries(table.id(), store) > 0)) {
        var written =
            new Misfit(
                table.name(),
                List.of(),
                changed
                    ? SqlState.SERIALIZATION_FAILURE
                    : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the branch has written to table \"%s\" meanwhile".formatted(table.name()));
        return new Misfit.Listing(1, List.of(written));
      }
    }
    return new PendingView(branch, store).misfits(limit);
  }

  @Override
  public List<SwitchRequests.TableSize> sizes(Store store) {
    List<SwitchRequests.TableSize> sizes = new ArrayList<>();
    for (SwitchRequests.TableSize own : branch.overlay().rows().sizes(store)) {
      BaseTable base = branch.base().tables().get(own.table());
      sizes.add(
          base == null
              ? own
              : new SwitchRequests.TableSize(
                      own.table(),
                      own.rows() + branch.baseTrees(store).open(base.placement().rows()).count(),
                      own.diskBytes()
                          + base.placement().trees().stream().mapToLong(store::diskBytes).sum())
                  .withIndexes(base.placement().indexBytes(store)));
    }
    return sizes;
  }

  @Override
  public long digest(TableId table, StoreReader store) {
    return branch.overlay().digest(table, store);
  }
}
