package io.anabranch.shard.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.RowChange;
import io.anabranch.net.CallException;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import io.anabranch.protocol.sql.CommitRequests.Conclude;
import io.anabranch.protocol.sql.CommitRequests.Turn;
import io.anabranch.protocol.sql.CommitRequests.Vote;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StatementRequests.Autocommit;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.shard.exec.Statements;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Verdict;
import io.anabranch.shard.term.PeerRequests.Verdict.State;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.shard.txn.OpenTransactions;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Takes commits through the committer and a participant one log entry at a time. The test plays the
 * log and the other shard, so it can stop between any two steps.
 */
@Timeout(60)
class CommitPathTest {
  private static final TransactionId ID = id(1);
  private static final Step COMMIT_STEP = new Step(ID, 0, 2, 1);
  private static final int OTHER = 1;

  private final SqlException refusal = new SqlException(SqlState.DISK_FULL, "no room");

  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("test");
  private final Storage storage = Storage.start(64 << 20, scheduler);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private volatile Verdict verdictThere = new Verdict(State.OPEN, 0, 0, 0, Mark.START);
  private volatile List<TransactionId> preparedThere = List.of();
  private final AtomicInteger askedThere = new AtomicInteger();
  private Supplier<CompletableFuture<Void>> gate = () -> null;

  private FakeShard shard;
  private ShardTerm term;
  private Transactions transactions;

  private Outcomes outcomes;
  private Decisions decisions;
  private Participation participation;

  @BeforeEach
  void start() {
    var here = new NodeId("here");
    var there = new NodeId("there");
    Transport other = network.join(there, NodeKind.PRODUCTION_SHARD);
    other.serve(OTHER, PeerRequests.Inquire.class, NodeKind.ANY, (_, _) -> answer(verdictThere));
    other.serve(
        OTHER,
        PeerRequests.ListPrepared.class,
        NodeKind.ANY,
        (_, _) ->
            answer(new PeerRequests.PreparedIds(Set.copyOf(preparedThere), Map.of(), Set.of())));

    var router =
        new Router(
            network.join(here, NodeKind.PRODUCTION_SHARD),
            scheduler,
            List.of(List.of(here), List.of(there)));
    shard = FakeShard.of(loop, scheduler, storage.open(folder.resolve("store"), loop), router);
    run(() -> {
      lead(1);
      OpenTransactions.writing(transactions, ID, "key");
    });
  }

  @AfterEach
  void stop() {
    run(() -> {
      term.end();
      transactions.close();
    });
    network.close();
    shard.store().close();
    storage.close();
    loop.close();
  }

  @Test
  @SuppressWarnings("NullAway") // The statement never runs.
  void aFullShardGivesNoErrorToAStatementWhoseEarlierCopyMayStillCommit() {
    run(() -> {
      for (int slot = 2; !transactions.isFull(); slot++) {
        transactions.begin(id(slot), DatabaseId.PRODUCTION, false);
      }
      var cuts = new Cuts(term);
      var statements = new Statements(term, transactions, null, null, cuts, null);
      var none =
          new Arguments(
              Tuple.GAP,
              Environment.DEFAULT,
              List.of(),
              List.of(),
              List.of(),
              Arguments.NO_LIMIT,
              null,
              0);
      var statement = new Statement(DatabaseId.PRODUCTION, 0, Bytes.EMPTY, none, null, List.of());
      assertThatThrownBy(() ->
              statements.autocommit(
                  new Autocommit(id(99_999), statement, cuts.seen(), false, Stake.NONE)))
          .isInstanceOf(SqlException.class);
      assertThatThrownBy(() ->
              statements.autocommit(
                  new Autocommit(id(99_999), statement, cuts.seen(), true, Stake.HERE)))
          .isInstanceOf(CallException.NotDelivered.class);
    });
  }

