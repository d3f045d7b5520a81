package io.anabranch.node;

import com.google.common.io.Closer;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Carriers;
import io.anabranch.base.Loop;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.net.tcp.Engines;
import io.anabranch.net.tcp.TcpTransport;
import io.anabranch.net.tls.Credentials;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.protocol.control.HealthRequests.CheckHealth;
import io.anabranch.protocol.control.HealthRequests.Health;
import io.anabranch.protocol.control.HealthRequests.ReplicaHealth;
import io.anabranch.protocol.control.VersionRequests;
import io.anabranch.raft.Notary;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.DigestFiles;
import io.anabranch.shard.HeldReplicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running process of a cluster, put together from its entry in the cluster file. */
public final class Node implements java.io.Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final String STARTING = "starting";

  private final NodeConfig config;
  private final Instant startedAt = Instant.now();
  private final Closer parts = Closer.create();
  private volatile @Nullable Service service;
  private volatile Supplier<Optional<String>> exclusion = Optional::empty;
  private volatile boolean stopping;
  private volatile String startingAs = STARTING;

  private Node(NodeConfig config) {
    this.config = config;
  }

  /**
   * Returns once the node listens; it may not have caught up yet. A process holds one node.
   *
   * @param lossAccepted the shards whose replicas may go on without the writes that others hold
   */
  public static Node start(ClusterConfig cluster, NodeConfig config, List<Integer> lossAccepted)
      throws IOException {
    DataFolder.requireOnlyCopies(config, Placement.of(cluster), lossAccepted);
    var node = new Node(config);
    Transport transport = node.assemble(cluster, lossAccepted);
    lossAccepted.stream().distinct().forEach(shard -> node.acceptDataLoss(shard, transport));
    return node;
  }

  private void acceptDataLoss(int shard, Transport transport) {
    RaftGroup<?> replica = Objects.requireNonNull(service).replicas().get(shard);
    if (replica == null) {
      throw new ConfigException(config.id() + " has no replica of shard " + shard);
    }
    LOG.warn("Shard {} votes without waiting for its peers, on the operator's word", shard);
    replica.overrideGate();
    transport.serve(
        shard,
        ShardRequests.IsLossAccepted.class,
        Set.of(transport.kind()),
        (_, _) -> CompletableFuture.completedFuture(Done.DONE));
  }

  /** Hands over what it leads, and stops. */
  @Override
  public void close() throws IOException {
    stopping = true;
    LOG.info("Stopping");
    parts.close();
    LOG.info("Stopped");
  }

  private Transport assemble(ClusterConfig cluster, List<Integer> lossAccepted) throws IOException {
    LOG.info(
        "Starting {}, a {} of release {}, in {}",
        config.id(),
        Placement.kindOf(config),
        Release.NAME,
        config.dataDir());
    Credentials credentials = readCredentials(cluster.credentials(config));
    Carriers.watch();
    var scheduler = new SystemScheduler();
    Topology topology = Placement.of(cluster);
    DataFolder folder = parts.register(DataFolder.open(config, topology));
    var layoutFile = new LayoutFile(folder, credentials.authority());
    if (folder.label().predatesMoves()) {
      layoutFile.write(Placement.founding(cluster));
    }
    VersionGate gate =
        folder
            .label()
            .openGate(
                config.role() != NodeRole.GATEWAY,
                () -> {
                  UpgradeTrial.run(cluster, config, topology, folder, scheduler);
                  if (Placement.kindOf(config) == NodeKind.BRANCH_SHARD) {
                    Placement.shardsOn(config, topology)
                        .forEach(shard ->
                            DigestFiles.keepEarlier(
                                folder.resolve(HeldReplicas.folderName(shard))));
                  }
                });
    gate.install();
    Loop chores = scheduler.loop("chores");
    parts.register(chores::close);
    AddressBook addresses = folder.addressBook(cluster, credentials.authority(), chores);
    Engines.unpackInto(folder.scratch());
    var transport = new TcpTransport(credentials, addresses, topology, scheduler, gate);
    parts.register(transport::close);
    exclusion = () -> exclusionOf(transport);
    transport.serve(
        Topology.NODE_GROUP,
        CheckHealth.class,
        Set.of(NodeKind.CATALOG),
        (_, _) -> CompletableFuture.completedFuture(health()));
    transport.serve(
        Topology.NODE_GROUP,
        VersionRequests.Raise.class,
        Set.of(NodeKind.CATALOG),
        (_, request) -> scheduler.offload(() -> request.applyTo(gate)));
    Notary.serve(
        transport,
        config.role() == NodeRole.CATALOG
            ? Set.of(NodeKind.PRODUCTION_SHARD, NodeKind.BRANCH_SHARD)
            : Set.of(NodeKind.CATALOG));
    HealthRequests.Place place = Whereabouts.of(config.dataDir());
    transport.serve(
        Topology.NODE_GROUP,
        HealthRequests.ReadPlace.class,
        Set.of(NodeKind.CATALOG),
        (_, _) -> CompletableFuture.completedFuture(place));
    Optional<ClusterLayout> saved = layoutFile.read();
    var exchange = new LayoutExchange(cluster, layoutFile, transport, gate, scheduler);
    transport.listen(config.listenAddress(config.port()));

    if (config.generation() > 1) {
      // The others' cluster files may still give the old machine's address.
      cluster.nodes().forEach(node -> transport.keepConnected(new NodeId(node.id()), Lane.CONTROL));
    }
    Monitor monitor = parts.register(new Monitor(cluster, config, credentials, this::status));
    KnownLayout layout =
        exchange.await(reason -> {
          startingAs = reason;
          monitor.start(Map::of);
        });
    startingAs = STARTING;
    if (transport.kind().holdsShards()) {
      exchange.awaitStrangers(layout);
    }
    if (!folder.savedAuthority().equals(Optional.of(credentials.authority()))) {
      addresses.save();
    }
    monitor.show(layout.topology());
    DataFolder.requireOnlyCopiesIn(layout.get(), config, lossAccepted);
    var runtime =
        new NodeRuntime(cluster, config, layout, folder, credentials, transport, scheduler);
    Service started = parts.register(startService(runtime));
    service = started;
    saved
        .filter(_ -> config.role() == NodeRole.SHARD)
        .ifPresent(first -> new UndoneMoves(runtime, first, started).start());
    monitor.start(started::replicas);
    LOG.info("Listening on {}:{}", config.bind(), config.port());
    return transport;
  }

  private static Service startService(NodeRuntime runtime) throws IOException {
    return switch (runtime.config().role()) {
      case SHARD -> ShardService.start(runtime);
      case GATEWAY -> GatewayService.start(runtime);
      case CATALOG -> CatalogService.start(runtime);
    };
  }

  private Credentials readCredentials(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new ConfigException(
          folder + " is missing. Run 'anabranch config credentials', and copy it to this machine.");
    }
    Credentials credentials = Credentials.read(folder);
    if (!credentials.identity().equals(ClusterCredentials.identityOf(config))) {
      throw new ConfigException(
          folder
              + " is for another node, role or generation than the cluster file gives "
              + config.id());
    }
    return credentials;
  }

  /** A shard node that was drained has nothing left to do, and so lacks nothing. */
  private Optional<String> exclusionOf(TcpTransport transport) {
    if (transport.isReplaced()) {
      return Optional.of("another machine has replaced this node");
    }
    return config.role() == NodeRole.GATEWAY && transport.isConfined()
        ? Optional.of(
            "was taken out of the cluster; to bring it back, run config apply with a file that has it")
        : Optional.empty();
  }

  private Health health() {
    long pid = ProcessHandle.current().pid();
    Service current = service;
    if (current == null || stopping) {
      return new Health(
          pid,
          config.dataDir().toString(),
          stopping ? "stopping" : startingAs,
          null,
          false,
          List.of());
    }
    var replicas =
        current.replicas().entrySet().stream()
            .map(replica ->
                new ReplicaHealth(
                    replica.getKey(),
                    replica.getValue().status().role() == RaftStatus.Role.LEADER,
                    current.settled(replica.getKey())))
            .toList();
    return new Health(
        pid,
        config.dataDir().toString(),
        exclusion.get().or(current::problem).orElse(null),
        current.refusal().orElse(null),
        current.warming(),
        replicas);
  }

  private ClusterStatus.Node status() {
    Health health = health();
    return new ClusterStatus.Node(
        config.id(),
        config.cluster(),
        config.role(),
        health.pid(),
        health.dataDir(),
        health.problem() == null,
        health.warming(),
        health.replicas().stream()
            .map(replica ->
                new ClusterStatus.Replica(replica.shard(), replica.leader(), replica.settled()))
            .toList(),
        Optional.ofNullable(health.trouble())
            .or(() -> Optional.ofNullable(service).flatMap(Service::bystander))
            .orElse(null),
        startedAt.toString());
  }
}
