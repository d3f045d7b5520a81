package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.client.Transaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Updates a row behind a transaction that has released it and is not logged yet. That one's gateway
 * is held just before it asks for the last vote, and the test then lets it commit or fail.
 */
class HotRowTest extends ShardsFixture {
  private static final NodeId HELD = new NodeId("held");

  private final CompletableFuture<Void> goOn = new CompletableFuture<>();
  private Transaction second;
  private CompletableFuture<?> firstCommit;

  @AfterEach
  void letGo() {
    Failpoints.listen(null);
    goOn.complete(null);
  }

  @Test
  void theNextWriterGoesAheadButReadsOnlyOnceTheFirstHasCommitted() {
    updateBehindFirst("v + 1", "v * 2");
    var read = shards.spawn(() -> t.get(1, 1).rows(second));
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|10");

    goOn.complete(null);
    assertThat(read.join()).containsExactly("1|9");
    assertThat(t.get(0, 1).rows(second)).containsExactly("1|22");
    second.commit();
    firstCommit.join();
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|22");
  }

  @Test
  void anUpdateThatMissesARowOfTheFirstRunsAgainAfterIt() {
    updateBehindFirst("v + 1", "v * 2");
    var update = shards.spawn(() -> t.blindSet(0, 3, "v + 1").count(second));

    goOn.complete(null);
    assertThat(update.join()).isOne();
    second.commit();
    assertThat(t.scan(0).rows(session)).containsExactly("1|22", "2|20", "3|31");
  }

  @Test
  void ifTheFirstFailsTheNextUpdateIsWorkedOutAgainWithoutIt() {
    updateBehindFirst("v + 1", "v * 2");
    shards.isolate(HELD);
    second.commit();

    assertThat(t.scan(0).rows(session)).containsExactly("1|20", "2|20");
    assertThat(t.lock(1, 1).rows(session)).containsExactly("1|10");
  }

  @Test
  void aStatementThatReturnsTheRowNeverShowsTheWriteOfOneThatFails() {
    updateBehindFirst("v + 1", "v * 2");
    second.rollback();
    shards.isolate(HELD);

    assertThat(t.set(0, 1, "v", "v + 5").rows(session)).containsExactly("15");
  }

  @Test
  void aCleanChangeOfLeaderLosesNeitherWriter() {
    updateBehindFirst("v + 1", "v * 2");
    var handover =
        shards.spawn(() -> {
          shards.changeLeader(0);
          return true;
        });
    goOn.complete(null);
    handover.join();

    firstCommit.join();
    second.commit();
    assertThat(t.get(0, 1).rows(session)).containsExactly("1|22");
  }

  /** Leaves row 1 of shard 0 updated by two transactions, of which neither has committed. */
  private void updateBehindFirst(String firstValue, String secondValue) {
    var deferred = new CompletableFuture<Boolean>();
    Failpoints.listen(name -> {
      if (name.equals("commit.deferred") && deferred.complete(true)) {
        goOn.join();
      }
    });
    Transaction first = shards.gateway(HELD).database(Shards.DATABASE).session().begin();
    t.blindSet(1, 1, "v - 1").count(first);
    t.blindSet(0, 1, firstValue).count(first);
    t.insert(0, 3, 30).count(first);
    second = shards.session().begin();
    var update = shards.spawn(() -> t.blindSet(0, 1, secondValue).count(second));
    untilWaiting(0, 1);
    firstCommit =
        shards.spawn(() -> {
          first.commit();
          return first;
        });
    assertThat(update.join()).isOne();
  }
}
