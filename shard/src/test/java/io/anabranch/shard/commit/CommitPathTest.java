package io.anabranch.shard.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.sql.StampRequests.Stamp;
import io.anabranch.protocol.sql.StatementRequests.Commit;
import io.anabranch.protocol.sql.StatementRequests.Committed;
import io.anabranch.protocol.sql.StatementRequests.Participant;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Conclude;
import io.anabranch.shard.term.PeerRequests.Verdict;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.OpenTransactions;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes commits through the committer, the coordinator and a participant one log entry at a time.
 * The test plays the log and the other shard, so it can stop between any two steps.
 */
@Timeout(60)
class CommitPathTest {
  private static final TransactionId ID = id(1);
  private static final Step COMMIT_STEP = new Step(ID, 0, 2, 1);
  private static final int OTHER = 1;
  private static final long POSITION_THERE = 77;
  private final SqlException refusal = new SqlException(SqlState.DISK_FULL, "no room");

  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("test");
  private final Storage storage = Storage.start(64 << 20, scheduler);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final CompletableFuture<Stamp> preparedThere = new CompletableFuture<>();
  private final BlockingQueue<Conclude> concludedThere = new LinkedBlockingQueue<>();
  private CommitGate gate = (_, _) -> null;
  private FakeShard shard;
  private Term term;
  private Transactions transactions;
  private Coordinator coordinator;
  private Participation participation;

  @BeforeEach
  void start() {
    var here = new NodeId("here");
    var there = new NodeId("there");
    Transport other = network.join(there, NodeKind.PRODUCTION_SHARD);
    other.serve(OTHER, PeerRequests.Prepare.class, NodeKind.ANY, (_, _) -> preparedThere);
    other.serve(
        OTHER,
        Conclude.class,
        NodeKind.ANY,
        (_, request) -> {
          concludedThere.add(request);
          return completedFuture(new Position(POSITION_THERE));
        });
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
  void aCommitIsAnsweredOnlyOnceItIsAppliedAndARepeatLogsNothing() {
    CompletableFuture<Committed> first = commit(List.of());
    CompletableFuture<Committed> repeat = commit(List.of());
    assertThat(first).isNotDone();
    assertThat(pending()).singleElement().isInstanceOf(ShardCommand.Commit.class);

    run(shard.raft()::applyAll);

    assertThat(List.of(first, repeat, commit(List.of())))
        .allSatisfy(answer -> assertThat(answer.join().positions()).isEqualTo(Map.of(0, 1L)));
    assertThat(pending()).isEmpty();
  }

  @Test
  void aRefusedCommitLogsNothingAndLeavesNoRowForTheNextWriter() {
    gate =
        (_, _) -> {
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
    gate = (_, _) -> open;
    CompletableFuture<Committed> answer = commit(List.of());
    assertThat(rowIsFree()).isFalse();

    gate =
        (_, _) -> {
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

    assertThat(commit(List.of()).join().positions()).isEqualTo(Map.of(0, 1L));
    assertThat(pending()).isEmpty();
  }

  @Test
  void theNextLeaderRefusesACommitThatWasLost() {
    commit(List.of());
    changeLeader(false);

    assertThatThrownBy(() -> commit(List.of())).rootCause().hasMessageContaining("a shard lost it");
    assertThat(verdict()).isEqualTo(Verdict.ABORTED);
    assertThat(position()).isZero();
  }

  @Test
  void nothingIsDecidedBeforeTheOtherShardHasPreparedOrToldBeforeItIsApplied() throws Exception {
    CompletableFuture<Committed> answer = commit(List.of(new Participant(OTHER, COMMIT_STEP)));
    assertThat(pending()).isEmpty();
    assertThat(verdict()).isEqualTo(Verdict.WAIT);

    preparedThere.complete(new Stamp(9));
    awaitProposal();
    assertThat(concludedThere).isEmpty();
    run(shard.raft()::applyAll);

    assertThat(answer.join().positions()).isEqualTo(Map.of(0, 1L, OTHER, POSITION_THERE));
    Conclude told = concludedThere.poll(30, SECONDS);
    assertThat(told.commit()).isTrue();
    assertThat(told.stamp()).isEqualTo(answer.join().stamp()).isGreaterThanOrEqualTo(9);
  }

  @Test
  void aShardThatRefusesToPrepareAbortsTheWhole() throws Exception {
    CompletableFuture<Committed> answer = commit(List.of(new Participant(OTHER, COMMIT_STEP)));
    preparedThere.completeExceptionally(refusal);

    assertThatThrownBy(answer::join).hasMessageContaining("no room");
    assertThat(concludedThere.poll(30, SECONDS)).isEqualTo(Conclude.abort(ID));
    assertThat(pending()).isEmpty();
    assertThat(rowIsFree()).isTrue();
  }

  @Test
  void theNextLeaderTellsADecisionThatItsPredecessorCouldNot() throws Exception {
    preparedThere.complete(new Stamp(0));
    commit(List.of(new Participant(OTHER, COMMIT_STEP)));
    awaitProposal();
    changeLeader(true);
    assertThat(verdict()).isEqualTo(Verdict.WAIT);

    run(coordinator::tick);

    assertThat(concludedThere.poll(30, SECONDS).commit()).isTrue();
  }

  @Test
  void aPreparedRowStaysLockedUnderTheNextLeaderUntilItsConclusionIsApplied() {
    run(() -> participation.prepare(new PeerRequests.Prepare(COMMIT_STEP, OTHER)));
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
    term = new Term(number, shard);
    transactions = new Transactions(term);
    var cuts = new Cuts(term);
    var committer =
        new Committer(
            term,
            transactions,
            (transaction, changes) -> gate.obstacle(transaction, changes),
            cuts,
            new WriteTimes(term));
    coordinator = new Coordinator(term, transactions, committer, cuts);
    participation = new Participation(term, transactions, committer, cuts);
  }

  private void changeLeader(boolean proposalsSurvive) {
    run(() -> {
      term.end();
      transactions.close();
      shard.raft().abandon(proposalsSurvive);
      lead(term.number() + 1);
    });
  }

  private CompletableFuture<Committed> commit(List<Participant> others) {
    return get(() ->
        coordinator.commit(
            new Commit(COMMIT_STEP, others, Duration.ofMinutes(1), new Seen(0, 0, 0), true)));
  }

  private Verdict verdict() {
    return get(() -> coordinator.inquire(new PeerRequests.Inquire(ID))).join();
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

  private void awaitProposal() {
    while (pending().isEmpty()) {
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
