package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.api.ApiClient;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Role;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.http.HttpApi;
import io.anabranch.catalog.service.ApiCall;
import io.anabranch.catalog.service.Member;
import io.anabranch.catalog.service.Token;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.raft.RaftStatus;
import io.anabranch.sql.print.SqlPrinter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three real catalog replicas with their HTTP servers, over fake shards and an in-memory network.
 */
final class TestCatalog implements AutoCloseable {
  static final String ADMIN_TOKEN = "the-admin-token";

  /** Added to the date, and to the clock that should only tick, of every replica. */
  volatile Duration clockError = Duration.ZERO;

  final Scheduler scheduler = new SystemScheduler();
  final MemoryNetwork network = new MemoryNetwork(scheduler);
  final FakeShards production = new FakeShards(network, scheduler, NodeKind.PRODUCTION_SHARD, null);
  final FakeShards branches = new FakeShards(network, scheduler, NodeKind.BRANCH_SHARD, production);
  final Transport productionGateway =
      network.join(new NodeId("production-gateway"), NodeKind.PRODUCTION_GATEWAY);
  final Transport branchGateway =
      network.join(new NodeId("branch-gateway"), NodeKind.BRANCH_GATEWAY);
  final List<NodeId> ids = IntStream.range(0, 3).mapToObj(i -> new NodeId("catalog-" + i)).toList();
  private final Path folder;

  /** The heap for a schema that a replica is told of when it starts. */
  volatile long schemaBytes = 16 << 20;

  volatile long branchBytes = 16 << 20;

  private String machine = "first";
  private final Map<NodeId, Catalog> replicas = new ConcurrentHashMap<>();
  private final List<HttpApi> servers = new ArrayList<>();
  private final Map<String, DatabaseId> databases =
      new HashMap<>(Map.of("production", DatabaseId.PRODUCTION));
  final ApiClient admin;

  TestCatalog(Path folder) throws IOException {
    this.folder = folder;
    for (NodeId id : ids) {
      start(id);
      servers.add(
          HttpApi.start(
              call -> replicas.get(id).answer(call),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null));
    }
    admin = client(ADMIN_TOKEN);
    admin.me();
  }

  private void start(NodeId id) {
    List<Member> members =
        List.of(
            new Member(
                productionGateway.self(),
                NodeKind.PRODUCTION_GATEWAY,
                "",
                "",
                "localhost:1",
                false),
            new Member(
                branchGateway.self(), NodeKind.BRANCH_GATEWAY, "", "", "localhost:2", false));
    var settings =
        new CatalogSettings(
            folder.resolve(id.name()),
            new KnownLayout(
                ClusterLayout.founding(
                    new Topology(production.replicas(), branches.replicas(), ids), List.of()),
                _ -> {}),
            Duration.ofMinutes(10),
            members,
            new Token(ADMIN_TOKEN),
            HeapShares.of(schemaBytes, branchBytes),
            HeapShares.of(schemaBytes, branchBytes),
            (_, _) -> HeapShares.of(schemaBytes, branchBytes),
            _ -> {
              throw new AssertionError("these shards send no base");
            },
            CatalogSettings.HEAD_START_ROWS);
    Transport transport = network.join(id, NodeKind.CATALOG);
    var place = new HealthRequests.Place(machine);
    transport.serve(
        Topology.NODE_GROUP,
        HealthRequests.ReadPlace.class,
        Set.of(NodeKind.CATALOG),
        (_, _) -> CompletableFuture.completedFuture(place));
    replicas.put(id, Catalog.start(settings, transport, withClockError()));
  }

