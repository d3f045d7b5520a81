package io.anabranch.shard;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.model.expr.SlowValues;
import io.anabranch.net.CallException;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftOpener;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.commit.WriteTimes;
import io.anabranch.shard.leader.LeaderEndpoints;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.Storage;
import io.anabranch.store.TreeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One replica of one shard, in either cluster: a Raft group over a store, with a role. */
public final class ShardServer implements AutoCloseable {
  private static final Duration QUERY_PATIENCE = Duration.ofSeconds(10);

  private final Replica replica;
  private final List<Transport.Registration> registrations = new ArrayList<>();

  private ShardServer(Replica replica) {
    this.replica = replica;
  }

  /** Opens the replica's folder and joins its group. The role is made on the loop. Blocks. */
  public static ShardServer start(
      ShardConfig config,
      Transport transport,
      Scheduler scheduler,
      Storage storage,
      Function<ShardHost, ShardRole> roles) {
    return start(config, transport, scheduler, storage, roles, Raft::open);
  }

  /** Starts a replica whose Raft group is opened in another way, such as on a simulated disk. */
  public static ShardServer start(
      ShardConfig config,
      Transport transport,
      Scheduler scheduler,
      Storage storage,
      Function<ShardHost, ShardRole> roles,
      RaftOpener opener) {
    Loop loop = scheduler.loop("shard-" + config.shard());
    Replica replica;
    try {
      replica =
          new Replica(
              config, transport, scheduler, loop, new StoreFolders(config.folder(), storage, loop));
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
    try {
      scheduler.await(CompletableFuture.runAsync(() -> replica.start(roles, opener), loop));
    } catch (RuntimeException e) {
      // A move tries again, and needs the store.
      loop.close();
      replica.store().close();
      throw e;
    }
    var server = new ShardServer(replica);
    server.serveAsReplica(transport, Set.of(config.kind()));
    server.serveMoves(transport, config.kind());
    server.registrations.add(
        transport.relay(
            config.shard(),
            node ->
                replica.membership().all().contains(node)
                    || config.replicas().get(config.shard()).contains(node),
            Set.of(config.kind(), LeaderEndpoints.gatewayOf(config.kind()), NodeKind.CATALOG)));
    server.registrations.addAll(
        LeaderEndpoints.register(replica, replica.cursors(), config.kind(), replica::leader));
    if (config.kind() == NodeKind.PRODUCTION_SHARD) {
      server.registrations.add(
          transport.serve(
              config.shard(),
              StatementRequests.QueryFollower.class,
              Set.of(NodeKind.PRODUCTION_GATEWAY),
              (_, request) -> replica.followerQueries().query(request.statement())));
    }
    return server;
  }

  public int shard() {
    return replica.shard();
  }

  public RaftStatus status() {
    return replica.raft().status();
  }

  /** Returns whether this replica has everything that its leader has, and no leftovers. */
  public boolean settled() {
    return status().caughtUp() && replica.store().settled() && replica.role().settled();
  }

  /** Returns why this replica answers no statement of production's. Any thread. */
  public Optional<String> refusal() {
    return Optional.ofNullable(replica.leader())
        .map(leader -> leader.term().agreement().refusal(DatabaseId.PRODUCTION))
        .or(() -> Optional.ofNullable(replica.embargo()));
  }

  /** Refuses all statements for this reason, until it is given none. Any thread. */
  public void embargo(@Nullable String reason) {
    replica.setEmbargo(reason);
  }

  /** Returns the size of the replica's store. Blocks. */
  public long diskBytes() {
    return replica.storeBytes();
  }

  /** Returns whether a move may be waiting for a read that is older than this replica. */
  public boolean missesARead() {
    return replica.versions().arrival().missesARead();
  }

  public RaftGroup<?> raft() {
    return replica.raft();
  }

  /** Hands over if leading, gives running queries some seconds, and stops. Blocks. */
  @Override
  public void close() {
    replica.raft().close();
    letQueriesFinish();
    registrations.forEach(Transport.Registration::close);
    replica
        .scheduler()
        .await(
            CompletableFuture.runAsync(
                () -> {
                  replica.stopLeading();
                  replica.cursors().closeAll();
                  replica.role().close();
                },
                replica.loop()));
    replica.loop().close();
    replica.store().close();
  }

  /** No other replica has their snapshots. */
  private void letQueriesFinish() {
    Scheduler scheduler = replica.scheduler();
    long deadline = scheduler.nanos() + QUERY_PATIENCE.toNanos();
    while (scheduler.await(
            CompletableFuture.supplyAsync(replica.cursors()::anyOpen, replica.loop()))
        && scheduler.nanos() - deadline < 0) {
      scheduler.sleep(ShardTerm.TICK);
    }
  }

  private void serveMoves(Transport transport, NodeKind kind) {
    registrations.add(
        transport.serve(
            shard(),
            LayoutRequests.Reconfigure.class,
            Set.of(NodeKind.CATALOG),
            (_, request) ->
                ifLeading(raft().reconfigure(request.order(), request.voters()))
                    .thenApply(settled -> new LayoutRequests.Reconfigured(settled.orElse(null)))));
    registrations.add(
        transport.serve(
            shard(),
            LayoutRequests.ReadMembership.class,
            Set.of(kind),
            (_, request) ->
                ifLeading(raft().readBarrier(status().term()))
                    .thenCompose(_ -> covers(request.lastEntry()))
                    .thenApply(all -> new LayoutRequests.Members(raft().membership(), all))));
  }

  /** Only a leader that still leads says no. */
  private CompletableFuture<Boolean> covers(Mark lastEntry) {
    if (raft().history().covers(lastEntry)) {
      return CompletableFuture.completedFuture(true);
    }
    return raft()
        .history()
        .objection(lastEntry)
        .map(objection ->
            objection.thenApply(reason -> {
              if (reason instanceof CallException.HistoryLost) {
                return false;
              }
              throw reason;
            }))
        .orElse(CompletableFuture.completedFuture(true));
  }

  /** Returns the last entry that a closed replica holds, unless damage hides that. Blocks. */
  public static Optional<Mark> lastEntryIn(Path folder, Storage storage) throws IOException {
    OptionalLong applied = StoreFolders.appliedIndexIn(folder, storage);
    return applied.isEmpty()
        ? Optional.empty()
        : Raft.lastEntryIn(folder.resolve(Replica.RAFT_FOLDER), applied.getAsLong());
  }

  private <T> CompletableFuture<T> ifLeading(CompletableFuture<T> answer) {
    return answer.exceptionallyCompose(
        _ -> CompletableFuture.failedFuture(new CallException.NotLeader(status().leader())));
  }

  private void serveAsReplica(Transport transport, Set<NodeKind> peers) {
    int group = replica.shard();
    Loop loop = replica.loop();
    registrations.add(
        transport.serve(
            group,
            ShardRequests.Locate.class,
            NodeKind.ANY,
            (_, _) -> replica.leaderQueries().ask()));
    registrations.add(
        transport.serve(
            group,
            PeerRequests.ReadProgress.class,
            peers,
            (_, request) ->
                CompletableFuture.supplyAsync(() -> progressOf(request.trees()), loop)));
    registrations.add(
        transport.serve(
            group,
            PeerRequests.ReadDigests.class,
            peers,
            (_, request) ->
                CompletableFuture.completedFuture(request.logIndex())
                    .thenComposeAsync(this::digestsAt, loop)));
    registrations.add(
        transport.serve(
            group,
            PeerRequests.ReadBacklog.class,
            peers,
            (_, request) ->
                CompletableFuture.supplyAsync(
                    () -> replica.buildMarks().after(request.appliedIndex()), loop)));
    registrations.add(
        transport.receive(
            group,
            PeerRequests.Discard.class,
            peers,
            (_, discard) -> replica.discard(discard.reason())));
    registrations.add(
        transport.receive(
            group, PeerRequests.SlowValue.class, peers, (_, slow) -> SlowValues.add(slow.known())));
    registrations.add(
        transport.receive(
            group,
            PeerRequests.ShortOfDisk.class,
            peers,
            (peer, _) ->
                loop.execute(() ->
                    replica.disks().peerIsShort(peer.id(), replica.store().freeDiskBytes()))));
    registrations.add(
        transport.receive(
            group,
            PeerRequests.WriteTimes.class,
            peers,
            (_, times) -> WriteTimes.hear(replica, times.commits())));
    registrations.add(
        transport.receive(
            group,
            PeerRequests.NearSaturation.class,
            peers,
            (_, notice) -> {
              replica.scheduler().budget().giveWay();
              replica.leadersLimit().heard(notice.limit(), replica.scheduler().nanos());
            }));
  }

  /**
   * The leader asks while a switch waits, so the entry that starts it should not wait for a tick.
   */
  private TreeProgress progressOf(List<TreeId> trees) {
    if (!replica.inGroup()) {
      throw new CallException.NotDelivered("it has no leader");
    }
    replica.raft().applyNow();
    return TreeProgress.of(replica.store(), trees);
  }

  private CompletableFuture<PeerRequests.Digests> digestsAt(long index) {
    if (!replica.inGroup()) {
      return CompletableFuture.completedFuture(new PeerRequests.Digests(false, null));
    }
    replica.raft().applyNow();
    boolean applied = replica.store().appliedIndex() >= index;
    return replica
        .digests()
        .at(index)
        .thenApply(digest -> new PeerRequests.Digests(applied, digest.orElse(null)));
  }
}
