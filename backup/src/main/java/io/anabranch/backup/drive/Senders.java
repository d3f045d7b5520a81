package io.anabranch.backup.drive;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.BackupRequests.Order;
import io.anabranch.backup.BackupRequests.Report;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Chooses the replica of each shard that sends: a follower if one can, and the same as last time,
 * since only its files are likely to be in the store already.
 */
final class Senders {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private final Replicas replicas;
  private final int tries;
  private final Map<Integer, NodeId> lastUsed = new ConcurrentHashMap<>();
  private final Map<Integer, String> stalls = new ConcurrentHashMap<>();

  /** Takes how often in a row a replica at work may be silent before another starts over. */
  Senders(Replicas replicas, int tries) {
    this.replicas = replicas;
    this.tries = tries;
  }

  /** Names a replica that has stopped getting on, while no other does better. */
  Optional<String> problem() {
    return stalls.values().stream().findFirst();
  }

  /**
   * Returns the last report of an order, or throws if no replica can carry it out. One that stalls
   * keeps its order while the next tries too, since the store may be as slow for all. Any thread.
   */
  Report carryOut(int shard, Order order, BooleanSupplier wanted) {
    Deque<NodeId> untried = candidates(shard);
    List<NodeId> stalled = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    try {
      while (!untried.isEmpty() || !stalled.isEmpty()) {
        NodeId replica = untried.isEmpty() ? stalled.removeFirst() : untried.removeFirst();
        try {
          Report report = follow(replica, shard, order, wanted);
          if (!(report instanceof BackupRequests.Stalled)) {
            lastUsed.put(shard, replica);
            return report;
          }
          stalled.add(replica);
          stalls.put(
              shard,
              "%s does not get on with sending shard %d: the store is slow, or hangs there"
                  .formatted(replica, shard));
        } catch (SqlException e) {
          failures.addFirst(replica + ": " + e.getMessage());
        } catch (CallException e) {
          failures.addLast(replica + ": " + e.getMessage());
        }
      }
    } finally {
      stalls.remove(shard);
    }
    throw new SqlException(
        SqlState.IO_ERROR,
        "shard %d cannot send its data. %s".formatted(shard, failures.getFirst()));
  }

  private Deque<NodeId> candidates(int shard) {
    NodeId leader = replicas.router().leader(shard);
    NodeId last = lastUsed.get(shard);
    return replicas.members().apply(shard).stream()
        .sorted(
            Comparator.comparing((NodeId node) -> node.equals(leader))
                .thenComparing(node -> !node.equals(last)))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  private Report follow(NodeId replica, int shard, Order order, BooleanSupplier wanted) {
    int left = 1;
    while (wanted.getAsBoolean()) {
      try {
        Report report = replicas.ask(replica, shard, order);
        if (!(report instanceof BackupRequests.Working)) {
          return report;
        }
        stalls.remove(shard);
        left = tries;
      } catch (CallException e) {
        if (--left == 0) {
          throw e;
        }
        replicas.scheduler().sleep(RETRY_PAUSE);
      }
    }
    throw new CancellationException();
  }
}
