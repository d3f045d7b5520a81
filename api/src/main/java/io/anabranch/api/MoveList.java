package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that have yet to move.
 *
 * @param nodes the cluster's shard nodes, among them any that are still being drained
 */
public record MoveList(List<Move> moves, List<String> nodes) {
  /** The text of a cluster file. */
  public record Apply(@Nullable String file) {}

  /**
   * What is left to do for one shard.
   *
   * @param started false while it waits for its turn
   * @param silent the nodes that it needs and that do not answer
   * @param full the nodes that lack the disk for it, or null from an earlier release
   */
  public record Move(
      ClusterStatus.Cluster cluster,
      int shard,
      List<String> from,
      List<String> to,
      boolean started,
      List<String> silent,
      @Nullable List<String> full) {}
}