  @Test
  void onlyADeletedRowStaysLockedUntilItsCommitIsApplied() {
    run(() -> {
      ShardTransaction transaction = OpenTransactions.writing(transactions, id(2), "hot");
      OpenTransactions.replace(transactions, transaction, "replaced");
      participation.vote(
          new Commit(new Step(id(2), 0, 3, 2), List.of(), Turn.LAST, new Seen(0, 0, 0), false));

      assertThat(OpenTransactions.isLocked(transactions, OpenTransactions.lockOf("hot"))).isFalse();
      assertThat(OpenTransactions.isLocked(transactions, OpenTransactions.lockOf("replaced")))
          .isTrue();
    });
  }

  @Test
  void aTransactionWhoseMoveToStagingIsQueuedKeepsItsHotRow() {
    run(() -> {
      ShardTransaction holder = transactions.find(ID);
      ShardTransaction waiter = transactions.begin(id(2), DatabaseId.PRODUCTION, false);
      transactions.locks().await(waiter, OpenTransactions.lockOf("key"), () -> {});
      OpenTransactions.insert(
          transactions, holder, "cancelled", StagingLimits.DEFAULT.commitCost());
      assertThat(transactions.stager().moveIfDue(holder)).isNotNull();
      transactions.undoAfter(holder, 1);

      assertThat(transactions.tryReleaseEarly(holder)).isFalse();
    });
  }

  @Test
  void aCommitIsAnsweredOnlyOnceItIsAppliedAndARepeatLogsNothing() {
    CompletableFuture<Vote> first = commit(List.of());
    CompletableFuture<Vote> repeat = commit(List.of());
    assertThat(first).isNotDone();
    assertThat(pending()).singleElement().isInstanceOf(ShardCommand.Commit.class);

    run(shard.raft()::applyAll);

    assertThat(List.of(first, repeat, commit(List.of())))
        .allSatisfy(answer -> assertThat(answer.join().position()).isOne());
    assertThat(pending()).isEmpty();
  }

  @Test
  void aRefusedCommitLogsNothingAndLeavesNoRowForTheNextWriter() {
    gate =
        () -> {
          throw refusal;
        };

    assertThatThrownBy(commit(List.of())::join).hasCause(refusal);

    assertThat(pending()).isEmpty();
    assertThat(rowIsFree()).isTrue();
    assertThat(get(() -> OpenTransactions.isPassedOn(transactions, "key"))).isFalse();
  }

  @Test
  void aCommitThatWaitedIsCheckedAgain() {
    var open = new CompletableFuture<Void>();
    gate = () -> open;
    CompletableFuture<Vote> answer = commit(List.of());
    assertThat(rowIsFree()).isFalse();

    gate =
        () -> {
          throw refusal;
        };
    run(() -> open.complete(null));

    assertThatThrownBy(answer::join).hasCause(refusal);
    assertThat(pending()).isEmpty();
  }

  @Test
  void theNextLeaderAnswersForACommitThatSurvived() {
    commit(List.of());
    changeLeader(true);

    assertThat(commit(List.of()).join().position()).isOne();
    assertThat(pending()).isEmpty();
  }

  @Test
  void theNextLeaderRefusesACommitThatWasLost() {
    commit(List.of());
    changeLeader(false);

    assertThatThrownBy(() -> commit(List.of())).rootCause().hasMessageContaining("a shard lost it");
    assertThat(verdict()).isEqualTo(State.ABORTED);
    assertThat(position()).isZero();
  }

  @Test
  void aVoteIsGivenOnlyOnceItIsAppliedAndKeepsItsStampUnderTheNextLeader() {
    run(() -> term.stamps().raiseTo(5));
    CompletableFuture<Vote> vote = commit(List.of(OTHER));
    assertThat(vote).isNotDone();
    changeLeader(true);
    run(() -> term.stamps().raiseTo(8));
    run(shard.raft()::applyAll);

    assertThat(commit(List.of(OTHER)).join())
        .extracting(Vote::state, Vote::stamp)
        .containsExactly(Vote.State.PREPARED, 5L);
    assertThat(verdict()).isEqualTo(State.PREPARED);
    assertThat(pending()).isEmpty();
  }

