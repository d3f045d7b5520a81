package io.anabranch.net;

import java.util.List;

/**
 * Which nodes hold what. Replicas move, and a running node's lists of shards follow them, so look a
 * shard up at each use.
 *
 * @param production the replicas of each production shard, by shard number
 * @param branch the replicas of each branch shard; branch shard n mirrors production shard n
 * @param catalog the catalog's replicas
 */
public record Topology(
    List<List<NodeId>> production, List<List<NodeId>> branch, List<NodeId> catalog) {
  /** The transport group of the catalog. A shard's group is its number. */
  public static final int CATALOG_GROUP = -1;

  /** The transport group of what a process serves for itself, whatever it holds. */
  public static final int NODE_GROUP = -2;

  public int shardCount() {
    return production.size();
  }

  /** What never changes while a cluster lives. */
  public record Shape(int shards, int replicas, List<NodeId> catalog) {}

  /** Returns the shape, of a topology in which nothing is moving. */
  public Shape shape() {
    return new Shape(
        shardCount(), production.isEmpty() ? 0 : production.getFirst().size(), catalog);
  }
}
