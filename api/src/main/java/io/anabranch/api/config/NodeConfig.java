package io.anabranch.api.config;

import com.google.common.net.InetAddresses;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * One process of a cluster.
 *
 * @param host where the others reach it, and where it listens unless {@code bind} says otherwise
 * @param port for other nodes
 * @param clientPort for SQL on a gateway, and for the HTTP API on a catalog node; 0 on a shard node
 * @param monitorPort for health checks and metrics
 * @param memory what the process may use, apart from the page cache
 * @param generation is higher for each later machine that holds this id
 * @param aliases more names by which clients reach it, such as a load balancer's
 */
public record NodeConfig(
    String id,
    Cluster cluster,
    NodeRole role,
    String zone,
    String host,
    String bind,
    int port,
    int clientPort,
    int monitorPort,
    Path dataDir,
    Size memory,
    int generation,
    List<String> aliases) {
  public InetSocketAddress listenAddress(int onPort) {
    return new InetSocketAddress(bind, onPort);
  }

  /**
   * Whether clients must use TLS, which they need not only if the node is closed to other machines.
   */
  public boolean needsTls() {
    return !isLoopback(bind);
  }

  public URI apiUrl() {
    return url(clientPort);
  }

  public URI monitorUrl() {
    return url(monitorPort);
  }

  public static boolean isLoopback(String host) {
    return host.equals("127.0.0.1")
        || host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  private URI url(int onPort) {
    return URI.create(
        (needsTls() ? "https://" : "http://")
            + (host.contains(":") ? "[" + host + "]" : host)
            + ":"
            + onPort);
  }
}
