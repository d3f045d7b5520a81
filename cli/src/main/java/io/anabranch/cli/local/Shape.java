package io.anabranch.cli.local;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.DefaultPlacement;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.api.config.Size;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the user asked of a local cluster. Null takes the default, or what the cluster already has.
 */
public record Shape(
    @Nullable Integer shards,
    @Nullable Integer replicas,
    @Nullable Integer nodes,
    @Nullable Integer port,
    @Nullable Size logRetention,
    @Nullable Size memory,
    @Nullable DefaultPlacement placement) {
  static final String HOST = "127.0.0.1";
  private static final int DEFAULT_SHARDS = 4;
  private static final int DEFAULT_REPLICAS = 3;
  private static final int DEFAULT_PORT = 7400;

  /**
   * The first ports are for clients: production's SQL, the branches' SQL, then the catalog's API.
   */
  private static final int CLIENT_PORTS = 10;

  private static final int LAST_FIRST_PORT = 65_535 - 999;
  private static final int MOST_NODES = 240;
  private static final Size CATALOG_MEMORY = Size.megabytes(384);

  /** Lays out a new cluster. */
  ClusterFile toFile() {
    int copies = requireNonNullElse(replicas, DEFAULT_REPLICAS);
    int shardNodes = requireNonNullElse(nodes, copies);
    if (shardNodes < 1 || shardNodes > MOST_NODES) {
      throw new ConfigException(
          "a local cluster takes from 1 to "
              + MOST_NODES
              + " nodes, and at least one for each replica");
    }
    int base = requireNonNullElse(port, DEFAULT_PORT);
    if (base < 1 || base > LAST_FIRST_PORT) {
      throw new ConfigException("--port must be from 1 to " + LAST_FIRST_PORT);
    }
    Size share = memory != null ? memory : shareOfMemory(2 * shardNodes + 2);
    var all = new ArrayList<ClusterFile.Node>();
    for (Cluster cluster : List.of(Cluster.PRODUCTION, Cluster.BRANCH)) {
      String name = cluster.name().toLowerCase(Locale.ROOT);
      for (int i = 1; i <= shardNodes; i++) {
        add(all, name + "-" + i, cluster, NodeRole.SHARD, null, share);
      }
      add(
          all,
          name + "-gateway",
          cluster,
          NodeRole.GATEWAY,
          cluster == Cluster.PRODUCTION ? base : base + 1,
          share);
    }
    for (int i = 1; i <= (copies == 1 ? 1 : 3); i++) {
      add(all, "catalog-" + i, Cluster.CONTROL, NodeRole.CATALOG, base + 1 + i, CATALOG_MEMORY);
    }
    return new ClusterFile(
        ClusterFile.VERSION,
        requireNonNullElse(shards, DEFAULT_SHARDS),
        copies,
        requireNonNullElse(logRetention, ClusterFile.DEFAULT_LOG_RETENTION),
        placement,
        null,
        null,
        all);
  }

  /** Refuses to pretend that an existing cluster has another shape. */
  void requireMatches(ClusterConfig config) {
    List<NodeConfig> shardNodes = config.nodes(Cluster.PRODUCTION, NodeRole.SHARD);
    requireSame(config, "--shards", shards, config.shards());
    requireSame(config, "--replicas", replicas, config.replicas());
    requireSame(config, "--nodes", nodes, shardNodes.size());
    requireSame(
        config,
        "--port",
        port,
        config.nodes(Cluster.PRODUCTION, NodeRole.GATEWAY).getFirst().clientPort());
    requireSame(config, "--memory", memory, shardNodes.getFirst().memory());
  }

  private void add(
      List<ClusterFile.Node> all,
      String id,
      Cluster cluster,
      NodeRole role,
      @Nullable Integer clientPort,
      Size size) {
    int peerPort = requireNonNullElse(port, DEFAULT_PORT) + CLIENT_PORTS + 2 * all.size();
    all.add(
        new ClusterFile.Node(
            id,
            cluster,
            role,
            null,
            HOST,
            null,
            peerPort,
            clientPort,
            null,
            null,
            size,
            null,
            null));
  }

  /** Leaves half of the machine to the page cache, the catalog and the user's own work. */
  private static Size shareOfMemory(int processes) {
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Size.megabytes(Math.clamp((total >> 20) / 2 / processes, 512, 4096));
  }

  private static void requireSame(
      ClusterConfig config, String option, @Nullable Object asked, Object actual) {
    if (asked != null && !asked.equals(actual)) {
      throw new ConfigException(
          "%s was made with %s %s. Leave the option out, or use another --dir."
              .formatted(config.file().getParent(), option, actual));
    }
  }
}
