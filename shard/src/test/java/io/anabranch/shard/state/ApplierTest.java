package io.anabranch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.Wire;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.store.Batch;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applies commands in orders that lost, late and repeated messages could give. */
class ApplierTest {
  private static final DatabaseId DATABASE = DatabaseId.PRODUCTION;

  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("test");
  private final Storage storage = Storage.start(64 << 20, scheduler);
  private final CountingRole role = new CountingRole();
  private final ShardState state = new ShardState();
  private final Applier applier =
      new Applier(state, role, new TreeDigests(Runnable::run), new Versions(), Runnable::run);
  private Store store;

  @BeforeEach
  void open() {
    store = storage.open(folder.resolve("store"), loop);
  }

  @AfterEach
  void close() {
    store.close();
    storage.close();
    loop.close();
  }

  @Test
  void pastSwapsAreReadFromTheDisk() {
    Table table = role.schema().tables().getFirst();
    SchemaChange change = new SchemaChange(List.of(TableChange.Altered.none(table)), Map.of());
    CompletableFuture.runAsync(
            () -> {
              Batch batch = store.batch();
              state.pastSwaps().add(batch, DATABASE, new SwitchPlan(0, change, null));
              batch.commit(store.appliedIndex() + 1);
            },
            loop)
        .join();
    assertThat(state.pastSwaps().changes.all().values()).containsExactly(SchemaChange.NONE);
    assertThat(state.pastSwaps().since(store, DATABASE, 0, table.id()).orElseThrow())
        .extracting(Translation::change)
        .containsExactly(change);
  }

  @Test
  void noAttemptEverHasTwoOutcomesAndNoSwitchCommitsTwice() {
    var random = new SplittableRandom(1);
    int swaps = 0;
    for (long id = 1; id <= 300; id++) {
      apply(
          new ShardCommand.Begin(
              DATABASE, id, new SwitchPlan(role.version, SchemaChange.NONE, null), 0));
      var told = new HashMap<Long, Outcome>();
      for (int step = 0; step < 30; step++) {
        long attempt = random.nextInt(1, 5);
        if (random.nextInt(40) == 0) {
          apply(new ShardCommand.Cancel(DATABASE, id, 0));
        } else if (random.nextBoolean()) {
          apply(new ShardCommand.Arm(DATABASE, id, attempt, 0));
        } else if (told.containsKey(attempt) && random.nextBoolean()) {
          finish(id, attempt, told.get(attempt));
        } else {
          apply(
              new ShardCommand.Decide(
                  DATABASE, id, attempt, random.nextBoolean() ? Outcome.COMMIT : Outcome.ABORT));
          Outcome outcome = state.switchOf(DATABASE, id).outcome(attempt);
          assertThat(outcome).isEqualTo(told.computeIfAbsent(attempt, _ -> outcome));
        }
      }
      apply(new ShardCommand.Cancel(DATABASE, id, 0));
      for (var entry : told.entrySet()) {
        finish(id, entry.getKey(), entry.getValue());
      }
      int commits = Collections.frequency(told.values(), Outcome.COMMIT);
      swaps += commits;
      assertThat(state.switchOf(DATABASE, id).phase())
          .isEqualTo(commits == 0 ? Phase.CANCELLED : Phase.SWAPPED);
      assertThat(role.version).isEqualTo(swaps);
    }
    assertThat(swaps).isBetween(30, 270);
  }

  @Test
  void aCancelKeepsALateBeginOut() {
    apply(new ShardCommand.Cancel(DATABASE, 1, 0));
    apply(new ShardCommand.Begin(DATABASE, 1, new SwitchPlan(0, SchemaChange.NONE, null), 0));

    assertThat(state.switchOf(DATABASE, 1).active()).isFalse();
  }

  @Test
  void overlappingSwitchesBeginInAnyOrderAndArmOneAtATime() {
    beginBeside(3, SchemaChange.NONE, 1L, 2L);
    apply(new ShardCommand.Cancel(DATABASE, 4, 0));
    beginBeside(1, SchemaChange.NONE);
    apply(new ShardCommand.Arm(DATABASE, 3, 10, 0));
    apply(new ShardCommand.Arm(DATABASE, 1, 11, 0));
    assertThat(phases(1, 2, 3, 4))
        .containsExactly(Phase.BUILDING, Phase.UNKNOWN, Phase.ARMED, Phase.CANCELLED);

    finish(3, 10, Outcome.COMMIT);
    beginBeside(2, SchemaChange.NONE, 1L);
    apply(new ShardCommand.Arm(DATABASE, 1, 12, 0));
    finish(1, 12, Outcome.COMMIT);
    assertThat(phases(1, 2, 3)).containsExactly(Phase.SWAPPED, Phase.BUILDING, Phase.SWAPPED);
    assertThat(state.switchOf(DATABASE, 3).outcome(10)).isEqualTo(Outcome.COMMIT);
    assertThat(state.switchesOf(DATABASE).history().plan().fromVersion()).isOne();
  }

  @Test
  void aLongSwitchKeepsNoRecordOfThoseThatEndBesideIt() {
    beginBeside(1, SchemaChange.NONE);
    for (long id = 2; id < 50; id++) {
      beginBeside(id, SchemaChange.NONE, 1L);
      apply(new ShardCommand.Arm(DATABASE, id, id, 0));
      finish(id, id, Outcome.COMMIT);
    }
    beginBeside(7, SchemaChange.NONE, 1L);

    assertThat(reloaded().switchesOf(DATABASE).records()).hasSize(3);
    assertThat(phases(1, 7)).containsExactly(Phase.BUILDING, Phase.CANCELLED);
  }

