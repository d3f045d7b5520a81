package io.anabranch.net.layout;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard is, and where it is going.
 *
 * @param settled the group's membership at the end of its last move
 * @param planned where its replicas should be, with the preferred leader first
 */
public record ShardLayout(Membership settled, List<NodeId> planned, @Nullable Move move) {
  /**
   * What the shard's leader is being asked for.
   *
   * @param joiners all that have been asked for since it last settled, since any of them may vote
   */
  public record Move(long order, List<NodeId> voters, List<NodeId> joiners) {}

  static ShardLayout founding(List<NodeId> replicas) {
    return new ShardLayout(Membership.founding(replicas), replicas, null);
  }

  /** Returns the nodes that run a replica, which include any that can lead. */
  public List<NodeId> holders() {
    return move == null
        ? settled.voters()
        : Stream.concat(settled.voters().stream(), move.joiners.stream()).toList();
  }

  /** Returns the nodes that are to get a replica. */
  public List<NodeId> arriving() {
    return planned.stream().filter(node -> !settled.voters().contains(node)).toList();
  }

  /** Returns as many nodes, which are to lose theirs. */
  public List<NodeId> leaving() {
    return settled.voters().stream().filter(node -> !planned.contains(node)).toList();
  }

  /** Returns whether a move is under way or planned. */
  public boolean isMoving() {
    return move != null || !arriving().isEmpty();
  }

  public ShardLayout withPlan(List<NodeId> nodes) {
    return new ShardLayout(settled, List.copyOf(nodes), move);
  }

  /** Starts a move, in place of any that is under way. */
  public ShardLayout movingTo(long order, List<NodeId> voters) {
    List<NodeId> joiners =
        Stream.concat(holders().stream(), voters.stream())
            .filter(node -> !settled.voters().contains(node))
            .distinct()
            .toList();
    return new ShardLayout(settled, planned, new Move(order, List.copyOf(voters), joiners));
  }

  /** Returns this shard as held by one node again, from where it goes on to its planned place. */
  public ShardLayout backAt(NodeId holder) {
    var stamp = new Membership.Stamp(settled.stamp().term(), settled.stamp().version() + 1);
    return settledAs(new Membership(stamp, settled.order(), List.of(holder), List.of()));
  }

  public ShardLayout settledAs(Membership reached) {
    return new ShardLayout(reached, planned, null);
  }
}
