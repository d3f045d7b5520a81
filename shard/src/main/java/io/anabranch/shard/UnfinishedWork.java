package io.anabranch.shard;

import io.anabranch.base.budget.Priority;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.SwitchRecord;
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
   * A leader tells of its role's work after so many counts, when its followers have heard of it.
   */
  private static final int WINDOW_COUNTS = 20;

  private final Replica replica;
  private volatile int count;
  private volatile boolean onlyBuilds;
  private boolean due;
  private long countsWithWorkForRole;

  UnfinishedWork(Replica replica) {
    this.replica = replica;
  }

  /** Any thread. */
  int count() {
    return count;
  }

  /** Any thread. */
  boolean onlyBuilds() {
    return onlyBuilds;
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
    int builds = switchesWithoutShadows();
    int forRole = replica.role().unfinishedWork();
    int pieces = builds + forRole;
    countsWithWorkForRole = forRole == 0 ? 0 : countsWithWorkForRole + 1;
    int lasting = countsWithWorkForRole >= WINDOW_COUNTS ? forRole : 0;
    onlyBuilds = lasting == 0 && replica.leader() != null;
    count = replica.leader() == null ? pieces : builds + lasting;
    replica.store().prioritizeBuilds(isAwaited() ? Priority.AWAITED : Priority.BEHIND);
    if (pieces > 0 || replica.catchUp().hurries()) {
      changed();
    }
  }

  /**
   * A replica that has stalled was not needed for the quorum. But if it is elected, no other could
   * serve, or it would have handed over. And one whose builds queue up might never work them off at
   * a low priority, unless a snapshot is about to replace them.
   */
  private boolean isAwaited() {
    return replica.leader() != null
        || replica.raft().status().role() == RaftStatus.Role.LEADER
        || (replica.catchUp().hurries() && !replica.catchUp().wantsSnapshot())
        || (replica.role().switchQuorum() == BuildQuorum.MAJORITY && !replica.stalled());
  }

  private int switchesWithoutShadows() {
    int lacking = 0;
    for (var entry : replica.state().switches().entrySet()) {
      Database database = replica.role().database(entry.getKey());
      for (SwitchRecord record : entry.getValue().active()) {
        if (database != null
            && record.phase() != Phase.PAUSED
            && !Trees.ready(replica.store(), database.switchTrees(record.activePlan()))) {
          lacking++;
        }
      }
    }
    return lacking;
  }
}
