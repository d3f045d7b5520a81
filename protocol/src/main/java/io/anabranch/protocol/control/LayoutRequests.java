package io.anabranch.protocol.control;

import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.OpenToRetired;
import io.anabranch.net.Request;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ForgottenMove;
import io.anabranch.net.layout.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a layout spreads, and how the replicas are made to follow it. All may be repeated. */
public final class LayoutRequests {
  private LayoutRequests() {}

  /** Asks any node for its layout, if that is later than an epoch. */
  public record ReadLayout(long after) implements Request<Later>, OpenToRetired {}

  /**
   * The answer.
   *
   * @param layout null if the node has none that is later
   * @param versions how far it knows the upgrade to have come; null before version 6
   */
  public record Later(
      @Nullable ClusterLayout layout,
      List<ForgottenMove> forgotten,
      VersionGate.@Nullable Level versions) {
    public Later(@Nullable ClusterLayout layout, List<ForgottenMove> forgotten) {
      this(layout, forgotten, null);
    }
  }

  /** Gives any node a layout that the catalog has logged. */
  public record PostLayout(ClusterLayout layout) implements Request<Done> {}

  /** Has a shard's leader work towards these voters. */
  public record Reconfigure(long order, List<NodeId> voters) implements Request<Reconfigured> {}

  /** Null until the voters have settled. */
  public record Reconfigured(@Nullable Membership settled) {}

  /** Asks a shard's leader for its members, and whether it has all that a former one holds. */
  public record ReadMembership(Mark lastEntry) implements Request<Members>, OpenToRetired {}

  /** A group lacks a commit only if it was put back, or an operator has accepted a loss. */
  public record Members(Membership membership, boolean hasAll) {}

  /** Tells the catalog that the caller still has a shard's only replica, from before its move. */
  public record OfferReplica(int shard, Machine holder) implements Request<Done>, OpenToRetired {}

  /** Asks a shard's only holder whether its folder is from before it got that shard. */
  public record IsPutBack(int shard) implements Request<PutBack> {}

  /** An empty folder is not, since the disk may only be unmounted. */
  public record PutBack(boolean beforeTheMove) {}

  /** Asks a shard node how full it is. */
  public record ReadRoom() implements Request<Room> {}

  /**
   * A node's free disk, the size of each of its replicas by shard, and how long it has run.
   *
   * @param heapBytes null before version 6
   */
  public record Room(
      long freeBytes, Map<Integer, Long> replicaBytes, Duration uptime, @Nullable Long heapBytes) {}
}
