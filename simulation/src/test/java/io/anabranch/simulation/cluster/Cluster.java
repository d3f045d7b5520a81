package io.anabranch.simulation.cluster;

import io.anabranch.branching.BranchRole;
import io.anabranch.branching.feed.FeedBudget;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.catalog.Catalog;
import io.anabranch.catalog.CatalogSettings;
import io.anabranch.catalog.service.Member;
import io.anabranch.catalog.service.Token;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.gateway.session.Counters;
import io.anabranch.gateway.session.Databases;
import io.anabranch.gateway.session.SchemaChanges;
import io.anabranch.gateway.session.Services;
import io.anabranch.gateway.session.Settings;
import io.anabranch.gateway.session.WriteLatency;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.raft.RaftTuning;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.store.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Both clusters and the catalog, built from the classes that a real node runs. */
public final class Cluster implements AutoCloseable {
  private static final Token ADMIN = new Token("simulated");

  /** A gateway's life. Its clients run inside it, and end with it. */
  public record Gateway(SimulatedProcess process, Services services) {
    public SqlConnection connect(String database) {
      return new SqlConnection(services, database);
    }
  }

  /** A catalog replica's life. */
  record Api(SimulatedProcess process, Catalog catalog) {}

  public final SimulatedNetwork network;
  final boolean buildsAhead;
  private final World world;
  private final Topology topology;
  private final LogRetention retention;
  private final FeedBudget budget;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<NodeId, Api> apis = new LinkedHashMap<>();
  private final Map<NodeId, Gateway> gateways = new LinkedHashMap<>();

  /** In one seed of eight, every merge is built during its review, as a large one is. */
  public static Cluster sometimesBuildingAhead(World world, LogRetention retention) {
    return new Cluster(world, retention, world.seed() % 8 == 7, FeedBudget.DEFAULT);
  }

  /** Likewise, and in one seed of three any change that reaches a branch's own trees sheds it. */
  public static Cluster sometimesShedding(World world, LogRetention retention) {
    var none = new FeedBudget(0, 0, 0, Duration.ofSeconds(1));
    return new Cluster(
        world, retention, world.seed() % 8 == 7, world.seed() % 3 == 2 ? none : FeedBudget.DEFAULT);
  }

  public Cluster(World world, LogRetention retention) {
    this(world, retention, false, FeedBudget.DEFAULT);
  }

  private Cluster(World world, LogRetention retention, boolean buildsAhead, FeedBudget budget) {
    this.budget = budget;
    this.buildsAhead = buildsAhead;
    this.world = world;
    this.retention = retention;
    network = new SimulatedNetwork(world);
    int shards = world.pick(List.of(2, 2, 3));
    var production = names("p", 4);
    var branch = names("b", 3);
    topology = new Topology(place(production, shards), place(branch, shards), names("c", 3));
    production.forEach(id -> add(id, NodeKind.PRODUCTION_SHARD, this::startShards));
    branch.forEach(id -> add(id, NodeKind.BRANCH_SHARD, this::startShards));
    topology.catalog().forEach(id -> add(id, NodeKind.CATALOG, this::startCatalog));
    names("pg", 2).forEach(id -> add(id, NodeKind.PRODUCTION_GATEWAY, this::startGateway));
    names("bg", 1).forEach(id -> add(id, NodeKind.BRANCH_GATEWAY, this::startGateway));
    machines.forEach(Machine::start);
  }

