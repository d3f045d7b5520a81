package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.protocol.CutRequests;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.ReadPosition;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import io.anabranch.protocol.sql.StampRequests.Fence;
import io.anabranch.protocol.sql.StatementRequests.Autocommit;
import io.anabranch.protocol.sql.StatementRequests.Execute;
import io.anabranch.protocol.sql.StatementRequests.Interrupt;
import io.anabranch.protocol.sql.StatementRequests.ReadSeen;
import io.anabranch.raft.RaftStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Locks and commits while messages are lost and leaders change at chosen steps. */
class CommitProtocolTest extends ShardsFixture {
  private static final NodeId SILENT = new NodeId("silent");

  @AfterEach
  void stopListening() {
    Failpoints.listen(null);
    shards.heal();
  }

  @Test
  void aStatementWhoseAnswerIsLostWithItsLeaderAppliesOnceAndKeepsItsResult() {
    NodeId old = shards.leader(0);
    shards.lose((from, to) -> from.equals(old) && to.equals(Shards.GATEWAY));
    var update = shards.spawn(() -> t.set(0, 1, "v", "v + 1").rows(session));
    ShardSession other = shards.gateway(new NodeId("other")).database(Shards.DATABASE).session();
    shards.until(() -> t.get(0, 1).rows(other).equals(List.of("1|11")));
    shards.isolate(old);

    assertThat(update.join()).containsExactly("11");
    assertThat(t.get(0, 1).rows(other)).containsExactly("1|11");
  }

  @Test
  void aLargeResultIsWithTheGatewayBeforeItsStatementCommits() {
    shards.alter("CREATE TABLE wide (k bigint, id bigint, body text, PRIMARY KEY (k, id))");
    TestTable wide = shards.table("wide");
    wide.insert(0, 1, "").count(session);
    NodeId old = shards.leader(0);
    ShardSession other = shards.gateway(new NodeId("other")).database(Shards.DATABASE).session();
    var committing = new AtomicBoolean();
    // Whichever request commits it, the answer to that one is lost with its leader. No peer may
    // relay it meanwhile.
    ShardSession watched =
        shards
            .watchedGateway(
                SILENT,
                request -> {
                  if (request instanceof Commit && committing.compareAndSet(false, true)) {
                    shards.lose((_, to) -> to.equals(SILENT));
                  }
                })
            .database(Shards.DATABASE)
            .session();
    var update =
        shards.spawn(() -> wide.set(0, 1, "body", "body || repeat('x', 1100000)").rows(watched));
    shards.until(() -> !wide.get(0, 1).rows(other).equals(List.of("1|")));
    assertThat(update).isNotDone();
    shards.isolate(old);

    assertThat(update.join().getFirst().length()).isEqualTo(1_100_000);
    assertThat(wide.get(0, 1).rows(other).getFirst().length()).isEqualTo(1_100_002);
  }

  @Test
  void aCancelEndsTheWaitForAShardThatDoesNotAnswer() {
    Transaction transaction = session.begin();
    t.set(1, 1, "v", "11").count(transaction);
    var sent = new Semaphore(0);
    shards.lose((from, to) -> {
      boolean lost = from.equals(Shards.GATEWAY) && shards.replicas(0).contains(to);
      sent.release(lost ? 1 : 0);
      return lost;
    });
    for (Supplier<Object> statement :
        List.<Supplier<Object>>of(
            () -> t.get(0, 1).rows(session), () -> t.set(0, 1, "v", "11").count(transaction))) {
      sent.drainPermits();
      var running = shards.spawn(statement);
      sent.acquireUninterruptibly();
      session.cancel();
      assertThat(stateOf(running::join)).isEqualTo(SqlState.QUERY_CANCELED);
      session.clearCancel();
    }
    shards.heal();
    transaction.commit();

    assertThat(t.lock(0, 1).rows(session)).containsExactly("1|10");
    assertThat(t.lock(1, 1).rows(session)).containsExactly("1|11");
  }

