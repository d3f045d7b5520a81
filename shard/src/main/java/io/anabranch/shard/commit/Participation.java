package io.anabranch.shard.commit;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.Done;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.StampRequests.Stamp;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.Receipt;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Conclude;
import io.anabranch.shard.term.PeerRequests.Verdict;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The other side of a commit across shards: it promises, and then does as the decider says. */
public final class Participation {
  /** A transaction that has been prepared this long may have lost its decider's leader. */
  private static final int INQUIRY_TICKS = 2;

  private final Term term;
  private final Transactions transactions;
  private final Committer committer;
  private final Cuts cuts;
  private final Set<TransactionId> inquiring = new HashSet<>();

  public Participation(Term term, Transactions transactions, Committer committer, Cuts cuts) {
    this.term = term;
    this.transactions = transactions;
    this.committer = committer;
    this.cuts = cuts;
  }

  public CompletableFuture<Stamp> prepare(PeerRequests.Prepare request) {
    // A read at a lower stamp may have been fenced before the prepare, and would then miss it.
    return prepareOnce(request, null).thenApply(_ -> new Stamp(term.state().stamp()));
  }

  /** Prepares a transaction that a schema switch decides. Its caller must also conclude it. */
  public CompletableFuture<Done> prepareRider(Step step, Prepared.Rider rider) {
    return prepareOnce(new PeerRequests.Prepare(step, SwitchRequests.DECISION_SHARD), rider);
  }

  private CompletableFuture<Done> prepareOnce(
      PeerRequests.Prepare request, Prepared.@Nullable Rider rider) {
    ShardTransaction known = transactions.find(request.step().transaction());
    CompletableFuture<Done> answer = known == null ? null : known.answers().prepare();
    if (answer != null) {
      return answer;
    }
    ShardTransaction transaction = transactions.enter(request.step());
    return transaction
        .answers()
        .answerPrepareWith(
            committer
                .prepare(transaction, request.decider(), rider)
                .whenComplete((_, failure) -> {
                  if (failure != null && Futures.cause(failure) instanceof SqlException reason) {
                    transactions.refuse(transaction, reason);
                  }
                })
                .thenApply(_ -> {
                  Failpoints.reach("commit.prepared");
                  return Done.DONE;
                }));
  }

  public CompletableFuture<Position> conclude(Conclude request) {
    cuts.observe(request.cutId());
    term.stamps().raiseTo(request.stamp());
    TransactionId id = request.transaction();
    ShardTransaction transaction = transactions.find(id);
    CompletableFuture<?> applied;
    if (transaction != null && transaction.stage() == ShardTransaction.Stage.LOGGED) {
      Failpoints.reach("commit.concluding");
      applied =
          term.propose(
                  new ShardCommand.Conclude(
                      id, request.commit(), term.epochMillis(), request.stamp()))
              .thenRun(() -> {
                if (request.commit()) {
                  transactions.committed(transaction, request.stamp());
                } else {
                  transactions.end(transaction);
                }
              });
    } else {
      if (transaction != null && !request.commit()) {
        transactions.end(transaction);
      }
      applied = term.confirm();
    }
    return applied.thenApply(_ -> {
      Receipt receipt = term.state().receiptOf(id);
      return new Position(receipt == null ? StatementRequests.NO_POSITION : receipt.position());
    });
  }

  public void tick() {
    for (ShardTransaction transaction : transactions.prepared()) {
      Prepared record = term.state().prepared().get(transaction.id());
      if (record != null
          && record.rider() == null
          && transaction.countIdleTick() >= INQUIRY_TICKS
          && inquiring.add(transaction.id())) {
        inquire(transaction.id(), record.decider())
            .thenRun(() -> inquiring.remove(transaction.id()));
      }
    }
  }

  /** Asks the decider, and aborts if it says so. Completes whatever comes of that. */
  CompletableFuture<?> inquire(TransactionId id, int decider) {
    return term.call(decider, new PeerRequests.Inquire(id), Router.PATIENCE)
        .thenCompose(verdict ->
            verdict == Verdict.ABORTED
                ? conclude(Conclude.abort(id))
                : CompletableFuture.completedFuture(null))
        .exceptionally(_ -> null);
  }
}
