package io.anabranch.shard.exec;

import io.anabranch.model.expr.SlowValues;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.switching.Gates;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows for statements: on the schema that they were planned on, and with their own writes.
 */
public final class Reads {
  private final ShardTerm term;
  private final Transactions transactions;
  private final Gates gates;
  private final ScanQueue queue;
  private final Scans scans;
  private final PastViews past;

  public Reads(ShardTerm term, Transactions transactions, Gates gates, ScanQueue queue) {
    this.term = term;
    this.transactions = transactions;
    this.gates = gates;
    this.queue = queue;
    this.scans = new Scans(term.shard(), queue);
    this.past = new PastViews(term);
  }

  /** Returns what must happen before a statement can run, or null. */
  @Nullable CompletableFuture<Void> obstacle(
      Statement statement, @Nullable ShardTransaction transaction) {
    CompletableFuture<Void> switching = switchToAwait(statement, transaction);
    return switching != null || transaction == null
        ? switching
        : transactions.unsettled(transaction);
  }

  /**
   * Returns the swap that a statement must wait for, or null. A schema newer than this shard's
   * shows that the armed attempt has been decided.
   */
  @Nullable CompletableFuture<Void> switchToAwait(
      Statement statement, @Nullable ShardTransaction transaction) {
    if (statement.schemaVersion() > term.database(statement.database()).schema().version()) {
      return gates.swapOnProof(statement.database());
    }
    if (transaction == null) {
      return null;
    }
    transaction.requireAlive();
    return gates.resetUnderWay(statement.database());
  }

  PastViews past() {
    return past;
  }

  Scans scans() {
    return scans;
  }

  /** Computes an expression off the loop, in turn with the database's scans. */
  CompletableFuture<Done> compute(DatabaseId database, CostlyRows.TooCostly row) {
    return queue.run(
        database,
        ScanQueue.Kind.COSTLY_ROW,
        _ -> {
          row.compute().forEach(this::share);
          return Done.DONE;
        });
  }

  /** A follower applies one row at a time, so it could not keep up with several such threads. */
  private void share(SlowValues.Known value) {
    LocalShard shard = term.shard();
    var message = new PeerRequests.SlowValue(value);
    shard.peers().forEach(peer -> shard.transport().send(peer, shard.shard(), message));
  }
}
