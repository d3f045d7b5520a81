package io.anabranch.protocol.control;

import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ForgottenMove;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a layout spreads, and how the replicas are made to follow it. All may be repeated. */
public final class LayoutRequests {
  private LayoutRequests() {}

  /** Asks any node for its layout, if that is later than an epoch. */
  public record ReadLayout(long after) implements Request<Later> {}

  /** The layout is null if the node has none that is later. */
  public record Later(@Nullable ClusterLayout layout, List<ForgottenMove> forgotten) {}

  /** Gives any node a layout that the catalog has logged. */
  public record PostLayout(ClusterLayout layout) implements Request<Done> {}

  /** Has a shard's leader work towards these voters. */
  public record Reconfigure(long order, List<NodeId> voters) implements Request<Reconfigured> {}

  /** Null until the voters have settled. */
  public record Reconfigured(@Nullable Membership settled) {}

  /** Asks a shard's leader for its members, and whether it has all that a former one holds. */
  public record ReadMembership(Mark lastEntry) implements Request<Members> {}

  /** A group lacks a commit only if it was put back, or an operator has accepted a loss. */
  public record Members(Membership membership, boolean hasAll) {}

  /** Asks a shard node how full it is. */
  public record ReadRoom() implements Request<Room> {}

  /** A node's free disk, the size of each of its replicas by shard, and how long it has run. */
  public record Room(long freeBytes, Map<Integer, Long> replicaBytes, Duration uptime) {}
}
