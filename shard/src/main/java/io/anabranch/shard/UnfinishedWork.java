package io.anabranch.shard;

import io.anabranch.base.budget.Priority;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.state.Trees;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
   * A leader that will finish within so many windows says that it has no work. A new leader is
   * slower for some seconds, which a short wait is not worth (journal/fastest-replicas.md).
   */
  private static final int WINDOWS_WORTH_WAITING = 2;

  private final Replica replica;
  private volatile int count;
  private boolean due;
  private long counts;
  private double doneBefore;
  private boolean farFromDone;
  private @Nullable Long firstStalledAt;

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
    List<Set<TreeId>> lacking = lackingShadows();
    int forRole = replica.role().unfinishedWork();
    int pieces = lacking.size() + forRole;
    if (pieces == 0) {
      counts = 0;
      doneBefore = 0;
      farFromDone = false;
    } else if (++counts % WINDOW_COUNTS == 0) {
      double done =
          TreeProgress.of(replica.store(), lacking.stream().flatMap(Set::stream).toList()).done();
      farFromDone = forRole > 0 || (done - doneBefore) * WINDOWS_WORTH_WAITING <= 1 - done;
      doneBefore = done;
    }
    count = replica.leader() == null || farFromDone ? pieces : 0;
    if (replica.stalled() && firstStalledAt == null) {
      firstStalledAt = replica.store().appliedIndex();
    } else if (!replica.stalled() && replica.raft().status().caughtUp()) {
      firstStalledAt = null;
    }
    replica.store().prioritizeBuilds(isAwaited() ? Priority.AWAITED : Priority.BEHIND);
    if (pieces > 0 || firstStalledAt != null) {
      changed();
    }
  }

  /**
   * A replica that has stalled was not needed for the quorum. But if it is elected, no other could
   * serve, or it would have handed over. And one that stalls again before it has caught up has
   * builds queued, which at a low priority it might never work off.
   */
  private boolean isAwaited() {
    return replica.leader() != null
        || replica.raft().status().role() == RaftStatus.Role.LEADER
        || (firstStalledAt != null && replica.store().appliedIndex() > firstStalledAt)
        || (replica.role().switchQuorum() == BuildQuorum.MAJORITY && !replica.stalled());
  }

  private List<Set<TreeId>> lackingShadows() {
    return replica.state().switches().all().entrySet().stream()
        .filter(entry -> entry.getValue().active())
        .map(entry -> replica.role().database(entry.getKey()))
        .filter(Objects::nonNull)
        .map(Database::switchTrees)
        .filter(trees -> !Trees.ready(replica.store(), trees))
        .toList();
  }
}
