package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.raft.RaftStatus;
import io.anabranch.raft.RaftTuning;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.store.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Production's shards in this process, each replica a node of its own, with the test as their
 * gateway and their catalog. It can so stop a switch between any two steps, and lose any message.
 */
final class Shards implements AutoCloseable {
  static final int COUNT = 2;
  static final NodeId GATEWAY = new NodeId("gateway");
  static final DatabaseId DATABASE = DatabaseId.PRODUCTION;

  private static final Duration VOTE_LIMIT = Duration.ofMillis(300);
  private static final int MOST_ATTEMPTS = 3;

  final Scheduler scheduler = new SystemScheduler();
  final Router catalog;
  final ClusterClient client;

  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final Storage storage = Storage.start(256 << 20, scheduler);
  private final List<List<NodeId>> replicas =
      IntStream.range(0, COUNT)
          .mapToObj(shard ->
              IntStream.range(0, 3)
                  .mapToObj(replica -> new NodeId("s" + shard + "r" + replica))
                  .toList())
          .toList();
  private final Map<NodeId, ShardServer> servers = new ConcurrentHashMap<>();
  private final Map<NodeId, Transport> transports = new ConcurrentHashMap<>();
  private final Set<Storage> storages = ConcurrentHashMap.newKeySet();
  private final AtomicLong ids = new AtomicLong();
  private final AtomicLong switchIds = new AtomicLong();
  private final Path folder;
  private volatile long switchId;

  Shards(Path folder) {
    this.folder = folder;
    replicas.stream().flatMap(List::stream).forEach(this::start);
    catalog =
        new Router(network.join(new NodeId("catalog"), NodeKind.CATALOG), scheduler, replicas);
    client = gateway(GATEWAY);
  }

  ClusterClient gateway(NodeId id) {
    return new ClusterClient(router(id, NodeKind.PRODUCTION_GATEWAY), scheduler);
  }

  /** Returns a gateway that shows each request that it sends. */
  ClusterClient watchedGateway(NodeId id, Consumer<Request<?>> watcher) {
    return gatewayLosing(
        id,
        request -> {
          watcher.accept(request);
          return false;
        });
  }

  /** Returns a gateway that never sends some requests, and so gets no answer to them. */
  ClusterClient gatewayLosing(NodeId id, Predicate<Request<?>> lost) {
    Transport real = network.join(id, NodeKind.PRODUCTION_GATEWAY);
    Transport watched =
        Reflection.newProxy(
            Transport.class,
            (_, method, arguments) -> {
              if (method.getName().equals("call") && lost.test((Request<?>) arguments[2])) {
                return new CompletableFuture<>();
              }
              return method.invoke(real, arguments);
            });
    return new ClusterClient(new Router(watched, scheduler, replicas), scheduler);
  }

  Router router(NodeId id, NodeKind kind) {
    return new Router(network.join(id, kind), scheduler, replicas);
  }

  ShardSession session() {
    return client.database(DATABASE).session();
  }

  Schema schema() {
    return catalog.ask(0, new ShardRequests.ReadSchema(DATABASE));
  }

  TestTable table(String name) {
    return new TestTable(schema(), name);
  }

  List<NodeId> replicas(int shard) {
    return replicas.get(shard);
  }

  NodeId leader(int shard) {
    catalog.ask(shard, new ShardRequests.ReadSchema(DATABASE));
    return catalog.leader(shard);
  }

  void lose(BiPredicate<NodeId, NodeId> fromTo) {
    network.lose(fromTo);
  }

  void isolate(NodeId node) {
    lose((from, to) -> from.equals(node) || to.equals(node));
  }

  void heal() {
    lose((_, _) -> false);
  }

  /** Cuts a shard's leader off, without warning, until another leads. */
  void loseLeader(int shard) {
    NodeId old = leader(shard);
    isolate(old);
    until(() -> !leader(shard).equals(old));
    heal();
    until(() -> status(old).role() == RaftStatus.Role.FOLLOWER && status(old).caughtUp());
  }

  /** Has a shard's leader hand over. */
  void changeLeader(int shard) {
    NodeId old = leader(shard);
    until(() -> {
      scheduler.await(servers.get(old).raft().handOver());
      return !leader(shard).equals(old);
    });
  }

  void start(NodeId node) {
    start(node, storage, role -> role);
  }

  /** Starts a replica on a storage, which is closed with the shards, and with its role wrapped. */
  void start(NodeId node, Storage own, UnaryOperator<ShardRole> wrapper) {
    storages.add(own);
    int shard =
        IntStream.range(0, COUNT)
            .filter(candidate -> replicas.get(candidate).contains(node))
            .findFirst()
            .orElseThrow();
    Transport transport = network.join(node, NodeKind.PRODUCTION_SHARD);
    transports.put(node, transport);
    var config =
        new ShardConfig(
            folder.resolve(node.name()),
            shard,
            NodeKind.PRODUCTION_SHARD,
            replicas,
            null,
            new RaftTuning(256 << 10, 256 << 10, 1 << 20, 1 << 20),
            StagingLimits.DEFAULT);
    servers.put(
        node,
        ShardServer.start(
            config,
            transport,
            scheduler,
            own,
            host ->
                wrapper.apply(
                    new ProductionRole(
                        host, transport, new LogRetention(64 << 20, Duration.ofHours(1))))));
  }

  void stop(NodeId node) {
    servers.remove(node).close();
    network.leave(node);
  }

