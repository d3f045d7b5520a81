package io.anabranch.branching;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds a branch's writes while this shard may have lost its lock. A shard that has started from
 * its disks alone may have been put back, so it asks the catalog which branches are locked. The
 * catalog sees by itself to those that lack their lock here. Once none does, that is logged, so no
 * later leader needs the catalog. It is for one term of a leader, on the loop.
 */
final class LockCheck {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);
  private static final Duration CALL_TIME = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final MirrorHost host;
  private final Transport transport;
  private final List<NodeId> catalog;
  private final long startTerm;

  /** What every answer of the catalog has called locked, or null before the first. */
  private @Nullable Set<DatabaseId> listed;

  private boolean stopped;

  LockCheck(MirrorHost host, Transport transport, List<NodeId> catalog) {
    this.host = host;
    this.transport = transport;
    this.catalog = catalog;
    startTerm = host.shard().startTerm();
  }

  void start() {
    if (stopped || host.data().locksChecked() >= startTerm) {
      return;
    }
    if (isDue()) {
      if (host.data().entries().stream().anyMatch(entry -> doubts(entry.id()))) {
        catalog.forEach(this::ask);
      } else {
        var _ = host.shard().propose(new MirrorCommand.LocksChecked(startTerm).encode());
      }
    }
    host.shard().loop().schedule(BETWEEN_TRIES, this::start);
  }

  void stop() {
    stopped = true;
  }

  CompletableFuture<Void> learn(DatabaseId id) {
    return host.waiters()
        .until(() -> stopped || !doubts(id), PATIENCE)
        .thenRun(() -> {
          if (stopped) {
            throw new CallException.NotLeader(null);
          }
          if (doubts(id)) {
            throw new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "branch shard %d has started from its disks, and takes writes once the catalog has said whether the branch is locked"
                    .formatted(host.shard().shard()),
                null,
                "See whether the catalog is up: anabranch status");
          }
        });
  }

  private boolean isDue() {
    return host.data().locksChecked() < startTerm && VersionGate.allows(7);
  }

  boolean doubts(DatabaseId id) {
    BranchEntry entry = isDue() ? host.data().entry(id) : null;
    return entry != null && !entry.isLocked() && (listed == null || listed.contains(id));
  }

  /** Only the catalog's leader answers. */
  private void ask(NodeId node) {
    var _ =
        transport
            .call(node, Topology.CATALOG_GROUP, new BranchRequests.ReadLocks(), CALL_TIME)
            .thenAcceptAsync(
                answer -> {
                  Set<DatabaseId> locked = answer.branches();
                  listed = listed == null ? locked : Set.copyOf(Sets.intersection(listed, locked));
                  host.waiters().check();
                },
                host.shard().loop());
  }
}
