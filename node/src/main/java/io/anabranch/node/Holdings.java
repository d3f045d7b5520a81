package io.anabranch.node;

import com.google.common.collect.Iterables;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The shards of each shard node, by the latest layout that some node has heard of. */
public record Holdings(Map<String, List<Integer>> shards) {
  static Holdings of(Topology topology) {
    Map<String, List<Integer>> shards = new TreeMap<>();
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      for (NodeId node :
          Iterables.concat(topology.production().get(shard), topology.branch().get(shard))) {
        shards.computeIfAbsent(node.name(), _ -> new ArrayList<>()).add(shard);
      }
    }
    return new Holdings(shards);
  }

  /** Returns where a new cluster's replicas are. */
  public static Holdings founding(ClusterConfig config) {
    return of(Placement.of(config));
  }

  public List<Integer> on(String node) {
    return shards.getOrDefault(node, List.of());
  }
}
