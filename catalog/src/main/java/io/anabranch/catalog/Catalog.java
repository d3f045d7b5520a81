package io.anabranch.catalog;

import com.google.common.collect.Maps;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Problem;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.backup.MomentDuty;
import io.anabranch.catalog.drive.BranchRoom;
import io.anabranch.catalog.drive.Dispatcher;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.ProgressBoard;
import io.anabranch.catalog.drive.SchemaLimit;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.drive.StalenessCheck;
import io.anabranch.catalog.drive.Traffic;
import io.anabranch.catalog.drive.UserPublisher;
import io.anabranch.catalog.moves.Healer;
import io.anabranch.catalog.moves.Layouts;
import io.anabranch.catalog.moves.MoveDriver;
import io.anabranch.catalog.moves.Registrar;
import io.anabranch.catalog.service.ApiCall;
import io.anabranch.catalog.service.ApiService;
import io.anabranch.catalog.service.DdlService;
import io.anabranch.catalog.service.LoginRecords;
import io.anabranch.catalog.service.Member;
import io.anabranch.catalog.service.Nodes;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogReplica;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.protocol.control.RecordLogins;
import io.anabranch.protocol.control.SeedRowRequests;
import io.anabranch.protocol.control.SqlUsers;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftOpener;
import io.anabranch.raft.RaftTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the catalog. While it leads it also drives the work, and answers for the others.
 */
public final class Catalog implements AutoCloseable {
  private static final Set<NodeKind> GATEWAYS =
      EnumSet.of(NodeKind.PRODUCTION_GATEWAY, NodeKind.BRANCH_GATEWAY);

  /** Longer than the leader works on one request, and shorter than a client waits. */
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(7);

  private static final int NOTARIES = 3;
  private static final Duration LEADER_CHECK = Duration.ofMillis(100);
  private final Transport transport;
  private final Scheduler scheduler;
  private final KnownLayout layout;
  private final Duration rebuildAfter;
  private final long headStartRows;
  private final Topology topology;
  private final SchemaLimit schemaLimit;
  private final BranchRoom branchRoom;
  private final HeapShares heap;
  private final HeapShares.Sizing sizing;
  private final Map<NodeId, String> machines;
  private final Shards production;
  private final Shards branches;
  private final ApiService api;
  private final Traffic traffic;
  private final Loop loop;
  private final CatalogReplica replica;
  private final CompletableFuture<RaftGroup<Done>> raft = new CompletableFuture<>();
  private final List<Transport.Registration> registrations = new ArrayList<>();
  private volatile @Nullable Office office;

