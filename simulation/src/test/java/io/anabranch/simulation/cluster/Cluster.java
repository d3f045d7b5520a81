package io.anabranch.simulation.cluster;

import io.anabranch.branching.BranchRole;
import io.anabranch.branching.backup.SavedLog;
import io.anabranch.branching.feed.FeedBudget;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.catalog.Catalog;
import io.anabranch.catalog.CatalogSettings;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.service.Member;
import io.anabranch.catalog.service.Token;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.gateway.session.CounterNews;
import io.anabranch.gateway.session.Counters;
import io.anabranch.gateway.session.Databases;
import io.anabranch.gateway.session.SchemaChanges;
import io.anabranch.gateway.session.Services;
import io.anabranch.gateway.session.Settings;
import io.anabranch.gateway.session.WriteLatency;
import io.anabranch.gateway.statements.StatementStatistics;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.raft.RaftTuning;
import io.anabranch.shard.HeldReplicas;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.store.Storage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Both clusters and the catalog, built from the classes that a real node runs. */
public final class Cluster implements AutoCloseable {
  private static final Token ADMIN = new Token("simulated");

  /** A gateway's life. Its clients run inside it, and end with it. */
  public record Gateway(SimulatedProcess process, Router router, Services services) {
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
  private final boolean moves;
  private final Duration rebuildAfter;

  /** How many reads a store's memory holds, or 0 for all. */
  private final int heldReads;

  private final List<Machine> machines = new ArrayList<>();
  private final Map<NodeId, Api> apis = new LinkedHashMap<>();
  private final Map<NodeId, Gateway> gateways = new LinkedHashMap<>();

  /** In one seed of eight, every merge is built during its review, as a large one is. */
  public static Cluster sometimesBuildingAhead(World world, LogRetention retention) {
    return new Cluster(
        world, retention, world.seed() % 8 == 7, FeedBudget.DEFAULT, heldReads(world));
  }

  /** Likewise, and in one seed of three any change that reaches a branch's own trees sheds it. */
  public static Cluster sometimesShedding(World world, LogRetention retention) {
    var none = new FeedBudget(0, 0, 0, Duration.ofSeconds(1));
    return new Cluster(
        world,
        retention,
        world.seed() % 8 == 7,
        world.seed() % 3 == 2 ? none : FeedBudget.DEFAULT,
        heldReads(world));
  }

  /** In two seeds of five most reads miss, and in one of those many a fetch is lost again. */
  private static int heldReads(World world) {
    return List.of(0, 64, 0, 3, 0).get(Math.floorMod(world.seed(), 5));
  }

  /** Returns one whose stores have so many reads in memory. */
  static Cluster cold(World world, LogRetention retention, int heldReads) {
    return new Cluster(world, retention, false, FeedBudget.DEFAULT, heldReads);
  }

  public Cluster(World world, LogRetention retention) {
    this(world, retention, false, FeedBudget.DEFAULT, 0);
  }

  private Cluster(
      World world, LogRetention retention, boolean buildsAhead, FeedBudget budget, int heldReads) {
    this(world, retention, buildsAhead, budget, 3, false, Duration.ofMinutes(10), heldReads);
  }

  /** Returns one whose nodes follow the layout. Each side has one node more than it needs. */
  static Cluster moving(World world, LogRetention retention, int replicas) {
    return moving(world, retention, replicas, Duration.ofSeconds(10));
  }

  public static Cluster moving(
      World world, LogRetention retention, int replicas, Duration rebuildAfter) {
    return new Cluster(
        world, retention, false, FeedBudget.DEFAULT, replicas, true, rebuildAfter, 0);
  }

  /** Returns one of three replicas whose stores have so many reads in memory, or with 0 all. */
  static Cluster movingCold(World world, LogRetention retention, int heldReads) {
    return new Cluster(
        world, retention, false, FeedBudget.DEFAULT, 3, true, Duration.ofSeconds(10), heldReads);
  }