  @Test
  void aMissingVoteIsCalledAbortedOnlyOnceNoLeaderCanGiveIt() {
    assertThat(verdict()).isEqualTo(State.OPEN);
    run(() -> transactions.saves().save(transactions.find(ID)));
    run(shard.raft()::applyAll);
    run(() -> transactions.rollBack(ID));

    CompletableFuture<Verdict> verdict =
        get(() -> outcomes.inquire(new PeerRequests.Inquire(ID, DatabaseId.PRODUCTION, 1)));
    run(() -> {});
    assertThat(verdict).as("while the log still holds a copy").isNotDone();
    run(shard.raft()::applyAll);
    assertThat(verdict.join().state()).isEqualTo(State.ABORTED);
    changeLeader(true);
    assertThatThrownBy(() -> commit(List.of(OTHER))).rootCause().hasMessageContaining("lost it");
  }

  @Test
  void aPreparedTransactionWaitsForAnOpenVoteAndCommitsAtTheHighestStamp() {
    prepare();
    tickUntil(() -> askedThere.get() > 1);
    assertThat(pending()).isEmpty();

    verdictThere = new Verdict(State.PREPARED, 9, 0, 0, Mark.START);
    tickUntil(() -> position() == 1);
    assertThat(
            get(() -> outcomes.inquire(new PeerRequests.Inquire(ID, DatabaseId.PRODUCTION, 1)))
                .join())
        .isEqualTo(new Verdict(State.COMMITTED, 9, 0, 0, Mark.START));
    assertThat(rowIsFree()).isTrue();
  }

  @Test
  void aPreparedTransactionAbortsOnceAnotherVoteIsFenced() {
    prepare();
    verdictThere = new Verdict(State.ABORTED, 0, 0, 0, Mark.START);
    tickUntil(this::rowIsFree);

    assertThat(position()).isZero();
    assertThat(verdict()).isEqualTo(State.ABORTED);
  }

  @ParameterizedTest
  @CsvSource({"COMMITTED, 1", "ABORTED, 0"})
  void aRecordWithADeciderAndNoVoteFollowsThatDecider(State decided, long position) {
    run(() -> {
      List<RowChange> changes = transactions.find(ID).writes().changes();
      var record = new Prepared(DatabaseId.PRODUCTION, OTHER, changes, List.of(), null, null, null);
      term.propose(new ShardCommand.Prepare(ID, record));
    });
    changeLeader(true);
    assertThat(rowIsFree()).isFalse();

    verdictThere = new Verdict(decided, 0, 0, 0, Mark.START);
    tickUntil(() -> get(() -> shard.state().prepared().all().isEmpty()));
    assertThat(position()).isEqualTo(position);
  }

  @Test
  void aCommitIsRememberedForAsLongAsAnotherShardIsPreparedForIt() {
    prepare();
    preparedThere = List.of(ID);
    run(() -> participation.conclude(new Conclude(ID, true, 0, 0)));
    changeLeader(true);
    tickUntil(() -> askedThere.get() > 1);
    assertThat(verdict()).isEqualTo(State.COMMITTED);

    preparedThere = List.of();
    tickUntil(() -> get(() -> shard.state().decisions().all().isEmpty()));
    assertThat(commit(List.of(OTHER)).join().state()).isEqualTo(Vote.State.COMMITTED);
  }

  @Test
  void aCutWaitsForAPreparedTransactionUnlessAnotherShardHoldsItsVoteForThatCut() {
    prepare();
    verdictThere = new Verdict(State.OPEN, 0, 0, 6, Mark.START);
    CompletableFuture<Void> settled = get(() -> outcomes.settleBeforeCut(7));
    tickUntil(() -> askedThere.get() > 5 || settled.isDone());
    assertThat(settled.state()).isNotEqualTo(Future.State.SUCCESS);

    verdictThere = new Verdict(State.OPEN, 0, 0, 7, Mark.START);
    get(() -> outcomes.settleBeforeCut(7)).join();
    verdictThere = new Verdict(State.PREPARED, 0, 7, 0, Mark.START);
    tickUntil(() -> position() == 2);
    assertThat(get(() -> shard.state().marker().position())).as("the marker comes first").isOne();
  }

