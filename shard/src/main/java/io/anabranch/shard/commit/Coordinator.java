package io.anabranch.shard.commit;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Commit;
import io.anabranch.protocol.sql.StatementRequests.Committed;
import io.anabranch.protocol.sql.StatementRequests.Participant;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.Receipt;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Conclude;
import io.anabranch.shard.term.PeerRequests.Verdict;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The deciding side of a commit: it has the others prepare, logs the decision together with its own
 * writes, and tells the others until all have applied it.
 *
 * <p>An abort needs no record. Only a transaction in a leader's memory can be decided, so one that
 * is not there, and has neither a decision nor a saved copy in the log, can never commit.
 */
public final class Coordinator {

  private final Term term;
  private final Transactions transactions;
  private final Committer committer;
  private final Cuts cuts;
  private final Map<TransactionId, CompletableFuture<SortedMap<Integer, Long>>> concluding =
      new HashMap<>();
  private final Set<TransactionId> concluded = new LinkedHashSet<>();
  private boolean forgetting;

  public Coordinator(Term term, Transactions transactions, Committer committer, Cuts cuts) {
    this.term = term;
    this.transactions = transactions;
    this.committer = committer;
    this.cuts = cuts;
  }

  /** Fails if a transaction of which there is no trace may have committed all the same. */
  static void requireRemembered(Term term, TransactionId id, Seen seen, boolean repeated) {
    if (repeated && term.state().mayHaveForgotten(id, seen.logIndex())) {
      throw new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "it is no longer known whether the transaction committed");
    }
  }

  /** Serves a gateway: has the others prepare, decides, and waits until they have applied it. */
  public CompletableFuture<Committed> commit(Commit request) {
    return decideOnce(request, request.others())
        .thenCompose(decided ->
            conclude(request.step().transaction(), shardsOf(request))
                .thenApply(elsewhere -> {
                  var positions = new TreeMap<>(elsewhere);
                  positions.putAll(decided.positions());
                  return committed(request.step().transaction(), positions);
                }));
  }

  /**
   * Serves a {@link PairCommit}, which has prepared and will apply the decision itself. The next
   * tick makes sure that it did.
   */
  public CompletableFuture<Committed> decide(PeerRequests.Decide request) {
    term.stamps().raiseTo(request.stamp());
    try {
      return decideOnce(request.commit(), List.of());
    } catch (SqlException refusal) {
      // The caller's rows are not free until the transaction is gone from here.
      ShardTransaction refused = transactions.find(request.commit().step().transaction());
      if (refused != null && refused.stage() == ShardTransaction.Stage.OPEN) {
        transactions.refuse(refused, refusal);
      }
      throw refusal;
    }
  }

  private CompletableFuture<Committed> decideOnce(Commit request, List<Participant> unprepared) {
    cuts.observe(request.seen());
    TransactionId id = request.step().transaction();
    ShardTransaction known = transactions.find(id);
    CompletableFuture<Committed> answer = known == null ? null : known.answers().commit();
    if (answer != null) {
      return answer;
    }
    Receipt receipt = term.state().receiptOf(id);
    if (receipt != null) {
      return CompletableFuture.completedFuture(committedHere(id, receipt.position()));
    }
    if (known == null) {
      requireRemembered(term, id, request.seen(), request.repeated());
    }
    ShardTransaction transaction = transactions.enter(request.step());
    transaction.startCommitting();
    return transaction.answers().answerCommitWith(decide(transaction, request, unprepared));
  }

  public CompletableFuture<Verdict> inquire(PeerRequests.Inquire inquiry) {
    ShardTransaction undecided = transactions.find(inquiry.transaction());
    if (undecided != null) {
      undecided.awaitedElsewhere();
    }
    return term.confirm()
        .thenCompose(_ ->
            transactions.find(inquiry.transaction()) != null
                    || term.state().decisions().get(inquiry.transaction()) != null
                ? CompletableFuture.completedFuture(Verdict.WAIT)
                : transactions.saves().settled().thenApply(_ -> Verdict.ABORTED));
  }

  /** Completes once every decision that is logged here has been applied on all its shards. */
  public CompletableFuture<Void> drain() {
    return term.settled()
        .thenCompose(_ ->
            CompletableFuture.allOf(
                unconcluded().stream()
                    .map(entry -> conclude(entry.getKey(), entry.getValue().others()))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  /** Takes up decisions that an earlier leader, or an unreachable shard, left unfinished. */
  public void tick() {
    unconcluded().forEach(entry -> conclude(entry.getKey(), entry.getValue().others()));
    if (!concluded.isEmpty() && !forgetting) {
      List<TransactionId> done = List.copyOf(concluded);
      forgetting = true;
      term.propose(new ShardCommand.Forget(done, 0))
          .thenRun(() -> {
            done.forEach(concluded::remove);
            forgetting = false;
          });
    }
  }

  private List<Map.Entry<TransactionId, ShardState.Decision>> unconcluded() {
    return term.state().decisions().all().entrySet().stream()
        .filter(entry -> !concluded.contains(entry.getKey()))
        .toList();
  }

  private CompletableFuture<Committed> decide(
      ShardTransaction transaction, Commit request, List<Participant> unprepared) {
    List<Integer> others = shardsOf(request);
    // Giving up early leaves the time to tell the gateway that nothing was committed.
    return prepare(unprepared, request.patience().dividedBy(2))
        .thenCompose(_ -> {
          if (!others.isEmpty()) {
            Failpoints.reach("commit.deciding");
          }
          return committer.commit(transaction, null, others);
        })
        .whenComplete((_, failure) -> {
          if (failure != null && Futures.cause(failure) instanceof SqlException reason) {
            transactions.refuse(transaction, reason);
            var abort = Conclude.abort(transaction.id());
            transactions
                .saves()
                .settled()
                .thenRun(() -> others.forEach(shard -> term.shard().router().call(shard, abort)));
          }
        })
        .thenApply(position -> {
          if (!others.isEmpty()) {
            Failpoints.reach("commit.decided");
          }
          return committedHere(transaction.id(), position);
        });
  }

  private CompletableFuture<Void> prepare(List<Participant> participants, Duration patience) {
    if (participants.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var outcome = new CompletableFuture<Void>();
    CompletableFuture<?>[] promises =
        participants.stream()
            .map(participant ->
                term.call(
                        participant.shard(),
                        new PeerRequests.Prepare(participant.step(), term.shard().shard()),
                        patience)
                    .thenAccept(lowest -> term.stamps().raiseTo(lowest.value()))
                    .whenComplete((_, failure) -> {
                      if (failure != null) {
                        outcome.completeExceptionally(
                            Futures.cause(failure) instanceof SqlException refusal
                                ? refusal
                                : Transactions.lost());
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(promises).thenRun(() -> outcome.complete(null));
    return outcome;
  }

  private static List<Integer> shardsOf(Commit request) {
    return request.others().stream().map(Participant::shard).toList();
  }

  private Committed committedHere(TransactionId id, long position) {
    return committed(id, new TreeMap<>(Map.of(term.shard().shard(), position)));
  }

  private Committed committed(TransactionId id, SortedMap<Integer, Long> positions) {
    positions.values().removeIf(position -> position == StatementRequests.NO_POSITION);
    return new Committed(positions, term.state().stampOf(id), cuts.seen());
  }

  private CompletableFuture<SortedMap<Integer, Long>> conclude(
      TransactionId id, List<Integer> others) {
    if (others.isEmpty()) {
      return CompletableFuture.completedFuture(Collections.emptySortedMap());
    }
    return concluding.computeIfAbsent(
        id,
        _ -> {
          var positions = new TreeMap<Integer, Long>();
          var request = new Conclude(id, true, cuts.seen().cutId(), term.state().stampOf(id));
          CompletableFuture<?>[] calls =
              others.stream()
                  .map(shard ->
                      term.call(shard, request, Router.PATIENCE)
                          .thenAccept(
                              (Position position) -> positions.put(shard, position.value())))
                  .toArray(CompletableFuture<?>[]::new);
          return CompletableFuture.allOf(calls)
              .handle((_, failure) -> {
                concluding.remove(id);
                if (failure != null) {
                  throw new CallException.OutcomeUnknown(
                      "a participant has not applied the commit yet: "
                          + Futures.cause(failure).getMessage());
                }
                Failpoints.reach("commit.concluded");
                concluded.add(id);
                return positions;
              });
        });
  }
}
