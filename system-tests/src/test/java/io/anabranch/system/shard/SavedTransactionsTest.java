package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Operation.Advisory;
import io.anabranch.protocol.sql.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open transactions go on under the next leader, with their writes, locks and savepoints. */
class SavedTransactionsTest extends ShardsFixture {
  private static final String WIDEN =
      "ALTER TABLE t ALTER v TYPE bigint, ADD twice bigint GENERATED ALWAYS AS (v * 2) STORED";

  @Test
  void aSnapshotShowsItsOwnWritesAfterOtherDdlAndAHandover() {
    try (ReadPoint point = session.snapshot().point()) {
      Transaction transaction = session.begin();
      transaction.readsAt(point);
      t.insert(0, 3, 30).count(transaction);
      shards.alter("CREATE TABLE other (k bigint PRIMARY KEY)");
      shards.changeLeader(0);

      TestTable.Statement get = t.get(0, 3);
      assertThat(TestTable.text(transaction.execute(get.plan(), get.shards(), point)))
          .containsExactly("3|30");
    }
  }

  @Test
  void aCascadeWhoseAnswerIsLostWithItsLeaderStands() {
    handOverBesideACascade((other, holder) -> {
      NodeId leader = shards.leader(0);
      shards.lose((from, to) -> from.equals(leader) && to.equals(Shards.GATEWAY));
      holder.rollback();
      shards.table("t").set(0, 1, "v", "11").count(other);
    });
  }

  @Test
  void aHandoverWaitsForACascade() {
    handOverBesideACascade((_, holder) ->
        shards.spawn(() -> {
          shards.scheduler.sleep(Duration.ofSeconds(1));
          holder.rollback();
          return true;
        }));
  }

  private void handOverBesideACascade(BiConsumer<ShardSession, Transaction> release) {
    shards.alter(
        "CREATE TABLE tree (k bigint, id bigint, v bigint, PRIMARY KEY (k, id), FOREIGN KEY (k, v) REFERENCES tree ON UPDATE CASCADE)");
    TestTable tree = shards.table("tree");
    tree.insert(0, 2, null).count(session);
    tree.insert(0, 3, null).count(session);
    tree.insert(0, 10, 2).count(session);
    ShardSession other = shards.gateway(new NodeId("other")).database(Shards.DATABASE).session();
    Transaction holder = other.begin();
    tree.lock(0, 10).count(holder);
    Transaction transaction = session.begin();
    transaction.startWrite(true);
    tree.set(0, 2, "id", "1").count(transaction);
    tree.set(0, 3, "id", "2").count(transaction);
    var ending =
        shards.spawn(() -> {
          transaction.endWrite();
          return transaction;
        });
    untilWaiting(0, 1);

    release.accept(other, holder);
    shards.changeLeader(0);
    shards.heal();
    ending.join().commit();

    assertThat(tree.get(0, 10).rows(session)).containsExactly("10|1");
  }

  @Test
  void handoversKeepWritesLocksAndSavepoints() {
    Transaction transaction = session.begin();
    t.set(0, 1, "v", "v + 1").count(transaction);
    t.delete(1, 1).count(transaction);
    t.lock(1, 2).count(transaction);
    int savepoint = transaction.mark();
    t.set(0, 2, "v", "0").count(transaction);
    for (int shard : List.of(0, 1, 0, 1)) {
      shards.changeLeader(shard);
    }

    ShardSession other = shards.session();
    assertThat(stateOf(() -> t.lock(1, 2).count(other))).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    assertThat(t.scan(0).rows(other)).containsExactly("1|10", "2|20");
    assertThat(t.scan(0).rows(transaction)).containsExactly("1|11", "2|0");
    transaction.rollbackTo(savepoint);
    shards.changeLeader(0);
    assertThat(t.set(0, 2, "v", "v + 2").rows(other)).containsExactly("22");
    transaction.commit();

    assertThat(t.scan(0).rows(other)).containsExactly("1|11", "2|22");
    assertThat(t.scan(1).rows(other)).containsExactly("2|20");
  }

