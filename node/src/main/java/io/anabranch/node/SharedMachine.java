package io.anabranch.node;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Commits;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import java.util.List;
import java.util.Set;

/**
 * Tells the branch nodes on a production node's machine how its writes fare. They would otherwise
 * take the whole machine, as they do when it is their own. It also tells a node's budget how many
 * nodes of its own cluster are there.
 */
final class SharedMachine {
  private static final int GROUP = 0;

  /** What a budget has heard in one step. */
  record Writes(Commits commits) implements Message {}

  private SharedMachine() {}

  static void connect(NodeRuntime node) {
    Budget budget = node.scheduler().budget();
    budget.shareMachineAmong(onMachineOf(node, node.config().cluster()).size());
    if (node.config().cluster() == Cluster.BRANCH) {
      node.transport()
          .receive(
              GROUP,
              Writes.class,
              Set.of(NodeKind.PRODUCTION_SHARD),
              (_, writes) -> budget.wrote(writes.commits()));
      return;
    }
    List<NodeId> neighbors = onMachineOf(node, Cluster.BRANCH);
    budget.onWrites(
        commits -> neighbors.forEach(id -> node.transport().send(id, GROUP, new Writes(commits))));
  }

  static boolean hasProduction(NodeRuntime node) {
    return node.config().cluster() == Cluster.PRODUCTION
        || !onMachineOf(node, Cluster.PRODUCTION).isEmpty();
  }

  private static List<NodeId> onMachineOf(NodeRuntime node, Cluster cluster) {
    return node.cluster().nodes(cluster, NodeRole.SHARD).stream()
        .filter(other -> nameOf(other.host()).equals(nameOf(node.config().host())))
        .map(other -> new NodeId(other.id()))
        .toList();
  }

  /** Returns the same name for every address of one machine, as far as the addresses tell. */
  static String nameOf(String host) {
    return NodeConfig.isLoopback(host) ? "localhost" : host;
  }
}
