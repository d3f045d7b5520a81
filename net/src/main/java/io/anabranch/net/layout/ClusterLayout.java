package io.anabranch.net.layout;

import io.anabranch.base.EncodedOnce;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.tcp.AddressBook;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where every replica is.
 *
 * @param epoch rises with each change
 * @param shards production's by number, and then the branch cluster's
 * @param founded true once every shard of production has had a leader. It is null until then, and
 *     before version 6.
 * @param retirements by id, the last generation of each node that has left. It is null if none has
 *     since version 6.
 */
@EncodedOnce
public record ClusterLayout(
    long epoch,
    List<Machine> machines,
    List<ShardLayout> shards,
    List<NodeId> catalog,
    @Nullable Boolean founded,
    @Nullable Map<NodeId, Integer> retirements) {

  public static ClusterLayout founding(Topology topology, List<Machine> machines) {
    return new ClusterLayout(
        0,
        machines,
        Stream.concat(topology.production().stream(), topology.branch().stream())
            .map(ShardLayout::founding)
            .toList(),
        topology.catalog(),
        null,
        null);
  }

  public int shardCount() {
    return shards.size() / 2;
  }

  /** Returns the number, in its own cluster, of the shard at a place in {@link #shards}. */
  public int numberAt(int place) {
    return place < shardCount() ? place : place - shardCount();
  }

  /** Returns the shards that one kind of node holds, by number. */
  public List<ShardLayout> shardsOf(NodeKind kind) {
    return kind == NodeKind.BRANCH_SHARD
        ? shards.subList(shardCount(), shards.size())
        : shards.subList(0, shardCount());
  }

  /** Returns where the replicas will be once they have moved. */
  public Topology planned() {
    List<List<NodeId>> all = shards.stream().map(ShardLayout::planned).toList();
    return new Topology(
        all.subList(0, shardCount()), all.subList(shardCount(), all.size()), catalog);
  }

  public List<Machine> machinesOf(NodeKind kind) {
    return machines.stream().filter(machine -> machine.kind() == kind).toList();
  }

  public boolean has(NodeId node) {
    return machines.stream().anyMatch(machine -> machine.id().equals(node));
  }

  /** Returns the next layout, which retires the machines that have been drained. */
  public ClusterLayout next(List<Machine> newMachines, List<ShardLayout> newShards) {
    Set<NodeId> holding =
        newShards.stream().flatMap(shard -> shard.holders().stream()).collect(Collectors.toSet());
    List<Machine> staying =
        newMachines.stream()
            .filter(machine -> !machine.draining() || holding.contains(machine.id()))
            .toList();
    return new ClusterLayout(
            epoch + 1, staying, List.copyOf(newShards), catalog, founded, retirements)
        .retiring(
            newMachines.stream()
                .collect(Collectors.toMap(Machine::id, machine -> machine.address().generation())),
            Set.of());
  }

  public Map<NodeId, Integer> retired() {
    return Objects.requireNonNullElse(retirements, Map.of());
  }

  /** Returns this layout, in the same epoch, with more nodes retired. No member is, or stays so. */
  public ClusterLayout retiring(Map<NodeId, Integer> generations, Set<NodeId> members) {
    var all = new TreeMap<NodeId, Integer>(Comparator.comparing(NodeId::name));
    all.putAll(retired());
    generations.forEach((id, generation) -> all.merge(id, generation, Math::max));
    all.keySet().removeAll(members);
    machines.forEach(machine -> all.remove(machine.id()));
    return new ClusterLayout(
        epoch,
        machines,
        shards,
        catalog,
        founded,
        all.isEmpty() ? null : Collections.unmodifiableMap(all));
  }

  /** Returns the next layout, in which production has been founded. */
  public ClusterLayout nextAsFounded() {
    return new ClusterLayout(epoch + 1, machines, shards, catalog, true, retirements);
  }

  /** Returns this layout, in the same epoch, with any later generations of its machines. */
  public ClusterLayout withReplacements(Function<NodeId, Optional<AddressBook.Entry>> announced) {
    return new ClusterLayout(
        epoch,
        machines.stream()
            .map(machine -> announced.apply(machine.id()).map(machine::orLater).orElse(machine))
            .toList(),
        shards,
        catalog,
        founded,
        retirements);
  }

  /**
   * Returns whether a shard may never start empty again. One that has moved has had a leader. A
   * branch shard may, since the catalog then reports its branches as lost.
   */
  public boolean mustHaveData(NodeKind kind, int shard) {
    return kind == NodeKind.PRODUCTION_SHARD
        && (founded != null
            || shards.get(shard).settled().stamp().isAfter(Membership.Stamp.FOUNDING));
  }
}
