package io.anabranch.shard.commit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.net.CallException;
import io.anabranch.net.Mark;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.CommitRequests.Conclude;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.term.PeerRequests.Inquire;
import io.anabranch.shard.term.PeerRequests.Verdict;
import io.anabranch.shard.term.PeerRequests.Verdict.State;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the outcome of a prepared transaction without its gateway, by asking its other shards for
 * their votes. That is for one whose gateway is silent, and for whatever must come after every
 * commit that has all its votes.
 *
 * <p>A shard votes only for a transaction that is in its leader's memory, and the next leader has
 * only those that the log holds a copy of. So once a confirmed leader has neither a vote nor the
 * transaction, and the erasure of any copy is in its log, that vote is fenced for good. Only then
 * does anybody abort.
 */
public final class Outcomes {
  /** A transaction that has been prepared this long may have lost its gateway. */
  private static final int INQUIRY_TICKS = 2;

  /** Votes are also late on a saturated shard, and a question about each would keep it so. */
  private static final int INQUIRIES_AT_ONCE = 8;

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration ASK_AGAIN = Duration.ofMillis(2);

  /** By then the caller has sent its request again, or has given up. */
  private static final Duration SETTLING_LIMIT = Duration.ofSeconds(2);

  private final ShardTerm term;
  private final Transactions transactions;
  private final Participation participation;
  private final Cuts cuts;
  private final Set<TransactionId> inquiring = new HashSet<>();
  private final ListMultimap<List<Integer>, ShardTransaction> due = LinkedListMultimap.create();
  private final Multiset<List<Integer>> asked = HashMultiset.create();

  public Outcomes(
      ShardTerm term, Transactions transactions, Participation participation, Cuts cuts) {
    this.term = term;
    this.transactions = transactions;
    this.participation = participation;
    this.cuts = cuts;
  }

  /** Tells another shard what became of a transaction here. */
  public CompletableFuture<Verdict> inquire(Inquire inquiry) {
    // A transaction of a branch that was dropped must still come to an end.
    if (term.shard().role().database(inquiry.database()) != null) {
      term.agreement().require(inquiry.database(), List.of(inquiry.from()));
    }
    ShardTransaction known = transactions.find(inquiry.transaction());
    if (known != null) {
      known.awaitedElsewhere();
    }
    return term.confirm().thenCompose(_ -> verdictOn(inquiry.transaction()));
  }

  /** Completes once every transaction that had all its votes before the call is applied here. */
  public CompletableFuture<Void> settleCommitted(DatabaseId database) {
    return term.confirm().thenCompose(_ -> settle(database));
  }

  /**
   * Lets commits that have all their votes be applied before a switch looks at the tables, so that
   * it finds the misfits that a client has just made or mended. One that is stuck does not hold the
   * switch up, since a vote checks what is prepared and a swap translates it.
   */
  public CompletableFuture<Void> settleBeforeSwitch(DatabaseId database) {
    CompletableFuture<Void> settled = settle(database).exceptionally(_ -> null);
    return settled.isDone() ? settled : settled.acceptEither(term.after(PATIENCE), _ -> {});
  }

  /**
   * Completes, while this shard holds its votes for a cut, once each prepared transaction has its
   * outcome proposed or is held on another shard. That shard's vote will carry the cut here ahead
   * of the commit. Every shard's hold waits for this, so it waits for no entry that is sure to
   * precede the marker.
   */
  public CompletableFuture<Void> settleBeforeCut(long cutId) {
    var goal =
        new Goal(
            transaction -> transaction.answers().concluding(),
            verdict -> isOpen(verdict) && verdict.heldCut() == cutId);
    return forAllPrepared(transaction ->
        voted(transaction).thenCompose(_ -> settle(transaction, DatabaseId.PRODUCTION, goal)));
  }

  /** Completes once a prepared transaction's vote is applied. */
  private CompletableFuture<?> voted(ShardTransaction transaction) {
    if (term.state().prepared().get(transaction.id()) != null) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<?> vote = transaction.answers().vote();
    return vote == null ? term.settled() : term.onLoop(vote);
  }

  public void tick() {
    for (ShardTransaction transaction : transactions.prepared().all()) {
      Prepared record = term.state().prepared().get(transaction.id());
      if (record != null
          && record.rider() == null
          && transaction.countIdleTick() >= INQUIRY_TICKS
          && inquiring.add(transaction.id())) {
        due.put(record.others(), transaction);
        inquireOfDue(record.others());
      }
    }
  }

  private void inquireOfDue(List<Integer> others) {
    List<ShardTransaction> line = due.get(others);
    while (!line.isEmpty() && asked.count(others) < INQUIRIES_AT_ONCE) {
      ShardTransaction transaction = line.removeFirst();
      Prepared record = term.state().prepared().get(transaction.id());
      if (record == null) {
        inquiring.remove(transaction.id());
        continue;
      }
      asked.add(others);
      poll(transaction, record)
          .thenRun(() -> {
            inquiring.remove(transaction.id());
            asked.remove(others);
            if (due.containsKey(others)) {
              term.later(() -> inquireOfDue(others));
            }
          });
    }
  }

