package io.anabranch.node;

import io.anabranch.api.ClusterStatus;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Secrets;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.tcp.TcpTransport;
import io.anabranch.net.tls.Credentials;
import java.io.IOException;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** What a process has, whatever its role. */
record NodeRuntime(
    ClusterConfig cluster,
    NodeConfig config,
    KnownLayout layout,
    DataFolder folder,
    Credentials credentials,
    TcpTransport transport,
    Scheduler scheduler) {
  private static final Duration LOOK_FOR_NEW_NODES = Duration.ofMillis(500);

  Topology topology() {
    return layout.topology();
  }

  /** Returns the context with which to serve clients, or null on loopback. */
  @Nullable SSLContext clientTls() {
    return config.needsTls() ? credentials.tls() : null;
  }

  /** Keeps a connection to every shard node of this node's cluster. */
  void keepConnectedToShards(Lane lane) {
    keepConnectedToShards(lane, -1);
  }

  private void keepConnectedToShards(Lane lane, long connectedAtEpoch) {
    ClusterLayout now = layout.get();
    if (now.epoch() != connectedAtEpoch) {
      now.machinesOf(
              config.cluster() == ClusterStatus.Cluster.BRANCH
                  ? NodeKind.BRANCH_SHARD
                  : NodeKind.PRODUCTION_SHARD)
          .forEach(machine -> transport.keepConnected(machine.id(), lane));
    }
    scheduler.after(LOOK_FOR_NEW_NODES).thenRun(() -> keepConnectedToShards(lane, now.epoch()));
  }

  /**
   * Tells this cluster's gateways that this node has started. If its machine lost power, they then
   * replace their dead connections to it before a write needs one.
   */
  void keepConnectedToGateways() {
    cluster
        .nodes(config.cluster(), NodeRole.GATEWAY)
        .forEach(gateway -> transport.keepConnected(new NodeId(gateway.id()), Lane.CONTROL));
  }

  String secret(String name) throws IOException {
    return Secrets.read(cluster.credentials(config).resolve(name));
  }
}
