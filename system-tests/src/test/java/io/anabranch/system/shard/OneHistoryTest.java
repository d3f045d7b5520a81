package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.CommitRequests.Conclude;
import io.anabranch.protocol.sql.StampRequests.ReadStamp;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.PeerRequests.Inquire;
import io.anabranch.shard.term.PeerRequests.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All replicas of a shard are put back from copies, and the other shard is not, or not alike. */
class OneHistoryTest extends ShardsFixture {
  @Test
  void aShardWithoutItsHalfOfACommitRefusesUntilTheOtherIsOfTheSameMoment() throws IOException {
    save(0, "before");
    save(1, "before");
    transfer(session);

    putBack(1, "before");

    assertRefuses(1);
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|9");
    shards.replicas(0).forEach(shards::stop);
    shards.changeLeader(1);
    assertRefuses(1);

    shards.replicas(0).forEach(shards::start);
    putBack(0, "before");
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|10");
    assertThat(t.get(1, 1).rows(session)).containsExactly("1|10");
  }

  @Test
  void aVoteWhoseOutcomeIsForgottenIsNotTakenForAnAbort() throws IOException {
    var voted = new CompletableFuture<TransactionId>();
    var copied = new CompletableFuture<Void>();
    ShardSession held =
        shards
            .watchedGateway(
                new NodeId("held"),
                request -> {
                  if (request instanceof Conclude conclude) {
                    voted.complete(conclude.transaction());
                    copied.join();
                  }
                })
            .database(Shards.DATABASE)
            .session();
    separateShards();
    var commit = shards.spawn(() -> transfer(held));
    var inquiry = new Inquire(voted.join(), Shards.DATABASE, 1);
    save(0, "voted");
    save(1, "voted");
    shards.heal();
    copied.complete(null);
    commit.join();
    Router peer = shards.router(new NodeId("observer"), NodeKind.PRODUCTION_SHARD);
    shards.until(() -> peer.ask(0, inquiry).state() == Verdict.State.ABORTED);

    putBack(1, "voted");
    assertRefuses(1);
    shards.scheduler.sleep(Duration.ofMillis(500));
    putBack(0, "voted");

    assertThat(t.get(0, 1).rows(session)).containsExactly("1|9");
    assertThat(t.get(1, 1).rows(session)).containsExactly("1|11");
  }

  @Test
  void aLossThatWasAcceptedIsNotFoundAgain() throws IOException {
    save(1, "before");
    transfer(session);
    putBack(1, "before");
    assertRefuses(1);

    shards.acceptLoss(shards.replicas(1).getFirst());

    shards.until(
        () -> shards.catalog.ask(1, new ShardRequests.ReadCatalogMarks()).refusals().isEmpty());
    save(1, "accepted");
    transfer(session);
    assertThat(t.get(1, 1).rows(session)).containsExactly("1|11");
    putBack(1, "accepted");
    assertRefuses(1);
  }

  @Test
  void aShardThatCannotCompareAnswersAloneAndSharesNothing() throws IOException {
    save(1, "before");
    transfer(session);
    separateShards();
    putBack(1, "before");
    t.insert(1, 77, 0).count(session);

    ShardSession other = shards.session();
    var shared = shards.spawn(() -> transfer(other));
    var read =
        shards.spawn(() -> {
          try (ReadPoint point =
              session.readPoint(shards.schema().version(), Set.of(0, 1), false)) {
            return TestTable.text(session.execute(t.scan(1).plan(), t.scan(1).shards(), point));
          }
        });
    shards.scheduler.sleep(Duration.ofMillis(500));

    assertThat(shared).isNotDone();
    assertThat(read).isNotDone();
    shards.heal();
    assertThatThrownBy(read::join).hasMessageContaining("shard 1 has lost work");
    assertThatThrownBy(shared::join).hasMessageContaining("shard 1 has lost work");
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|9");
  }

  @Test
  void aVoteFromTheDiskDoesNotSwapForALaterSchema() throws IOException {
    long version = shards.schema().version();
    shards.build("ALTER TABLE t ALTER v TYPE bigint USING v * 100");
    separateShards();
    shards.arm(1);
    save(1, "armed");
    shards.heal();
    shards.decide(1, Outcome.ABORT);
    shards.cancel(0);
    shards.cancel(1);
    shards.alter("CREATE TABLE later (id bigint PRIMARY KEY)");

    putBack(1, "armed");

    assertThatThrownBy(() ->
            shards
                .router(new NodeId("late"), NodeKind.PRODUCTION_GATEWAY)
                .ask(1, new ReadStamp(Shards.DATABASE, version + 1, null)))
        .isInstanceOf(SqlException.class);
    assertThat(shards.catalog.ask(1, new ShardRequests.ReadSchema(Shards.DATABASE)).version())
        .isEqualTo(version);
  }

  @Test
  void aDecidingShardThatHadOnlyVotedFollowsTheOthersSwap() throws IOException {
    shards.build("ALTER TABLE t ALTER v TYPE bigint USING v * 100");
    separateShards();
    shards.arm(1);
    shards.replicas(0).forEach(shards::stop);
    // Shard 0's disks are now like copies from before the decision that shard 1 obeys.
    shards.finish(1, 1, Outcome.COMMIT);
    shards.replicas(0).forEach(shards::start);
    var decided = shards.spawn(() -> shards.decide(1, Outcome.ABORT));
    shards.catalog.ask(0, new ShardRequests.ReadCatalogMarks());
    shards.heal();

    assertThat(decided.join()).isEqualTo(Outcome.COMMIT);
    TestTable swapped = shards.table("t");
    assertThat(swapped.get(0, 1).rows(session)).containsExactly("1|1000");
    assertThat(swapped.get(1, 1).rows(session)).containsExactly("1|1000");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "1, false"})
  void aShardFromBeforeItsVoteRefuses(int older, boolean otherHasSwapped) throws IOException {
    shards.build("ALTER TABLE t ALTER v TYPE bigint USING v * 100");
    save(older, "built");
    shards.awaitReady();
    shards.arm(1);
    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.COMMIT);
    if (otherHasSwapped) {
      shards.finish(1 - older, 1, Outcome.COMMIT);
    }
    putBack(older, "built");

    assertRefuses(older);
  }

  private Transaction transfer(ShardSession by) {
    Transaction transaction = by.begin();
    t.set(0, 1, "v", "v - 1").count(transaction);
    t.set(1, 1, "v", "v + 1").count(transaction);
    transaction.commit();
    return transaction;
  }

  private void assertRefuses(int shard) {
    assertThatThrownBy(() -> t.get(shard, 1).rows(session))
        .hasMessageContaining("shard " + shard + " has lost work that it shared");
  }

  private void separateShards() {
    shards.lose((from, to) -> between(0, 1, from, to));
  }
}
