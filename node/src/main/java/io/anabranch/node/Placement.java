package io.anabranch.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.tcp.AddressBook;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads each shard's replicas over zones, and replicas and leaders evenly over nodes. This is
 * where a new cluster's replicas start. Folders of earlier releases rely on the rule, so it must
 * not change.
 */
public final class Placement {
  private Placement() {}

  /** The first replica of each shard is its preferred leader. */
  public static Topology of(ClusterConfig config) {
    return new Topology(
        place(config, Cluster.PRODUCTION),
        place(config, Cluster.BRANCH),
        config.catalogNodes().stream().map(NodeConfig::id).sorted().map(NodeId::new).toList());
  }

  /**
   * Returns whom a node should pass a shard's lead to, or null if it may keep it. A node that holds
   * only one of several shards cannot lead more than its share, and the replica that the lead has
   * left is often the slowest.
   */
  static @Nullable NodeId preferredLeader(List<List<NodeId>> shards, int shard, NodeId self) {
    NodeId first = shards.get(shard).getFirst();
    long held = shards.stream().filter(replicas -> replicas.contains(self)).count();
    return held == 1 && shards.size() > 1 && !self.equals(first) ? null : first;
  }

  static ClusterLayout founding(ClusterConfig config) {
    return ClusterLayout.founding(
        of(config),
        config.nodes().stream()
            .filter(node -> node.role() == NodeRole.SHARD)
            .map(node ->
                new Machine(
                    new NodeId(node.id()),
                    kindOf(node),
                    node.zone(),
                    new AddressBook.Entry(node.host(), node.port(), node.generation()),
                    false))
            .toList());
  }

  public static NodeKind kindOf(NodeConfig node) {
    boolean production = node.cluster() == Cluster.PRODUCTION;
    return switch (node.role()) {
      case SHARD -> production ? NodeKind.PRODUCTION_SHARD : NodeKind.BRANCH_SHARD;
      case GATEWAY -> production ? NodeKind.PRODUCTION_GATEWAY : NodeKind.BRANCH_GATEWAY;
      case CATALOG -> NodeKind.CATALOG;
    };
  }

  /** Returns the replicas of each shard of the node's own cluster. */
  public static List<List<NodeId>> clusterOf(NodeConfig node, Topology topology) {
    return node.cluster() == Cluster.BRANCH ? topology.branch() : topology.production();
  }

  public static List<Integer> shardsOn(NodeConfig node, Topology topology) {
    return IntStream.range(0, topology.shardCount())
        .filter(shard -> clusterOf(node, topology).get(shard).contains(new NodeId(node.id())))
        .boxed()
        .toList();
  }

  /** Returns the most replicas on any node of one's cluster that is not among some. */
  static int mostShardsOnOthers(Set<String> ids, NodeConfig node, Topology topology) {
    Multiset<NodeId> others = HashMultiset.create();
    clusterOf(node, topology).stream()
        .flatMap(List::stream)
        .filter(holder -> !ids.contains(holder.name()))
        .forEach(others::add);
    return others.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
  }

  /** Returns the zones whose loss would leave some shard or the catalog without a majority. */
  public static Set<String> criticalZones(ClusterConfig config) {
    Topology topology = of(config);
    var critical = new TreeSet<String>();
    Stream.of(topology.production(), topology.branch(), List.of(topology.catalog()))
        .flatMap(List::stream)
        .forEach(group -> {
          var zones =
              HashMultiset.create(group.stream().map(id -> config.node(id.name()).zone()).toList());
          zones.stream()
              .filter(zone -> zones.count(zone) * 2 > group.size())
              .forEach(critical::add);
        });
    return critical;
  }

  /** Returns the zones that hold all the gateways of a cluster. */
  public static Set<String> soleGatewayZones(ClusterConfig config) {
    return Stream.of(Cluster.PRODUCTION, Cluster.BRANCH)
        .map(cluster ->
            config.nodes(cluster, NodeRole.GATEWAY).stream()
                .map(NodeConfig::zone)
                .distinct()
                .toList())
        .filter(zones -> zones.size() == 1)
        .map(List::getFirst)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static List<List<NodeId>> place(ClusterConfig config, Cluster cluster) {
    List<NodeConfig> nodes = config.nodes(cluster, NodeRole.SHARD);
    Multiset<NodeConfig> held = HashMultiset.create();
    Multiset<NodeConfig> led = HashMultiset.create();
    Multiset<String> ledInZone = HashMultiset.create();
    var shards = new ArrayList<List<NodeId>>();
    for (int shard = 0; shard < config.shards(); shard++) {
      List<NodeConfig> replicas = choose(nodes, config.replicas(), held);
      replicas.sort(
          Comparator.<NodeConfig>comparingInt(led::count)
              .thenComparingInt(node -> ledInZone.count(node.zone())));
      led.add(replicas.getFirst());
      ledInZone.add(replicas.getFirst().zone());
      shards.add(replicas.stream().map(node -> new NodeId(node.id())).toList());
    }
    return List.copyOf(shards);
  }

  private static List<NodeConfig> choose(
      List<NodeConfig> nodes, int count, Multiset<NodeConfig> held) {
    var chosen = new ArrayList<NodeConfig>();
    Multiset<String> zones = HashMultiset.create();
    var best =
        Comparator.<NodeConfig>comparingInt(node -> zones.count(node.zone()))
            .thenComparingInt(held::count)
            .thenComparing(NodeConfig::id);
    while (chosen.size() < count) {
      NodeConfig next =
          nodes.stream().filter(node -> !chosen.contains(node)).min(best).orElseThrow();
      chosen.add(next);
      zones.add(next.zone());
      held.add(next);
    }
    return chosen;
  }
}
