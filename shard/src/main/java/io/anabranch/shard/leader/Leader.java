package io.anabranch.shard.leader;

import com.google.common.collect.Streams;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.raft.RaftException;
import io.anabranch.raft.StateMachine;
import io.anabranch.shard.commit.Committer;
import io.anabranch.shard.commit.Cuts;
import io.anabranch.shard.commit.Decisions;
import io.anabranch.shard.commit.Outcomes;
import io.anabranch.shard.commit.Participation;
import io.anabranch.shard.commit.WriteTimes;
import io.anabranch.shard.exec.Cursors;
import io.anabranch.shard.exec.PastQueries;
import io.anabranch.shard.exec.Queries;
import io.anabranch.shard.exec.Reads;
import io.anabranch.shard.exec.ScanQueue;
import io.anabranch.shard.exec.Statements;
import io.anabranch.shard.failover.Orphans;
import io.anabranch.shard.failover.Succession;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.switching.Cargoes;
import io.anabranch.shard.switching.Gates;
import io.anabranch.shard.switching.ReplicaSurvey;
import io.anabranch.shard.switching.Riders;
import io.anabranch.shard.switching.Switches;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Deadlocks;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** All that a replica does only while it leads, put together for one term. */
public final class Leader {
  /** A stopping node takes this much longer at most. */
  private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(3);

  /** How long a gateway may go on retrying a commit and still learn its outcome. */
  private static final Duration RECEIPT_LIFE = Duration.ofMinutes(10);

  private static final int CLEANING_TICKS = 600;
  private static final int PURGE_TICKS = 10;

  final ShardTerm term;
  final Transactions transactions;
  final Gates gates;
  final Cuts cuts;
  final Queries queries;
  final PastQueries pastQueries;
  final Statements statements;

  final Participation participation;
  final Outcomes outcomes;
  final Decisions decisions;
  final Deadlocks deadlocks;
  final Switches switches;
  final Riders riders;
  final Cargoes cargoes;
  final Counters counters;
  final Moments moments;

  private final Succession succession;
  private final Orphans orphans;

  private final WriteTimes writeTimes;
  private final ReplicaSurvey survey;
  private final Map<Long, CompletableFuture<?>> unanswered = new LinkedHashMap<>();
  private long requests;
  private long ticks;

  public Leader(long termNumber, LocalShard shard, ScanQueue scans, Cursors cursors) {
    term = new ShardTerm(termNumber, shard);
    transactions = Transactions.inherit(term);
    gates = new Gates(term, transactions);
    cuts = new Cuts(term);
    writeTimes = new WriteTimes(term);
    survey = new ReplicaSurvey(term);
    var reads = new Reads(term, transactions, gates, scans);
    queries = new Queries(term, transactions, reads, cursors);
    pastQueries = new PastQueries(term, transactions, gates, reads, queries);
    var committer = new Committer(term, transactions, gates, cuts, writeTimes);
    succession = new Succession(term, transactions);
    statements = new Statements(term, transactions, reads, committer, cuts, succession);

    participation = new Participation(term, transactions, committer, cuts);
    outcomes = new Outcomes(term, transactions, participation, cuts);
    decisions = new Decisions(term);
    deadlocks = new Deadlocks(term, transactions);
    orphans = new Orphans(term, transactions);
    riders = new Riders(term, transactions, participation, cuts);
    cargoes = new Cargoes(term, transactions, participation);
    switches = new Switches(term, transactions, gates, cuts, survey, riders, cargoes);
    counters = new Counters(term);
    moments = new Moments(term, counters);
    term.agreement().start(gates::swapIfArmed);
    gates.resume();
    term.later(this::tick);
  }

  public ShardTerm term() {
    return term;
  }

  /** Saves the open transactions for the next leader, or declines the handover. */
  public CompletableFuture<Boolean> beforeHandOver(StateMachine.HandoverCause cause) {
    Supplier<CompletableFuture<Boolean>> prepare =
        () -> switches.handOver(cause, () -> succession.prepare(cause));
    boolean harmsWrites =
        cause == StateMachine.HandoverCause.TROUBLE || cause == StateMachine.HandoverCause.SLOWNESS;
    return track(harmsWrites ? prepare.get() : inTurn(prepare)).exceptionally(_ -> true);
  }

