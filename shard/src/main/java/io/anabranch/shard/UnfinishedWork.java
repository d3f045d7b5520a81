package io.anabranch.shard;

import io.anabranch.base.budget.Priority;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.switching.SwitchKey;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Counts the builds and copies that clients wait for and that this replica lacks, so that the lead
 * can go to a replica that has them. It also tells the store whether anyone waits for its builds.
 */
final class UnfinishedWork {
  /** Counting looks at every tree of a switch, so it is not done for each change. */
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** A leader judges its pace over so many counts. By then its followers have heard of the work. */
  private static final int WINDOW_COUNTS = 20;

  /**
   * A leader that will finish within so many counts, or half of those so far, says that it has no
   * work. A new leader is slower for some seconds, which a short wait is not worth
   * (journal/fastest-replicas.md).
   */
  private static final int COUNTS_WORTH_WAITING = 100;

  /** Each switch is judged alone, so that a short build beside a long one moves no lead. */
  private final class Pace {
    private long counts;
    private long advancedAt;
    private double doneBefore;
    private boolean farFromDone;

    boolean isFarFromDone(Set<TreeId> trees) {
      if (++counts % WINDOW_COUNTS == 0) {
        double done = TreeProgress.of(replica.store(), trees).done();
        advancedAt = done > doneBefore ? counts : advancedAt;
        doneBefore = done;
        long worthWaiting = Math.max(COUNTS_WORTH_WAITING, advancedAt / 2);
        boolean stuck = counts - advancedAt > advancedAt / 2;
        farFromDone = stuck || counts * (1 - done) > done * worthWaiting;
      }
      return farFromDone;
    }
  }

  private final Replica replica;
  private volatile int count;
  private boolean due;
  private final Map<SwitchKey, Pace> paces = new HashMap<>();
  private long countsWithWorkForRole;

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
    Map<SwitchKey, Set<TreeId>> lacking = lackingShadows();
    int forRole = replica.role().unfinishedWork();
    int pieces = lacking.size() + forRole;
    countsWithWorkForRole = forRole == 0 ? 0 : countsWithWorkForRole + 1;
    int lasting = countsWithWorkForRole >= WINDOW_COUNTS ? forRole : 0;
    paces.keySet().retainAll(lacking.keySet());
    for (var entry : lacking.entrySet()) {
      if (paces.computeIfAbsent(entry.getKey(), _ -> new Pace()).isFarFromDone(entry.getValue())) {
        lasting++;
      }
    }
    count = replica.leader() == null ? pieces : lasting;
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

  private Map<SwitchKey, Set<TreeId>> lackingShadows() {
    Map<SwitchKey, Set<TreeId>> lacking = new LinkedHashMap<>();
    for (var entry : replica.state().switches().entrySet()) {
      for (SwitchRecord record : entry.getValue().active()) {
        Database database = replica.role().database(entry.getKey());
        if (database != null && record.phase() != Phase.PAUSED) {
          Set<TreeId> trees = database.switchTrees(record.activePlan());
          if (!Trees.ready(replica.store(), trees)) {
            lacking.put(new SwitchKey(entry.getKey(), record.switchId()), trees);
          }
        }
      }
    }
    return lacking;
  }
}
