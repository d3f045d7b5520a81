package io.anabranch.shard.leader;

import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.protocol.CutRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.MomentRequests;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.CommitRequests;
import io.anabranch.protocol.sql.LockRequests;
import io.anabranch.protocol.sql.Sheddable;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StampRequests;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.exec.Cursors;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.state.DatabaseSwitches;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.Agreement;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.KeyMarks;
import io.anabranch.shard.txn.LockListing;
import io.anabranch.store.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Says which part of the leader serves each request, and which kinds of node may send it. */
public final class LeaderEndpoints {
  private static final int MAX_NOTICE_BYTES = 4 << 20;

  private final LocalShard shard;
  private final RowGrowth growth;
  private final Supplier<@Nullable Leader> leader;
  private final List<Transport.Registration> registrations = new ArrayList<>();

  private LeaderEndpoints(LocalShard shard, Supplier<@Nullable Leader> leader) {
    this.shard = shard;
    this.growth = new RowGrowth(shard);
    this.leader = leader;
  }

  /** Serves a shard of the given kind. Nodes of the other cluster may only read its schema. */
  public static List<Transport.Registration> register(
      LocalShard shard, Cursors cursors, NodeKind kind, Supplier<@Nullable Leader> leader) {
    var endpoints = new LeaderEndpoints(shard, leader);
    endpoints.serveGateways(Set.of(gatewayOf(kind)));
    endpoints.serveCursors(cursors, Set.of(gatewayOf(kind)));
    endpoints.serveShards(Set.of(kind));
    endpoints.serveSwitches(Set.of(NodeKind.CATALOG), Set.of(NodeKind.CATALOG, kind));
    endpoints.serve(
        SwitchRequests.Measure.class,
        Set.of(NodeKind.CATALOG, gatewayOf(kind)),
        endpoints::measure);
    if (kind == NodeKind.PRODUCTION_SHARD) {
      endpoints.serveCuts(Set.of(NodeKind.CATALOG));
      endpoints.serve(
          HistoryRequests.ReadHistory.class,
          Set.of(NodeKind.CATALOG),
          (own, request) ->
              own.outcomes
                  .settleCommitted(request.database())
                  .thenCompose(_ -> own.cargoes.read(request)));
    }
    return endpoints.registrations;
  }

  public static NodeKind gatewayOf(NodeKind shard) {
    return shard == NodeKind.PRODUCTION_SHARD
        ? NodeKind.PRODUCTION_GATEWAY
        : NodeKind.BRANCH_GATEWAY;
  }