  private Scheduler withClockError() {
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) -> {
          try {
            return switch (method.getName()) {
              case "epochMillis" -> scheduler.epochMillis() + clockError.toMillis();
              case "nanos" -> scheduler.nanos() + clockError.toNanos();
              default -> method.invoke(scheduler, arguments);
            };
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  void restartAll() {
    replicas.values().forEach(Catalog::close);
    ids.forEach(this::start);
  }

  void restartAllOn(String otherMachine) {
    machine = otherMachine;
    restartAll();
  }

  void restartAllEmpty() {
    replicas.values().forEach(Catalog::close);
    ids.forEach(id -> Folders.delete(folder.resolve(id.name())));
    ids.forEach(this::start);
  }

  /** Copies the folders of the stopped replicas, and returns what puts the copies back. */
  Runnable backUp() {
    String suffix = "-copy-" + UUID.randomUUID();
    replicas.values().forEach(Catalog::close);
    ids.forEach(id -> copy(folder.resolve(id.name()), folder.resolve(id.name() + suffix)));
    ids.forEach(this::start);
    return () -> {
      replicas.values().forEach(Catalog::close);
      ids.forEach(id -> Folders.delete(folder.resolve(id.name())));
      ids.forEach(id -> copy(folder.resolve(id.name() + suffix), folder.resolve(id.name())));
      ids.forEach(this::start);
    };
  }

  private static void copy(Path from, Path to) {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Optional<String> problem() {
    return replicas.values().stream().flatMap(replica -> replica.problem().stream()).findAny();
  }

  List<URI> addresses() {
    return servers.stream()
        .map(server -> URI.create("http://127.0.0.1:" + server.address().getPort()))
        .toList();
  }

  ApiClient client(String token) {
    return new ApiClient(addresses(), token, null);
  }

  ApiClient user(String name, Role... roles) {
    return client(admin.addUser(name, List.of(roles)).token());
  }

  boolean isCaughtUp(NodeId id) {
    return replicas.get(id).raft().status().caughtUp();
  }

  Optional<NodeId> leader() {
    return ids.stream()
        .filter(id -> replicas.get(id).raft().status().role() == RaftStatus.Role.LEADER)
        .findFirst();
  }

  void createBranch(ApiClient client, String name) {
    client.await(client.createBranch(name, false, null), _ -> {});
    databases.put(
        name, Collections.max(branches.branches(), Comparator.comparingLong(DatabaseId::value)));
  }

  DatabaseId id(String database) {
    return databases.get(database);
  }

  void ddl(String database, String... statements) {
    finish(
        database.equals("production") ? productionGateway : branchGateway,
        request(database, "admin", statements));
  }

  DdlRequests.RunDdl request(String database, String user, String... statements) {
    return new DdlRequests.RunDdl(
        UUID.randomUUID().toString(),
        id(database),
        user,
        Stream.of(statements)
            .map(text ->
                new DdlRequests.Statement(text, "UTC", false, TablePlacement.SHARDED, false, false))
            .toList(),
        false,
        200,
        null);
  }

  DdlRequests.DdlProgress finish(Transport gateway, DdlRequests.RunDdl request) {
    var progress = new AtomicReference<DdlRequests.DdlProgress>();
    await(() -> {
      progress.set(send(gateway, request));
      return progress.get().finished();
    });
    return progress.get();
  }

  <R> R send(Transport gateway, Request<R> request) {
    var answer = new AtomicReference<R>();
    var tries = new AtomicInteger();
    await(() -> {
      try {
        answer.set(
            scheduler.await(
                gateway.call(
                    ids.get(tries.getAndIncrement() % ids.size()),
                    Topology.CATALOG_GROUP,
                    request,
                    Duration.ofSeconds(1))));
        return true;
      } catch (CallException.NotLeader
          | CallException.NotDelivered
          | CallException.OutcomeUnknown _) {
        return false;
      }
    });
    return answer.get();
  }

  /** Creates a branch with one edit, and gets its merge approved. */
  void approved(String name, String statement) {
    createBranch(admin, name);
    ddl(name, statement);
    admin.requestMerge(name);
    admin.approveMerge(name, null);
  }

  MergeStatus merge(String name, boolean postponeSwap) {
    admin.applyMerge(name, postponeSwap);
    return settle(name);
  }

  MergeStatus settle(String name) {
    return admin.awaitMerge(name, _ -> {});
  }

  /** Returns the columns of table t, which every shard and the catalog must agree on. */
  List<String> columns(String database) {
    Set<Schema> schemas =
        (database.equals("production") ? production : branches).schemas(id(database));
    assertThat(schemas).hasSize(1);
    Schema schema = schemas.iterator().next();
    assertThat(admin.schema(database))
        .isEqualTo(new Messages.SchemaText(schema.version(), SqlPrinter.schema(schema)));
    return schema.table("t").columns().stream().map(Column::name).toList();
  }

  void await(BooleanSupplier condition) {
    long deadline = scheduler.nanos() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(scheduler.nanos()).as("the time to wait for a condition").isLessThan(deadline);
      scheduler.sleep(Duration.ofMillis(5));
    }
  }

  @Override
  public void close() {
    Failpoints.listen(null);
    servers.forEach(HttpApi::close);
    replicas.values().forEach(Catalog::close);
    network.close();
    assertThat(production.breaches).isEmpty();
    assertThat(branches.breaches).isEmpty();
  }

  ApiCall.Answer answer(ApiCall call) {
    return replicas.values().iterator().next().answer(call);
  }
}
