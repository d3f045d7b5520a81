package io.anabranch.node.warm;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.Type;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.ShardRequests.Standing;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import io.anabranch.protocol.sql.CommitRequests;
import io.anabranch.protocol.sql.CommitRequests.Vote;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Sheddable;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The shards behind a {@link GatewayRehearsal}. They say that each write changed a row and keep
 * none, so that a gateway loads neither a shard's code nor RocksDB.
 */
final class EmptyShards {
  private static final List<NodeId> NODES =
      List.of(new NodeId("rehearsal-1"), new NodeId("rehearsal-2"));
  static final List<List<NodeId>> REPLICAS = List.of(NODES, NODES);

  /** Long enough for a gateway to ask again. */
  private static final Duration ELECTION = Duration.ofMillis(25);

  /** What every query finds: a number and a text. */
  private static final Tuple ROW = Tuple.of(List.of(Type.BIGINT, Type.TEXT), List.of(100L, "memo"));

  private static final Seen SEEN = new Seen(0, 0, 0);

  private final Scheduler scheduler;
  private final List<Transport> nodes;
  private final AtomicLong ids = new AtomicLong();
  private volatile Schema schema = Schema.EMPTY;
  private volatile boolean saturated;
  private long term;
  private boolean leaving;
  private CompletableFuture<Void> elected = CompletableFuture.completedFuture(null);

  EmptyShards(MemoryNetwork network, Scheduler scheduler) {
    this.scheduler = scheduler;
    nodes = NODES.stream().map(id -> network.join(id, NodeKind.PRODUCTION_SHARD)).toList();
  }

  void serve(String user, String password) {
    var verifier = ScramVerifier.of(password, Bytes.utf8(user));
    var users = new SqlUsers(1, List.of(new SqlUsers.SqlUser(user, false, verifier)));
    var notice = new ShardRequests.Notice(1, Wire.encode(SqlUsers.class, users));
    serve(ShardRequests.Locate.class, (node, _) -> standing(node));
    answer(ShardRequests.ReadSchema.class, _ -> schema);
    answer(ShardRequests.ReadNotice.class, _ -> notice);
    answer(StatementRequests.ReadSeen.class, _ -> SEEN);
    answer(StatementRequests.Autocommit.class, request -> write(request.statement()));
    answer(StatementRequests.Execute.class, request -> write(request.statement()));
    answer(StatementRequests.Query.class, request -> read(request.statement()));
    answer(StatementRequests.KeepAlive.class, _ -> Done.DONE);
    answer(StatementRequests.Rollback.class, _ -> Done.DONE);
    answer(StatementRequests.Rewind.class, _ -> Done.DONE);
    answer(CommitRequests.Commit.class, EmptyShards::vote);
    answer(CommitRequests.Conclude.class, _ -> new Position(1));
  }

  /** Changes the schema, which the gateway learns when its next statement is refused as stale. */
  void swap(String ddl) {
    var context = new EditContext(ids::incrementAndGet, Instant.EPOCH, 0);
    schema = SchemaEditor.apply(schema, ddl, context).change().applyTo(schema);
  }

  /** Makes the leader leave in the middle of its next request, and the other node take over. */
  synchronized void handOver() {
    leaving = true;
  }

  /** Refuses every statement from now on. */
  void saturate() {
    saturated = true;
  }

  /** Every row is hot, so that a commit takes all its steps. */
  private static Vote vote(CommitRequests.Commit request) {
    Vote.State state =
        switch (request.turn()) {
          case TOGETHER -> Vote.State.PREPARED;
          case TOGETHER_UNLESS_HOT -> Vote.State.DEFERRED;
          case LAST -> Vote.State.COMMITTED;
        };
    return new Vote(state, 0, 1, SEEN, Mark.START);
  }

  private StatementRequests.Answer write(Statement statement) {
    Reply reply = reply(statement, List.of(), 1);
    long position = reply instanceof Reply.Page ? 1 : StatementRequests.NO_POSITION;
    return new StatementRequests.Answer(reply, 1, 0, position, false, false, SEEN, null);
  }

  private StatementRequests.Queried read(Statement statement) {
    return new StatementRequests.Queried(reply(statement, List.of(ROW), 0), 0);
  }

  private Reply reply(Statement statement, List<Tuple> rows, int count) {
    if (saturated) {
      throw Sheddable.saturated(0);
    }
    return statement.schemaVersion() < schema.version()
        ? new Reply.Stale(schema)
        : new Reply.Page(rows, count, List.of(), null, false);
  }

  private synchronized CompletableFuture<Standing> standing(NodeId node) {
    var standing = new Standing(node.equals(leader()), term);
    return elected.thenApply(_ -> standing);
  }

  private synchronized void requireLeader(NodeId node) {
    if (!elected.isDone() || !node.equals(leader())) {
      throw new CallException.NotLeader(elected.isDone() ? leader() : null);
    }
    if (leaving) {
      leaving = false;
      term++;
      elected = scheduler.after(ELECTION);
      throw new CallException.OutcomeUnknown("the replica stopped leading");
    }
  }

  private NodeId leader() {
    return NODES.get((int) (term % NODES.size()));
  }

  private <R, Q extends Request<R>> void answer(Class<Q> type, Function<Q, R> answer) {
    serve(
        type,
        (node, request) -> {
          requireLeader(node);
          return CompletableFuture.completedFuture(answer.apply(request));
        });
  }

  private <R, Q extends Request<R>> void serve(
      Class<Q> type, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    for (Transport node : nodes) {
      for (int shard = 0; shard < REPLICAS.size(); shard++) {
        node.serve(
            shard,
            type,
            Set.of(NodeKind.PRODUCTION_GATEWAY),
            (_, request) -> handler.apply(node.self(), request));
      }
    }
  }
}
