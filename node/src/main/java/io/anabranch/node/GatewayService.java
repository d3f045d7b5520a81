package io.anabranch.node;

import com.google.common.net.HostAndPort;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.gateway.Gateway;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.tcp.ClientPorts;
import io.anabranch.net.tcp.ClientTls;
import io.anabranch.node.warm.GatewayRehearsal;
import io.anabranch.protocol.control.HealthRequests.ReadSqlAddress;
import io.anabranch.protocol.control.HealthRequests.SqlAddress;
import io.anabranch.raft.RaftGroup;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A gateway to production or to the branches. */
record GatewayService(Gateway gateway) implements Service {
  static String sqlAddress(NodeConfig gateway) {
    return HostAndPort.fromParts(gateway.host(), gateway.clientPort()).toString();
  }

  static Service start(NodeRuntime node) {
    Preloader.load("model", "protocol", "sql", "gateway");
    NodeConfig config = node.config();
    // So that neither a client's first statement nor a failover waits for a handshake.
    node.keepConnectedToShards(Lane.FOREGROUND);
    node.keepConnectedToShards(Lane.CONTROL);
    node.topology().catalog().forEach(id -> node.transport().keepConnected(id, Lane.FOREGROUND));
    ClientTls tls = config.needsTls() ? new ClientTls(node.credentials().keys()) : null;
    ClientPorts ports = node.transport().clientPorts();
    // As on shard nodes, a cluster without replicas promises nothing of a restart.
    if (node.cluster().replicas() > 1) {
      GatewayRehearsal.run(
          ports, tls, node.folder().scratch(), config.cluster() == Cluster.PRODUCTION);
    }
    FirstCompiling.lowerOptimizerAfterwards(node.scheduler());
    var address = new SqlAddress(sqlAddress(config), config.needsTls());
    node.transport()
        .serve(
            Topology.NODE_GROUP,
            ReadSqlAddress.class,
            Set.of(NodeKind.CATALOG),
            (_, _) -> CompletableFuture.completedFuture(address));
    var settings =
        new Gateway.Settings(
            config.listenAddress(config.clientPort()),
            tls,
            config.cluster() == Cluster.BRANCH,
            node.folder().scratch(),
            TablePlacement.valueOf(node.cluster().placement().name()),
            node.cluster().nodes().stream()
                .filter(
                    other -> other.role() == config.role() && other.cluster() == config.cluster())
                .map(other -> new NodeId(other.id()))
                .toList(),
            node.folder().users(),
            node.folder().resolve("statements"),
            true);
    return new GatewayService(
        Gateway.start(settings, node.topology(), node.transport(), ports, node.scheduler()));
  }

  @Override
  public Map<Integer, RaftGroup<?>> replicas() {
    return Map.of();
  }

  @Override
  public Optional<String> problem() {
    return Optional.ofNullable(gateway.problem());
  }

  @Override
  public void close() {
    gateway.close();
  }
}