  @Test
  void aRowPassesOnOnceItsConclusionIsProposed() {
    prepare();
    assertThat(rowIsFree()).isFalse();
    CompletableFuture<Position> concluded =
        get(() -> participation.conclude(new Conclude(ID, true, 0, 0)));

    assertThat(rowIsFree()).isTrue();
    assertThat(get(() -> OpenTransactions.isPassedOn(transactions, "key"))).isTrue();
    assertThat(concluded).isNotDone();
    run(shard.raft()::applyAll);
    assertThat(concluded.join().value()).isOne();
    assertThat(get(() -> OpenTransactions.isPassedOn(transactions, "key"))).isFalse();
  }

  @Test
  void aPreparedRowStaysLockedUnderTheNextLeaderUntilItsConclusionIsApplied() {
    commit(List.of(OTHER));
    changeLeader(true);

    CompletableFuture<Position> concluded =
        get(() -> participation.conclude(new Conclude(ID, true, 0, 0)));
    assertThat(rowIsFree()).isFalse();
    assertThat(position()).isZero();

    run(shard.raft()::applyAll);
    assertThat(concluded.join().value()).isOne();
    assertThat(rowIsFree()).isTrue();
  }

  private void lead(long number) {
    term = new ShardTerm(number, shard);
    transactions = Transactions.inherit(term);
    var cuts = new Cuts(term);
    var noSwitch =
        new CommitGate() {
          @Override
          public CompletableFuture<Void> clearWayFor(ShardTransaction transaction) {
            return null;
          }

          @Override
          public CompletableFuture<Void> obstacle(
              ShardTransaction transaction, List<RowChange> changes) {
            return gate.get();
          }

          @Override
          public boolean isSwitching(DatabaseId database) {
            return false;
          }
        };
    var committer = new Committer(term, transactions, noSwitch, cuts, new WriteTimes(term));
    participation = new Participation(term, transactions, committer, cuts);
    outcomes = new Outcomes(term, transactions, participation, cuts);
    decisions = new Decisions(term);
  }

  private void changeLeader(boolean proposalsSurvive) {
    run(() -> {
      term.end();
      transactions.close();
      shard.raft().abandon(proposalsSurvive);
      lead(term.number() + 1);
    });
  }

  private CompletableFuture<Vote> commit(List<Integer> others) {
    Turn turn = others.isEmpty() ? Turn.LAST : Turn.TOGETHER;
    return get(
        () -> participation.vote(new Commit(COMMIT_STEP, others, turn, new Seen(0, 0, 0), true)));
  }

  private void prepare() {
    commit(List.of(OTHER));
    run(shard.raft()::applyAll);
  }

  private State verdict() {
    return get(() -> outcomes.inquire(new PeerRequests.Inquire(ID, DatabaseId.PRODUCTION, 1)))
        .join()
        .state();
  }

  private <T> CompletableFuture<T> answer(T answer) {
    askedThere.incrementAndGet();
    return completedFuture(answer);
  }

  private boolean rowIsFree() {
    return get(() -> {
      ShardTransaction rival = transactions.begin(id(2), DatabaseId.PRODUCTION, false);
      boolean free = transactions.locks().tryAcquire(rival, OpenTransactions.lockOf("key"), 1);
      transactions.end(rival);
      return free;
    });
  }

  private long position() {
    return get(() -> shard.role().position(DatabaseId.PRODUCTION));
  }

  private List<ShardCommand> pending() {
    return get(shard.raft()::pending);
  }

  private void tickUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      run(() -> {
        outcomes.tick();
        decisions.tick();
        shard.raft().applyAll();
      });
      scheduler.sleep(Duration.ofMillis(1));
    }
  }

  private <T> T get(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  private void run(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  private static TransactionId id(long sequence) {
    return new TransactionId(new TransactionId.Slot(1, 0), sequence);
  }
}
