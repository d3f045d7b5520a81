package io.anabranch.api.config;

import com.google.errorprone.annotations.FormatMethod;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a cluster file must satisfy. All that is wrong is reported at once. */
final class ConfigRules {
  private static final int MOST_SHARDS = 1024;
  private static final Size LEAST_MEMORY = Size.megabytes(512);
  private static final Size LEAST_CATALOG_MEMORY = Size.megabytes(256);

  private final ClusterConfig config;
  private final List<String> problems = new ArrayList<>();
  private final Map<List<Object>, String> owners = new HashMap<>();

  private ConfigRules(ClusterConfig config) {
    this.config = config;
  }

  /** Takes what the file leaves out as well. Nodes are counted only once none is incomplete. */
  static void check(ClusterConfig config, List<String> omissions) {
    var rules = new ConfigRules(config);
    rules.problems.addAll(omissions);
    rules.checkSettings();
    if (omissions.isEmpty()) {
      rules.checkCounts();
    }
    config.nodes().forEach(rules::checkNode);
    if (!rules.problems.isEmpty()) {
      throw new ConfigException(
          "the cluster is not valid:\n  " + String.join("\n  ", rules.problems));
    }
  }

  private void checkSettings() {
    require(
        config.shards() >= 1 && config.shards() <= MOST_SHARDS,
        "shards must be from 1 to %s",
        MOST_SHARDS);
    require(
        config.replicas() == 1 || config.replicas() == 3 || config.replicas() == 5,
        "replicas must be 1, 3 or 5");
    require(config.logRetention().bytes() > 0, "log_retention must be more than 0");
    require(config.rebuildAfter().isPositive(), "rebuild_after_seconds must be more than 0");
  }

  private void checkCounts() {
    require(
        config.catalogNodes().size() % 2 == 1,
        "there must be an odd number of catalog nodes, not %s",
        config.catalogNodes().size());
    for (Cluster cluster : List.of(Cluster.PRODUCTION, Cluster.BRANCH)) {
      String name = cluster.name().toLowerCase(Locale.ROOT);
      int count = config.nodes(cluster, NodeRole.SHARD).size();
      require(
          count >= config.replicas(),
          "%s has %s shard nodes, too few for %s replicas",
          name,
          count,
          config.replicas());
      require(!config.nodes(cluster, NodeRole.GATEWAY).isEmpty(), "%s has no gateway", name);
    }
  }

  private void checkNode(NodeConfig node) {
    String id = node.id();
    require(
        id.matches("[A-Za-z0-9][\\w.-]{0,62}"),
        "the id '%s' must be 1 to 63 letters, digits, '.', '_' and '-'",
        id);
    require(
        (node.role() == NodeRole.CATALOG) == (node.cluster() == Cluster.CONTROL),
        "%s: catalog nodes, and no others, are in the control cluster",
        id);
    Stream.concat(Stream.of(node.host(), node.bind()), node.aliases().stream())
        .forEach(host ->
            require(
                host.matches("[A-Za-z0-9.:-]+"),
                "%s: '%s' is not a host name or address",
                id,
                host));
    require(
        NodeConfig.isLoopback(node.host())
            == NodeConfig.isLoopback(config.nodes().getFirst().host()),
        "%s: either every host is loopback or none is",
        id);
    Size least = node.role() == NodeRole.CATALOG ? LEAST_CATALOG_MEMORY : LEAST_MEMORY;
    require(node.memory().bytes() >= least.bytes(), "%s: memory must be at least %s", id, least);
    require(node.generation() >= 1, "%s: generation must be at least 1", id);
    claim(id, "the id " + id, List.of(id));
    claim(id, "the folder " + node.dataDir(), List.of(node.host(), node.dataDir()));
    claimPort(node, node.port());
    claimPort(node, node.monitorPort());
    if (node.role() == NodeRole.SHARD) {
      require(node.clientPort() == 0, "%s: a shard node has no client_port", id);
    } else {
      claimPort(node, node.clientPort());
    }
  }

  private void claimPort(NodeConfig node, int port) {
    require(port >= 1 && port <= 65_535, "%s: %s is not a port", node.id(), port);
    claim(node.id(), "port " + port + " of " + node.host(), List.of(node.host(), port));
  }

  private void claim(String id, String description, List<Object> resource) {
    String owner = owners.putIfAbsent(resource, id);
    require(owner == null, "%s and %s both use %s", owner, id, description);
  }

  @FormatMethod
  private void require(boolean holds, String problem, @Nullable Object... values) {
    if (!holds) {
      problems.add(String.format(problem, values));
    }
  }
}
