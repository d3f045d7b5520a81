package io.anabranch.node;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.raft.RaftTuning;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.store.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs two throwaway shards, inside this process, through statements, commits and a handover.
 *
 * <p>A follower never runs a leader's code. Without this, a node that takes over first loads and
 * links some 700 classes, and every write waits for that.
 */
final class ShardRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRehearsal.class);
  private static final List<NodeId> MEMBERS =
      List.of(new NodeId("rehearsal-1"), new NodeId("rehearsal-2"));
  private static final List<List<NodeId>> SHARDS =
      List.of(MEMBERS, List.of(new NodeId("rehearsal-3")));

  /** The JVM compiles a method after 200 calls. */
  private static final int ROUNDS = 250;

  private static final Duration LONGEST = Duration.ofSeconds(1);
  private static final RaftTuning SMALL_LOG =
      new RaftTuning(16 << 10, 64 << 10, 64 << 10, 64 << 10);
  private static final DatabaseId DATABASE = DatabaseId.PRODUCTION;

  private final Scheduler scheduler;
  private final MemoryNetwork network;
  private final Router router;
  private final Map<NodeId, ShardServer> servers = new LinkedHashMap<>();

  private ShardRehearsal(Scheduler scheduler, MemoryNetwork network) {
    this.scheduler = scheduler;
    this.network = network;
    router =
        new Router(
            network.join(new NodeId("rehearsal-gateway"), NodeKind.PRODUCTION_GATEWAY),
            scheduler,
            SHARDS);
  }

  /** Blocks. A failure, such as a full disk, costs only the speed of the first handover. */
  static void run(Path folder, Storage storage, Scheduler scheduler) {
    try (var network = new MemoryNetwork(scheduler)) {
      var rehearsal = new ShardRehearsal(scheduler, network);
      try {
        for (int shard = 0; shard < SHARDS.size(); shard++) {
          for (NodeId member : SHARDS.get(shard)) {
            rehearsal.start(shard, member, folder, storage);
          }
        }
        rehearsal.play();
      } finally {
        rehearsal.servers.values().forEach(ShardServer::close);
        DurableFiles.delete(folder);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not rehearse leading a shard", e);
    }
  }

  private void start(int shard, NodeId member, Path folder, Storage storage) {
    Transport transport = network.join(member, NodeKind.PRODUCTION_SHARD);
    var config =
        new ShardConfig(
            folder.resolve(member.name()),
            shard,
            NodeKind.PRODUCTION_SHARD,
            SHARDS,
            SHARDS.get(shard).getFirst(),
            SMALL_LOG);
    var retention = new LogRetention(1 << 20, Duration.ofMinutes(1));
    servers.put(
        member,
        ShardServer.start(
            config,
            transport,
            scheduler,
            storage,
            host -> new ProductionRole(host, transport, retention)));
  }

  private void play() {
    DatabaseClient database = new ClusterClient(router, scheduler).database(DATABASE);
    createTable(database.refreshSchema());
    var script = new RehearsalScript(database, SHARDS.size());
    script.transfer(() -> scheduler.await(leader(0).raft().handOver()));
    long deadline = scheduler.nanos() + LONGEST.toNanos();
    for (int round = 0; round < ROUNDS && scheduler.nanos() - deadline < 0; round++) {
      script.singleRows();
      if (round % 8 == 0) {
        script.transfer(() -> {});
      }
    }
  }

  private ShardServer leader(int shard) {
    router.ask(shard, new ShardRequests.ReadPosition(DATABASE));
    return Objects.requireNonNull(servers.get(router.leader(shard)));
  }

  /**
   * It goes straight into the log, because a real switch would trip the failpoints of a fault test.
   */
  private void createTable(Schema empty) {
    var ids = new AtomicLong();
    SchemaChange change =
        SchemaEditor.apply(
                empty,
                RehearsalScript.TABLE,
                new EditContext(ids::incrementAndGet, Instant.EPOCH, 0))
            .change();
    List<ShardCommand> commands =
        List.of(
            new ShardCommand.Begin(DATABASE, 1, new SwitchPlan(empty.version(), change, null), 0),
            new ShardCommand.Arm(DATABASE, 1, 1, 0),
            new ShardCommand.Swap(DATABASE, 1, 1, 0, 0));
    for (int shard = 0; shard < SHARDS.size(); shard++) {
      ShardServer leader = leader(shard);
      for (ShardCommand command : commands) {
        scheduler.await(
            leader
                .raft()
                .propose(leader.status().term(), Wire.encode(ShardCommand.class, command)));
      }
    }
  }
}
