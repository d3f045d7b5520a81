package io.anabranch.shard.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.shard.txn.OpenTransactions;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Storage;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Takes large transactions up to each limit of staging and one past it, against a fake log. */
@Timeout(120)
class StagingLimitsTest {
  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("test");
  private final Storage storage = Storage.start(64 << 20, scheduler);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private FakeShard shard;
  private ShardTerm term;
  private Transactions transactions;
  private int made;

  @BeforeEach
  void start() {
    var here = new NodeId("here");
    var router =
        new Router(
            network.join(here, NodeKind.PRODUCTION_SHARD), scheduler, List.of(List.of(here)));
    shard = FakeShard.of(loop, scheduler, storage.open(folder.resolve("store"), loop), router);
    term = new ShardTerm(1, shard);
    transactions = get(() -> Transactions.inherit(term));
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
  void aShardStagesNoMoreThan256TransactionsAtOnce() {
    ShardTransaction first = begin();
    assertThat(stageRow(first)).isCompleted();
    for (int staged = 1; staged < 256; staged++) {
      assertThat(stageRow(begin())).isCompleted();
    }

    assertRefused(stageRow(begin()), SqlState.INSUFFICIENT_RESOURCES, "256 large transactions");
    assertThat(stageRow(first)).isCompleted();
    run(() -> transactions.end(first));
    assertThat(stageRow(begin())).isCompleted();
  }

  @Test
  void aPieceThatPassesTheLimitOfBytesIsNotLogged() {
    ShardTransaction transaction = begin();
    assertThat(stageRow(transaction)).isCompleted();
    long bytes = get(() -> transaction.staging().writes().size().writtenBytes());
    run(() -> shard.role().limitTransactionsTo(2 * bytes));
    assertThat(stageRow(transaction)).isCompleted();

    assertRefused(stageRow(transaction), SqlState.PROGRAM_LIMIT_EXCEEDED, "may write at most");
    assertThat(get(() -> shard.state().staged().get(transaction.id()).pieces())).isEqualTo(2);
  }

  @Test
  void aTransactionThatHasUndoneStagedWritesTooOftenStagesNoMore() {
    ShardTransaction transaction = begin();
    assertThat(stageRow(transaction)).isCompleted();
    run(() -> OpenTransactions.countRollbacks(transaction, 10_000));
    assertThat(stageRow(transaction)).isCompleted();
    run(() -> transactions.undoAfter(transaction, transaction.step() - 1));

    assertRefused(stageRow(transaction), SqlState.PROGRAM_LIMIT_EXCEEDED, "at most 10000 times");
  }

  private static void assertRefused(CompletableFuture<Void> move, SqlState state, String text) {
    assertThat(Futures.cause(move.exceptionNow()))
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
  }

  private ShardTransaction begin() {
    var id = new TransactionId(new TransactionId.Slot(1, ++made), 1);
    return get(() -> transactions.begin(id, DatabaseId.PRODUCTION, false));
  }

  /** Writes a row that is costly enough to be staged at once, and returns the finished move. */
  private CompletableFuture<Void> stageRow(ShardTransaction transaction) {
    CompletableFuture<Void> move =
        get(() -> {
          OpenTransactions.insert(
              transactions, transaction, "key" + ++made, StagingLimits.DEFAULT.commitCost());
          return transactions.stager().moveIfDue(transaction);
        });
    while (!move.isDone()) {
      run(shard.raft()::applyAll);
    }
    return move;
  }

  private <T> T get(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  private void run(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }
}
