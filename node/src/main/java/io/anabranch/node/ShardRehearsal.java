package io.anabranch.node;

import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.protocol.client.Session;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a throwaway shard, inside this process, through a few statements and a handover.
 *
 * <p>A follower never runs a leader's code. Without this, a node that takes over first loads and
 * links some 700 classes, and every write waits for that.
 */
final class ShardRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRehearsal.class);
  private static final List<NodeId> MEMBERS =
      List.of(new NodeId("rehearsal-1"), new NodeId("rehearsal-2"));
  private static final RaftTuning SMALL_LOG =
      new RaftTuning(16 << 10, 64 << 10, 64 << 10, 64 << 10);
  private static final DatabaseId DATABASE = DatabaseId.PRODUCTION;
  private static final String TABLE =
      "CREATE TABLE t (id bigint PRIMARY KEY, amount bigint NOT NULL); CREATE INDEX ON t (id, amount)";

  private final Scheduler scheduler;
  private final MemoryNetwork network;
  private final Router router;
  private final List<ShardServer> servers = new ArrayList<>();

  private ShardRehearsal(Scheduler scheduler, MemoryNetwork network) {
    this.scheduler = scheduler;
    this.network = network;
    router =
        new Router(
            network.join(new NodeId("rehearsal-gateway"), NodeKind.PRODUCTION_GATEWAY),
            scheduler,
            List.of(MEMBERS));
  }

  /** Blocks. A failure, such as a full disk, costs only the speed of the first handover. */
  static void run(Path folder, Storage storage, Scheduler scheduler) {
    try (var network = new MemoryNetwork(scheduler)) {
      var rehearsal = new ShardRehearsal(scheduler, network);
      try {
        MEMBERS.forEach(member -> rehearsal.start(member, folder, storage));
        rehearsal.play();
      } finally {
        rehearsal.servers.forEach(ShardServer::close);
        DurableFiles.delete(folder);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not rehearse leading a shard", e);
    }
  }

  private void start(NodeId member, Path folder, Storage storage) {
    Transport transport = network.join(member, NodeKind.PRODUCTION_SHARD);
    var config =
        new ShardConfig(
            folder.resolve(member.name()),
            0,
            NodeKind.PRODUCTION_SHARD,
            List.of(MEMBERS),
            MEMBERS.getFirst(),
            SMALL_LOG);
    var retention = new LogRetention(1 << 20, Duration.ofMinutes(1));
    servers.add(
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
    Schema schema = database.refreshSchema();
    Table table = schema.table("t");
    Column column = table.columns().getLast();
    Expr amount = new Expr.ColumnRef(column.type(), column.id());
    var source =
        new Operation.Source(
            table.id(), null, false, Typing.operator("=", List.of(amount, amount)));
    var insert =
        new Plan(schema.version(), new Operation.Insert(table.id(), null, List.of()), List.of());
    var update =
        new Plan(
            schema.version(),
            new Operation.Update(
                source,
                List.of(
                    new Operation.Assignment(
                        column.id(), Typing.operator("+", List.of(amount, amount)))),
                List.of()),
            List.of());
    var select =
        new Plan(
            schema.version(),
            new Operation.Select(source, List.of(amount), List.of(), Operation.Locking.NONE),
            List.of());

    var codec = new RowCodec(table.layout());
    Bytes row = codec.encode(List.of(1L, 1L));
    Arguments none = insert.arguments(List.of(), Environment.DEFAULT);
    Map<Integer, Arguments> byKey = Map.of(0, none.withKeys(List.of(codec.key(row))));
    Session session = database.session();
    session.execute(insert, Map.of(0, none.withRows(List.of(row)))).close();
    session.execute(update, byKey).close();
    session.execute(select, byKey).close();
    Transaction transaction = session.begin();
    transaction.execute(update, byKey).close();
    transaction.commit();
  }

  /**
   * It goes straight into the log, because a real switch would trip the failpoints of a fault test.
   */
  private void createTable(Schema empty) {
    var ids = new AtomicLong();
    SchemaChange change =
        SchemaEditor.apply(empty, TABLE, new EditContext(ids::incrementAndGet, Instant.EPOCH, 0))
            .change();
    ShardServer leader = servers.get(MEMBERS.indexOf(router.leader(0)));
    for (ShardCommand command :
        List.of(
            new ShardCommand.Begin(DATABASE, 1, new SwitchPlan(empty.version(), change, null), 0),
            new ShardCommand.Arm(DATABASE, 1, 1, 0),
            new ShardCommand.Swap(DATABASE, 1, 1, 0, 0))) {
      scheduler.await(
          leader.raft().propose(leader.status().term(), Wire.encode(ShardCommand.class, command)));
    }
    scheduler.await(leader.raft().handOver());
  }
}
