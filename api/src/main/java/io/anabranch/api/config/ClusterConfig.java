package io.anabranch.api.config;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A checked cluster file, with its defaults filled in.
 *
 * @param logRetention how much change log each production shard keeps
 * @param rebuildAfter how long a shard node may be silent before its replicas are rebuilt on others
 */
public record ClusterConfig(
    Path file,
    int shards,
    int replicas,
    Size logRetention,
    DefaultPlacement placement,
    Duration rebuildAfter,
    List<NodeConfig> nodes) {
  public static final String FILE_NAME = "cluster.toml";

  /** Reads and checks a file, or throws a {@link ConfigException} that lists what is wrong. */
  public static ClusterConfig read(Path file) {
    return ClusterFile.read(file).resolve(file);
  }

  public NodeConfig node(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(() ->
            new ConfigException(
                file
                    + " has no node "
                    + id
                    + "; it has "
                    + nodes.stream().map(NodeConfig::id).collect(Collectors.joining(", "))));
  }

  public List<NodeConfig> nodes(Cluster cluster, NodeRole role) {
    return nodes.stream().filter(node -> node.cluster() == cluster && node.role() == role).toList();
  }

  public List<NodeConfig> catalogNodes() {
    return nodes(Cluster.CONTROL, NodeRole.CATALOG);
  }

  /** Returns the folder of the authority and the operator's tokens, which lies beside the file. */
  public Path credentials() {
    return file.resolveSibling("credentials");
  }

  /** Returns the only folder of credentials that the node's machine needs. */
  public Path credentials(NodeConfig node) {
    return credentials().resolve("nodes").resolve(node.id());
  }
}
