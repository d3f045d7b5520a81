package io.anabranch.shard.leader;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets short transactions finish before a planned change of leader, which would lose them. New ones
 * wait meanwhile, and then start on the next leader.
 */
final class Drain {
  /** A planned restart may pause writes for 100 ms, and the hand-over needs part of that. */
  private static final Duration LIMIT = Duration.ofMillis(50);

  /** If this replica still leads by then, the hand-over has failed. */
  private static final Duration HOLD_LIMIT = Duration.ofMillis(250);

  private final Term term;
  private final Transactions transactions;
  private @Nullable CompletableFuture<Void> hold;

  Drain(Term term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
  }

  /** Returns what a new transaction must wait for, or null. */
  @Nullable CompletableFuture<Void> hold() {
    return hold == null || hold.isDone() ? null : hold;
  }

  /** Completes once no transaction would be lost, or the time is up. */
  CompletableFuture<Void> start() {
    hold = term.after(HOLD_LIMIT);
    CompletableFuture<?>[] ends =
        transactions.all().stream()
            .filter(transaction ->
                !transaction.autocommit && transaction.stage != ShardTransaction.Stage.LOGGED)
            .map(transaction -> transaction.ended)
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(ends).applyToEither(term.after(LIMIT), _ -> null);
  }
}