  @Test
  void busyTransactionsOnOneRowNeitherFailNorRepeatAStep() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<Integer>> writers =
        IntStream.range(0, 6)
            .mapToObj(writer -> shards.spawn(() -> incrementUntil(stop, 1 + writer % 2)))
            .toList();
    for (int round = 0; round < 20; round++) {
      shards.changeLeader(round % Shards.COUNT);
    }
    stop.set(true);

    int commits = writers.stream().mapToInt(CompletableFuture::join).sum();
    assertThat(commits).isPositive();
    assertThat(total(0)).isEqualTo(30 + 2 * commits);
    assertThat(total(1)).isEqualTo(30 + commits);
  }

  @Test
  void aStatementThatWaitedStartsAgainIfASavedTransactionExchangedItsRowsKeys() {
    Transaction transaction = session.begin();
    t.set(0, 1, "id", "0").count(transaction);
    t.set(0, 2, "id", "1").count(transaction);
    t.set(0, 0, "id", "2").count(transaction);
    shards.changeLeader(0);
    var waiter = shards.spawn(() -> t.deleteAll(0).count(shards.session()));
    untilWaiting(0, 1);
    transaction.commit();

    assertThatThrownBy(waiter::join).hasMessageContaining("concurrent change of a primary key");
  }

  @Test
  void aUniqueValueStaysTaken() {
    shards.alter("CREATE UNIQUE INDEX ON t (k, v)");
    TestTable table = shards.table("t");
    Transaction transaction = session.begin();
    table.insert(0, 3, 30).count(transaction);
    shards.changeLeader(0);

    assertThat(stateOf(() -> table.insert(0, 4, 30).count(transaction)))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
    var rival = shards.spawn(() -> table.insert(0, 5, 30).count(shards.session()));
    untilWaiting(0, 1);
    transaction.commit();
    assertThat(stateOf(rival::join)).isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aTransactionRidesThroughSwapsAndHandoversInTurn() {
    Transaction transaction = session.begin();
    t.insert(0, 3, 30).count(transaction);
    t.set(1, 1, "v", "11").count(transaction);
    shards.changeLeader(0);
    shards.alter(WIDEN);
    shards.changeLeader(0);
    shards.build("ALTER TABLE t ADD more int DEFAULT 7");
    shards.arm(1);
    shards.decide(1, Outcome.COMMIT);
    shards.changeLeader(1);
    shards.until(() -> shards.phases().stream().allMatch(phase -> phase == Phase.SWAPPED));
    shards.changeLeader(1);
    transaction.commit();

    assertThat(shards.table("t").get(0, 3).rows(session)).containsExactly("3|30|60|7");
    assertThat(shards.table("t").get(1, 1).rows(session)).containsExactly("1|11|22|7");
  }

  @Test
  void theNextLeaderSaysWhyASwapFailedATransaction() {
    Transaction transaction = session.begin();
    t.set(0, 1, "v", "11").count(transaction);
    shards.alter("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, v)");
    shards.changeLeader(0);

    assertThatThrownBy(transaction::commit).hasMessageContaining("concurrent schema change");
    assertThat(shards.table("t").scan(0).rows(session)).containsExactly("1|10", "2|20");
  }

  @Test
  void anIdleTransactionOutlivesALeaderThatIsLost() {
    Transaction transaction = session.begin();
    runAndIdle(t.set(0, 1, "v", "v + 1"), transaction);
    shards.loseLeader(0);

    assertThat(t.set(0, 1, "v", "v + 1").rows(transaction)).containsExactly("12");
    transaction.commit();
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|12");
  }

  @Test
  void anIdleTransactionOfManyRowsOutlivesALeaderThatIsLost() {
    Transaction transaction = session.begin();
    runAndIdle(
        t.insertAll(
            0, IntStream.rangeClosed(3, 6000).mapToObj(id -> List.<Object>of(id, 7)).toList()),
        transaction);
    shards.loseLeader(0);
    transaction.commit();

    assertThat(t.scan(0).rows(session).size()).isEqualTo(6000);
  }

  @Test
  void aCopyThatLacksTheLastStepCannotCommit() {
    Transaction transaction = session.begin();
    runAndIdle(t.set(0, 1, "v", "11"), transaction);
    cutOffAtItsNextAnswer(0);
    t.set(0, 2, "v", "21").count(transaction);
    shards.loseLeader(0);

    assertThat(stateOf(transaction::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(t.lock(0, 1).rows(session)).containsExactly("1|10");
    assertThat(t.lock(0, 2).rows(session)).containsExactly("2|20");
  }

  @Test
  void aTransactionThatEndedDoesNotComeBack() {
    Transaction committed = session.begin();
    Transaction rolledBack = shards.session().begin();
    t.set(0, 1, "v", "11").count(committed);
    t.set(0, 2, "v", "21").count(rolledBack);
    shards.changeLeader(0);
    committed.commit();
    rolledBack.rollback();
    shards.loseLeader(0);

    assertThat(t.lock(0, 1).rows(session)).containsExactly("1|11");
    assertThat(t.lock(0, 2).rows(session)).containsExactly("2|20");
  }

  @Test
  void aHeavyTransactionThatDoesNotEndIsSavedAfterAll() {
    Transaction transaction = session.begin();
    t.insertAll(0, IntStream.rangeClosed(3, 30_000).mapToObj(id -> List.<Object>of(id, 7)).toList())
        .count(transaction);
    shards.stop(shards.leader(0));
    transaction.commit();

    assertThat(t.scan(0).rows(session).size()).isEqualTo(30_000);
  }

  private int incrementUntil(AtomicBoolean stop, int id) {
    ShardSession own = shards.session();
    int commits = 0;
    for (; !stop.get(); commits++) {
      Transaction transaction = own.begin();
      for (int shard : List.of(0, 1, 0)) {
        t.set(shard, id, "v", "v + 1").count(transaction);
      }
      transaction.commit();
    }
    return commits;
  }

  private int total(int shard) {
    return t.scan(shard).rows(session).stream()
        .mapToInt(row -> Integer.parseInt(row.substring(row.indexOf('|') + 1)))
        .sum();
  }

  /** Waits until shard 0 has saved the transaction, which is all that it has to log. */
  private void runAndIdle(TestTable.Statement statement, Transaction transaction) {
    NodeId leader = shards.leader(0);
    shards.scheduler.sleep(Duration.ofMillis(200));
    long before = shards.status(leader).lastIndex();
    statement.count(transaction);
    shards.until(() -> shards.status(leader).commitIndex() > before);
  }

  @Test
  void aSessionsLockOutlivesLostLeadersThoughItIsNeverIdle() {
    Transaction holder = session.begin();
    List<Bytes> key = List.of(Bytes.utf8("key"));
    assertThat(lockForSession(holder, key)).isOne();
    for (int round = 0; round < 3; round++) {
      lockForSession(holder, List.of());
      shards.loseLeader(0);
      assertThat(lockForSession(shards.session().begin(), key)).isZero();
    }
    lockForSession(holder, List.of());
    holder.rollback();
    assertThat(lockForSession(shards.session().begin(), key)).isOne();
  }

  private long lockForSession(Transaction transaction, List<Bytes> keys) {
    var plan =
        new Plan(
            shards.schema().version(), new Advisory(false, Advisory.Purpose.SESSION), List.of());
    return new TestTable.Statement(
            plan, Map.of(0, plan.arguments(List.of(), Environment.DEFAULT).withKeys(keys)))
        .count(transaction);
  }
}
