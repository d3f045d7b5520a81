package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Wait;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.CommitRequests;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A switch that brings a foreign key, stopped between its steps while writes meet it. */
class KeySwitchTest extends ShardsFixture {
  private static final String KEY = "ALTER TABLE c ADD FOREIGN KEY (k, v) REFERENCES t";

  private final CompletableFuture<Void> goOn = new CompletableFuture<>();
  private TestTable c;

  @BeforeEach
  void createChild() {
    shards.alter("CREATE TABLE c (k bigint, id bigint, v integer, PRIMARY KEY (k, id))");
    plan();
    c.insert(1, 1, 1).count(session);
  }

  @AfterEach
  void letGo() {
    goOn.complete(null);
  }

  /** The prepared one could as well be waiting, on its other shard, for this very vote. */
  @Test
  void aVoteDoesNotWaitWithoutEndForAPreparedTransaction() {
    shards.build(KEY);
    // Keys are left to a vote only on several shards, by a gateway that has not heard of the swap.
    var deaf = new AtomicBoolean();
    var database =
        shards
            .gatewayLosing(
                new NodeId("deaf"),
                request -> deaf.get() && request instanceof ShardRequests.ReadSchema)
            .database(Shards.DATABASE);
    database.schema();
    Transaction open = database.session().begin();
    c.insert(1, 3, 1).count(open);
    c.insert(0, 4, 1).count(open);
    deaf.set(true);
    prepare(c.insert(1, 2, 2));
    shards.swap(1);

    assertThat(stateOf(open::commit)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void lateOrphansStandAndBlockTheSwitchOnAnyLeaderUntilTheyAreFixed() {
    shards.build(KEY);
    c.insert(0, 1, 9).count(session);
    t.delete(1, 1).count(session);
    assertThat(shards.arm(1)).containsOnly(Phase.READY);
    shards.changeLeader(1);
    shards.awaitReady();
    assertThat(shards.progress()).allMatch(shard -> shard.misfits().count() == 1);
    t.insert(0, 9, 0).count(session);
    c.delete(1, 1).count(session);
    shards.swap(2);
  }

  @Test
  void aShardSaysWhenDeletedParentsMakeItSearchAnew() {
    t.insertAll(0, LongStream.range(100, 400).mapToObj(id -> List.<Object>of(id, 0L)).toList())
        .count(session);
    c.insertAll(0, LongStream.range(0, 1000).mapToObj(id -> List.<Object>of(id, 100L)).toList())
        .count(session);
    shards.build(KEY);
    t.deleteAll(0).count(session);
    shards.until(() -> Wait.NEW_SEARCH.equals(shards.progress().get(0).awaited()));
    shards.awaitReady();
    assertThat(shards.progress().get(0).misfits().count()).isEqualTo(1000);
  }

  @Test
  void onAnArmedShardOnlyAWriteThatMakesAnOrphanAbortsTheAttempt() {
    shards.build(KEY);
    assertThat(shards.arm(1)).containsOnly(Phase.ARMED);
    c.insert(1, 2, 9).count(session);
    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.ABORT);
    c.delete(1, 2).count(session);

    assertThat(shards.arm(2)).containsOnly(Phase.ARMED);
    shards.lose((from, to) -> between(1, 0, from, to));
    c.insert(1, 3, 1).count(session);
    t.delete(1, 2).count(session);
    assertThat(stateOf(() -> t.delete(1, 1).count(session)))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  /** The first commit passes the parent on as it is proposed, before any index shows its child. */
  @Test
  void aDeleteBehindAnUnappliedChildAbortsTheAttempt() {
    shards.build(KEY);
    Transaction first = updateParentAndAddChild();
    var delete = shards.spawn(() -> t.delete(1, 2).count(shards.session()));
    untilWaiting(1, 1);
    assertThat(shards.arm(1)).containsOnly(Phase.ARMED);
    first.commit();
    assertThat(delete.join()).isOne();
    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.ABORT);
  }

  @Test
  void aDeleteBehindAnUnappliedChildFindsIt() {
    shards.alter(KEY);
    plan();
    Transaction first = updateParentAndAddChild();
    var delete = shards.spawn(() -> t.delete(1, 2).count(shards.session()));
    untilWaiting(1, 1);
    first.commit();
    assertThat(stateOf(delete::join)).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @Test
  void aStatementOnTheParentThatTheSwapInterruptsStartsAgain() {
    Transaction holder = shards.session().begin();
    t.lock(1, 1).count(holder);
    var delete = shards.spawn(() -> t.delete(1, 1).count(shards.session()));
    untilWaiting(1, 1);
    shards.alter(KEY);
    holder.rollback();
    assertThat(delete.handle((_, failure) -> Futures.cause(failure)).join())
        .isInstanceOf(StaleSchemaException.class);
  }

  @Test
  void aPreparedOrphanKeepsTheShardFromVoting() {
    shards.build(KEY);
    prepare(c.insert(1, 2, 9));
    assertThat(shards.arm(1).get(1)).isEqualTo(Phase.READY);
  }

  /** It took no lock on its parent, since there was no key yet. */
  @Test
  void aChildThatIsPreparedAcrossTheSwapKeepsItsParent() {
    shards.build(KEY);
    var commit = prepare(c.insert(1, 2, 2));
    shards.swap(1);
    plan();
    var delete = shards.spawn(() -> t.delete(1, 2).count(shards.session()));
    assertThat(delete.copy().completeOnTimeout(-1L, 300, TimeUnit.MILLISECONDS).join())
        .isEqualTo(-1);
    shards.heal();
    goOn.complete(null);
    commit.join();
    assertThat(stateOf(delete::join)).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  private Transaction updateParentAndAddChild() {
    Transaction transaction = shards.session().begin();
    t.set(1, 2, "v", "v + 1").count(transaction);
    c.insert(1, 2, 2).count(transaction);
    return transaction;
  }

  /** Leaves a write on shard 1 prepared, with no way for that shard to learn the outcome. */
  private CompletableFuture<?> prepare(TestTable.Statement write) {
    var voted = new CompletableFuture<Void>();
    Transaction transaction =
        shards
            .watchedGateway(
                new NodeId("held"),
                request -> {
                  if (request instanceof CommitRequests.Conclude) {
                    voted.complete(null);
                    goOn.join();
                  }
                })
            .database(Shards.DATABASE)
            .session()
            .begin();
    t.insert(0, 7, 0).count(transaction);
    write.count(transaction);
    shards.lose((from, to) -> between(1, 0, from, to) || between(0, 1, from, to));
    var commit =
        shards.spawn(() -> {
          transaction.commit();
          return transaction;
        });
    voted.join();
    return commit;
  }

  private void plan() {
    t = shards.table("t");
    c = shards.table("c");
  }
}
