package io.anabranch.shard.exec;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Carryover;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks the foreign keys that are still unchecked at a commit. A gateway asks for all that it
 * knows of, so these are left by a swap or a change of leader that it has not heard of.
 */
final class LastChecks {
  /**
   * The longest wait for a lock or a prepared transaction. Other shards may have voted, so the one
   * that it waits for may be waiting for this vote, and nothing else could end that.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final ShardTerm term;
  private final Transactions transactions;
  private final Reads reads;
  private final Map<ShardTransaction, CompletableFuture<Void>> running = new HashMap<>();

  LastChecks(ShardTerm term, Transactions transactions, Reads reads) {
    this.term = term;
    this.transactions = transactions;
    this.reads = reads;
  }

  /**
   * Returns the end of the checks, or null if there are none. One that fails dooms the transaction.
   */
  @Nullable CompletableFuture<Void> of(ShardTransaction transaction) {
    CompletableFuture<Void> begun = running.isEmpty() ? null : running.get(transaction);
    if (begun != null || transaction.duties().isEmpty()) {
      return begun;
    }
    Plan plan = Plan.CHECK_KEYS;
    var statement =
        new Statement(
            transaction.database(),
            plan.schemaVersion(),
            plan.encoded(),
            plan.arguments(List.of(), Environment.DEFAULT),
            PATIENCE,
            List.of());
    CompletableFuture<Void> checked =
        term.onLoop(
                new RunningCheck(term, transactions, reads, transaction, statement, Deferral.NONE)
                    .start())
            .thenAccept(reply -> {
              running.remove(transaction);
              if (!(reply instanceof Reply.Page) && transaction.doom() == null) {
                transactions.doom(transaction, reasonOf(reply));
              }
            });
    running.put(transaction, checked);
    return checked;
  }

  private static SqlException reasonOf(Reply reply) {
    return reply instanceof Reply.Failed failed && failed.state() != SqlState.LOCK_NOT_AVAILABLE
        ? failed.error()
        : Carryover.overtaken(
            "Its writes could not be checked against a foreign key after a change of schema or leader.");
  }
}
