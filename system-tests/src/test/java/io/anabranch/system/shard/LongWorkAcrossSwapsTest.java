package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that are large, or stay open for several swaps. */
class LongWorkAcrossSwapsTest extends ShardsFixture {
  private static final String UNIQUE = "CREATE UNIQUE INDEX ON t (k, v)";
  private static final int LARGE = 20_000;

  @AfterEach
  void stopListening() {
    Failpoints.listen(null);
  }

  @Test
  void aDuplicateThatASavepointWouldBringBackDoesNotFitANewUniqueIndex() {
    Transaction transaction = session.begin();
    t.insertAll(0, List.of(List.of(3, -1), List.of(4, -1))).count(transaction);
    int savepoint = transaction.mark();
    t.set(0, 3, "v", "-2").count(transaction);
    t.insertAll(0, rows(100, id -> id)).count(transaction);
    shards.alter(UNIQUE);

    SqlState state =
        stateOf(() -> {
          shards.table("t").get(0, 3).rows(transaction);
          transaction.rollbackTo(savepoint);
          transaction.commit();
        });
    assertThat(state).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(shards.table("t").scan(0).rows(session)).containsExactly("1|10", "2|20");
  }

  @Test
  void aValueThatACommittedRowHasDoesNotFitANewUniqueIndex() {
    Transaction transaction = session.begin();
    t.insertAll(0, rows(100, id -> id == LARGE ? 20 : id)).count(transaction);
    shards.alter(UNIQUE);

    assertThat(stateOf(transaction::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uniqueValuesMayPassToRowsWithLowerKeys(boolean reversed) {
    shards.alter(UNIQUE);
    TestTable before = shards.table("t");
    Transaction transaction = session.begin();
    before.deleteAll(0).count(transaction);
    before.insertAll(0, rows(-LARGE, id -> reversed ? -id : id + LARGE)).count(transaction);
    shards.alter("ALTER TABLE t ADD note text");
    transaction.commit();

    assertThat(shards.table("t").scan(0).rows(session))
        .hasSize(LARGE)
        .contains((reversed ? -10 : 10 - LARGE) + "|10|null");
  }

  @Test
  void aSwapDuringATranslationConvertsEachRowOnce() {
    Transaction transaction = session.begin();
    t.insertAll(0, rows(3, _ -> 1)).count(transaction);
    int savepoint = transaction.mark();
    t.set(0, 3, "v", "5").count(transaction);
    shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v * 10");
    TestTable between = shards.table("t");
    shards.build("ALTER TABLE t ALTER v TYPE bigint USING v + 1");
    shards.arm(1);
    shards.decide(1, Outcome.COMMIT);
    var pieces = new AtomicInteger();
    var underWay = new CompletableFuture<Void>();
    Failpoints.listen(point -> {
      if (point.equals("commit.staged") && pieces.incrementAndGet() == 1) {
        underWay.complete(null);
      }
    });
    var read = shards.spawn(() -> catchThrowable(() -> between.get(0, 3).rows(transaction)));
    CompletableFuture.anyOf(underWay, read).join();
    shards.finish(0, 1, Outcome.COMMIT);
    shards.finish(1, 1, Outcome.COMMIT);
    assertThat(read.join())
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).isInstanceOf(StaleSchemaException.class));

    TestTable after = shards.table("t");
    assertThat(after.get(0, 3).rows(transaction)).containsExactly("3|51");
    transaction.rollbackTo(savepoint);
    transaction.commit();
    assertThat(after.scan(0).rows(session).stream().filter(row -> row.endsWith("|11")))
        .hasSize(LARGE);
  }

  @Test
  void aColumnsNameThatPassesOnInTwoSwapsFailsOnlyThoseWhoKnewItsFormerOwner() {
    shards.alter("ALTER TABLE t ADD cents integer DEFAULT 1000");
    Transaction knewDollars = session.begin();
    shards.table("t").lock(0, 1).count(knewDollars);
    shards.alter("ALTER TABLE t DROP v");
    Transaction later = shards.session().begin();
    shards.table("t").lock(0, 2).count(later);
    shards.alter("ALTER TABLE t RENAME cents TO v");

    TestTable after = shards.table("t");
    assertThat(stateOf(() -> after.set(0, 1, "v", "11").count(knewDollars)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(after.set(0, 2, "v", "v + 100").rows(later)).containsExactly("1100");
  }

  @Test
  void aTablesNameThatPassesOnInTwoSwapsFailsThoseWhoKnewItsFormerOwner() {
    shards.alter("CREATE TABLE next (k bigint, id bigint, v integer, PRIMARY KEY (k, id))");
    Transaction transaction = session.begin();
    shards.table("t").get(0, 1).rows(transaction);
    shards.alter("ALTER TABLE t RENAME TO old");
    shards.alter("ALTER TABLE next RENAME TO t");

    assertThat(stateOf(() -> shards.table("t").insert(0, 1, 11).count(transaction)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aLargeTransactionIsTranslatedBeforeItsVoteIsAskedFor() {
    var pieces = new AtomicInteger();
    var piecesAtTheVote = new AtomicInteger(-1);
    Transaction transaction =
        shards
            .watchedGateway(
                new NodeId("watched"),
                request -> {
                  if (request instanceof Commit) {
                    piecesAtTheVote.compareAndSet(-1, pieces.get());
                  }
                })
            .database(Shards.DATABASE)
            .session()
            .begin();
    t.insertAll(0, rows(3, _ -> 1)).count(transaction);
    shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v * 10");
    Failpoints.listen(point -> pieces.addAndGet(point.equals("commit.staged") ? 1 : 0));
    transaction.commit();

    assertThat(piecesAtTheVote.get()).isPositive();
    assertThat(shards.table("t").get(0, 3).rows(session)).containsExactly("3|10");
  }

  @Test
  void noSwapComesBetweenALargeTransactionsTranslationAndItsVote() {
    shards.build("ALTER TABLE t ALTER v TYPE bigint USING v * 10");
    var votes = new AtomicReference<List<Phase>>();
    Transaction transaction =
        shards
            .watchedGateway(
                new NodeId("watched"),
                request -> {
                  if (request instanceof Commit && votes.get() == null) {
                    votes.set(shards.arm(1));
                  }
                })
            .database(Shards.DATABASE)
            .session()
            .begin();
    t.insertAll(0, rows(3, _ -> 1)).count(transaction);
    transaction.commit();
    assertThat(votes.get().getFirst()).isNotEqualTo(Phase.ARMED);

    shards.awaitReady();
    shards.swap(2);
    assertThat(shards.table("t").get(0, 3).rows(session)).containsExactly("3|10");
  }

  @Test
  void aNewLeaderTranslatesALoadThroughSwapsThatCameBeforeItsTerm() {
    TestTable.Statement rows = t.insert(0, 3, 30);
    shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v * 10");
    shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v + 1");
    shards.replicas(0).forEach(shards::stop);
    shards.replicas(0).forEach(shards::start);

    Transaction transaction = session.begin();
    transaction.load(rows.plan(), rows.shards()).await();
    transaction.commit();
    assertThat(shards.table("t").get(0, 3).rows(session)).containsExactly("3|301");
  }

  private static List<List<Object>> rows(int firstId, IntUnaryOperator value) {
    return IntStream.range(firstId, firstId + LARGE)
        .mapToObj(id -> List.<Object>of(id, value.applyAsInt(id)))
        .toList();
  }
}