  /**
   * When a node stops or comes back, all its shards move at once, and writes would wait for the
   * whole crowd of elections. So a handover keeps one of the node's turns until the term ends.
   */
  private CompletableFuture<Boolean> inTurn(Supplier<CompletableFuture<Boolean>> prepare) {
    var admitted = new CompletableFuture<Void>();
    CompletableFuture<Boolean> consent = admitted.thenCompose(_ -> prepare.get());
    term.inTurn(
        HANDOVER_PATIENCE,
        () -> {
          admitted.complete(null);
          return consent.thenCompose(given -> given ? new CompletableFuture<Boolean>() : consent);
        });
    return consent;
  }

  public boolean switching() {
    return !gates.isEmpty();
  }

  public CompletableFuture<Void> awaitTrees(Set<TreeId> trees, BuildQuorum quorum) {
    return track(survey.awaitTrees(trees, quorum));
  }

  /** Says that a build changed phase, or that the role applied a command. */
  public void treesChanged() {
    switches.changed();
  }

  /** Ends the term. Whoever still waits is told to ask the next leader. */
  public void stop() {
    term.end();

    transactions.close();
    for (CompletableFuture<?> answer : List.copyOf(unanswered.values())) {
      answer.completeExceptionally(leadershipLost());
    }
  }

  /**
   * Runs a handler. A refusal is confirmed like a read, since a deposed leader would refuse what
   * the real one has done.
   */
  <R> void serve(Supplier<CompletableFuture<R>> handler, CompletableFuture<R> answer) {
    CompletableFuture<R> result;
    try {
      result = handler.get();
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    track(answer);
    result
        .exceptionallyCompose(this::refusal)
        .whenComplete((value, failure) -> {
          if (failure == null) {
            answer.complete(value);
          } else {
            answer.completeExceptionally(
                Futures.cause(failure) instanceof RaftException
                    ? leadershipLost()
                    : Futures.cause(failure));
          }
        });
  }

  private <R> CompletableFuture<R> refusal(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    if (cause instanceof RaftException || cause instanceof CallException) {
      return CompletableFuture.failedFuture(cause);
    }
    SqlException error = term.shard().report(cause);
    return transactions
        .saves()
        .settled()
        .thenCompose(_ -> term.confirm())
        .thenCompose(_ -> CompletableFuture.failedFuture(error));
  }

  private <T> CompletableFuture<T> track(CompletableFuture<T> answer) {
    Long number = ++requests;
    unanswered.put(number, answer);
    answer.whenComplete((_, _) -> unanswered.remove(number));
    return answer;
  }

  private void tick() {
    term.schedule(ShardTerm.TICK, this::tick);
    term.agreement().tick();
    term.intake().tick();
    statements.tick();
    orphans.tick();
    succession.tick();
    transactions.earlyReleases().tick();

    outcomes.tick();
    decisions.tick();
    switches.settleCargoes();
    riders.tick();
    deadlocks.tick();
    writeTimes.tick();
    if (++ticks % PURGE_TICKS == 0) {
      purgeDroppedDatabases();
    }
    if (ticks % CLEANING_TICKS == 0) {
      forgetOldReceipts();
    }
  }

  private void purgeDroppedDatabases() {
    ShardState state = term.state();
    Streams.concat(
            state.switches().keySet().stream(),
            state.shared().databases(),
            Stream.concat(
                    state.counters().all().keySet().stream(),
                    state.counterAliases().all().keySet().stream())
                .map(ShardState.CounterKey::database))
        .distinct()
        .filter(database -> term.shard().role().database(database) == null)
        .toList()
        .forEach(database -> {
          switches.forget(database);
          term.propose(new ShardCommand.Purge(database));
        });
  }

  private void forgetOldReceipts() {
    long before = term.epochMillis() - RECEIPT_LIFE.toMillis();
    if (term.state().receipts().all().values().stream()
        .anyMatch(receipt -> receipt.epochMillis() < before)) {
      term.propose(new ShardCommand.Forget(List.of(), before));
    }
  }

  private static CallException leadershipLost() {
    return new CallException.OutcomeUnknown("the replica stopped leading");
  }
}
