package io.anabranch.shard;

import io.anabranch.base.budget.Priority;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Trees;
import java.time.Duration;

/**
 * Counts the builds and copies that clients wait for and that this replica lacks, so that the lead
 * can go to a replica that has them. It also tells the store whether anyone waits for its builds.
 */
final class UnfinishedWork {
  /** Counting looks at every tree of a switch, so it is not done for each change. */
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /**
   * A leader owns up to its work only after so many counts. A short build is not worth a handover,
   * and by then the followers have heard of the work too.
   */
  private static final int LEADER_GRACE = 10;

  private final Replica replica;
  private volatile int count;
  private boolean due;
  private int busyCounts;

  UnfinishedWork(Replica replica) {
    this.replica = replica;
  }

  /** Any thread. */
  int count() {
    return count;
  }

  /** Counts again soon, and then for as long as there is any work. */
  void changed() {
    if (!due) {
      due = true;
      replica.loop().schedule(INTERVAL, this::recount);
    }
  }

  private void recount() {
    due = false;
    int pieces = replica.role().unfinishedWork();
    for (var entry : replica.state().switches().all().entrySet()) {
      pieces += entry.getValue().active() && lacksShadows(entry.getKey()) ? 1 : 0;
    }
    busyCounts = pieces == 0 ? 0 : Math.min(busyCounts + 1, LEADER_GRACE);
    count = replica.leader() != null && busyCounts < LEADER_GRACE ? 0 : pieces;
    replica.store().prioritizeBuilds(isAwaited() ? Priority.AWAITED : Priority.BEHIND);
    if (pieces > 0 || replica.stalled()) {
      changed();
    }
  }

  /**
   * A replica that has stalled was not needed for the quorum. But if it is elected, no other could
   * serve, or it would have handed over.
   */
  private boolean isAwaited() {
    return replica.leader() != null
        || replica.raft().status().role() == RaftStatus.Role.LEADER
        || (replica.role().switchQuorum() == BuildQuorum.MAJORITY && !replica.stalled());
  }

  private boolean lacksShadows(DatabaseId id) {
    Database database = replica.role().database(id);
    return database != null && !Trees.ready(replica.store(), database.switchTrees());
  }
}
