package io.anabranch.shard.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.term.PeerRequests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private final LockTable locks =
      new LockTable(
          Runnable::run,
          new StagedLocks(() -> {
            throw new AssertionError("nothing is staged");
          }),
          0);
  private final List<String> grants = new ArrayList<>();
  private final ShardTransaction a = transaction(1);
  private final ShardTransaction b = transaction(2);
  private final ShardTransaction c = transaction(3);

  @Test
  void aLockPassesToItsWaitersInTheOrderThatTheyAsked() {
    locks.acquire(a, key("x"), 1);
    locks.await(c, key("x"), () -> grants.add("c"));
    locks.await(b, key("x"), () -> grants.add("b"));

    locks.releaseLatest(a, 0);
    assertThat(locks.tryAcquire(a, key("x"), 2)).isFalse();
    locks.releaseLatest(c, 0);
    assertThat(grants).containsExactly("c", "b");
  }

  @Test
  void aWaiterThatGaveUpIsPassedOver() {
    locks.acquire(a, key("x"), 1);
    locks.await(b, key("x"), () -> grants.add("b"));
    locks.stopWaiting(b);
    locks.releaseLatest(a, 0);

    assertThat(grants).isEmpty();
    assertThat(locks.holder(key("x"))).isNull();
  }

  @Test
  void theWaitThatWouldCloseACycleIsRefused() {
    locks.acquire(a, key("x"), 1);
    locks.acquire(b, key("y"), 1);
    locks.acquire(c, key("z"), 1);
    locks.await(a, key("y"), () -> {});
    locks.await(b, key("z"), () -> {});

    assertThatThrownBy(() -> locks.await(c, key("x"), () -> {})).hasMessage("deadlock detected");
    assertThat(locks.waits())
        .extracting(PeerRequests.WaitsFor::waiter)
        .containsExactly(a.id(), b.id());
  }

  @Test
  void aLockTakenAgainBelongsToTheStepThatFirstTookIt() {
    locks.acquire(a, key("x"), 1);
    locks.acquire(a, key("x"), 2);
    locks.acquire(a, key("y"), 2);
    locks.releaseAfter(a, 1);

    assertThat(locks.holder(key("x"))).isSameAs(a);
    assertThat(locks.holder(key("y"))).isNull();
  }

  private static LockKey key(String name) {
    return LockKey.advisory(DatabaseId.PRODUCTION, Bytes.utf8(name));
  }

  private static ShardTransaction transaction(int number) {
    return new ShardTransaction(
        new TransactionId(new TransactionId.Slot(1, number), number),
        DatabaseId.PRODUCTION,
        number,
        false);
  }
}
