package io.anabranch.protocol.client;

import io.anabranch.net.NodeId;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shards that a transaction has reached, which hear from the gateway until it leaves them. */
final class Parts {
  /** The transaction's part on one shard. */
  static final class Part {
    long token;
    int lastSent;
    int keepThrough;
    long lockWaitNanos;
    boolean large;
    boolean ahead;
    long answeredAtNanos;

    /** The first step that wrote or locked something, or none. */
    int firstEffect = Integer.MAX_VALUE;

    private final NodeId firstLeader;

    Part(NodeId firstLeader) {
      this.firstLeader = firstLeader;
    }

    boolean hasEffects() {
      return firstEffect <= keepThrough;
    }
  }

  private final ClusterClient cluster;
  private final TransactionId id;
  private @Nullable Boolean seeds;
  private final SortedMap<Integer, Part> parts = new TreeMap<>();

  Parts(ClusterClient cluster, TransactionId id) {
    this.cluster = cluster;
    this.id = id;
  }

  TransactionId id() {
    return id;
  }

  Map<Integer, Part> byShard() {
    return Collections.unmodifiableMap(parts);
  }

  /** Returns the shard on which others are most likely to wait for its rows. */
  int hottest(Set<Integer> shards) {
    return Collections.max(
        shards,
        Comparator.<Integer, Boolean>comparing(shard -> join(shard).ahead)
            .thenComparingLong(shard -> join(shard).lockWaitNanos));
  }

  /** A part with nothing to keep needs no token, and so outlives a change of its shard's leader. */
  Step step(int shard, int number) {
    Part part = parts.get(shard);
    return part == null || !part.hasEffects()
        ? new Step(id, 0, number, 0, seeds)
        : new Step(id, part.token, number, part.keepThrough, seeds);
  }

  void noteSeeds() {
    seeds = true;
  }

  Part join(int shard) {
    return parts.computeIfAbsent(
        shard,
        _ -> {
          cluster.keepAlives().add(new KeepAlives.Place(shard, null), id);
          return new Part(cluster.router().leader(shard));
        });
  }

  /** Returns whether another replica is known to lead than when it reached the shard. */
  boolean changedLeader(int shard) {
    return !join(shard).firstLeader.equals(cluster.router().leader(shard));
  }

  void leave(int shard) {
    parts.remove(shard);
    cluster.keepAlives().remove(new KeepAlives.Place(shard, null), id);
  }
}
