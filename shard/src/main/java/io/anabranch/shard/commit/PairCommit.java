package io.anabranch.shard.commit;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Commit;
import io.anabranch.protocol.sql.StatementRequests.CommitPair;
import io.anabranch.protocol.sql.StatementRequests.Committed;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Conclude;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a transaction of two shards from the participant's side: prepare here, have the other
 * shard decide, apply here. The work starts and ends on this shard, so it takes one round trip less
 * than if the decider drove it.
 *
 * <p>The records are those of any commit across shards. If this leader is lost, the decider's
 * {@link Coordinator} and this shard's {@link Participation} finish the work.
 */
public final class PairCommit {
  private final Term term;
  private final Transactions transactions;
  private final Participation participation;
  private final Cuts cuts;

  public PairCommit(Term term, Transactions transactions, Participation participation, Cuts cuts) {
    this.term = term;
    this.transactions = transactions;
    this.participation = participation;
    this.cuts = cuts;
  }

  public CompletableFuture<Committed> commit(CommitPair request) {
    cuts.observe(request.seen());
    TransactionId id = request.step().transaction();
    ShardTransaction known = transactions.find(id);
    if (known == null) {
      if (term.state().receiptOf(id) != null) {
        return decide(request, false);
      }
      Coordinator.requireRemembered(term, id, request.seen(), request.decision().repeated());
      throw transactions.gone(id);
    }
    CompletableFuture<Committed> answer = known.answers().commit();
    if (answer != null && !answer.isCompletedExceptionally()) {
      return answer;
    }
    boolean first = known.answers().prepare() == null;
    return known
        .answers()
        .answerCommitWith(
            participation
                .prepare(new PeerRequests.Prepare(request.step(), request.decider()))
                .thenCompose(_ -> decide(request, first)));
  }

  /**
   * Asks for the decision, and carries it out.
   *
   * @param first whether nobody can have asked before
   */
  private CompletableFuture<Committed> decide(CommitPair request, boolean first) {
    Commit decision = request.decision();
    long stamp = term.state().stamp();
    // Giving up early leaves the time to tell the gateway that nothing was committed.
    return term.onLoop(
            term.shard()
                .router()
                .callWith(
                    request.decider(),
                    again ->
                        new PeerRequests.Decide(
                            again || !first ? decision.again() : decision, stamp),
                    decision.patience().dividedBy(2)))
        .exceptionallyCompose(failure -> undecided(request, first, Futures.cause(failure)))
        .thenCompose(decided -> apply(request.step().transaction(), decided));
  }

  private CompletableFuture<Committed> apply(TransactionId id, Committed decided) {
    return participation
        .conclude(new Conclude(id, true, decided.seen().cutId(), decided.stamp()))
        .thenApply(position -> {
          var positions = new TreeMap<>(decided.positions());
          if (position.value() != StatementRequests.NO_POSITION) {
            positions.put(term.shard().shard(), position.value());
          }
          return new Committed(positions, decided.stamp(), cuts.seen());
        });
  }

  /** Frees the rows if that is safe, and then fails. */
  private CompletableFuture<Committed> undecided(
      CommitPair request, boolean first, Throwable failure) {
    TransactionId id = request.step().transaction();
    if (failure instanceof SqlException) {
      return participation
          .inquire(id, request.decider())
          .thenCompose(_ -> CompletableFuture.failedFuture(failure));
    }
    if (first && failure instanceof CallException.NotDelivered) {
      return participation
          .conclude(Conclude.abort(id))
          .thenCompose(_ -> CompletableFuture.failedFuture(Transactions.lost()));
    }
    throw new CallException.OutcomeUnknown(
        "the deciding shard has not answered: " + failure.getMessage());
  }
}
