package io.anabranch.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Every node of both clusters and the catalog. */
public record ClusterStatus(List<Node> nodes) {
  /** Which cluster a node is in. */
  public enum Cluster {
    PRODUCTION,
    BRANCH,
    CONTROL
  }

  /** What a node does. */
  public enum NodeRole {
    SHARD,
    GATEWAY,
    CATALOG
  }

  /**
   * One process.
   *
   * @param pid 0 if it does not answer
   * @param up whether it runs and has caught up
   * @param warming whether it would still be slow as a leader
   * @param problem why it is not up, or why a shard that it leads refuses statements
   * @param startedAt given only by the node's own monitor port
   */
  public record Node(
      String id,
      Cluster cluster,
      NodeRole role,
      long pid,
      String dataDir,
      boolean up,
      boolean warming,
      List<Replica> shards,
      @Nullable String problem,
      @Nullable String startedAt) {
    /** Returns how it is, in a few words. */
    public String describe() {
      if (up && problem != null) {
        return "up, but " + problem;
      }
      if (up) {
        return warming ? "up, warming" : "up";
      }
      return Objects.requireNonNullElse(problem, "down");
    }
  }

  /**
   * One replica on a node. A catalog node reports the catalog's group as shard 0.
   *
   * @param settled whether it has nothing left to copy, build or delete
   */
  public record Replica(int shard, boolean leader, boolean settled) {}
}