  private void serveGateways(Set<NodeKind> gateways) {
    serveAtOnce(
        LockRequests.ListLocks.class,
        gateways,
        (leader, _) -> new LockRequests.Locks(shard.shard(), LockListing.of(leader.transactions)));
    serve(
        StatementRequests.Query.class,
        gateways,
        (leader, request) ->
            request.at() == null
                ? leader.queries.query(request)
                : leader.pastQueries.query(request, request.at()));
    serve(
        StampRequests.ReadStamp.class,
        gateways,
        (leader, request) -> leader.pastQueries.readStamp(request));
    serve(
        StampRequests.Fence.class,
        gateways,
        (leader, request) -> leader.pastQueries.fence(request));
    serve(
        StampRequests.ReadLaterWriters.class,
        gateways,
        (leader, request) -> leader.pastQueries.laterWriters(request));
    registrations.add(
        shard
            .transport()
            .serve(
                shard.shard(), StampRequests.StampRose.class, gateways, (_, news) -> passOn(news)));
    serve(
        ShardRequests.ReadTimeConversions.class,
        gateways,
        (leader, request) -> leader.pastQueries.timeConversions(request));

    serve(
        StatementRequests.Autocommit.class,
        gateways,
        (leader, request) -> leader.statements.autocommit(request));
    serve(
        StatementRequests.Execute.class,
        gateways,
        (leader, request) -> leader.statements.execute(request));
    serve(
        StatementRequests.Rewind.class,
        gateways,
        (leader, request) -> leader.statements.rewind(request));
    serveAtOnce(
        StatementRequests.Interrupt.class,
        gateways,
        (leader, request) -> leader.statements.interrupt(request));
    serve(
        StatementRequests.AwaitEarlierWriters.class,
        gateways,
        (leader, request) -> leader.statements.awaitEarlierWriters(request));
    serve(
        StatementRequests.AwaitTranslation.class,
        gateways,
        (leader, request) -> leader.statements.awaitTranslation(request));
    serve(
        StatementRequests.AwaitDrain.class,
        gateways,
        (leader, request) -> leader.statements.awaitDrain(request));
    serve(
        StatementRequests.Rollback.class,
        gateways,
        (leader, request) -> leader.statements.rollback(request));
    serve(
        CommitRequests.Commit.class,
        gateways,
        (leader, request) -> leader.participation.vote(request));
    serve(
        CommitRequests.Conclude.class,
        gateways,
        (leader, request) -> leader.participation.conclude(request));

    serve(StatementRequests.Ride.class, gateways, (leader, request) -> leader.riders.ride(request));
    serveAtOnce(
        StatementRequests.GiveWay.class,
        gateways,
        (leader, request) -> leader.riders.giveWay(request));
    serveAtOnce(
        StatementRequests.KeepAlive.class,
        gateways,
        (leader, request) -> leader.statements.keepAlive(request));
    serveAtOnce(StatementRequests.ReadSeen.class, gateways, (leader, _) -> leader.cuts.seen());
    serveByCaller(
        ShardRequests.ReadCounter.class,
        Sets.union(gateways, Set.of(NodeKind.CATALOG)),
        caller -> (leader, request) -> leader.counters.read(caller, request));
    serve(
        ShardRequests.ReadCounterUsers.class,
        gateways,
        (leader, request) -> leader.counters.users(request));
    serve(
        ShardRequests.ReadKeyMark.class,
        gateways,
        (leader, request) -> new KeyMarks(leader.term, leader.transactions).read(request));
    serveByCaller(
        ShardRequests.Lease.class,
        Sets.union(gateways, Set.of(NodeKind.CATALOG)),
        caller -> (leader, request) -> leader.counters.lease(caller, request));
    read(
        ShardRequests.ReadNotice.class,
        Sets.union(gateways, Set.of(NodeKind.CATALOG)),
        (term, request) ->
            request.withContent()
                ? term.state().notice()
                : new ShardRequests.Notice(term.state().notice().version(), Bytes.EMPTY));
    read(
        ShardRequests.ReadSchema.class,
        NodeKind.ANY,
        (term, request) -> term.database(request.database()).schema());
    serve(ShardRequests.ReadPosition.class, NodeKind.ANY, LeaderEndpoints::position);
  }

  /** A replica serves these whether or not it still leads. */
  private CompletableFuture<StampRequests.Heard> passOn(StampRequests.StampRose news) {
    return news.deliver(shard.transport())
        .thenApply(heard -> heard.orElse(new StampRequests.Heard(false)));
  }

  private void serveCursors(Cursors cursors, Set<NodeKind> gateways) {
    serveOnLoop(StatementRequests.Fetch.class, gateways, cursors::fetch);
    serveOnLoop(
        StampRequests.KeepStamps.class,
        gateways,
        request -> {
          request.stamps().forEach(shard.versions()::keep);
          return CompletableFuture.completedFuture(Done.DONE);
        });
    serveOnLoop(
        StatementRequests.CloseCursor.class,
        gateways,
        request -> CompletableFuture.completedFuture(cursors.close(request)));
    serveOnLoop(
        StatementRequests.KeepCursors.class,
        gateways,
        request -> CompletableFuture.completedFuture(cursors.keepAlive(request)));
  }

  private <R, Q extends Request<R>> void serveOnLoop(
      Class<Q> type, Set<NodeKind> callers, Function<Q, CompletableFuture<R>> handler) {
    registrations.add(
        shard
            .transport()
            .serve(
                shard.shard(),
                type,
                callers,
                (_, request) ->
                    CompletableFuture.completedFuture(request)
                        .thenComposeAsync(handler, shard.loop())));
  }

