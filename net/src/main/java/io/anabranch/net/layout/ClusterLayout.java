package io.anabranch.net.layout;

import io.anabranch.base.EncodedOnce;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where every replica is.
 *
 * @param epoch rises with each change
 * @param shards production's by number, and then the branch cluster's
 */
@EncodedOnce
public record ClusterLayout(
    long epoch, List<Machine> machines, List<ShardLayout> shards, List<NodeId> catalog) {
  public static ClusterLayout founding(Topology topology, List<Machine> machines) {
    return new ClusterLayout(
        0,
        machines,
        Stream.concat(topology.production().stream(), topology.branch().stream())
            .map(ShardLayout::founding)
            .toList(),
        topology.catalog());
  }

  public int shardCount() {
    return shards.size() / 2;
  }

  /** Returns the shards that one kind of node holds, by number. */
  public List<ShardLayout> shardsOf(NodeKind kind) {
    return kind == NodeKind.BRANCH_SHARD
        ? shards.subList(shardCount(), shards.size())
        : shards.subList(0, shardCount());
  }

  public List<Machine> machinesOf(NodeKind kind) {
    return machines.stream().filter(machine -> machine.kind() == kind).toList();
  }

  public boolean has(NodeId node) {
    return machines.stream().anyMatch(machine -> machine.id().equals(node));
  }

  /** Returns the next layout, without the machines that have been drained. */
  public ClusterLayout next(List<Machine> newMachines, List<ShardLayout> newShards) {
    Set<NodeId> holding =
        newShards.stream().flatMap(shard -> shard.holders().stream()).collect(Collectors.toSet());
    return new ClusterLayout(
        epoch + 1,
        newMachines.stream()
            .filter(machine -> !machine.draining() || holding.contains(machine.id()))
            .toList(),
        List.copyOf(newShards),
        catalog);
  }
}