  /** Makes a node's ports close without warning, as far as the others can tell. */
  void crash(NodeId node) {
    network.leave(node);
    lose((from, _) -> from.equals(node));
  }

  /** Lets a replica vote without its peers' word, as `--accept-data-loss` does. */
  void acceptLoss(NodeId node) {
    servers.get(node).raft().overrideGate();
    transports
        .get(node)
        .serve(
            servers.get(node).shard(),
            ShardRequests.IsLossAccepted.class,
            NodeKind.ANY,
            (_, _) -> CompletableFuture.completedFuture(Done.DONE));
  }

  RaftStatus status(NodeId node) {
    return servers.get(node).status();
  }

  <T> CompletableFuture<T> spawn(Supplier<T> task) {
    return scheduler.spawn("test", task);
  }

  void until(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("the time to wait for a condition").isLessThan(deadline);
      scheduler.sleep(Duration.ofMillis(5));
    }
  }

  /** Runs a whole switch. */
  void alter(String ddl) {
    build(ddl);
    swap(1);
  }

  /** Like {@link #alter}, beside commits, where an attempt whose vote is slow may be refused. */
  void alterBesideWrites(String ddl) {
    build(ddl);
    for (long attempt = 1; ; attempt++) {
      long start = System.nanoTime();
      List<Phase> votes = arm(attempt);
      boolean slow = System.nanoTime() - start > VOTE_LIMIT.toNanos();
      if (!slow || attempt == MOST_ATTEMPTS || votes.stream().allMatch(Phase.ARMED::equals)) {
        commit(attempt, votes);
        return;
      }
      assertThat(decide(attempt, Outcome.ABORT)).isEqualTo(Outcome.ABORT);
      all(new SwitchRequests.Finish(DATABASE, switchId, attempt, Outcome.ABORT));
      awaitReady();
    }
  }

  /** Begins a switch, and waits until every shard is ready. */
  void build(String ddl) {
    begin(ddl, null);
    awaitReady();
  }

  /** Begins the reset of a table. These shards can vote for it, but only a branch's can swap. */
  void buildReset(String table) {
    Schema schema = schema();
    var anchor = new SwitchPlan.Anchor(schema.version(), SchemaChange.NONE);
    var plan =
        SwitchPlan.reset(
            schema.version(), anchor, Set.of(schema.findTable(table).orElseThrow().id()));
    switchId = switchIds.incrementAndGet();
    all(new SwitchRequests.Begin(DATABASE, switchId, plan));
    awaitReady();
  }

  /** Begins a switch beside some that are pending, and returns its id. */
  long beginBeside(String ddl, Long... earlier) {
    begin(ddl, new SwitchPlan.Overlap(switchIds.get() + 1, Set.of(earlier)));
    return switchId;
  }

  private void begin(String ddl, SwitchPlan.Overlap overlap) {
    Schema schema = schema();
    SchemaChange change =
        SchemaEditor.apply(schema, ddl, new EditContext(ids::incrementAndGet, Instant.EPOCH, 1))
            .change();
    switchId = switchIds.incrementAndGet();
    var plan = new SwitchPlan(schema.version(), change, null);
    all(new SwitchRequests.Begin(DATABASE, switchId, overlap == null ? plan : plan.with(overlap)));
  }

  /** Makes the later steps those of another pending switch. */
  void turnTo(long id) {
    switchId = id;
  }

  void awaitReady() {
    until(() -> phases().stream().allMatch(phase -> phase == Phase.READY));
  }

  void pause(boolean paused) {
    all(new SwitchRequests.Pause(DATABASE, switchId, paused));
  }

  void swap(long attempt) {
    commit(attempt, arm(attempt));
  }

  private void commit(long attempt, List<Phase> votes) {
    assertThat(votes).containsOnly(Phase.ARMED);
    assertThat(decide(attempt, Outcome.COMMIT)).isEqualTo(Outcome.COMMIT);
    for (int shard = 0; shard < COUNT; shard++) {
      assertThat(finish(shard, attempt, Outcome.COMMIT).phase()).isEqualTo(Phase.SWAPPED);
    }
  }

  List<Phase> arm(long attempt) {
    return armFrom(0, attempt);
  }

  List<Phase> armFrom(long schemaVersion, long attempt) {
    return all(new SwitchRequests.Arm(DATABASE, switchId, attempt, schemaVersion)).stream()
        .map(Progress::phase)
        .toList();
  }

  Outcome decide(long attempt, Outcome proposed) {
    return catalog.ask(0, new SwitchRequests.Decide(DATABASE, switchId, attempt, proposed));
  }

  Progress finish(int shard, long attempt, Outcome outcome) {
    return catalog.ask(shard, new SwitchRequests.Finish(DATABASE, switchId, attempt, outcome));
  }

  Progress cancel(int shard) {
    return catalog.ask(shard, new SwitchRequests.Cancel(DATABASE, switchId));
  }

  List<Progress> progress() {
    return all(new SwitchRequests.Watch(DATABASE, switchId, 0));
  }

  List<Phase> phases() {
    return progress().stream().map(Progress::phase).toList();
  }

  <R> List<R> all(Request<R> request) {
    return scheduler.await(catalog.callAll(request, Router.PATIENCE));
  }

  @Override
  public void close() {
    heal();
    List.copyOf(servers.keySet()).stream()
        .map(node ->
            spawn(() -> {
              stop(node);
              return node;
            }))
        .toList()
        .forEach(CompletableFuture::join);
    network.close();
    storages.forEach(Storage::close);
  }
}
