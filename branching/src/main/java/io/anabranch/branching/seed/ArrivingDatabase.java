package io.anabranch.branching.seed;

import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ForwardingDatabase;
import io.anabranch.store.TreeId;
import java.util.Set;

/**
 * A branch some of whose tables have yet to reach this replica. To wait for one is to ask for it.
 */
record ArrivingDatabase(
    Database below, Branch branch, Tables mirror, Set<TreeId> absent, Demand demand)
    implements ForwardingDatabase {
  @Override
  public boolean awaits(TableId table) {
    boolean awaits = mirror.hasAny(table, absent);
    if (awaits) {
      demand.ask(table);
    }
    return awaits;
  }

  /** A replica stalls at a swap until it has built these, so their tables come first. */
  @Override
  public Set<TreeId> switchTrees(SwitchPlan plan) {
    plan.change().tables().forEach(table -> awaits(table.id()));
    return below.switchTrees(plan);
  }

  /** A switch reads the tables that it changes, and those that its new foreign keys point to. */
  @Override
  public boolean switchPlanned() {
    Branch.Pending pending = branch.pending();
    if (pending == null) {
      return false;
    }
    boolean waits = false;
    for (TableChange table : pending.change().tables()) {
      waits |= table instanceof TableChange.Altered && awaits(table.id());
    }
    for (Reference key : UnprovenKeys.of(pending.overlay().rows().schema(), pending.change())) {
      waits |= awaits(key.child().id());
      waits |= awaits(key.parent().id());
    }
    return !waits && below.switchPlanned();
  }
}