  private CompletableFuture<Verdict> verdictOn(TransactionId id) {
    ShardState state = term.state();
    if (state.decisions().get(id) != null) {
      return CompletableFuture.completedFuture(verdict(State.COMMITTED, state.stampOf(id)));
    }
    Prepared record = state.prepared().get(id);
    if (record != null) {
      return CompletableFuture.completedFuture(verdict(State.PREPARED, record.stamp()));
    }
    ShardTransaction transaction = transactions.find(id);
    if (transaction == null) {
      return transactions.saves().settled().thenApply(_ -> verdict(State.ABORTED, 0));
    }
    // A vote that is on its way into the log is ahead of any marker, so it is not merely open.
    return transaction.stage() == ShardTransaction.Stage.LOGGED
        ? term.after(ASK_AGAIN).thenCompose(_ -> verdictOn(id))
        : CompletableFuture.completedFuture(verdict(State.OPEN, 0));
  }

  private static boolean isOpen(Verdict verdict) {
    return verdict.state() == State.OPEN;
  }

  private Verdict verdict(State state, long stamp) {
    return new Verdict(state, stamp, cuts.seen().cutId(), cuts.heldId(), term.agreement().mark());
  }

  /**
   * A transaction is waited for until it has come so far, or a verdict shows that it comes later.
   */
  private record Goal(
      Function<ShardTransaction, CompletableFuture<Void>> reached, Predicate<Verdict> comesLater) {
    static final Goal APPLIED = new Goal(ShardTransaction::ended, Outcomes::isOpen);
  }

  private CompletableFuture<Void> settle(DatabaseId database) {
    return forAllPrepared(transaction -> settle(transaction, database, Goal.APPLIED));
  }

  private CompletableFuture<Void> forAllPrepared(
      Function<ShardTransaction, CompletableFuture<Void>> wait) {
    return CompletableFuture.allOf(
        transactions.prepared().all().stream().map(wait).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> settle(
      ShardTransaction transaction, DatabaseId database, Goal goal) {
    Prepared record = term.state().prepared().get(transaction.id());
    // A rider has no votes to ask for, and its switch concludes it.
    if (record == null || record.rider() != null || !record.database().equals(database)) {
      return CompletableFuture.completedFuture(null);
    }
    long deadlineNanos = term.nanos() + SETTLING_LIMIT.toNanos();
    return term.onLoop(goal.reached().apply(transaction))
        .acceptEither(pollUntil(transaction, record, goal, deadlineNanos), _ -> {});
  }

  private CompletableFuture<Void> pollUntil(
      ShardTransaction transaction, Prepared record, Goal goal, long deadlineNanos) {
    if (transaction.ended().isDone() || goal.reached().apply(transaction).isDone()) {
      return CompletableFuture.completedFuture(null);
    }
    if (term.nanos() - deadlineNanos > 0) {
      throw new CallException.OutcomeUnknown("a prepared transaction awaits another shard's vote");
    }
    return poll(transaction, record)
        .thenCompose(verdicts ->
            verdicts.stream().anyMatch(goal.comesLater())
                ? CompletableFuture.completedFuture(null)
                : term.after(ASK_AGAIN)
                    .thenCompose(_ -> pollUntil(transaction, record, goal, deadlineNanos)));
  }

  /**
   * Asks the other shards, and concludes as soon as their verdicts allow. Gives those that came.
   */
  private CompletableFuture<List<Verdict>> poll(ShardTransaction transaction, Prepared record) {
    if (!term.agreement().isSettled(record.database(), record.others())) {
      // The others may have forgotten long ago that it committed.
      return CompletableFuture.completedFuture(List.of());
    }
    var inquiry = new Inquire(transaction.id(), record.database(), term.shard().shard());
    var heard = new TreeMap<Integer, Mark>();
    List<CompletableFuture<Verdict>> calls =
        record.others().stream()
            .map(shard ->
                term.call(shard, inquiry, PATIENCE)
                    .thenApply(verdict -> {
                      heard.put(shard, verdict.mark());
                      if (verdict.state() == State.COMMITTED) {
                        conclude(
                            transaction, commitOf(transaction, record, List.of(verdict), heard));
                      } else if (verdict.state() == State.ABORTED) {
                        conclude(
                            transaction,
                            new Conclude(
                                transaction.id(), false, 0, 0, Map.of(shard, verdict.mark())));
                      }
                      return verdict;
                    }))
            .toList();
    return Futures.successes(calls)
        .thenApply(verdicts -> {
          if (verdicts.size() == calls.size()
              && verdicts.stream().allMatch(verdict -> verdict.state() == State.PREPARED)) {
            conclude(transaction, commitOf(transaction, record, verdicts, heard));
          }
          return verdicts;
        });
  }

  private static Conclude commitOf(
      ShardTransaction transaction,
      Prepared record,
      List<Verdict> verdicts,
      Map<Integer, Mark> heard) {
    return new Conclude(
        transaction.id(),
        true,
        verdicts.stream().mapToLong(Verdict::markedCut).reduce(0, Math::max),
        verdicts.stream().mapToLong(Verdict::stamp).reduce(record.stamp(), Math::max),
        new TreeMap<>(heard));
  }

  private void conclude(ShardTransaction transaction, Conclude outcome) {
    if (transactions.prepared().contains(transaction)) {
      Failpoints.reach("commit.recovering");
      participation.conclude(outcome);
    }
  }
}