  /** What serves requests during one term. */
  private record Office(
      CatalogTerm term,
      ApiService.Leading api,
      DdlService ddl,
      StalenessCheck staleness,
      Layouts layouts) {
    /** A stale catalog still answers questions, so that production's data can be reached. */
    ApiCall.Answer answer(ApiCall call) {
      Optional<String> problem =
          call.method().equals(Endpoint.Method.GET.name())
              ? Optional.empty()
              : staleness.awaitProblem();
      return problem
          .map(stale -> ApiCall.Answer.of(new Problem(Problem.Kind.REFUSED, stale)))
          .orElseGet(() -> api.answer(call));
    }

    DdlRequests.DdlProgress run(Peer gateway, DdlRequests.RunDdl request) {
      boolean production = request.database().equals(DatabaseId.PRODUCTION);
      refuseFor(production ? staleness.lookAgain() : staleness.awaitProblem());
      return ddl.run(gateway, request);
    }

    BranchRequests.Locks locks() {
      term.confirm();
      return new BranchRequests.Locks(
          Set.copyOf(Maps.filterValues(term.state().branches(), Branch::isLocked).keySet()));
    }

    boolean pauseBriefly(Peer gateway, DdlRequests.PauseBriefly request) {
      refuseFor(staleness.awaitProblem());
      return ddl.pauseBriefly(gateway, request);
    }

    private static void refuseFor(Optional<String> problem) {
      problem.ifPresent(stale -> {
        throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, stale);
      });
    }
  }

  private interface Handler<Q, R> {
    R handle(Office office, Peer caller, Q request);
  }

  private Catalog(CatalogSettings settings, Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
    layout = settings.layout();
    rebuildAfter = settings.rebuildAfter();
    headStartRows = settings.headStartRows();
    topology = layout.topology();
    this.schemaLimit = settings.limits().schemas();
    this.branchRoom = settings.limits().branches();
    this.heap = settings.heap();
    this.sizing = settings.sizing();
    this.machines =
        settings.members().stream().collect(Collectors.toMap(Member::id, Member::machine));
    production = new Shards(new Router(transport, scheduler, topology.production()), scheduler);
    branches = new Shards(new Router(transport, scheduler, topology.branch()), scheduler);
    var nodes = new Nodes(settings.members(), layout, transport, scheduler);
    traffic = new Traffic(nodes::askProductionGateways, scheduler);
    api = new ApiService(nodes, settings.adminToken(), settings.savedLogs());
    loop = scheduler.loop("catalog");
    replica =
        new CatalogReplica(settings.folder().resolve("state"), scheduler, raft::join, this::lead);
  }

  /** Opens the replica and starts to serve. Waits by the scheduler. */
  public static Catalog start(CatalogSettings settings, Transport transport, Scheduler scheduler) {
    return start(settings, transport, scheduler, Raft::open);
  }

  /** Starts with a log that is opened some other way, as a simulation's is. */
  public static Catalog start(
      CatalogSettings settings, Transport transport, Scheduler scheduler, RaftOpener opener) {
    var catalog = new Catalog(settings, transport, scheduler);
    var config =
        new RaftConfig(
            settings.folder().resolve("raft"),
            Topology.CATALOG_GROUP,
            transport.self(),
            Membership.founding(catalog.topology.catalog()),
            Optional::empty,
            () -> false,
            catalog::notaries,
            RaftTuning.DEFAULT);
    scheduler.await(
        catalog.raft.completeAsync(
            () -> opener.open(config, transport, scheduler, catalog.loop, catalog.replica),
            catalog.loop));
    catalog.serve(
        ApiCall.class, Set.of(NodeKind.CATALOG), (office, _, call) -> office.answer(call));
    catalog.serve(
        DdlRequests.RunDdl.class,
        GATEWAYS,
        (office, gateway, request) -> office.run(gateway, request));
    catalog.serve(
        DdlRequests.PauseBriefly.class,
        Set.of(NodeKind.BRANCH_GATEWAY),
        (office, gateway, request) -> office.pauseBriefly(gateway, request));
    catalog.serve(
        DdlRequests.ReadProductionCounter.class,
        Set.of(NodeKind.BRANCH_GATEWAY),
        (_, _, request) -> catalog.production.counter(request.counterId()));
    catalog.serve(
        SeedRowRequests.ReadGround.class,
        Set.of(NodeKind.BRANCH_GATEWAY),
        (office, _, request) -> office.ddl().ground(request));
    catalog.serve(
        SeedRowRequests.ReadMasked.class,
        Set.of(NodeKind.BRANCH_GATEWAY),
        (office, _, request) -> office.ddl().masked(request));
    catalog.serve(
        SqlUsers.ReadVersion.class,
        GATEWAYS,
        (office, _, _) -> office.term().state().usersVersion());
    catalog.serve(
        RecordLogins.class,
        GATEWAYS,
        (office, gateway, request) -> LoginRecords.add(office.term(), gateway, request));
    catalog.serve(
        DdlRequests.CancelDdl.class,
        GATEWAYS,
        (office, gateway, request) -> office.ddl().cancel(gateway, request));
    catalog.serve(
        DdlRequests.RiderPrepared.class,
        GATEWAYS,
        (office, gateway, request) -> office.ddl().riderPrepared(gateway, request));
    catalog.serve(
        BranchRequests.ReadLocks.class,
        Set.of(NodeKind.BRANCH_SHARD),
        (office, _, _) -> office.locks());
    catalog.serve(
        LayoutRequests.OfferReplica.class,
        Set.of(NodeKind.PRODUCTION_SHARD),
        (office, node, offer) -> office.layouts().takeOffer(node, offer));
    catalog.registrations.add(
        transport.relay(Topology.CATALOG_GROUP, catalog.topology.catalog()::contains, GATEWAYS));
    return catalog;
  }

  private List<NodeId> notaries() {
    return layout.get().machinesOf(NodeKind.PRODUCTION_SHARD).stream()
        .map(Machine::id)
        .limit(NOTARIES)
        .toList();
  }

  public RaftGroup<Done> raft() {
    return raft.join();
  }

  /** Returns why this replica leads a catalog that changes nothing, if it does. */
  public Optional<String> problem() {
    return Optional.ofNullable(office)
        .filter(current -> current.term().isActive())
        .flatMap(current -> current.staleness().problem());
  }

  /** Answers an API request, here or through the leader. Waits by the scheduler. */
  public ApiCall.Answer answer(ApiCall call) {
    try {
      return api.answerAlone(replica.state(), call).orElseGet(() -> askLeader(call));
    } catch (CallException unreachable) {
      return ApiCall.Answer.of(
          new Problem(
              Problem.Kind.UNAVAILABLE, "no catalog leader answered: " + unreachable.getMessage()));
    }
  }

  private ApiCall.Answer askLeader(ApiCall call) {
    NodeId leader = raft().status().leader();
    if (leader == null || leader.equals(transport.self())) {
      return office().answer(call);
    }
    CompletableFuture<ApiCall.Answer> answer =
        transport.call(leader, Topology.CATALOG_GROUP, call, FORWARD_TIMEOUT);
    // A frozen leader refuses nothing, so the wait ends when the group has moved on.
    while (!answer.isDone()) {
      if (!leader.equals(raft().status().leader())) {
        throw new CallException.NotLeader(null);
      }
      scheduler.await(CompletableFuture.anyOf(answer, scheduler.after(LEADER_CHECK)));
    }
    return scheduler.await(answer);
  }

  private Office office() {
    Office current = office;
    if (current == null || !current.term().isActive()) {
      NodeId hint = raft().status().leader();
      throw new CallException.NotLeader(transport.self().equals(hint) ? null : hint);
    }
    return current;
  }

  private <R, Q extends Request<R>> void serve(
      Class<Q> type, Set<NodeKind> callers, Handler<Q, R> handler) {
    registrations.add(
        transport.serve(
            Topology.CATALOG_GROUP,
            type,
            callers,
            (caller, request) -> {
              Office current = office();
              return scheduler.spawn(
                  "catalog-request", () -> handler.handle(current, caller, request));
            }));
  }

  private void lead(CatalogTerm term) {
    var leader =
        new Leader(
            term,
            scheduler,
            topology,
            machines,
            production,
            branches,
            new ProgressBoard(),
            schemaLimit,
            branchRoom,
            traffic);
    var layouts = new Layouts(term, layout, transport, scheduler);
    var healer = new Healer(term, layouts, scheduler, rebuildAfter, heap);
    var staleness = new StalenessCheck(leader);
    ApiService.Leading leading = api.lead(leader, layouts, healer, sizing, staleness);
    var dispatcher = new Dispatcher(leader, staleness, headStartRows);
    office = new Office(term, leading, new DdlService(leader), staleness, layouts);
    during(term, "catalog-staleness", staleness::watchProduction);
    during(term, "catalog-branch-check", staleness::checkBranches);
    during(term, "catalog-orders-check", staleness::checkBranchOrders);
    during(
        term,
        "catalog-dispatcher",
        () -> {
          staleness.awaitAllClear();
          dispatcher.run();
        });
    during(term, "catalog-moves", new MoveDriver(leader, layouts, healer)::run);
    during(term, "catalog-moments", new MomentDuty(leader)::run);
    during(term, "catalog-healer", healer::look);
    during(
        term,
        "catalog-registrar",
        new Registrar(layouts, transport, scheduler, staleness::heardAll)::look);
    during(term, "catalog-upgrades", leading::driveUpgrades);
    for (Runnable duty : leading.backupDuties()) {
      during(
          term,
          "catalog-backups",
          () -> {
            staleness.awaitAllClear();
            duty.run();
          });
    }
    for (UserPublisher publisher : UserPublisher.forBothClusters(leader)) {
      during(
          term,
          "catalog-users",
          () -> {
            staleness.awaitAllClear();
            leading.enrolAdmin();
            publisher.run();
          });
    }
  }

  /** Keeps a duty running for as long as the term lasts. */
  private void during(CatalogTerm term, String name, Runnable duty) {
    scheduler
        .spawn(
            name,
            () -> {
              while (term.isActive()) {
                try {
                  duty.run();
                } catch (CallException.NotLeader _) {
                  scheduler.sleep(LEADER_CHECK);
                }
              }
              return Done.DONE;
            })
        .exceptionally(bug -> {
          // A loop's failure stops the process, and another replica carries on.
          loop.execute(() -> {
            throw new IllegalStateException(name + " failed", bug);
          });
          return Done.DONE;
        });
  }

  @Override
  public void close() {
    registrations.forEach(Transport.Registration::close);
    raft().close();
    scheduler.await(CompletableFuture.runAsync(replica::stopLeading, loop));
    loop.close();
  }
}
