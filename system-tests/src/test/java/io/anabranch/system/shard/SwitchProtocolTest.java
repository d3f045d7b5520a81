package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The schema switch, stopped between its steps while writes meet it. */
class SwitchProtocolTest extends ShardsFixture {
  private static final String WIDEN =
      "ALTER TABLE t ALTER v TYPE bigint, ADD w bigint GENERATED ALWAYS AS (v / 5) STORED";
  private static final String UNIQUE = "CREATE UNIQUE INDEX ON t (k, v)";

  @AfterEach
  void stopListening() {
    Failpoints.listen(null);
  }

  @Test
  void aRestartedShardStillReportsTheRowsThatItBuilt() {
    shards.build(WIDEN);
    shards.replicas(1).forEach(shards::stop);
    shards.replicas(1).forEach(shards::start);
    shards.until(() -> shards.phases().stream().allMatch(Phase.READY::equals));

    assertThat(shards.progress())
        .allMatch(shard -> shard.rowsCopied() == 2 && shard.rowsTotal() == 2);
  }

  @Test
  void aShardThatLacksAnEarlierSwapVotesNo() {
    shards.build(WIDEN);
    long version = shards.schema().version();

    assertThat(shards.armFrom(version + 1, 1)).containsOnly(Phase.READY);
    assertThat(shards.armFrom(version, 2)).containsOnly(Phase.ARMED);
  }

  @Test
  void aLateDuplicateStandsAndBlocksTheSwitchUntilItIsFixed() {
    shards.build(UNIQUE);
    t.insert(1, 3, 10).count(session);

    assertThat(shards.arm(1)).containsExactly(Phase.ARMED, Phase.READY);
    assertThat(shards.progress().get(1).misfits().count()).isPositive();
    assertThat(t.scan(1).rows(session)).containsExactly("1|10", "2|20", "3|10");

    t.delete(1, 3).count(session);
    shards.swap(2);
    assertThat(stateOf(() -> shards.table("t").insert(1, 3, 10).count(session)))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aWriteThatDoesNotFitAnArmedShardWins() {
    shards.build(UNIQUE);
    shards.arm(1);
    t.insert(1, 3, 10).count(session);

    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.ABORT);
    assertThat(t.get(1, 3).rows(session)).containsExactly("3|10");
  }

