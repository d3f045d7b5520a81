package io.anabranch.cli.local;

import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.Problem;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.DefaultPlacement;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.api.config.Size;
import io.anabranch.base.DurableFiles;
import io.anabranch.node.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A cluster whose nodes are all processes of this machine, with everything in one folder. */
public final class LocalCluster {
  private static final Duration START_PATIENCE = Duration.ofMinutes(3);
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(60);

  private final ClusterConfig config;

  public LocalCluster(ClusterConfig config) {
    if (!NodeConfig.isLoopback(config.nodes().getFirst().host())) {
      throw new ConfigException(
          config.file() + " describes other machines, whose nodes are run with 'anabranch node'");
    }
    this.config = config;
  }

  /**
   * Creates the cluster if the folder has none, starts the nodes that are dead, and waits for all.
   */
  public static ClusterStatus up(Path folder, Shape shape) throws IOException {
    return launch(folder, shape).awaitAll();
  }

  static LocalCluster launch(Path folder, Shape shape) throws IOException {
    Path file = folder.resolve(ClusterConfig.FILE_NAME);
    if (!Files.exists(file)) {
      requireFreePorts(shape.toFile().resolve(file));
    }
    DurableFiles.createFolder(folder);
    LocalCluster cluster;
    try (var _ = lock(file)) {
      cluster = new LocalCluster(describe(file, shape));
      ClusterCredentials.generate(cluster.config);
      Monitors.requireNoCopyRuns(cluster.config, cluster.config.nodes());
      for (NodeConfig node : cluster.config.nodes()) {
        cluster.startIfDead(node, List.of());
      }
    }
    return cluster;
  }

  ClusterStatus awaitAll() throws IOException {
    return new ClusterStatus(await(config.nodes(), LocalCluster::hasStarted));
  }

  /** A catalog that refuses changes has caught up, and no wait would end its refusal. */
  private static boolean hasStarted(ClusterStatus.Node node) {
    return node.up()
        || (node.role() == NodeRole.CATALOG
            && node.shards().stream().anyMatch(replica -> replica.leader() && replica.settled()));
  }

  /** Stops the gateways first, so that what they have begun can still finish on the shards. */
  public ClusterStatus down() throws IOException {
    try (var _ = lock(config.file())) {
      stop(config.nodes().stream().filter(node -> node.role() != NodeRole.SHARD).toList());
      stop(config.nodes().stream().filter(node -> node.role() == NodeRole.SHARD).toList());
      ClusterStatus status = new Monitors(config).status();
      List<String> left =
          status.nodes().stream()
              .filter(node -> node.pid() != 0)
              .map(node -> node.id() + " (process " + node.pid() + ")")
              .toList();
      if (!left.isEmpty()) {
        throw new IOException(
            "these nodes still run, since they were not started from this folder as it is now: "
                + String.join(", ", left)
                + ". Stop them with kill.");
      }
      return status;
    }
  }

  /** Returns once the node answers. It may be unable to catch up until others are started too. */
  public ClusterStatus.Node startNode(NodeConfig node, List<String> moreArguments)
      throws IOException {
    try (var _ = lock(config.file())) {
      Monitors.requireNoCopyRuns(config, config.nodes());
      if (!startIfDead(node, moreArguments) && !moreArguments.isEmpty()) {
        throw new IOException(node.id() + " is running; stop it first");
      }
    }
    return await(
            List.of(node),
            status -> !Monitors.NOT_ANSWERING.equals(status.problem()) && status.pid() != 0)
        .getFirst();
  }

  public void restart(NodeConfig node) throws IOException {
    stop(List.of(node));
    startNode(node, List.of());
  }

  /** Ends every node at once, for a cluster whose data is not wanted. */
  void kill() {
    kill(config.nodes());
  }

  private static ClusterConfig describe(Path file, Shape shape) throws IOException {
    if (!Files.exists(file)) {
      return save(file, shape.toFile());
    }
    ClusterConfig existing = ClusterConfig.read(file);
    shape.requireMatches(existing);
    Size retention = Objects.requireNonNullElse(shape.logRetention(), existing.logRetention());
    DefaultPlacement placement =
        Objects.requireNonNullElse(shape.placement(), existing.placement());
    if (retention.equals(existing.logRetention()) && placement == existing.placement()) {
      return existing;
    }
    if (!new LocalCluster(existing).running(existing.nodes()).isEmpty()) {
      throw new ConfigException(
          "run 'anabranch down' before changing --log-retention or --placement");
    }
    return save(file, ClusterFile.read(file).withSettings(retention, placement));
  }

  private static ClusterConfig save(Path file, ClusterFile content) throws IOException {
    ClusterConfig config = content.resolve(file);
    DurableFiles.write(file, content.toToml().getBytes(StandardCharsets.UTF_8));
    return config;
  }

  static void requireFreePorts(ClusterConfig config) throws IOException {
    for (int port :
        config.nodes().stream()
            .flatMap(node -> Stream.of(node.clientPort(), node.port(), node.monitorPort()))
            .filter(port -> port != 0)
            .toList()) {
      try (var probe = new ServerSocket()) {
        probe.bind(new InetSocketAddress(Shape.HOST, port));
      } catch (IOException e) {
        throw new IOException(
            "cannot use port "
                + port
                + " ("
                + e.getMessage()
                + "). Choose another range with --port.",
            e);
      }
    }
  }

  private boolean startIfDead(NodeConfig node, List<String> moreArguments) throws IOException {
    var process = new NodeProcess(config, node);
    boolean dead = process.find().isEmpty();
    if (dead) {
      process.start(moreArguments);
    }
    return dead;
  }

  /** Waits for a condition, but not for a node that has exited. */
  private List<ClusterStatus.Node> await(
      List<NodeConfig> nodes, Predicate<ClusterStatus.Node> condition) throws IOException {
    var exits = new HashMap<String, Integer>();
    return new Monitors(config)
        .await(
            nodes,
            status -> {
              // A process has no arguments for a moment while it execs, so one look is not proof.
              if (String.valueOf(status.problem()).startsWith(Monitors.NOT_RUNNING)
                  && exits.merge(status.id(), 1, Integer::sum) > 2) {
                throw new ApiException(
                    Problem.Kind.FAILED,
                    status.id()
                        + " exited:\n"
                        + new NodeProcess(config, config.node(status.id())).lastWords());
              }
              return condition.test(status);
            },
            START_PATIENCE);
  }

  private void stop(List<NodeConfig> nodes) {
    running(nodes).forEach(ProcessHandle::destroy);
    awaitExit(nodes);
    kill(nodes);
  }

  private void kill(List<NodeConfig> nodes) {
    running(nodes).forEach(ProcessHandle::destroyForcibly);
    awaitExit(nodes);
  }

  private void awaitExit(List<NodeConfig> nodes) {
    long deadline = System.nanoTime() + STOP_PATIENCE.toNanos();
    while (!running(nodes).isEmpty() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private List<ProcessHandle> running(List<NodeConfig> nodes) {
    return nodes.stream().flatMap(node -> new NodeProcess(config, node).find().stream()).toList();
  }

  /** Keeps two commands from starting the same node. */
  private static FileChannel lock(Path clusterFile) throws IOException {
    var channel =
        FileChannel.open(
            clusterFile.resolveSibling("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }
}