  private void serveShards(Set<NodeKind> shards) {
    serve(
        PeerRequests.Inquire.class, shards, (leader, request) -> leader.outcomes.inquire(request));
    serve(
        PeerRequests.ListPrepared.class,
        shards,
        (leader, request) -> leader.decisions.listPrepared(request));
    serve(
        PeerRequests.Compare.class,
        shards,
        (leader, request) -> leader.term.agreement().answer(request));
    serve(
        PeerRequests.Waive.class,
        shards,
        (leader, request) -> leader.term.agreement().waive(request));
    serve(PeerRequests.ReadCounters.class, shards, (leader, _) -> leader.counters.read());
    serve(
        PeerRequests.CopyCounters.class,
        shards,
        (leader, request) -> leader.counters.raise(request.values()));

    serveAtOnce(PeerRequests.ListWaits.class, shards, (leader, _) -> leader.deadlocks.waits());
  }

  private void serveSwitches(Set<NodeKind> catalog, Set<NodeKind> deciders) {
    serve(
        SwitchRequests.Begin.class,
        catalog,
        (leader, request) ->
            leader
                .outcomes
                .settleBeforeSwitch(request.database())
                .thenCompose(_ -> leader.switches.begin(request)));
    serve(
        SwitchRequests.Watch.class,
        catalog,
        (leader, request) ->
            leader
                .outcomes
                .settleBeforeSwitch(request.database())
                .thenCompose(_ -> leader.switches.watch(request)));
    serve(SwitchRequests.Pause.class, catalog, (leader, request) -> leader.switches.pause(request));
    serve(
        SwitchRequests.Arm.class,
        catalog,
        (leader, request) ->
            leader
                .outcomes
                .settleBeforeSwitch(request.database())
                .thenCompose(_ -> leader.switches.arm(request)));
    serve(
        SwitchRequests.Decide.class,
        deciders,
        (leader, request) -> leader.switches.decide(request));
    serve(
        SwitchRequests.Finish.class, catalog, (leader, request) -> leader.switches.finish(request));
    serve(
        SwitchRequests.Cancel.class,
        deciders,
        (leader, request) -> leader.switches.cancel(request));

    serve(
        SwitchRequests.MakeWay.class,
        catalog,
        (leader, request) -> leader.switches.makeWay(request));

    serve(ShardRequests.PostNotice.class, catalog, LeaderEndpoints::post);
    read(ShardRequests.ReadCatalogMarks.class, catalog, (term, _) -> marks(term));
    read(ShardRequests.ReadMark.class, catalog, (term, _) -> term.agreement().mark());
    serve(
        ShardRequests.Witness.class,
        catalog,
        (leader, request) -> leader.term.agreement().witness(request.database(), request.marks()));
  }

  private static ShardRequests.CatalogMarks marks(ShardTerm term) {
    ShardRole role = term.shard().role();
    Database production = role.database(DatabaseId.PRODUCTION);
    var lastSwaps = new LinkedHashMap<DatabaseId, Long>();
    term.state()
        .switches()
        .forEach((database, switches) -> {
          if (switches.history().plan() != null) {
            lastSwaps.put(database, switches.history().switchId());
          }
        });
    return new ShardRequests.CatalogMarks(
        production == null ? 0 : production.schema().version(),
        term.state().notice().version(),
        term.state().switches().values().stream()
            .mapToLong(DatabaseSwitches::newest)
            .reduce(Math.max(term.state().marker().cutId(), role.lastStep()), Math::max),
        role.branchNames(),
        lastSwaps,
        term.agreement().refusals(),
        role.unlockedBranches());
  }