  @Test
  void aWriteThatDoesNotFitIsJudgedByTheNewSchemaOnceCommitIsDecided() {
    shards.build(UNIQUE);
    shards.arm(1);
    shards.decide(1, Outcome.COMMIT);

    assertThatThrownBy(() -> t.insert(1, 3, 10).count(session))
        .isInstanceOf(StaleSchemaException.class);
    TestTable after = new TestTable(shards.client.database(Shards.DATABASE).schema(), "t");
    assertThat(stateOf(() -> after.insert(1, 3, 10).count(session)))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void writesThatFitPassAnArmedShardWhoseDecisionIsOutOfReachAndOthersFail() {
    shards.build(UNIQUE);
    shards.arm(1);
    shards.lose((from, to) -> between(1, 0, from, to));

    assertThat(t.insert(1, 3, 30).count(session)).isEqualTo(1);
    assertThat(stateOf(() -> t.insert(1, 4, 10).count(session)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(t.scan(1).rows(session)).containsExactly("1|10", "2|20", "3|30");
  }

  @Test
  void anAttemptWhoseCoordinatorHangsAbortsItselfAndARetrySucceeds() {
    shards.build(WIDEN);
    shards.arm(1);
    shards.until(() -> shards.phases().stream().allMatch(phase -> phase == Phase.READY));

    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.ABORT);
    assertThat(shards.arm(1)).doesNotContain(Phase.ARMED);
    shards.swap(2);
    assertThat(shards.table("t").get(1, 1).rows(session)).containsExactly("1|10|2");
  }

  @Test
  void aDecidedSwitchFinishesWithoutItsCoordinatorAndThroughNewLeaders() {
    shards.build(WIDEN);
    shards.arm(1);
    shards.decide(1, Outcome.COMMIT);
    shards.changeLeader(1);
    shards.until(() -> shards.phases().stream().allMatch(phase -> phase == Phase.SWAPPED));

    long position = shards.progress().get(1).swapPosition();
    assertThat(shards.finish(1, 1, Outcome.COMMIT).swapPosition()).isEqualTo(position).isPositive();
    assertThat(shards.decide(1, Outcome.ABORT)).isEqualTo(Outcome.COMMIT);
    assertThat(shards.cancel(0).phase()).isEqualTo(Phase.SWAPPED);
    assertThat(shards.schema().version()).isEqualTo(2);
  }

  @Test
  void aStatementOnTheNewSchemaMakesAnArmedShardSwap() {
    shards.build(WIDEN);
    shards.arm(1);
    shards.decide(1, Outcome.COMMIT);
    shards.finish(0, 1, Outcome.COMMIT);

    assertThat(shards.table("t").get(1, 2).rows(session)).containsExactly("2|20|4");
    assertThatThrownBy(() -> t.get(1, 2).rows(session)).isInstanceOf(StaleSchemaException.class);
  }

  @Test
  void aCancelledSwitchCannotBeRevived() {
    shards.build(WIDEN);
    shards.arm(1);
    assertThat(shards.cancel(0).phase()).isEqualTo(Phase.CANCELLED);

    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.ABORT);
    assertThat(shards.cancel(1).phase()).isEqualTo(Phase.CANCELLED);
    assertThat(shards.arm(2)).containsOnly(Phase.CANCELLED);
    assertThat(t.get(1, 1).rows(session)).containsExactly("1|10");
  }

  @Test
  void anOpenTransactionRidesThroughTwoSwapsWithItsLocksAndSavepoints() {
    Transaction transaction = session.begin();
    t.set(0, 1, "v", "15").count(transaction);
    t.insert(1, 3, 35).count(transaction);
    int savepoint = transaction.mark();
    t.set(0, 1, "v", "95").count(transaction);
    shards.alter(WIDEN);
    shards.alter(UNIQUE);
    TestTable after = shards.table("t");

    assertThat(stateOf(() -> after.lock(0, 1).count(shards.session())))
        .isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    assertThat(after.get(0, 1).rows(transaction)).containsExactly("1|95|19");
    transaction.rollbackTo(savepoint);
    transaction.commit();
    assertThat(after.get(0, 1).rows(session)).containsExactly("1|15|3");
    assertThat(after.get(1, 3).rows(session)).containsExactly("3|35|7");
  }

  @Test
  void anOpenTransactionWhoseWritesDoNotFitFailsAlone() {
    Transaction misfit = shards.session().begin();
    Transaction fit = shards.session().begin();
    t.insert(0, 3, 10).count(misfit);
    t.insert(0, 4, 40).count(fit);
    shards.alter(UNIQUE);

    assertThat(stateOf(misfit::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    fit.commit();
    assertThat(shards.table("t").scan(0).rows(session)).containsExactly("1|10", "2|20", "4|40");
  }

  @Test
  void whatWasReadBeforeARewriteCannotBeWrittenAfterItOnAnyShard() {
    Transaction reader = shards.session().begin();
    Transaction writer = shards.session().begin();
    t.get(0, 1).rows(reader);
    t.set(0, 2, "v", "21").count(writer);
    shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v * 100");
    TestTable after = shards.table("t");

    assertThat(stateOf(() -> after.set(1, 1, "v", "11").count(reader)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    writer.commit();
    assertThat(after.scan(0).rows(session)).containsExactly("1|1000", "2|2100");
  }

  @Test
  void aNewPrimaryKeyFailsOpenWritersAndFreesTheirLocks() {
    Transaction writer = shards.session().begin();
    t.set(0, 1, "v", "11").count(writer);
    shards.alter("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, v)");

    assertThat(shards.table("t").lock(0, 10).rows(session)).containsExactly("1|10");
    assertThat(stateOf(writer::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aPreparedTransactionIsTranslatedToANewKeyAndNeverFailed() {
    shards.build("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, v)");
    CompletableFuture<?> commit =
        decidedButNotConcluded(
            t.set(0, 1, "v", "11"),
            t.set(1, 1, "v", "11"),
            t.set(0, 2, "v", "10"),
            t.set(1, 2, "v", "10"));
    shards.swap(1);
    shards.changeLeader(0);
    shards.changeLeader(1);
    shards.heal();
    commit.join();

    TestTable after = shards.table("t");
    assertThat(after.scan(0).rows(session)).containsExactly("2|10", "1|11");
    assertThat(after.scan(1).rows(session)).containsExactly("2|10", "1|11");
  }

  @Test
  void aPreparedTransactionThatDoesNotFitStopsTheVote() {
    shards.build(UNIQUE);
    CompletableFuture<?> commit = decidedButNotConcluded(t.insert(0, 3, 10), t.insert(1, 3, 10));

    assertThat(shards.arm(1)).doesNotContain(Phase.ARMED);
    shards.heal();
    commit.join();
    assertThat(shards.progress()).allMatch(progress -> progress.misfits().count() > 0);
  }

  @Test
  void aPreparedTransactionStopsTheResetOfItsTable() {
    shards.buildReset("t");
    CompletableFuture<?> commit = decidedButNotConcluded(t.insert(0, 3, 30), t.insert(1, 3, 30));

    assertThat(shards.arm(1)).doesNotContain(Phase.ARMED);
    shards.heal();
    commit.join();
  }

  @Test
  void aPreparedTransactionDoesNotStopTheResetOfAnotherTable() {
    shards.alter("CREATE TABLE other (k bigint PRIMARY KEY)");
    t = shards.table("t");
    shards.buildReset("other");
    CompletableFuture<?> commit = decidedButNotConcluded(t.insert(0, 3, 30), t.insert(1, 3, 30));

    assertThat(shards.arm(1)).containsOnly(Phase.ARMED);
    shards.heal();
    commit.join();
  }

  @Test
  void everyWriteAcknowledgedThroughManySwapsIsInTheNewTable() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<Integer>> writers =
        IntStream.range(0, 8)
            .mapToObj(writer ->
                shards.spawn(() -> {
                  ShardSession own = shards.session();
                  int shard = writer % Shards.COUNT;
                  int rounds = 0;
                  for (; !stop.get(); rounds++) {
                    int id = 1_000_000 * (writer + 1) + 2 * rounds;
                    planned(table -> table.insert(shard, id, id).count(own));
                    planned(table -> table.set(shard, id, "id", "id + 1").count(own));
                    planned(table -> table.set(shard, 1, "v", "v + 1").count(own));
                  }
                  return rounds;
                }))
            .toList();
    for (int i = 0; i < 6; i++) {
      shards.alterBesideWrites(
          "ALTER TABLE t ALTER v TYPE "
              + (i % 2 == 0 ? "bigint" : "integer")
              + "; CREATE INDEX ON t (v)");
    }
    stop.set(true);

    List<Integer> rounds = writers.stream().map(CompletableFuture::join).toList();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      var expected = new ArrayList<>(List.of("", "2|20"));
      int increments = 0;
      for (int writer = shard; writer < rounds.size(); writer += Shards.COUNT) {
        increments += rounds.get(writer);
        for (int round = 0; round < rounds.get(writer); round++) {
          int id = 1_000_000 * (writer + 1) + 2 * round;
          expected.add((id + 1) + "|" + id);
        }
      }
      expected.set(0, "1|" + (10 + increments));
      assertThat(increments).isPositive();
      assertThat(shards.table("t").scan(shard).rows(session)).isEqualTo(expected);
    }
  }

  @Test
  void aCommitTooLargeToCheckMakesTheAttemptGiveWay() {
    shards.build(WIDEN);
    shards.arm(1);
    t.insertAll(1, IntStream.range(3, 20_003).mapToObj(id -> List.<Object>of(id, id)).toList())
        .count(session);

    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.ABORT);
    shards.swap(2);
    assertThat(shards.table("t").get(1, 20_000).rows(session)).containsExactly("20000|20000|4000");
  }

  @Test
  void aLargeTransactionRestsOnlyWhileItIsAskedToMakeWay() {
    var rests = new AtomicLong();
    Failpoints.listen(name -> rests.addAndGet(name.equals("commit.rested") ? 1 : 0));
    t.insertAll(1, IntStream.range(3, 100_003).mapToObj(id -> List.<Object>of(id, id)).toList())
        .count(session);
    assertThat(rests).hasValue(0);

    var delete = shards.spawn(() -> t.deleteAll(1).count(session));
    while (!delete.isDone() && rests.get() < 3) {
      shards.all(new SwitchRequests.MakeWay(Shards.DATABASE));
      shards.scheduler.sleep(Duration.ofMillis(20));
    }

    assertThat(delete.join()).isEqualTo(100_002);
    assertThat(rests).hasValueGreaterThanOrEqualTo(3);
  }

  @Test
  void rowsThatMoveBehindTheCopyOrChangeTwiceDuringItEndUpRight() {
    int rows = 200_000;
    t.insertAll(0, IntStream.range(3, rows).mapToObj(id -> List.<Object>of(id, 0)).toList())
        .count(session);
    var stop = new AtomicBoolean();
    CompletableFuture<Integer> mover =
        shards.spawn(() -> {
          ShardSession own = shards.session();
          int moved = 0;
          do {
            int id = rows - ++moved;
            planned(table -> table.set(0, id, "id", "-id").count(own));
            planned(table -> table.set(0, -id, "v", "5").count(own));
            planned(table -> table.set(0, -id, "v", "v + 10").count(own));
          } while (!stop.get());
          return moved;
        });
    shards.alter(WIDEN);
    stop.set(true);

    int firstMoved = rows - mover.join();
    List<String> expected =
        Stream.of(
                IntStream.range(1 - rows, 1 - firstMoved).mapToObj(id -> id + "|15|3"),
                Stream.of("1|10|2", "2|20|4"),
                IntStream.range(3, firstMoved).mapToObj(id -> id + "|0|0"))
            .flatMap(part -> part)
            .toList();
    assertThat(shards.table("t").scan(0).rows(session)).isEqualTo(expected);
  }

  @Test
  void aBuildEndsAlthoughInsertsKeepExtendingTheTable() {
    var rows = new AtomicInteger(2);
    var stop = new AtomicBoolean();
    CompletableFuture<?> loader =
        shards.spawn(() -> {
          ShardSession own = shards.session();
          while (!stop.get()) {
            var batch = rows(rows.get() + 1, rows.get() + 100);
            planned(table -> table.insertAll(0, batch).count(own));
            rows.addAndGet(batch.size());
          }
          return rows;
        });
    shards.until(() -> rows.get() > 20_000);
    int atStart = rows.get();
    shards.alter("CREATE INDEX ON t (v)");
    int atSwap = rows.get();
    stop.set(true);
    loader.join();

    assertThat(atSwap).isGreaterThan(atStart);
    assertThat(shards.table("t").scan(0).rows(session).size()).isEqualTo(rows.get());
  }

  @Test
  void aDroppedTableLeavesTheDiskAfterTheSwapAndNotInIt() {
    shards.alter("CREATE TABLE old (k bigint, id bigint, v integer, PRIMARY KEY (k, id))");
    shards.table("old").insertAll(0, rows(1, 50_000)).count(session);
    // The change log keeps the inserts, so most of the bytes must come from elsewhere.
    shards.alter(
        "ALTER TABLE old ADD a uuid DEFAULT gen_random_uuid(), ADD b uuid DEFAULT gen_random_uuid(); CREATE INDEX ON old (a); CREATE INDEX ON old (b)");
    long full = storedBytes();
    TestTable.Statement scan = shards.table("old").scan(0);
    Result reading = session.execute(scan.plan(), scan.shards());

    shards.alter("DROP TABLE old");

    assertThat(shards.table("t").set(0, 1, "v", "11").count(shards.session())).isOne();
    assertThat(storedBytes()).as("the leader's third").isGreaterThan(full / 4);
    assertThat(TestTable.text(reading).size()).isEqualTo(50_000);

    shards.until(() -> storedBytes() < full / 4);
  }

  private static List<List<Object>> rows(int firstId, int lastId) {
    return IntStream.rangeClosed(firstId, lastId).mapToObj(id -> List.<Object>of(id, id)).toList();
  }

  private long storedBytes() {
    return Streams.stream(Files.fileTraverser().breadthFirst(folder.toFile()))
        .filter(file -> file.getName().contains(".sst"))
        .mapToLong(File::length)
        .sum();
  }

  /** Does as a gateway does: plans on the cached schema, and again if that was stale. */
  private void planned(Consumer<TestTable> statement) {
    try {
      statement.accept(new TestTable(shards.client.database(Shards.DATABASE).schema(), "t"));
    } catch (StaleSchemaException e) {
      planned(statement);
    }
  }

  /** Leaves a transaction that has all its votes prepared on its shards until the network heals. */
  private CompletableFuture<?> decidedButNotConcluded(TestTable.Statement... statements) {
    var gateway = new NodeId("cut-off");
    var voted = new CompletableFuture<Void>();
    BiPredicate<NodeId, NodeId> acrossShards =
        (from, to) -> between(0, 1, from, to) || between(1, 0, from, to);
    Failpoints.listen(name -> {
      if (name.equals("commit.voted")) {
        shards.lose(acrossShards.or((from, _) -> from.equals(gateway)));
        voted.complete(null);
      }
    });
    ShardSession own = shards.gateway(gateway).database(Shards.DATABASE).session();
    Transaction transaction = own.begin();
    Stream.of(statements).forEach(statement -> statement.count(transaction));
    shards.lose(acrossShards);
    var commit =
        shards.spawn(() -> {
          transaction.commit();
          return transaction;
        });
    CompletableFuture.anyOf(voted, commit).join();
    return commit;
  }
}
