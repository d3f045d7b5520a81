package io.anabranch.branching.seed;

import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.mirror.LostRows;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ForwardingDatabase;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * A branch whose rows this replica has lost, or whose mirror has diverged. It reads nothing that is
 * lost, and holds back a switch that would.
 */
public record GuardedDatabase(
    Database below, Branch branch, LostRows lost, boolean maySwitch, boolean diverged)
    implements ForwardingDatabase {
  /** Returns the database itself if it needs no guard. */
  public static Database of(Database database, Branch branch, MirrorData data) {
    LostRows lost = data.lost();
    boolean empty = lost.rowsOf(branch);
    Branch.Pending pending = branch.pending();
    boolean maySwitch = !lost.mirror() && (!empty || (pending != null && pending.live()));
    return maySwitch && !empty && !lost.hiddenKeysOf(branch) && !data.diverged()
        ? database
        : new GuardedDatabase(database, branch, lost, maySwitch, data.diverged());
  }

  @Override
  public TableReader table(TableId table, StoreReader store) {
    lost.requireRowsOf(branch, table);
    return below.table(table, store);
  }

  /** Where all tables are lost, no statement gets this far. */
  @Override
  public boolean awaits(TableId table) {
    return lost.isOfSomeTables() && lost.includes(table) && lost.awaitsRowsOf(branch);
  }

  @Override
  public boolean switchPlanned() {
    return maySwitch && below.switchPlanned();
  }

  @Override
  public @Nullable String standstill() {
    return diverged
        ? "production has lost writes that the mirror holds, so no branch is fed"
        : null;
  }
}
