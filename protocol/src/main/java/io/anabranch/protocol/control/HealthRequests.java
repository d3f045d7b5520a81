package io.anabranch.protocol.control;

import io.anabranch.net.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the catalog asks of other nodes, to report on them. */
public final class HealthRequests {
  private HealthRequests() {}

  /** Answered by every node. */
  public record CheckHealth() implements Request<Health> {}

  /** Asks on which machine and in which folder a node runs. */
  public record ReadPlace() implements Request<Place> {}

  /** It differs for a copy of the node's folder, unless its whole machine was copied too. */
  public record Place(String description) {}

  /**
   * One process.
   *
   * @param problem why it is not up yet, or null once it has caught up
   * @param refusal why a shard that it leads answers no statement of production's, if one does not
   */
  public record Health(
      long pid,
      String dataDir,
      @Nullable String problem,
      @Nullable String refusal,
      boolean warming,
      List<ReplicaHealth> replicas) {
    /** Returns what an operator should be told, if anything. */
    public @Nullable String trouble() {
      return problem == null ? refusal : problem;
    }
  }

  /** One Raft replica on the node. The catalog's group is shard 0. */
  public record ReplicaHealth(int shard, boolean leader, boolean settled) {}

  /** Answered by gateways, since the catalog's cluster file may name one that was replaced. */
  public record ReadSqlAddress() implements Request<SqlAddress> {}

  /** Where a gateway takes clients, and whether they must use TLS. */
  public record SqlAddress(String hostAndPort, boolean tls) {}

  /** Answered by production's gateways. */
  public record SampleLatency() implements Request<Latency> {}

  /** The writes that a gateway finished in the last whole second. */
  public record Latency(long writes, long p50Micros, long p99Micros, long maxMicros) {}
}