  private static List<NodeId> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> new NodeId(prefix + i)).toList();
  }

  private static List<List<NodeId>> place(List<NodeId> nodes, int shards) {
    return IntStream.range(0, shards)
        .mapToObj(shard ->
            IntStream.range(shard, shard + 3).mapToObj(i -> nodes.get(i % nodes.size())).toList())
        .toList();
  }

  private void add(NodeId id, NodeKind kind, Machine.Program program) {
    machines.add(new Machine(world, network, id, kind, program));
  }

  /** So that a transaction of a dozen rows is staged and drained like one of millions. */
  private static final StagingLimits TINY_COMMITS = new StagingLimits(24, 8);

  private void startShards(Machine machine, SimulatedProcess process, Transport transport) {
    boolean production = machine.kind == NodeKind.PRODUCTION_SHARD;
    var replicas = production ? topology.production() : topology.branch();
    Storage storage = Storage.simulated(process);
    machine.onRelease(storage::close);
    var servers = new ArrayList<ShardServer>();
    for (int shard = 0; shard < replicas.size(); shard++) {
      if (replicas.get(shard).contains(machine.id)) {
        var config =
            new ShardConfig(
                machine.folder().resolve("shard-" + shard),
                shard,
                machine.kind,
                replicas,
                replicas.get(shard).getFirst(),
                RaftTuning.DEFAULT,
                TINY_COMMITS);
        servers.add(
            ShardServer.start(
                config,
                transport,
                process,
                storage,
                host -> {
                  machine.onRelease(() -> host.store().abandon());
                  return production
                      ? new ProductionRole(host, transport, retention)
                      : new BranchRole(host, transport, topology, budget);
                },
                machine::openRaft));
      }
    }
    servers.forEach(server -> machine.onCleanStop(server::close));
  }

  private void startCatalog(Machine machine, SimulatedProcess process, Transport transport) {
    var members =
        machines.stream()
            .map(
                each -> new Member(each.id, each.kind, each.id.name(), each.id.name(), null, false))
            .toList();
    Catalog catalog =
        Catalog.start(
            new CatalogSettings(
                machine.folder(),
                new KnownLayout(ClusterLayout.founding(topology, List.of()), _ -> {}),
                Duration.ofMinutes(10),
                members,
                ADMIN,
                64 << 20,
                64 << 20,
                buildsAhead ? 0 : CatalogSettings.HEAD_START_ROWS),
            transport,
            process,
            machine::openRaft);
    apis.put(machine.id, new Api(process, catalog));
    machine.onCleanStop(catalog::close);
  }

  private void startGateway(Machine machine, SimulatedProcess process, Transport transport) {
    boolean branches = machine.kind == NodeKind.BRANCH_GATEWAY;
    var client =
        new ClusterClient(
            Router.witnessing(
                transport, process, branches ? topology.branch() : topology.production()),
            process);
    gateways.put(
        machine.id,
        new Gateway(
            process,
            new Services(
                process,
                client,
                new Databases(client, branches),
                new SchemaChanges(transport, process, topology.catalog()),
                new Counters(client, process),
                new SessionDirectory(transport, process, List.of()),
                new MemoryBudget(64 << 20),
                new WriteLatency(process),
                world.folder(),
                Settings.INITIAL)));
  }

  public List<Machine> machines() {
    return machines;
  }

  int shardCount() {
    return topology.shardCount();
  }

  /** Returns a running gateway for the database, if there is one. */
  Optional<Gateway> gatewayFor(String database) {
    NodeKind kind =
        database.equals(Ledger.PRODUCTION) ? NodeKind.PRODUCTION_GATEWAY : NodeKind.BRANCH_GATEWAY;
    return anyOf(
        machines.stream()
            .filter(machine -> machine.kind == kind)
            .map(machine -> gateways.get(machine.id))
            .filter(gateway -> gateway != null && gateway.process().alive()));
  }

  public Gateway gatewayOn(Machine machine) {
    return gateways.get(machine.id);
  }

  Optional<Api> api() {
    return anyOf(apis.values().stream().filter(api -> api.process().alive()));
  }

  static String adminToken() {
    return ADMIN.text();
  }

  private <T> Optional<T> anyOf(Stream<T> choices) {
    List<T> all = choices.toList();
    return all.isEmpty() ? Optional.empty() : Optional.of(world.pick(all));
  }

  @Override
  public void close() {
    machines.forEach(Machine::release);
  }
}