  private CompletableFuture<SwitchRequests.Sizes> measure(
      Leader leader, SwitchRequests.Measure request) {
    return leader
        .term
        .confirm()
        .thenCompose(_ -> leader.outcomes.settleBeforeSwitch(request.database()))
        .thenCompose(_ ->
            growth.measure(
                leader.term.database(request.database()),
                Objects.requireNonNullElse(request.copies(), Map.of())))
        .thenApply(tables ->
            new SwitchRequests.Sizes(
                tables, shard.store().freeDiskBytes(), shard.scheduler().budget().processors()))
        .exceptionallyCompose(failure ->
            // The caller asks again, and a replica with a sound disk will lead by then.
            CompletableFuture.failedFuture(
                Futures.cause(failure) instanceof StoreException && !shard.peers().isEmpty()
                    ? new CallException.NotDelivered(shard.report(failure).getMessage())
                    : failure));
  }

  private void serveCuts(Set<NodeKind> catalog) {
    serve(MomentRequests.Look.class, catalog, (leader, _) -> leader.moments.look());
    serve(MomentRequests.Close.class, catalog, (leader, request) -> leader.moments.close(request));
    serve(MomentRequests.Seal.class, catalog, (leader, request) -> leader.moments.seal(request));
    serve(
        MomentRequests.RaiseCounters.class,
        catalog,
        (leader, request) -> leader.moments.raise(request));
    serve(CutRequests.Hold.class, catalog, LeaderEndpoints::hold);
    serve(CutRequests.Mark.class, catalog, (leader, request) -> leader.cuts.mark(request));
  }

  /** Statements work in short turns, and a commit of many rows goes on in a task of its own. */
  private static boolean isBrief(Request<?> request) {
    return switch (request) {
      case CommitRequests.Commit _, CommitRequests.Conclude _ -> true;
      case StampRequests.Fence _, StampRequests.ReadLaterWriters _ -> true;
      case StatementRequests.Execute execute
          when execute.statement().arguments().rows().size() <= 1 ->
          true;
      default -> beginsWork(request);
    };
  }

  private static boolean beginsWork(Request<?> request) {
    return switch (request) {
      case StatementRequests.Autocommit _, StatementRequests.Query _, StampRequests.ReadStamp _ ->
          true;
      case StatementRequests.Execute execute -> execute.step().token() == 0;
      default -> false;
    };
  }

  private void admit(Agreement agreement, Request<?> request) {
    DatabaseId database =
        switch (request) {
          case StatementRequests.Autocommit autocommit -> autocommit.statement().database();
          case StatementRequests.Execute execute -> execute.statement().database();
          case StatementRequests.Query query -> query.statement().database();
          case StampRequests.ReadStamp stamp -> stamp.database();
          default -> null;
        };
    if (database != null) {
      shard.role().requireAnswering(database);
      agreement.require(
          database,
          request instanceof StatementRequests.Query query && query.at() != null
              ? query.at().beside()
              : List.of());
    }
    switch (request) {
      case SwitchRequests.Arm arm -> agreement.requireAll(arm.database());
      case SwitchRequests.Decide _ -> agreement.requireStarted();
      case ShardRequests.ReadMark read -> agreement.requireAll(read.database());
      case CutRequests.Hold _, MomentRequests.Look _ -> agreement.requireAll(DatabaseId.PRODUCTION);
      default -> {}
    }
  }

  /** No cut may fall inside a swap or a large commit, so such a shard holds nothing. */
  private static CompletableFuture<CutRequests.Held> hold(Leader leader, CutRequests.Hold request) {
    return leader
        .cuts
        .startHold(
            request.cutId(),
            () ->
                leader.gates.isEmpty()
                    && !leader.transactions.putOffByLargeCommit(DatabaseId.PRODUCTION))
        .thenCompose(_ ->
            leader.cuts.stands(request.cutId())
                ? CompletableFuture.anyOf(
                    leader.outcomes.settleBeforeCut(request.cutId()),
                    Objects.requireNonNull(leader.cuts.hold()))
                : CompletableFuture.completedFuture(null))
        .thenApply(_ -> new CutRequests.Held(leader.cuts.settleHold(request.cutId())));
  }

