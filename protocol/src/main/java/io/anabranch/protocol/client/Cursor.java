package io.anabranch.protocol.client;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.CloseCursor;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Step;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A query's pages from one shard. It stays one page of rows ahead of its reader, and passes over
 * empty pages by itself, so that all shards scan at once whichever one is being read.
 */
final class Cursor {
  private final ShardSession session;
  private final ClusterClient cluster;
  private final int shard;
  private final Step step;
  private final CompletableFuture<Queried> first;
  private CompletableFuture<Reply> ahead;
  private int pageNumber;
  private @Nullable NodeId openAt;
  private boolean closed;

  Cursor(ShardSession session, int shard, Query query) {
    this.session = session;
    this.cluster = session.cluster();
    this.shard = shard;
    this.step = query.step();
    this.first = cluster.router().call(shard, query);
    this.ahead = first.thenCompose(queried -> received(queried.reply()));
  }

  /** Waits for the first page, and returns a stamp that shows all that the query reads. */
  long stamp() {
    return session.cancellation().await(first).stamp();
  }

  /** Waits for the next page. */
  Page next() {
    Page page = session.database().pageOf(shard, session.cancellation().await(ahead));
    if (page.cursorAt() != null) {
      session.cancellation().check();
      ahead = fetch(page.cursorAt());
    }
    return page;
  }

  synchronized void close() {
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

  private CompletableFuture<Reply> fetch(NodeId replica) {
    return cluster
        .router()
        .callReplica(replica, shard, new Fetch(step.transaction(), step.number(), ++pageNumber))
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
        close();
        return CompletableFuture.completedFuture(reply);
      }
    }
    // A cancel may be meant for another statement, so only the reader heeds it, by closing.
    return reply instanceof Page page && page.rows().isEmpty()
        ? fetch(replica)
        : CompletableFuture.completedFuture(reply);
  }
}