  @Test
  void twoSwitchesOfOneTableAreNeverPending() {
    var drop =
        new SchemaChange(List.of(new TableChange.Dropped(role.schema().tables().getFirst())));
    beginBeside(1, drop);
    beginBeside(2, drop, 1L);

    assertThat(phases(1, 2)).containsExactly(Phase.BUILDING, Phase.UNKNOWN);
  }

  @Test
  void aSwitchIsNeverBothPausedAndArmed() {
    beginBeside(1, SchemaChange.NONE);
    apply(new ShardCommand.Pause(DATABASE, 1, true));
    apply(new ShardCommand.Arm(DATABASE, 1, 1, 0));
    finish(1, 1, Outcome.ABORT);
    assertThat(phases(1)).containsExactly(Phase.PAUSED);

    apply(new ShardCommand.Pause(DATABASE, 1, false));
    apply(new ShardCommand.Arm(DATABASE, 1, 2, 0));
    apply(new ShardCommand.Pause(DATABASE, 1, true));
    assertThat(phases(1)).containsExactly(Phase.ARMED);
  }

  private void beginBeside(long id, SchemaChange change, Long... earlier) {
    SwitchPlan plan =
        new SwitchPlan(0, change, null).with(new SwitchPlan.Overlap(id, Set.of(earlier)));
    apply(new ShardCommand.Begin(DATABASE, id, plan, 0));
  }

  private List<Phase> phases(long... ids) {
    ShardState stored = reloaded();
    return LongStream.of(ids).mapToObj(id -> stored.switchOf(DATABASE, id).phase()).toList();
  }

  @Test
  void aPreparedTransactionCommitsOnceHoweverOftenItIsConcluded() {
    apply(
        new ShardCommand.Prepare(
            id(1), new Prepared(DATABASE, 1, oneChange(), List.of(), null, null, null)));
    apply(new ShardCommand.Conclude(id(1), true, 0, 0L, null));
    apply(new ShardCommand.Conclude(id(1), true, 0, 0L, null));

    assertThat(role.position).isOne();
    assertThat(reloaded().receiptOf(id(1)).position()).isOne();
  }

  @Test
  void aLoggedReplyIsKeptInTheStoreAlone() {
    var row = new Tuple(Bytes.wrap(new byte[900_000]));
    var reply = new Reply.Page(List.of(row), 1, List.of(), null, false);
    apply(new ShardCommand.Commit(id(1), DATABASE, oneChange(), reply, List.of(), 100));

    for (ShardState held : List.of(state, reloaded())) {
      assertThat(held.receiptOf(id(1)).reply()).isNull();
      assertThat(held.replyOf(store, id(1))).isEqualTo(reply);
    }
  }

  @Test
  void aRequestFromBeforeAForgottenReceiptIsNotTakenForANewOne() {
    long before = store.appliedIndex();
    apply(new ShardCommand.Commit(id(1), DATABASE, oneChange(), null, List.of(), 100));
    apply(new ShardCommand.Forget(List.of(), 101));

    assertThat(reloaded().receiptOf(id(1))).isNull();
    assertThat(reloaded().mayHaveForgotten(id(1), before)).isTrue();
    assertThat(reloaded().mayHaveForgotten(id(2), store.appliedIndex())).isFalse();
  }

  @Test
  void leasesNeverOverlapOrWrap() {
    assertThat(lease(0, 10)).isZero();
    assertThat(lease(0, 10)).isEqualTo(10);
    assertThat(lease(1000, 1)).isEqualTo(1000);
    assertThat(lease(0, Long.MAX_VALUE)).isEqualTo(Applier.EXHAUSTED);
    assertThat(lease(0, 1)).isEqualTo(1001);
  }

  private long lease(long floor, long count) {
    return apply(new ShardCommand.Lease(new ShardRequests.Lease(DATABASE, 7, floor, count)));
  }

  private void finish(long id, long attempt, Outcome outcome) {
    apply(
        outcome == Outcome.COMMIT
            ? new ShardCommand.Swap(DATABASE, id, attempt, 0, 0, null)
            : new ShardCommand.Disarm(DATABASE, id, attempt, 0));
  }

  private long apply(ShardCommand command) {
    return CompletableFuture.supplyAsync(
            () -> {
              Batch batch = store.batch();
              long index = store.appliedIndex() + 1;
              long result =
                  applier.apply(
                      store,
                      batch,
                      index,
                      Wire.decode(ShardCommand.class, Wire.encode(ShardCommand.class, command)));
              batch.commit(index);
              return result;
            },
            loop)
        .join();
  }

  private ShardState reloaded() {
    var fresh = new ShardState();
    CompletableFuture.runAsync(() -> fresh.load(store), loop).join();
    return fresh;
  }

  private static TransactionId id(long sequence) {
    return new TransactionId(new TransactionId.Slot(1, 0), sequence);
  }

  private static List<RowChange> oneChange() {
    return List.of(new RowChange(new TableId(1), Bytes.utf8("key"), null, Bytes.utf8("row")));
  }
}
