package io.anabranch.node;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.budget.Budget;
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

  /** What a {@link Budget.WriteListener} has heard of one step. */
  record Writes(int all, int slow, boolean besideAwaited) implements Message {}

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
              (_, writes) ->
                  budget.neighborWrote(writes.all(), writes.slow(), writes.besideAwaited()));
      return;
    }
    List<NodeId> neighbors = onMachineOf(node, Cluster.BRANCH);
    budget.onWrites((all, slow, besideAwaited) ->
        neighbors.forEach(
            id -> node.transport().send(id, GROUP, new Writes(all, slow, besideAwaited))));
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
