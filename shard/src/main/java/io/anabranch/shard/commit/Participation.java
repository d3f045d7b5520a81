package io.anabranch.shard.commit;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import io.anabranch.protocol.sql.CommitRequests.Conclude;
import io.anabranch.protocol.sql.CommitRequests.Turn;
import io.anabranch.protocol.sql.CommitRequests.Vote;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.Receipt;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This shard's part in a commit: it votes once, however often it is asked, and applies the outcome.
 */
public final class Participation {
  private final ShardTerm term;
  private final Transactions transactions;
  private final Committer committer;
  private final Cuts cuts;

  public Participation(ShardTerm term, Transactions transactions, Committer committer, Cuts cuts) {
    this.term = term;
    this.transactions = transactions;
    this.committer = committer;
    this.cuts = cuts;
  }

  public CompletableFuture<Vote> vote(Commit request) {
    cuts.observe(request.seen());
    TransactionId id = request.step().transaction();
    CompletableFuture<Vote> earlier = earlierVote(id);
    if (earlier != null) {
      return earlier;
    }
    if (request.repeated()
        && transactions.find(id) == null
        && term.state().mayHaveForgotten(id, request.seen().logIndex())) {
      throw new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "it is no longer known whether the transaction committed");
    }
    ShardTransaction transaction = transactions.enter(request.step());
    // No other shard has voted, so its checks can be a step, whose waits need no bound.
    if (request.others().isEmpty() && !transaction.duties().isEmpty()) {
      throw StatementRequests.keysUnchecked();
    }
    if (request.turn() == Turn.TOGETHER_UNLESS_HOT && committer.releaseEarly(transaction)) {
      return CompletableFuture.completedFuture(
          new Vote(
              Vote.State.DEFERRED,
              0,
              StatementRequests.NO_POSITION,
              cuts.seen(),
              term.agreement().mark()));
    }
    if (!request.votes().isEmpty()) {
      term.agreement().witness(transaction.database(), request.votes());
    }
    return request.turn() == Turn.LAST
        ? commit(transaction, request.others())
        : prepare(transaction, request.others(), null);
  }

  /** Prepares a transaction that a schema switch decides. Its caller must also conclude it. */
  public CompletableFuture<Vote> prepareRider(Step step, Prepared.Rider rider) {
    CompletableFuture<Vote> earlier = earlierVote(step.transaction());
    return earlier != null ? earlier : prepare(transactions.enter(step), List.of(), rider);
  }

  /** Prepares one that this shard has begun itself. */
  public CompletableFuture<Vote> prepareRider(ShardTransaction transaction, Prepared.Rider rider) {
    return prepare(transaction, List.of(), rider);
  }

  public CompletableFuture<Position> conclude(Conclude request) {
    cuts.observe(request.cutId());
    term.stamps().raiseTo(request.stamp());
    TransactionId id = request.transaction();
    ShardTransaction transaction = transactions.find(id);
    CompletableFuture<Void> applied;
    if (transaction != null && transactions.prepared().contains(transaction)) {
      applied = transaction.answers().concludeOnce(() -> conclude(transaction, request));
    } else {
      if (transaction != null
          && !request.commit()
          && transaction.stage() != ShardTransaction.Stage.LOGGED) {
        transactions.end(transaction);
      }
      applied = term.confirm();
    }
    return applied.thenApply(_ -> {
      Receipt receipt = term.state().receiptOf(id);
      return new Position(receipt == null ? StatementRequests.NO_POSITION : receipt.position());
    });
  }

  private CompletableFuture<Void> conclude(ShardTransaction transaction, Conclude request) {
    Failpoints.reach("commit.concluding");
    return committer
        .conclude(transaction, request.commit(), request.stamp(), request.votes())
        .thenRun(() -> Failpoints.reach("commit.concluded"));
  }

  private @Nullable CompletableFuture<Vote> earlierVote(TransactionId id) {
    Prepared record = term.state().prepared().get(id);
    if (record != null) {
      return CompletableFuture.completedFuture(prepared(record.stamp()));
    }
    Receipt receipt = term.state().receiptOf(id);
    if (receipt != null) {
      return CompletableFuture.completedFuture(committed(id, receipt.position()));
    }
    ShardTransaction known = transactions.find(id);
    return known == null ? null : known.answers().vote();
  }

  private CompletableFuture<Vote> prepare(
      ShardTransaction transaction, List<Integer> others, Prepared.@Nullable Rider rider) {
    Failpoints.reach("commit.preparing");
    return answer(
        transaction,
        committer
            .prepare(transaction, others, rider)
            .thenApply(stamp -> {
              Failpoints.reach("commit.prepared");
              return prepared(stamp);
            }));
  }

  private CompletableFuture<Vote> commit(ShardTransaction transaction, List<Integer> others) {
    if (!others.isEmpty()) {
      Failpoints.reach("commit.deciding");
    }
    if (transactions.earlyReleases().isBehindOthers(transaction)) {
      committer.releaseEarly(transaction);
    }
    return answer(
        transaction,
        committer
            .commit(transaction, null, others)
            .thenApply(position -> {
              if (!others.isEmpty()) {
                Failpoints.reach("commit.decided");
              }
              return committed(transaction.id(), position);
            }));
  }

  private CompletableFuture<Vote> answer(
      ShardTransaction transaction, CompletableFuture<Vote> vote) {
    return transaction
        .answers()
        .answerVoteWith(
            vote.whenComplete((_, failure) -> {
              if (failure != null && Futures.cause(failure) instanceof SqlException reason) {
                transactions.refuse(transaction, reason);
              }
            }));
  }

  private Vote prepared(long stamp) {
    return new Vote(
        Vote.State.PREPARED,
        stamp,
        StatementRequests.NO_POSITION,
        cuts.seen(),
        term.agreement().mark());
  }

  private Vote committed(TransactionId id, long position) {
    return new Vote(
        Vote.State.COMMITTED,
        term.state().stampOf(id),
        position,
        cuts.seen(),
        term.agreement().mark());
  }
}
