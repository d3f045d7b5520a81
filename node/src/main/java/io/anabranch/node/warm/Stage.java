package io.anabranch.node.warm;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.branching.BranchRole;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftTuning;
import io.anabranch.raft.StateMachine;
import io.anabranch.raft.log.FolderDisk;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Two throwaway shards inside this process. They share only code with the real ones: their threads
 * descend from the thread that makes the stage, and have its priority.
 */
final class Stage implements java.io.Closeable {
  private static final List<List<NodeId>> SHARDS =
      List.of(
          List.of(new NodeId("rehearsal-1"), new NodeId("rehearsal-2")),
          List.of(new NodeId("rehearsal-3")));
  private static final List<List<NodeId>> BRANCH_SHARDS =
      List.of(
          List.of(new NodeId("rehearsal-4"), new NodeId("rehearsal-5")),
          List.of(new NodeId("rehearsal-6")));
  private static final RaftTuning SMALL_LOG = new RaftTuning(16 << 10, 1 << 20, 64 << 10, 4 << 20);

  private static final Duration LOOK_AGAIN = Duration.ofNanos(100_000);

  private final Path folder;
  private final SystemScheduler scheduler = new SystemScheduler();
  private final Storage storage = Storage.rehearsed(scheduler);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final SequencedMap<NodeId, ShardServer> servers = new LinkedHashMap<>();
  private final Router gateway =
      Router.witnessing(
          network.join(new NodeId("rehearsal-gateway"), NodeKind.PRODUCTION_GATEWAY),
          scheduler,
          SHARDS);
  private final Router peer = join(NodeKind.PRODUCTION_SHARD);

  Stage(Path folder) {
    this.folder = folder;
  }

  /** Starts the shards, and returns a gateway's view of them. */
  DatabaseClient open() {
    var retention = new LogRetention(1 << 20, Duration.ofMinutes(1));
    startAll(
        NodeKind.PRODUCTION_SHARD,
        SHARDS,
        (host, transport) -> new ProductionRole(host, transport, retention));
    return new ClusterClient(gateway, scheduler).database(DatabaseId.PRODUCTION);
  }

  /** Starts a branch shard for each of those, and returns a gateway's way to them. */
  Router openBranchShards() {
    var topology = new Topology(SHARDS, BRANCH_SHARDS, List.of());
    startAll(
        NodeKind.BRANCH_SHARD,
        BRANCH_SHARDS,
        (host, transport) -> new BranchRole(host, transport, topology));
    return joinBranchShards(NodeKind.BRANCH_GATEWAY);
  }

  /** Adds the one node of a kind that calls the branch shards. */
  Router joinBranchShards(NodeKind kind) {
    return new Router(
        network.join(new NodeId("rehearsal-branch-" + kind), kind), scheduler, BRANCH_SHARDS);
  }

  Scheduler scheduler() {
    return scheduler;
  }

  /** Adds the one node of a kind that calls the shards. */
  Router join(NodeKind kind) {
    return new Router(network.join(new NodeId("rehearsal-" + kind), kind), scheduler, SHARDS);
  }

  /** Adds the one node that reads the shards' logs. Like a real one, it may take no detour. */
  Router joinMirror() {
    return Router.withoutDetours(
        network.join(new NodeId("rehearsal-mirror"), NodeKind.BRANCH_SHARD), scheduler, SHARDS);
  }

  /** Starts work on another thread, and returns once so many wait for a lock on the first shard. */
  CompletableFuture<?> queue(int waiters, Runnable work) {
    var running =
        scheduler.offload(() -> {
          work.run();
          return Done.DONE;
        });
    while (!running.isDone()
        && peer.ask(0, new PeerRequests.ListWaits()).edges().size() < waiters) {
      scheduler.sleep(LOOK_AGAIN);
    }
    return running;
  }

  void handOver() {
    gateway.ask(0, new ShardRequests.ReadPosition(DatabaseId.PRODUCTION));
    scheduler.await(Objects.requireNonNull(servers.get(gateway.leader(0))).raft().handOver());
  }

  @Override
  public void close() throws IOException {
    servers.sequencedValues().reversed().forEach(ShardServer::close);
    network.close();
    storage.close();
    scheduler.shutDown();
    DurableFiles.delete(folder);
  }

  private void startAll(
      NodeKind kind, List<List<NodeId>> shards, BiFunction<ShardHost, Transport, ShardRole> role) {
    for (int shard = 0; shard < shards.size(); shard++) {
      for (NodeId member : shards.get(shard)) {
        Transport transport = network.join(member, kind);
        var config =
            new ShardConfig(
                folder.resolve(member.name()),
                shard,
                kind,
                shards,
                shards.get(shard).getFirst(),
                SMALL_LOG,
                StagingLimits.DEFAULT);
        servers.put(
            member,
            ShardServer.start(
                config,
                transport,
                scheduler,
                storage,
                host -> role.apply(host, transport),
                Stage::openUnsynced));
      }
    }
  }

  /** Syncs for nothing would queue with those of the real log. */
  private static <R> RaftGroup<R> openUnsynced(
      RaftConfig config,
      Transport transport,
      Scheduler scheduler,
      Loop loop,
      StateMachine<R> machine) {
    try {
      var disk = FolderDisk.throwaway(config.folder().resolve("log"));
      return new Raft<>(config, transport, scheduler, loop, machine, disk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
