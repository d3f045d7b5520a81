package io.anabranch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.store.Batch;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plays a log by hand, and looks at the versions that a replica keeps of it. */
class VersionsTest {
  private static final DatabaseId DATABASE = DatabaseId.PRODUCTION;

  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("test");
  private final Storage storage = Storage.start(64 << 20, scheduler);
  private final ShardState state = new ShardState();
  private final Versions versions = new Versions();
  private final Applier applier =
      new Applier(
          state, new CountingRole(), new TreeDigests(Runnable::run), versions, Runnable::run);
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
  void aStampShowsTheCommitsBeforeTheRiseThatPassedIt() {
    commit(1);
    advance(3);
    commit(2);
    advance(4);
    commit(3);

    assertThat(List.of(0, 1, 2, 3).stream().map(this::commitsAt)).containsExactly(1, 1, 1, 2);
    assertThat(versions.find(4)).isNull();
  }

  @Test
  void aLateRiseDoesNotLowerTheStampAndTheStampIsStored() {
    advance(7);
    advance(5);

    assertThat(loaded(store).stamp()).isEqualTo(7);
  }

  @Test
  void aDecisionKeepsItsStampWhileTheShardsRises() {
    advance(2);
    apply(new ShardCommand.Commit(id(1), DATABASE, oneChange(), null, List.of(1), 0));
    advance(9);

    assertThat(loaded(store).stampOf(id(1))).isEqualTo(2);
  }

  @Test
  void aTransactionThatWasPreparedShowsFromTheStampOfItsDecision() {
    prepare(1);
    advance(10);
    Undecided undecided = versions.find(0).undecided().getFirst();
    assertThat(undecided.concluded()).isNotDone();

    apply(new ShardCommand.Conclude(id(1), true, 0, 5L, null));

    assertThat(undecided.isVisible(new ReadAt(4, false))).isFalse();
    assertThat(undecided.isVisible(new ReadAt(5, false))).isTrue();
    assertThat(undecided.isVisible(new ReadAt(4, true))).isTrue();
  }

  @Test
  void anAbortReachesEveryVersionInWhichTheTransactionWasPrepared() {
    prepare(1);
    advance(1);
    advance(2);
    apply(new ShardCommand.Conclude(id(1), false, 0, 0L, null));

    for (long stamp : List.of(0L, 1L)) {
      assertThat(versions.find(stamp).undecided().getFirst().isVisible(new ReadAt(stamp, true)))
          .isFalse();
    }
  }

  @Test
  void anIdleShardOffersTheStampOfItsLastVersion() {
    advance(3);
    commit(1);
    advance(8);
    assertThat(currentStamp()).isEqualTo(3);

    commit(2);
    assertThat(currentStamp()).isEqualTo(8);
  }

  @Test
  void aVersionThatFollowersAreAboutToDropIsNotOffered() {
    advance(3);
    for (int tick = 1; tick < Versions.IDLE_TICKS; tick++) {
      versions.tick(false);
      assertThat(versions.find(0)).isNotNull();
    }

    assertThat(currentStamp()).isEqualTo(3);
  }

  @Test
  void aVersionGoesSoonAfterItsLastKeepAliveAndAfterAnHourWhateverHappens() {
    advance(1);
    advance(2);
    advance(3);
    for (int tick = 1; tick <= Versions.LIFE_TICKS; tick++) {
      versions.keep(1);
      versions.tick(false);
    }
    assertThat(versions.find(0)).isNull();
    assertThat(versions.find(1)).isNotNull();
    assertThat(currentStamp()).isEqualTo(3);

    versions.tick(false);
    assertThat(versions.find(1)).isNull();
  }

  @Test
  void aShortageOfDiskEndsLongReadsOnly() {
    advance(1);
    for (int tick = 0; tick < Versions.IDLE_TICKS; tick++) {
      versions.keep(0);
      versions.tick(false);
    }
    advance(2);
    versions.keep(0);
    versions.tick(true);

    assertThat(versions.find(0)).isNull();
    assertThat(versions.find(1)).isNotNull();
  }

  @Test
  void pastTheLimitTheOldestVersionThatNobodyVouchedForGoes() {
    advance(1);
    versions.keep(0);
    for (int stamp = 2; stamp <= Versions.MAX_VERSIONS + 1; stamp++) {
      advance(stamp);
    }

    assertThat(versions.find(0)).isNotNull();
    assertThat(versions.find(1)).isNull();
    assertThat(versions.find(2)).isNotNull();
  }

  @Test
  void aScanKeepsItsRowsAfterItsVersionIsDroppedAndThenFreesThem() {
    commit(1);
    advance(1);
    commit(2);
    Snapshot rows = versions.find(0).open();
    versions.clear();
    assertThat(loaded(rows).receipts().all()).hasSize(1);

    rows.close();
    assertThatThrownBy(() -> loaded(rows)).hasMessageContaining("closed");
  }

  private long currentStamp() {
    return versions.lowestCurrentStamp(state.stamp(), store.appliedIndex());
  }

  /** Each commit leaves a receipt in the store. */
  private int commitsAt(int stamp) {
    try (Snapshot rows = versions.find(stamp).open()) {
      return loaded(rows).receipts().all().size();
    }
  }

  private static ShardState loaded(StoreReader rows) {
    var loaded = new ShardState();
    loaded.load(rows);
    return loaded;
  }

  private void advance(long stamp) {
    apply(new ShardCommand.Advance(stamp));
  }

  private void commit(int number) {
    apply(new ShardCommand.Commit(id(number), DATABASE, oneChange(), null, List.of(), 0));
  }

  private void prepare(int number) {
    apply(
        new ShardCommand.Prepare(
            id(number), new Prepared(DATABASE, 1, oneChange(), List.of(), null, null, null)));
  }

  private void apply(ShardCommand command) {
    CompletableFuture.runAsync(
            () -> {
              Batch batch = store.batch();
              long index = store.appliedIndex() + 1;
              applier.apply(store, batch, index, command);
              batch.commit(index);
            },
            loop)
        .join();
  }

  private static TransactionId id(int number) {
    return new TransactionId(new TransactionId.Slot(1, number), number);
  }

  private static List<RowChange> oneChange() {
    return List.of(new RowChange(new TableId(1), Bytes.utf8("key"), null, Bytes.utf8("row")));
  }
}
