package io.anabranch.shard;

import com.google.common.collect.Sets;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.NodeId;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that waits for a build does not see the entries after it. So it asks its leader how
 * much more they need, for its {@link CatchUp}. It belongs to the loop.
 */
final class BacklogWatch {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogWatch.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Replica replica;
  private final CatchUp catchUp;
  private final BuildPace pace;
  private Set<TreeId> awaited = Set.of();
  private boolean watching;

  BacklogWatch(Replica replica, CatchUp catchUp) {
    this.replica = replica;
    this.catchUp = catchUp;
    pace = new BuildPace(replica.scheduler()::nanos);
  }

  /** Says that the next entry waits for some trees. */
  void stalled(Set<TreeId> trees) {
    if (!trees.equals(awaited)) {
      awaited = Set.copyOf(trees);
      pace.forget();
    }
    if (!watching) {
      watching = true;
      lookLater();
    }
  }

  private void lookLater() {
    replica.loop().schedule(INTERVAL, this::look);
  }

  private void look() {
    NodeId leader = replica.raft().status().leader();
    if (!replica.waitsForBuild() && !catchUp.wantsSnapshot()) {
      watching = false;
    } else if (leader == null || !replica.peers().contains(leader)) {
      catchUp.forgetSnapshot();
      replica.unfinished().changed();
      lookLater();
    } else {
      ask(leader, replica.store());
    }
  }

  private void ask(NodeId leader, Store store) {
    replica
        .transport()
        .call(leader, replica.shard(), new PeerRequests.ReadBacklog(store.appliedIndex()), INTERVAL)
        .whenCompleteAsync(
            (backlog, _) -> {
              if (backlog != null && store.equals(replica.store())) {
                heard(backlog);
              }
              lookLater();
            },
            replica.loop());
  }

  private void heard(PeerRequests.Backlog backlog) {
    boolean wanted = catchUp.wantsSnapshot();
    long logBytes = replica.raft().status().unappliedBytes();
    catchUp.heard(backlog, logBytes, replica.store().freeDiskBytes());
    if (replica.waitsForBuild() && replica.role().switchQuorum() == BuildQuorum.SERVING_REPLICA) {
      Store store = replica.store();
      double done =
          TreeProgress.of(store, Sets.filter(awaited, tree -> !store.isComplete(tree))).done();
      boolean putOff =
          !catchUp.hurries() && replica.scheduler().budget().isDeferred(Priority.BEHIND);
      if (pace.crawls(done, putOff)) {
        catchUp.crawls(backlog, done, store.freeDiskBytes());
      }
    }
    if (!wanted && catchUp.wantsSnapshot()) {
      LOG.info(
          "Shard {} is {} bytes of builds and {} of log behind its leader, and asks for a snapshot",
          replica.shard(),
          backlog.nextBytes() + backlog.laterBytes(),
          logBytes);
    }
    replica.unfinished().changed();
  }
}
