package io.anabranch.shard.role;

import io.anabranch.base.AbsentTable;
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

/**
 * One database on this shard between two applied commands. It is immutable, so any thread may use
 * it.
 */
public interface Database {
  Schema schema();

  TableReader table(TableId table, StoreReader store);

  /**
   * Returns a number that changes with a table's rows in production, or its own rows on a branch.
   */
  default long digest(TableId table, StoreReader store) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether a table has yet to reach this replica, and if so has it come sooner. */
  default boolean awaits(TableId table) {
    return false;
  }

  /** Throws the error on which a gateway waits, if a table has yet to come. */
  default void requireArrived(TableId table) {
    if (awaits(table)) {
      throw AbsentTable.error("table \"" + schema().table(table).name() + "\"");
    }
  }

  /** Returns the indexes of a table that this replica is still building, and so cannot read. */
  default Set<IndexId> unfinishedIndexes(TableId table, StoreReader store) {
    return Set.of();
  }

  /**
   * Returns the units of work of writing one row of a table: about one a tree, shadows included.
   */
  int rowCost(TableId table);

  /** Returns a table as its pending switch will have it. Its trees must be complete. */
  TableReader shadow(TableId table, StoreReader store);

  /** Returns false while the pending switch cannot name its trees yet, or may not read them. */
  boolean switchPlanned();

  /** Returns whether the pending switch could not swap after a commit, though its rows may fit. */
  default boolean stopsSwitch(List<RowChange> changes, StoreReader store) {
    return false;
  }

  /** Says why waiting will not make a switch {@linkplain #switchPlanned planned}, if so. */
  default @Nullable String standstill() {
    return null;
  }

  /** Returns the cut at which a branch is paused, or 0. */
  default long pausedAt() {
    return 0;
  }

  /** Returns whether queries on the table must warn of misfits. */
  boolean hasMisfits(TableId table, StoreReader store);

  /**
   * Returns the trees that must be complete before a pending switch can swap. They may be replaced
   * until it is armed.
   */
  Set<TreeId> switchTrees(SwitchPlan plan);

  /**
   * Returns the rows that stop a pending switch. For production, finding none takes constant time.
   */
  Misfit.Listing switchMisfits(SwitchPlan plan, StoreReader store, int limit);

  List<SwitchRequests.TableSize> sizes(Store store);
}
