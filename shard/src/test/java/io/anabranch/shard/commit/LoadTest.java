package io.anabranch.shard.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.shard.txn.Load;
import io.anabranch.shard.txn.OpenTransactions;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds a load's pieces in a fake log, and looks at their locks before they are applied. */
@Timeout(120)
class LoadTest {
  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("test");
  private final Storage storage = Storage.start(64 << 20, scheduler);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private FakeShard shard;
  private ShardTerm term;
  private Transactions transactions;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final AtomicLong nanos = new AtomicLong();
  private int made;

  @BeforeEach
  void start() {
    var here = new NodeId("here");
    var router =
        new Router(
            network.join(here, NodeKind.PRODUCTION_SHARD), scheduler, List.of(List.of(here)));
    Scheduler stillClock =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, arguments) ->
                method.getName().equals("nanos")
                    ? nanos.get()
                    : method.invoke(scheduler, arguments));
    shard = FakeShard.of(loop, stillClock, storage.open(folder.resolve("store"), loop), router);
    term = new ShardTerm(1, shard);
    transactions = get(() -> Transactions.inherit(term));
    // The shard has been quiet for long.
    nanos.set(Duration.ofMinutes(1).toNanos());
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
  void aPieceLocksItsKeysBeforeAndAfterItIsApplied() {
    ShardTransaction loader = large();
    ShardTransaction other = begin();
    assertThat(load(loader, "b", "a").join()).isEqualTo(2);
    assertThat(get(shard.raft()::pending)).hasSize(1);
    assertThat(canLock(other, "a")).isFalse();
    run(shard.raft()::applyAll);
    assertThat(canLock(other, "b")).isFalse();
    assertThat(canLock(other, "c")).isTrue();
  }

  @Test
  void aPieceIsDeclinedForAnyKeyInUseAndThenHoldsNothing() {
    ShardTransaction loader = large();
    ShardTransaction other = begin();
    assertThat(load(loader, "applied").join()).isEqualTo(1);
    run(shard.raft()::applyAll);
    assertThat(load(loader, "proposed").join()).isEqualTo(1);
    assertThat(canLock(other, "locked")).isTrue();
    for (String used : List.of("applied", "proposed", "locked", "a")) {
      assertThat(load(loader, "a", used).join()).as(used).isZero();
    }
    assertThat(get(shard.raft()::pending)).hasSize(1);
    assertThat(canLock(other, "a")).isTrue();
  }

  @Test
  void undoingAPieceThatIsNotAppliedPassesItsKeysOn() {
    ShardTransaction loader = large();
    ShardTransaction other = begin();
    load(loader, "a", "b").join();
    CompletableFuture<Void> granted = await(other, "a");
    run(() -> transactions.undoAfter(loader, loader.step() - 1));
    granted.join();
    assertThat(load(loader, "b").join()).isEqualTo(1);
    run(shard.raft()::applyAll);
    assertThat(canLock(other, "b")).isFalse();
  }

  @Test
  void aPieceThatIsStoppedWhileItWaitsForTheLogIsNeverLogged() {
    ShardTransaction loader = large();
    ShardTransaction other = begin();
    load(loader, "a").join();
    load(loader, "b").join();
    load(loader, "c");
    while (get(() -> !isHeld("c"))) {
      Thread.onSpinWait();
    }
    CompletableFuture<Void> granted = await(other, "c");
    run(() -> {
      stopped.set(true);
      transactions.undoAfter(loader, loader.step() - 1);
    });
    granted.join();
    CompletableFuture<Void> moving = get(() -> loader.staging().moving());
    run(shard.raft()::applyAll);
    moving.join();
    assertThat(get(shard.raft()::pending)).isEmpty();
    assertThat(get(() -> loader.staging().writes().pieces())).isEqualTo(3);
  }

  @Test
  void besideSmallRequestsAPieceWaitsForTheOneBefore() {
    ShardTransaction loader = large();
    run(transactions.stager()::noteSmallRequest);
    load(loader, "a").join();
    CompletableFuture<Integer> second = load(loader, "b");
    while (get(() -> !isHeld("b"))) {
      Thread.onSpinWait();
    }
    assertThat(get(shard.raft()::pending)).hasSize(1);
    run(shard.raft()::applyAll);
    assertThat(second.join()).isEqualTo(1);
  }

  @Test
  void onlyABranchsCostlyRowsAreDeclined() {
    ShardTransaction branch = large(new DatabaseId(1));
    assertThat(load(branch, checking(10), "a").join()).isEqualTo(1);
    run(shard.raft()::applyAll);
    assertThat(load(branch, checking(8_000_000), "bcdefghijk".split("")).join()).isZero();
    assertThat(load(large(), checking(8_000_000), "bcdefghijk".split("")).join()).isEqualTo(10);
  }

  /** Returns rules with a check that hashes so many copies of the key. */
  private TableRules checking(long copies) {
    Table plain = rules().table();
    Expr key = new Expr.ColumnRef(Type.TEXT, plain.shardKey());
    Expr text = Typing.function("repeat", List.of(key, Exprs.constant(Type.INTEGER, copies)));
    Expr differs = Typing.operator("<>", List.of(Typing.function("md5", List.of(text)), key));
    return new TableRules(
        plain.with(
            plain.id(),
            plain.name(),
            plain.columns(),
            plain.primaryKey(),
            plain.shardKey(),
            plain.indexes(),
            List.of(new Check(4, "c", differs))));
  }

  private boolean isHeld(String key) {
    return OpenTransactions.isLocked(transactions, lockOf(key));
  }

  /** Takes a step that loads rows, and returns how many were proposed. */
  private CompletableFuture<Integer> load(ShardTransaction transaction, String... keys) {
    return load(transaction, rules(), keys);
  }

  private CompletableFuture<Integer> load(
      ShardTransaction transaction, TableRules rules, String... keys) {
    return get(() -> {
      OpenTransactions.nextStep(transaction);
      var table = new TableAccess(transactions, transaction, transaction.step(), rules, term);
      return new Load(term, transactions, transaction, table, _ -> Optional.empty(), stopped::get)
          .stageSome(Arrays.stream(keys).map(this::row).toList());
    });
  }

  private TableRules rules() {
    return new TableRules(shard.role().schema().tables().getFirst());
  }

  private Bytes row(String key) {
    return rules().codec().encode(List.of(key));
  }

  private LockKey lockOf(String key) {
    return LockKey.row(DatabaseId.PRODUCTION, rules().table().id(), rules().key(row(key)));
  }

  private boolean canLock(ShardTransaction transaction, String key) {
    return get(() -> transactions.locks().tryAcquire(transaction, lockOf(key), 1));
  }

  private CompletableFuture<Void> await(ShardTransaction transaction, String key) {
    var granted = new CompletableFuture<Void>();
    run(() -> transactions.locks().await(transaction, lockOf(key), () -> granted.complete(null)));
    return granted;
  }

  private ShardTransaction begin() {
    return begin(DatabaseId.PRODUCTION);
  }

  private ShardTransaction begin(DatabaseId database) {
    var id = new TransactionId(new TransactionId.Slot(1, ++made), 1);
    return get(() -> transactions.begin(id, database, false));
  }

  private ShardTransaction large() {
    return large(DatabaseId.PRODUCTION);
  }

  private ShardTransaction large(DatabaseId database) {
    ShardTransaction transaction = begin(database);
    CompletableFuture<Void> move =
        get(() -> {
          OpenTransactions.insert(
              transactions, transaction, "first", StagingLimits.DEFAULT.commitCost());
          return transactions.stager().moveIfDue(transaction);
        });
    while (!move.isDone()) {
      run(shard.raft()::applyAll);
    }
    return transaction;
  }

  private <T> T get(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  private void run(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }
}