  @Test
  void aCancelEndsTheWaitForTheSchemaOrThePositions() {
    shards.isolate(Shards.GATEWAY);
    session.cancel();

    assertThat(stateOf(session::refreshSchema)).isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(stateOf(session::positions)).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Test
  void anInsertThatWaitsOnOneShardHoldsNoKeyOnALaterOne() {
    Transaction first = session.begin();
    t.insert(0, 3, 30).count(first);
    var both = Map.of(0, t.insert(0, 3, 30).shards().get(0), 1, t.insert(1, 3, 30).shards().get(1));
    var second =
        shards.spawn(() -> shards.session().execute(t.insert(0, 3, 30).plan(), both).count());
    untilWaiting(0, 1);
    t.insert(1, 3, 30).count(first);
    first.rollback();

    assertThat(second.join()).isEqualTo(2);
  }

  @Test
  void noReadWaitsForRowsThatRideASwitchWhichNobodyArms() {
    long switchId = shards.beginBeside("CREATE TABLE other (k bigint PRIMARY KEY)");
    shards.awaitReady();
    Transaction rider = shards.session().begin();
    t.set(0, 1, "v", "11").count(rider);
    rider.ride(switchId, Map.of());

    assertThat(t.get(0, 1).rows(session)).containsExactly("1|10");
    try (ReadPoint point = session.snapshot().point()) {
      assertThat(TestTable.text(session.execute(t.scan(0).plan(), t.scan(0).shards(), point)))
          .containsExactly("1|10", "2|20");
    }
    shards.swap(1);
    assertThat(shards.table("t").get(0, 1).rows(session)).containsExactly("1|11");
  }

  @Test
  void aReadOfOneShardWaitsForRowsThatAnotherHasShownWithItsSwap() {
    long version = shards.schema().version();
    long switchId = shards.beginBeside("CREATE TABLE other (k bigint PRIMARY KEY)");
    shards.awaitReady();
    Transaction rider = shards.session().begin();
    t.set(0, 1, "v", "11").count(rider);
    t.set(1, 1, "v", "11").count(rider);
    rider.ride(switchId, Map.of());
    shards.arm(1);
    shards.decide(1, SwitchRequests.Outcome.COMMIT);
    shards.finish(0, 1, SwitchRequests.Outcome.COMMIT);

    try (ReadPoint point = session.readPoint(version, Set.of(1), false)) {
      assertThatThrownBy(() ->
              TestTable.text(session.execute(t.get(1, 1).plan(), t.get(1, 1).shards(), point)))
          .isInstanceOf(StaleSchemaException.class);
    }
    assertThat(shards.table("t").get(1, 1).rows(session)).containsExactly("1|11");
  }

  @Test
  void aStatementThatArrivesAfterItsTransactionHasEndedIsRefused() {
    var sent = new AtomicReference<Execute>();
    ShardSession watched = watching(Execute.class, sent::set);
    Router late = shards.router(new NodeId("late"), NodeKind.PRODUCTION_GATEWAY);
    for (Consumer<Transaction> end :
        List.<Consumer<Transaction>>of(Transaction::commit, Transaction::rollback)) {
      Transaction transaction = watched.begin();
      t.set(0, 1, "v", "v + 1").count(transaction);
      end.accept(transaction);

      assertThat(stateOf(() -> late.ask(0, sent.get()))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      assertThat(t.lock(0, 1).rows(session)).containsExactly("1|11");
    }
  }

  @Test
  void theNextLeaderRefusesALateStatementOfACommittedTransaction() {
    var sent = new AtomicReference<Execute>();
    Transaction transaction = watching(Execute.class, sent::set).begin();
    t.set(0, 1, "v", "v + 1").count(transaction);
    transaction.commit();
    shards.changeLeader(0);

    Router late = shards.router(new NodeId("late"), NodeKind.PRODUCTION_GATEWAY);
    assertThat(stateOf(() -> late.ask(0, sent.get()))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(t.lock(0, 1).rows(session)).containsExactly("1|11");
  }

  @Test
  void aRefusalIsRepeatedWithItsCause() {
    Router peer = shards.router(new NodeId("peer"), NodeKind.PRODUCTION_GATEWAY);
    var refusals = new ArrayList<Throwable>();
    Transaction transaction =
        watching(
                Commit.class,
                commit -> {
                  refusals.add(catchThrowable(() -> peer.ask(0, commit)));
                  refusals.add(catchThrowable(() -> peer.ask(0, commit)));
                })
            .begin();
    t.set(0, 1, "v", "11").count(transaction);
    shards.alter("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, v)");
    refusals.add(catchThrowable(transaction::commit));

    assertThat(refusals)
        .hasSize(3)
        .allSatisfy(
            refusal -> assertThat(refusal).hasMessageContaining("concurrent schema change"));
  }

  @Test
  void aLateStatementThatBeginsItsTransactionAgainIsUndoneOnItsGatewaysWord() {
    var sent = new AtomicReference<Execute>();
    Transaction transaction = watching(Execute.class, sent::set).begin();
    t.set(0, 1, "v", "v + 1").count(transaction);
    transaction.rollback();
    shards.changeLeader(0);
    Router late = shards.router(new NodeId("late"), NodeKind.PRODUCTION_GATEWAY);
    late.ask(0, sent.get());

    assertThat(t.set(0, 1, "v", "v + 2").rows(session)).containsExactly("12");

    // Had it only expired, it could begin once more.
    assertThat(stateOf(() -> late.ask(0, sent.get()))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aRollbackToASavepointThatIsLostStillFreesItsLocks() {
    Transaction transaction = session.begin();
    t.set(0, 1, "v", "11").count(transaction);
    int savepoint = transaction.mark();
    t.set(0, 2, "v", "0").count(transaction);
    shards.isolate(Shards.GATEWAY);
    transaction.rollbackTo(savepoint);
    shards.scheduler.sleep(Duration.ofMillis(300));
    shards.heal();

    ShardSession other = shards.session();
    other.lockTimeout(Duration.ofSeconds(20));
    assertThat(t.set(0, 2, "v", "v + 1").rows(other)).containsExactly("21");
    transaction.commit();
    assertThat(t.scan(0).rows(other)).containsExactly("1|11", "2|21");
  }

  @Test
  void anIdleTransactionThatHoldsOthersUpGoesOnWhetherOrNotItsGatewayAnswers() {
    Transaction holder =
        shards.gateway(new NodeId("idle")).database(Shards.DATABASE).session().begin();
    t.set(0, 1, "v", "11").count(holder);
    var waiter = shards.spawn(() -> t.set(0, 1, "v", "v + 1").rows(session));
    untilWaiting(0, 1);
    shards.scheduler.sleep(Duration.ofMillis(500));
    shards.isolate(new NodeId("idle"));
    shards.scheduler.sleep(Duration.ofSeconds(1));
    shards.heal();

    holder.commit();

    assertThat(waiter.join()).containsExactly("12");
  }

  @Test
  void aNewGatewaysFirstWriteCarriesARecentIndexSoThatItCanBeRepeated() {
    var sent = new AtomicReference<Autocommit>();
    ShardSession fresh = watching(Autocommit.class, request -> sent.compareAndSet(null, request));
    long before =
        shards
            .router(new NodeId("other"), NodeKind.PRODUCTION_GATEWAY)
            .ask(0, new ReadSeen())
            .logIndex();
    t.set(0, 1, "v", "v + 1").count(fresh);

    assertThat(before).isPositive();
    assertThat(sent.get().seen().logIndex()).isGreaterThanOrEqualTo(before);
  }

  @Test
  void aHotRowLosesNoIncrementWhileLeadersAreCutOff() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<List<String>>> writers =
        IntStream.range(0, 8)
            .mapToObj(_ ->
                shards.spawn(() -> {
                  ShardSession own = shards.session();
                  List<String> seen = new ArrayList<>();
                  while (!stop.get()) {
                    seen.addAll(t.set(0, 1, "v", "v + 1").rows(own));
                  }
                  return seen;
                }))
            .toList();
    for (int round = 0; round < 3; round++) {
      NodeId old = shards.leader(0);
      shards.isolate(old);
      shards.until(() -> !shards.leader(0).equals(old));
      shards.heal();
      shards.until(() ->
          shards.status(old).role() == RaftStatus.Role.FOLLOWER && shards.status(old).caughtUp());
    }
    stop.set(true);

    List<String> seen = writers.stream().flatMap(writer -> writer.join().stream()).toList();
    assertThat(new HashSet<>(seen)).hasSize(seen.size());
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|" + (10 + seen.size()));
  }

  @Test
  void aDeposedLeaderServesNoStaleRead() {
    NodeId old = shards.leader(0);
    t.get(0, 1).rows(session);
    shards.lose((from, to) ->
        (from.equals(old) || to.equals(old))
            && !from.equals(Shards.GATEWAY)
            && !to.equals(Shards.GATEWAY));
    t.set(0, 1, "v", "99")
        .count(shards.gateway(new NodeId("other")).database(Shards.DATABASE).session());

    assertThat(t.get(0, 1).rows(session)).containsExactly("1|99");
  }

  @Test
  void aDeposedLeaderTellsAWriteNothingThatIsStale() {
    NodeId old = shards.leader(0);
    t.get(0, 1).rows(session);
    shards.lose((from, to) ->
        (from.equals(old) || to.equals(old))
            && !from.equals(Shards.GATEWAY)
            && !to.equals(Shards.GATEWAY));
    t.delete(0, 1).count(shards.gateway(new NodeId("other")).database(Shards.DATABASE).session());

    Transaction transaction = session.begin();
    assertThat(t.set(0, 1, "v", "0").count(transaction)).isZero();
    transaction.rollback();
  }

  @Test
  void aTransactionWhoseLastStepDiesWithItsLeaderFailsOnEveryShard() {
    Transaction transaction = session.begin();
    t.set(0, 1, "v", "0").count(transaction);
    cutOffAtItsNextAnswer(1);
    t.set(1, 1, "v", "0").count(transaction);
    shards.loseLeader(1);

    assertThat(stateOf(transaction::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(t.lock(0, 1).rows(session)).containsExactly("1|10");
    assertThat(t.lock(1, 1).rows(session)).containsExactly("1|10");
  }

  @Test
  void aCommitThatLosesEveryLeaderBeforeItsLastVoteIsAbsent() {
    for (String step : List.of("commit.preparing", "commit.prepared")) {
      List<NodeId> leaders = loseLeadersAt(step, 1);
      Transaction transaction = incrementBoth(session);
      // However slow the first vote is, the second shard can neither vote nor save a copy
      // meanwhile.
      shards.isolate(leaders.getLast());

      assertThat(stateOf(transaction::commit)).as(step).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      assertBothAreFreeAndHold(10, step);
      awaitReturnOf(leaders);
    }
  }

  @Test
  void aCommitThatLosesEveryLeaderAfterItsLastVoteIsWhole() {
    int expected = 10;
    for (String step :
        List.of("commit.prepared", "commit.voted", "commit.concluding", "commit.concluded")) {
      List<NodeId> leaders = loseLeadersAt(step, step.equals("commit.prepared") ? 2 : 1);
      incrementBoth(session).commit();

      assertThat(session.lastCommit()).as(step).containsOnlyKeys(0, 1);
      assertBothAreFreeAndHold(++expected, step);
      awaitReturnOf(leaders);
    }
  }

  @Test
  void aCommitIsNotAcknowledgedWhileAnotherCanGetALowerPosition() {
    long before = positions().getFirst();
    var commit = voteAndFallSilent();
    t.set(0, 2, "v", "0").count(session);
    assertThat(commit).isNotDone();

    shards.heal();
    var own = commit.join();
    t.set(0, 2, "v", "1").count(own);
    assertThat(own.lastCommit().get(0)).isEqualTo(before + 3);
  }

  @Test
  void positionsCoverAVotedCommitThatNobodyHasConcluded() {
    List<Long> before = positions();
    voteAndFallSilent();

    assertThat(positions()).containsExactly(before.get(0) + 1, before.get(1) + 1);
    assertBothAreFreeAndHold(11, "afterwards");
  }

  @Test
  void aCutHoldsAVotedCommitThatNobodyHasConcluded() {
    var commit = voteAndFallSilent();
    var cutId = new AtomicLong();
    var marks = new AtomicReference<List<CutRequests.Marked>>();
    shards.until(() -> {
      boolean held =
          shards.all(new CutRequests.Hold(cutId.incrementAndGet())).stream()
              .allMatch(CutRequests.Held::standing);
      marks.set(shards.all(new CutRequests.Mark(cutId.get())));
      return held && marks.get().stream().allMatch(CutRequests.Marked::valid);
    });
    shards.heal();

    assertThat(commit.join().lastCommit())
        .hasSize(2)
        .allSatisfy((shard, position) ->
            assertThat(position).isLessThan(marks.get().get(shard).position()));
  }

  @Test
  void aMarkerThatOvertakesItsHoldIsVoid() {
    var cutId = new AtomicLong();
    shards.until(() -> {
      long id = cutId.incrementAndGet();
      var commit = voteAndFallSilent();
      var marking = new CompletableFuture<CompletableFuture<CutRequests.Marked>>();
      Failpoints.listen(name -> {
        if (name.equals("cut.held") && !marking.isDone()) {
          marking.complete(shards.catalog.call(0, new CutRequests.Mark(id)));
          shards.scheduler.sleep(Duration.ofMillis(30));
        }
      });
      shards.catalog.call(0, new CutRequests.Hold(id)).join();
      boolean voided = marking.isDone() && !marking.join().join().valid();
      shards.heal();
      commit.join();
      return voided;
    });
  }

  @Test
  void aRowThatAVotedCommitOnlyLockedIsNotReportedAsLocked() {
    voteAndFallSilent(t.lock(0, 2));

    assertThat(t.lock(0, 2).rows(session)).containsExactly("2|20");
  }

  @Test
  void aShardThatIsGoneBeforeTheCommitLeavesNoRowLockedOnTheOther() {

    List<Transaction> transactions = List.of(shards.session().begin(), shards.session().begin());
    for (int i = 0; i < transactions.size(); i++) {
      t.set(0, i + 1, "v", "0").count(transactions.get(i));
      t.set(1, i + 1, "v", "0").count(transactions.get(i));
    }
    shards.replicas(1).forEach(shards::stop);

    assertThat(
            transactions.stream()
                .map(transaction -> shards.spawn(() -> stateOf(transaction::commit)))
                .toList())
        .extracting(CompletableFuture::join)
        .containsExactly(SqlState.CANNOT_CONNECT_NOW, SqlState.CANNOT_CONNECT_NOW);
    assertThat(t.lock(0, 1).rows(session)).containsExactly("1|10");
    assertThat(t.lock(0, 2).rows(session)).containsExactly("2|20");
  }

  @Test
  void aLeaderWhoseLoopIsStuckIsReplaced() {
    var stuck = new AtomicBoolean();
    var thawed = new CompletableFuture<Void>();
    Failpoints.listen(name -> {
      if (name.equals("cut.held") && !stuck.getAndSet(true)) {
        thawed.join();
      }
    });
    NodeId old = shards.leader(0);
    try {
      shards.catalog.call(0, new CutRequests.Hold(1));
      shards.until(stuck::get);

      assertThat(t.set(0, 1, "v", "v + 1").rows(session)).containsExactly("11");
      assertThat(shards.leader(0)).isNotEqualTo(old);
    } finally {
      thawed.complete(null);
    }
  }

  @Test
  void shardsFindAnOutcomeRoundACutLinkBetweenTheirLeaders() {
    Set<NodeId> leaders = Set.of(shards.leader(0), shards.leader(1));
    voteAndFallSilent();
    shards.lose(
        (from, to) -> from.equals(SILENT) || (leaders.contains(from) && leaders.contains(to)));

    assertBothAreFreeAndHold(11, "afterwards");
  }

  @Test
  void aDeadlockAcrossShardsFailsExactlyOne() {
    Transaction first = shards.session().begin();
    Transaction second = shards.session().begin();
    t.set(0, 1, "v", "1").count(first);
    t.set(1, 1, "v", "2").count(second);
    BiFunction<Transaction, TestTable.Statement, CompletableFuture<SqlState>> finish =
        (transaction, statement) ->
            shards.spawn(() -> {
              try {
                statement.count(transaction);
                transaction.commit();
                return SqlState.SUCCESSFUL_COMPLETION;
              } catch (SqlException e) {
                transaction.rollback();
                return e.state();
              }
            });
    var one = finish.apply(first, t.set(1, 1, "v", "1"));
    var two = finish.apply(second, t.set(0, 1, "v", "2"));

    assertThat(List.of(one.join(), two.join()))
        .containsExactlyInAnyOrder(SqlState.SUCCESSFUL_COMPLETION, SqlState.DEADLOCK_DETECTED);
    assertThat(t.get(0, 1).rows(session)).isEqualTo(t.get(1, 1).rows(session));
  }

  @Test
  void aDeadGatewaysLocksAreFreedAndALiveOnesAreKept() {
    NodeId doomed = new NodeId("doomed");
    Transaction abandoned = shards.gateway(doomed).database(Shards.DATABASE).session().begin();
    Transaction idle = shards.session().begin();
    t.set(0, 2, "v", "21").count(idle);
    t.set(0, 1, "v", "0").count(abandoned);
    shards.isolate(doomed);

    assertThat(t.set(0, 1, "v", "v + 1").rows(session)).containsExactly("11");
    idle.commit();
    assertThat(t.get(0, 2).rows(session)).containsExactly("2|21");
    shards.heal();
    assertThat(stateOf(abandoned::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aCancelEndsALockWait() {
    Transaction holder = shards.session().begin();
    t.lock(0, 1).count(holder);
    var waiter = shards.spawn(() -> t.delete(0, 1).count(session));
    untilWaiting(0, 1);
    session.cancel();

    assertThat(stateOf(waiter::join)).isEqualTo(SqlState.QUERY_CANCELED);
    holder.commit();
    assertThat(t.get(0, 1).rows(shards.session())).containsExactly("1|10");
  }

  @Test
  void aLockTimeoutEndsALockWait() {
    Transaction holder = shards.session().begin();
    t.lock(0, 1).count(holder);
    session.lockTimeout(Duration.ofMillis(50));

    assertThat(stateOf(() -> t.delete(0, 1).count(session))).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    holder.rollback();
    assertThat(t.delete(0, 1).count(session)).isOne();
  }

  @Test
  void aUniqueValueStaysTakenWhileItsRowMovesToAnotherKey() {
    shards.alter("CREATE UNIQUE INDEX ON t (k, v)");
    TestTable table = shards.table("t");
    table.set(0, 2, "id", "id").count(session);
    assertThat(stateOf(() -> table.insert(0, 4, 10).count(session)))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
    shards.lose((from, to) -> between(0, 0, from, to));
    var move = shards.spawn(() -> table.set(0, 1, "id", "3").count(shards.session()));
    shards.scheduler.sleep(Duration.ofMillis(40));
    var duplicate = shards.spawn(() -> table.insert(0, 4, 10).count(shards.session()));
    shards.scheduler.sleep(Duration.ofMillis(40));
    shards.heal();

    assertThat(move.join()).isOne();
    assertThat(stateOf(duplicate::join)).isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aLongScanReadsOneSnapshotAcrossWritesASwapAndAChangeOfLeader() {
    t.insertAll(0, IntStream.rangeClosed(3, 50_000).mapToObj(id -> List.<Object>of(id, 7)).toList())
        .count(session);
    TestTable.Statement scan = t.scan(0);
    Result result = session.execute(scan.plan(), scan.shards());
    t.delete(0, 50_000).count(shards.session());
    shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v * 2");
    shards.changeLeader(0);
    // Long enough for a cursor that nobody vouches for to expire.
    shards.scheduler.sleep(Duration.ofSeconds(6));

    List<String> rows = TestTable.text(result);
    assertThat(rows.size()).isEqualTo(50_000);
    assertThat(rows.getLast()).isEqualTo("50000|7");
  }

  @Test
  void aScanFinishesOnANodeThatIsStopping() {
    t.insertAll(0, IntStream.rangeClosed(3, 50_000).mapToObj(id -> List.<Object>of(id, 7)).toList())
        .count(session);
    TestTable.Statement scan = t.scan(0);
    Result result = session.execute(scan.plan(), scan.shards());
    NodeId old = shards.leader(0);
    var stopped =
        shards.spawn(() -> {
          shards.stop(old);
          return old;
        });
    shards.until(() -> !shards.leader(0).equals(old));
    shards.scheduler.sleep(Duration.ofSeconds(1));

    assertThat(TestTable.text(result).size()).isEqualTo(50_000);
    stopped.join();
  }

  @Test
  void aReplicaThatFellOffTheLogCatchesUpFromASnapshot() {
    NodeId leader = shards.leader(0);
    List<NodeId> followers =
        shards.replicas(0).stream().filter(node -> !node.equals(leader)).toList();
    shards.stop(followers.getFirst());
    for (int from = 100; from < 200_000; from += 5000) {
      t.insertAll(
              0,
              IntStream.range(from, from + 5000).mapToObj(id -> List.<Object>of(id, id)).toList())
          .count(session);
    }
    shards.alter("CREATE INDEX ON t (v)");
    shards.start(followers.getFirst());
    shards.until(() -> shards.status(followers.getFirst()).caughtUp());
    shards.until(() -> {
      shards.changeLeader(0);
      return shards.leader(0).equals(followers.getFirst());
    });

    assertThat(shards.table("t").scan(0).rows(session).size()).isEqualTo(200_002);
  }

  @Test
  void aCutSplitsNoTransaction() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<List<SortedMap<Integer, Long>>>> writers =
        IntStream.rangeClosed(1, 2)
            .mapToObj(id ->
                shards.spawn(() -> {
                  ShardSession own = shards.session();
                  List<SortedMap<Integer, Long>> commits = new ArrayList<>();
                  while (!stop.get()) {
                    Transaction transaction = own.begin();
                    t.set(0, id, "v", "v + 1").count(transaction);
                    t.set(1, id, "v", "v - 1").count(transaction);
                    transaction.commit();
                    commits.add(own.lastCommit());
                  }
                  return commits;
                }))
            .toList();
    var cuts = new ArrayList<List<CutRequests.Marked>>();
    var cutId = new AtomicLong();
    shards.until(() -> {
      boolean held =
          shards.all(new CutRequests.Hold(cutId.incrementAndGet())).stream()
              .allMatch(CutRequests.Held::standing);
      List<CutRequests.Marked> marks = shards.all(new CutRequests.Mark(cutId.get()));
      if (held && marks.stream().allMatch(CutRequests.Marked::valid)) {
        cuts.add(marks);
      }
      return cuts.size() == 100;
    });
    stop.set(true);

    List<SortedMap<Integer, Long>> commits =
        writers.stream().flatMap(writer -> writer.join().stream()).toList();
    assertThat(commits).hasSizeGreaterThan(20);
    for (var cut : cuts) {
      assertThat(commits)
          .allMatch(commit ->
              (commit.get(0) < cut.get(0).position()) == (commit.get(1) < cut.get(1).position()));
    }
  }

  @Test
  void aHoldThatNoCommitWaitsForOutlastsASlowShard() {
    var cutId = new AtomicLong();
    shards.until(() -> {
      shards.all(new CutRequests.Hold(cutId.incrementAndGet()));
      t.set(0, 1, "v", "v + 1").count(session);
      shards.scheduler.sleep(Duration.ofMillis(200));
      return shards.all(new CutRequests.Mark(cutId.get())).stream()
          .allMatch(CutRequests.Marked::valid);
    });

    assertThat(t.get(0, 1).rows(session)).containsExactly("1|" + (10 + cutId.get()));
  }

  @Test
  void aHoldThatNobodyEndsExpiresAndVoidsItsCut() {
    shards.all(new CutRequests.Hold(1));
    Transaction transaction = session.begin();
    t.set(0, 1, "v", "0").count(transaction);
    t.set(1, 1, "v", "0").count(transaction);
    transaction.commit();

    assertThat(shards.all(new CutRequests.Mark(1))).anyMatch(marked -> !marked.valid());
  }

  @Test
  void theBranchClusterCannotWrite() {
    for (NodeKind kind : List.of(NodeKind.BRANCH_GATEWAY, NodeKind.BRANCH_SHARD)) {
      ShardSession outsider =
          new ClusterClient(shards.router(new NodeId(kind.name()), kind), shards.scheduler)
              .database(Shards.DATABASE)
              .session();
      assertThat(stateOf(() -> t.delete(0, 1).count(outsider)))
          .isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE);
    }
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|10");
  }

  private Transaction incrementBoth(ShardSession own) {
    Transaction transaction = own.begin();
    t.set(0, 1, "v", "v + 1").count(transaction);
    t.set(1, 1, "v", "v + 1").count(transaction);
    return transaction;
  }

  @Test
  void aWriteFollowsAPreparedCommitThatItsConnectionHasRead() {
    long version = shards.schema().version();
    var latest = new AtomicReference<Autocommit>();
    ShardSession copier = watching(Autocommit.class, latest::set);
    t.set(0, 2, "v", "v").count(copier);
    long raised = 100;
    shards
        .router(new NodeId("reader"), NodeKind.PRODUCTION_GATEWAY)
        .ask(1, new Fence(Shards.DATABASE, raised, version, null));

    var commit = voteAndFallSilent();
    try (ReadPoint point = copier.readPoint(version, Set.of(0), false)) {
      assertThat(TestTable.text(copier.execute(t.get(0, 1).plan(), t.get(0, 1).shards(), point)))
          .containsExactly("1|11");
    }
    t.set(0, 2, "v", "11").count(copier);

    assertThat(latest.get().seen().stamp()).isGreaterThan(raised);
    shards.heal();
    commit.join();
  }

  private void assertBothAreFreeAndHold(int value, String when) {
    assertThat(t.set(0, 1, "v", "v").rows(session)).as(when).containsExactly("" + value);
    assertThat(t.set(1, 1, "v", "v").rows(session)).as(when).containsExactly("" + value);
  }

  /** Cuts the present leaders off once a step has been reached so many times, and returns them. */
  private List<NodeId> loseLeadersAt(String step, int times) {
    List<NodeId> leaders = List.of(shards.leader(0), shards.leader(1));
    var reached = new AtomicInteger();
    Failpoints.listen(name -> {
      if (name.equals(step) && reached.incrementAndGet() == times) {
        shards.lose((from, to) -> leaders.contains(from) || leaders.contains(to));
      }
    });
    return leaders;
  }

  private void awaitReturnOf(List<NodeId> leaders) {
    shards.heal();
    shards.until(() ->
        leaders.stream()
            .map(shards::status)
            .allMatch(status -> status.role() == RaftStatus.Role.FOLLOWER && status.caughtUp()));
  }

  /**
   * Commits through a gateway that is cut off between the votes and the conclusion. The result is
   * its session, once the network has healed and the commit is acknowledged.
   */
  private CompletableFuture<ShardSession> voteAndFallSilent(TestTable.Statement... more) {
    var voted = new CompletableFuture<Void>();
    Failpoints.listen(name -> {
      if (name.equals("commit.voted") && !voted.isDone()) {
        shards.isolate(SILENT);
        voted.complete(null);
      }
    });
    var silent = shards.gateway(SILENT).database(Shards.DATABASE).session();
    Transaction transaction = incrementBoth(silent);
    List.of(more).forEach(statement -> statement.count(transaction));
    var commit =
        shards.spawn(() -> {
          transaction.commit();
          return silent;
        });
    CompletableFuture.anyOf(voted, commit).join();
    return commit;
  }

  private List<Long> positions() {
    return shards.all(new ReadPosition(Shards.DATABASE)).stream()
        .map(position -> position.value())
        .toList();
  }

  /** Returns a session whose requests of one type are shown to a watcher as they are sent. */
  private <R> ShardSession watching(Class<R> type, Consumer<R> watcher) {
    return shards
        .watchedGateway(
            new NodeId("watched"),
            request -> {
              if (type.isInstance(request)) {
                watcher.accept(type.cast(request));
              }
            })
        .database(Shards.DATABASE)
        .session();
  }

  @Test
  void aCancelThatArrivesLateSparesTheNextStatementOfItsTransaction() {
    List<Request<?>> interrupts = new CopyOnWriteArrayList<>();
    ShardSession watched = watching(Interrupt.class, interrupts::add);
    Transaction holder = session.begin();
    t.lock(0, 1).count(holder);
    Transaction transaction = watched.begin();
    var cancelled = shards.spawn(() -> t.delete(0, 1).count(transaction));
    untilWaiting(0, 1);
    watched.cancel();
    assertThat(stateOf(cancelled::join)).isEqualTo(SqlState.QUERY_CANCELED);
    watched.clearCancel();
    untilWaiting(0, 0);

    var next = shards.spawn(() -> t.delete(0, 1).count(transaction));
    untilWaiting(0, 1);
    Router late = shards.router(new NodeId("late"), NodeKind.PRODUCTION_GATEWAY);
    interrupts.forEach(interrupt -> late.ask(0, interrupt));
    holder.rollback();
    assertThat(next.join()).isOne();
  }

  @Test
  void aCancelledLoneWriteDoesNotOutwaitASilentShard() {
    var sent = new Semaphore(0);
    ShardSession watched = watching(Autocommit.class, _ -> sent.release());
    t.set(0, 1, "v", "11").count(watched);
    sent.drainPermits();
    shards.lose((from, to) -> shards.replicas(0).contains(to) && !between(0, 0, from, to));
    var running = shards.spawn(() -> t.set(0, 1, "v", "12").count(watched));
    sent.acquireUninterruptibly();
    watched.cancel();

    assertThat(stateOf(running::join)).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    assertThatThrownBy(running::join)
        .cause()
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.detail()).contains("was cancelled"));
  }

  @Test
  void aCancelledLoneWriteThatReachedNobodyIsKnownToHaveFailed() {
    var sent = new Semaphore(0);
    ShardSession watched = watching(Autocommit.class, _ -> sent.release());
    t.set(0, 1, "v", "11").count(watched);
    sent.drainPermits();
    shards.replicas(0).forEach(shards::stop);
    var running = shards.spawn(() -> t.set(0, 1, "v", "12").count(watched));
    sent.acquireUninterruptibly();
    watched.cancel();

    assertThat(stateOf(running::join)).isEqualTo(SqlState.QUERY_CANCELED);
  }
}