  private Cluster(
      World world,
      LogRetention retention,
      boolean buildsAhead,
      FeedBudget budget,
      int replicas,
      boolean moves,
      Duration rebuildAfter,
      int heldReads) {
    this.rebuildAfter = rebuildAfter;
    this.heldReads = heldReads;
    this.moves = moves;
    this.budget = budget;
    this.buildsAhead = buildsAhead;
    this.world = world;
    this.retention = retention;
    network = new SimulatedNetwork(world);
    int shards = world.pick(List.of(2, 2, 3));
    var production = names("p", replicas + 1);
    var branch = names("b", moves ? replicas + 1 : replicas);
    topology =
        new Topology(
            place(production, shards, replicas), place(branch, shards, replicas), names("c", 3));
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

  private static List<List<NodeId>> place(List<NodeId> nodes, int shards, int replicas) {
    return IntStream.range(0, shards)
        .mapToObj(shard ->
            IntStream.range(shard, shard + replicas)
                .mapToObj(i -> nodes.get(i % nodes.size()))
                .toList())
        .toList();
  }

  private void add(NodeId id, NodeKind kind, Machine.Program program) {
    machines.add(new Machine(world, network, id, kind, program));
  }

  /** So that a transaction of a dozen rows is staged and drained like one of millions. */
  private static final StagingLimits TINY_COMMITS = new StagingLimits(24, 8);

  private KnownLayout layoutOf(Machine machine, Transport transport) {
    if (!moves) {
      return new KnownLayout(ClusterLayout.founding(topology, List.of()), _ -> {});
    }
    var address = new AddressBook.Entry("localhost", 1, 1);
    var listed =
        shardNodes().stream()
            .map(node ->
                new io.anabranch.net.layout.Machine(
                    node.id, node.kind, node.id.name(), address, false))
            .toList();
    return Gossip.start(
        ClusterLayout.founding(topology, listed), machine.folder(), machine.process(), transport);
  }

  public boolean sheds() {
    return budget.timesTheMirror() == 0;
  }

  public List<Machine> shardNodes() {
    return machines.stream()
        .filter(
            node -> node.kind == NodeKind.PRODUCTION_SHARD || node.kind == NodeKind.BRANCH_SHARD)
        .toList();
  }

  private void startShards(Machine machine, SimulatedProcess process, Transport transport) {
    boolean production = machine.kind == NodeKind.PRODUCTION_SHARD;
    KnownLayout layout = layoutOf(machine, transport);
    var replicas = production ? layout.topology().production() : layout.topology().branch();
    Storage storage =
        heldReads > 0 ? Storage.simulatedCold(process, heldReads) : Storage.simulated(process);
    machine.onRelease(storage::close);
    IntFunction<ShardServer> opener =
        shard -> {
          Path folder = machine.folder().resolve(HeldReplicas.folderName(shard));
          if (moves && !Files.exists(folder)) {
            machine.eraseDisk(shard);
          }
          Supplier<ShardLayout> place = () -> layout.get().shardsOf(machine.kind).get(shard);
          return ShardServer.start(
              new ShardConfig(
                  folder,
                  shard,
                  machine.kind,
                  replicas,
                  place.get().settled(),
                  () -> Optional.of(place.get().planned().getFirst()),
                  () -> layout.get().mustHaveData(machine.kind, shard),
                  List::of,
                  RaftTuning.DEFAULT,
                  TINY_COMMITS),
              transport,
              process,
              storage,
              host -> {
                machine.onRelease(() -> host.store().abandon());
                return machine.hold(
                    host,
                    production
                        ? new ProductionRole(host, transport, retention)
                        : new BranchRole(host, transport, layout.topology(), budget));
              },
              machine::openRaft);
        };
    List<ShardServer> servers =
        IntStream.range(0, replicas.size())
            .filter(shard -> replicas.get(shard).contains(machine.id))
            .mapToObj(opener)
            .toList();
    if (moves) {
      var disk =
          new HeldReplicas.Disk(
              machine.folder(),
              machine.folder(),
              () -> 1L << 40,
              (shard, _) -> machine.lastEntry(shard));
      var held = new HeldReplicas(layout, transport, process, disk, servers, opener);
      machine.onCleanStop(held::close);
    } else {
      servers.forEach(server -> machine.onCleanStop(server::close));
    }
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
                layoutOf(machine, transport),
                rebuildAfter,
                members,
                ADMIN,
                HeapShares.of(64 << 20, 64 << 20),
                HeapShares.of(64 << 20, 64 << 20),
                (_, _) -> HeapShares.of(64 << 20, 64 << 20),
                SavedLog::at,
                buildsAhead ? 0 : CatalogSettings.HEAD_START_ROWS),
            transport,
            process,
            machine::openRaft);
    apis.put(machine.id, new Api(process, catalog));
    machine.onCleanStop(catalog::close);
  }

  private void startGateway(Machine machine, SimulatedProcess process, Transport transport) {
    boolean branches = machine.kind == NodeKind.BRANCH_GATEWAY;
    Topology known = layoutOf(machine, transport).topology();
    Router router =
        Router.witnessing(transport, process, branches ? known.branch() : known.production());
    var client = new ClusterClient(router, process);
    var sessions = new SessionDirectory(transport, process, List.of());
    // Clients come in past the login, so there is no session to end.
    sessions.answerUserChecks(_ -> client.noticeVersion());
    gateways.put(
        machine.id,
        new Gateway(
            process,
            router,
            new Services(
                process,
                client,
                new Databases(client, branches),
                new SchemaChanges(transport, process, topology.catalog()),
                new Counters(client, process, new CounterNews(transport)),
                sessions,
                new MemoryBudget(64 << 20),
                new WriteLatency(process),
                new StatementStatistics(process, null),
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
