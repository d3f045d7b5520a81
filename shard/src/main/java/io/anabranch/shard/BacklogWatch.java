package io.anabranch.shard;

import io.anabranch.net.NodeId;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.store.Store;
import java.time.Duration;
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
  private boolean watching;

  BacklogWatch(Replica replica, CatchUp catchUp) {
    this.replica = replica;
    this.catchUp = catchUp;
  }

  /** Says that the next entry waits for a build. */
  void stalled() {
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
    if (!wanted && catchUp.wantsSnapshot()) {
      LOG.info(
          "Shard {} is {} bytes of builds and {} of log behind its leader, and asks for a snapshot",
          replica.shard(),
          backlog.laterBytes(),
          logBytes);
    }
    replica.unfinished().changed();
  }
}
