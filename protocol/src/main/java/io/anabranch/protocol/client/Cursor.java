package io.anabranch.protocol.client;

import com.google.common.base.Suppliers;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.CloseCursor;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.StatementRequests.Step;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query's pages from one replica. While there is room it stays one page of rows ahead of its
 * reader, and passes over empty pages by itself, so that all shards scan at once whichever one is
 * being read.
 */
final class Cursor {
  private static final int SMALL_RESULT_BYTES = 8 << 10;

  private final ShardSession session;
  private final ClusterClient cluster;
  private final int shard;
  private final Step step;
  private final ResultRoom.Share room;
  private final CompletableFuture<Long> stamp;
  private final CompletableFuture<Boolean> worthKeeping;
  private Supplier<CompletableFuture<Reply>> ahead;
  private long currentBytes;
  private volatile long number;
  private int pageNumber;
  private @Nullable NodeId openAt;
  private boolean closed;

  /** Opens one of so many cursors of a query. */
  Cursor(ShardSession session, int shard, Query query, int cursors) {
    this.session = session;
    this.cluster = session.cluster();
    this.shard = shard;
    this.step = query.step();
    this.room = cluster.resultRoom().forCursor(cursors);
    Statement statement = query.statement().withPageBytes(room.pageBytes());
    Supplier<CompletableFuture<Queried>> onLeader =
        () ->
            cluster
                .throttle(shard)
                .send(
                    statement,
                    query.stake(),
                    (stake, _) -> new Query(step, statement, query.at(), stake),
                    () -> false);
    boolean anyReplica =
        query.at() == null
            && step.token() == 0
            && statement.database().equals(DatabaseId.PRODUCTION)
            && statement.arguments().bytes() <= SMALL_RESULT_BYTES;
    CompletableFuture<Queried> first =
        anyReplica ? cluster.router().readers(shard).query(statement, onLeader) : onLeader.get();
    this.stamp =
        first.thenApply(queried -> {
          cluster.sawStamp(queried.highestStamp());
          return queried.stamp();
        });
    this.worthKeeping =
        first.thenApply(queried ->
            queried.reply() instanceof Page page && page.more() && !queried.keepsNoInstant());
    this.ahead =
        Suppliers.ofInstance(
            first.thenCompose(queried -> {
              number = queried.cursor();
              return received(queried.reply());
            }));
  }

  /** Waits for the first page, and returns the stamp as of which the query reads. */
  long stamp() {
    return session.cancellation().await(stamp);
  }

  /**
   * Waits for the first page, and returns whether another follows and the shard can keep their
   * instant.
   */
  boolean isWorthKeeping() {
    return session.cancellation().await(worthKeeping);
  }

  /** Waits for the next page. */
  Page next() {
    room.give(currentBytes);
    currentBytes = 0;
    Page page = session.database().pageOf(shard, session.cancellation().await(ahead.get()));
    currentBytes = counted(page);
    NodeId replica = page.cursorAt();
    if (replica != null) {
      session.cancellation().check();
      boolean waits = currentBytes > 2L * room.pageBytes() && cluster.resultRoom().isTight();
      ahead =
          waits ? Suppliers.memoize(() -> fetch(replica)) : Suppliers.ofInstance(fetch(replica));
    }
    return page;
  }

  void close() {
    room.close();

    closeAtShard();
  }

  /** A small whole result is not counted, so that large ones cannot shut it out. */
  private static long counted(Page page) {
    long bytes = page.weight();
    return page.more() || bytes > SMALL_RESULT_BYTES ? bytes : 0;
  }

  private synchronized void closeAtShard() {
    closed = true;
    NodeId replica = openAt;
    if (replica != null) {
      openAt = null;
      cluster.keepAlives().remove(new KeepAlives.Place(shard, replica), step.transaction());
      cluster
          .router()
          .callReplica(replica, shard, new CloseCursor(step.transaction(), step.number()));
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private CompletableFuture<Reply> fetch(NodeId replica) {
    return cluster
        .router()
        .callReplica(
            replica, shard, new Fetch(step.transaction(), step.number(), ++pageNumber, number))
        .exceptionally(failure ->
            Reply.Failed.of(
                Futures.cause(failure) instanceof SqlException error
                    ? error
                    : StatementRequests.snapshotLost(shard)))
        .thenCompose(this::received);
  }

  private CompletableFuture<Reply> received(Reply reply) {
    NodeId replica = reply instanceof Page page ? page.cursorAt() : null;
    synchronized (this) {
      if (replica != null && openAt == null) {
        openAt = replica;
        cluster.keepAlives().add(new KeepAlives.Place(shard, replica), step.transaction());
      }
      if (closed || replica == null) {
        // The shard keeps even the last page until it hears that it arrived.
        closeAtShard();
      }
    }
    if (!(reply instanceof Page page)) {
      return CompletableFuture.completedFuture(reply);
    }
    room.take(counted(page));
    // A cancel may be meant for another statement, so only the reader heeds it, by closing.
    return replica != null && page.rows().isEmpty() && !isClosed()
        ? fetch(replica)
        : CompletableFuture.completedFuture(reply);
  }
}
