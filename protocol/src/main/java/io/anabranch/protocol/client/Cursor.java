package io.anabranch.protocol.client;

import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.StatementRequests.CloseCursor;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Step;
import java.util.concurrent.CompletableFuture;

/**
 * A query's pages from one shard. It stays one page of rows ahead of its reader, and passes over
 * empty pages by itself, so that all shards scan at once whichever one is being read.
 */
final class Cursor {
  private final Session session;
  private final ClusterClient cluster;
  private final int shard;
  private final Step step;
  private CompletableFuture<Reply> ahead;
  private int pageNumber;
  private boolean openOnShard;
  private boolean closed;

  Cursor(Session session, int shard, Query query) {
    this.session = session;
    this.cluster = session.cluster();
    this.shard = shard;
    this.step = query.step();
    this.ahead = cluster.router().call(shard, query).thenCompose(this::received);
  }

  /** Waits for the next page. */
  Page next() {
    Page page = session.database().pageOf(shard, cluster.await(ahead));
    if (page.more()) {
      session.cancellation().check();
      ahead = fetch();
    }
    return page;
  }

  synchronized void close() {
    closed = true;
    if (openOnShard) {
      openOnShard = false;
      cluster.keepAlives().remove(shard, step.transaction());
      cluster.router().call(shard, new CloseCursor(step.transaction(), step.number()));
    }
  }

  private CompletableFuture<Reply> fetch() {
    return cluster
        .router()
        .call(shard, new Fetch(step.transaction(), step.number(), ++pageNumber))
        .thenCompose(this::received);
  }

  private CompletableFuture<Reply> received(Reply reply) {
    boolean more = reply instanceof Page page && page.more();
    synchronized (this) {
      if (more && !openOnShard) {
        openOnShard = true;
        cluster.keepAlives().add(shard, step.transaction());
      }
      if (closed || !more) {
        // The shard keeps even the last page until it hears that it arrived.
        close();
        return CompletableFuture.completedFuture(reply);
      }
    }
    if (reply instanceof Page page && page.rows().isEmpty()) {
      session.cancellation().check();
      return fetch();
    }
    return CompletableFuture.completedFuture(reply);
  }
}