  /** A commit that another shard shows already has no position here until it is concluded. */
  private static CompletableFuture<Position> position(
      Leader leader, ShardRequests.ReadPosition request) {
    return leader
        .outcomes
        .settleCommitted(request.database())
        .thenApply(_ -> {
          leader.term.database(request.database());
          return new Position(leader.term.shard().role().position(request.database()));
        });
  }

  private static CompletableFuture<Done> post(Leader leader, ShardRequests.PostNotice request) {
    if (request.notice().content().length() > MAX_NOTICE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a notice may take at most " + (MAX_NOTICE_BYTES >> 20) + " MB");
    }
    if (!request.replaces(leader.term.state().notice())) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    return leader.term.propose(new ShardCommand.Post(request.notice())).thenApply(_ -> Done.DONE);
  }

  private <R, Q extends Request<R>> void read(
      Class<Q> type, Set<NodeKind> callers, BiFunction<ShardTerm, Q, R> reader) {
    serve(
        type,
        callers,
        (leader, request) ->
            leader.term.confirm().thenApply(_ -> reader.apply(leader.term, request)));
  }

  private <R, Q extends Request<R>> void serveAtOnce(
      Class<Q> type, Set<NodeKind> callers, BiFunction<Leader, Q, R> handler) {
    serve(type, callers, handler.andThen(CompletableFuture::completedFuture));
  }

  private <R, Q extends Request<R>> void serve(
      Class<Q> type, Set<NodeKind> callers, BiFunction<Leader, Q, CompletableFuture<R>> handler) {
    serveByCaller(type, callers, _ -> handler);
  }

  private <R, Q extends Request<R>> void serveByCaller(
      Class<Q> type,
      Set<NodeKind> callers,
      Function<Peer, BiFunction<Leader, Q, CompletableFuture<R>>> handlers) {
    registrations.add(
        shard
            .transport()
            .serve(
                shard.shard(),
                type,
                callers,
                (caller, request) -> dispatch(request, handlers.apply(caller))));
  }

  private <R, Q extends Request<R>> CompletableFuture<R> dispatch(
      Q request, BiFunction<Leader, Q, CompletableFuture<R>> handler) {
    var answer = new CompletableFuture<R>();
    Executor loop = isBrief(request) ? shard.loop()::executeBrief : shard.loop();
    Runnable task = () -> start(request, handler, answer);
    Stake stake = request instanceof Sheddable work ? work.stake() : Stake.HERE;
    Leader asked = leader.get();
    if (asked == null) {
      loop.execute(task);
    } else if (!asked.term.intake().offer(stake, isResentNewWork(request), loop, task)) {
      answer.completeExceptionally(Sheddable.saturated(shard.shard()));
    }
    if (asked != null && isSmallWrite(request)) {
      asked.term.holdUps().watch(answer);
    }
    return answer;
  }

  /** A query does not say that it is resent, but production's then has the highest stake. */
  private static boolean isResentNewWork(Request<?> request) {
    return switch (request) {
      case StatementRequests.Autocommit write -> write.repeated();
      case StatementRequests.Query read ->
          read.stake() == Stake.HERE
              && read.step().token() == 0
              && read.at() == null
              && read.statement().database().equals(DatabaseId.PRODUCTION);
      default -> false;
    };
  }

  private static boolean isSmallWrite(Request<?> request) {
    return switch (request) {
      case StatementRequests.Autocommit write ->
          write.statement().arguments().ranges().isEmpty()
              && write.statement().arguments().rows().size() <= 1;
      case CommitRequests.Commit _, CommitRequests.Conclude _ -> true;
      default -> false;
    };
  }

  private <R, Q extends Request<R>> void start(
      Q request, BiFunction<Leader, Q, CompletableFuture<R>> handler, CompletableFuture<R> answer) {
    Leader present = leader.get();
    if (present == null) {
      answer.completeExceptionally(new CallException.NotLeader(shard.raft().status().leader()));
    } else {
      if (beginsWork(request)) {
        present.transactions.stager().noteSmallRequest();
      }
      present.serve(
          () -> {
            admit(present.term.agreement(), request);
            return handler.apply(present, request);
          },
          answer);
    }
  }
}
