package io.anabranch.protocol.client;

import com.google.common.collect.ContiguousSet;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.Lease;
import io.anabranch.protocol.ShardRequests.Leased;
import io.anabranch.protocol.ShardRequests.ReadSchema;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Reply.Page;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Production or one branch, with the newest schema that any of its shards has shown. */
public final class DatabaseClient {
  private final ClusterClient cluster;
  private final DatabaseId id;
  private final SortedSet<Integer> shards;
  private final Set<Integer> wholeShards = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Schema schema;

  DatabaseClient(ClusterClient cluster, DatabaseId id) {
    this.cluster = cluster;
    this.id = id;
    this.shards = ContiguousSet.closedOpen(0, cluster.shardCount());
  }

  public SortedSet<Integer> shards() {
    return shards;
  }

  public DatabaseId id() {
    return id;
  }

  /** Returns the cached schema, which may be behind but never goes back. */
  public Schema schema() {
    Schema cached = schema;
    return cached == null ? refreshSchema() : cached;
  }

  /** Returns a schema that includes every switch that had finished at the call. */
  public Schema refreshSchema() {
    return refreshSchema(cluster::await);
  }

  Schema refreshSchema(Function<CompletableFuture<Schema>, Schema> waiting) {
    var request = new ReadSchema(id);
    return learn(cluster.askAny(request, waiting));
  }

  /** Returns the first of {@code count} numbers that nobody else gets, none below the floor. */
  public long lease(long counterId, long floor, long count) {
    return askCounters(new Lease(id, counterId, floor, count));
  }

  /** Returns how many of a counter's values have been leased or skipped. */
  public long counter(long counterId) {
    return askCounters(new ShardRequests.ReadCounter(id, counterId));
  }

  /** Returns the gateways that have lately leased or read a counter, if that is known. */
  public Optional<List<NodeId>> counterUsers(Duration within) {
    var request = new ShardRequests.ReadCounterUsers(within);
    return Optional.ofNullable(
        cluster.await(cluster.router().call(Lease.SHARD, request)).gateways());
  }

  /** The shard says in good time which other one it waits for, and gets the usual patience. */
  private long askCounters(Request<Leased> request) {
    long startNanos = cluster.scheduler().nanos();
    while (true) {
      try {
        return cluster.await(cluster.router().call(Lease.SHARD, request)).first();
      } catch (SqlException e) {
        if (!Lease.isCopyMissing(e)
            || cluster.scheduler().nanos() - startNanos >= Router.PATIENCE.toNanos()) {
          throw e;
        }
      }
    }
  }

  public long keyMark(int shard, ShardRequests.ReadKeyMark request) {
    if (shard < 0 || shard >= cluster.router().shardCount()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "there is no shard " + shard);
    }
    return cluster.await(cluster.router().call(shard, request)).value();
  }

  public ShardSession session() {
    return new ShardSession(cluster, this);
  }

  /** Returns the page that a finished statement gave, or throws what it gave instead. */
  Page pageOf(int shard, Reply reply) {
    return switch (reply) {
      case Page page -> page;
      case Reply.Stale stale -> throw new StaleSchemaException(learn(stale.schema()));
      case Reply.Failed failed ->
          throw failed.row() < 0
              ? failed.error()
              : new RejectedRowException(failed.error(), shard, failed.row());
      case Reply.Running _, Reply.Forgotten _, Reply.Withheld _ ->
          throw new IllegalStateException("the statement has not finished: " + reply);
    };
  }

  /** Returns whether a shard is known to have every table, whichever replica leads it. */
  boolean isWhole(int shard) {
    return wholeShards.contains(shard);
  }

  void learnWhole(int shard) {
    wholeShards.add(shard);
  }

  synchronized Schema learn(Schema shown) {
    Schema cached = schema;
    if (cached != null && cached.version() >= shown.version()) {
      return cached;
    }
    Schema visible = Hidden.forGateways(shown);
    schema = visible;
    return visible;
  }
}
