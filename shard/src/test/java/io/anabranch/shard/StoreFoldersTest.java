package io.anabranch.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot that does not open must cost neither disk nor the store that it was to replace. */
class StoreFoldersTest {
  private static final long APPLIED = 7;

  private final Scheduler scheduler = new SystemScheduler();
  @AutoClose private final Loop loop = scheduler.loop("shard");
  @AutoClose private final Storage storage = Storage.simulated(scheduler);
  @TempDir Path parent;
  private StoreFolders folders;
  private Path snapshot;

  @BeforeEach
  void leaveAStoreAndADamagedSnapshot() throws IOException {
    folders = new StoreFolders(parent, storage, loop);
    snapshot = parent.resolve("incoming");
    try (Store store = folders.open()) {
      CompletableFuture.runAsync(() -> store.batch().commit(APPLIED), loop).join();
      store.checkpoint(snapshot);
    }
    Files.writeString(snapshot.resolve("CURRENT"), "MANIFEST-999999\n");
  }

  @Test
  void aSnapshotThatDoesNotOpenIsDeleted() {
    assertThatThrownBy(() -> folders.adopt(snapshot)).matches(StoreException::isDamage);
    assertThat(parent.toFile().list()).containsExactly("store-1");
  }

  @Test
  void aClosedStoreIsReadWithoutWritingAndNotIfDamageHidesItsEnd() throws IOException {
    String[] files = parent.resolve("store-1").toFile().list();
    assertThat(StoreFolders.appliedIndexIn(parent, storage)).hasValue(APPLIED);
    assertThat(parent.resolve("store-1").toFile().list()).containsExactlyInAnyOrder(files);
    Files.move(snapshot, parent.resolve("store-2"));
    assertThat(StoreFolders.appliedIndexIn(parent, storage)).isEmpty();
    folders.open().close();
    assertThat(StoreFolders.appliedIndexIn(parent, storage)).isEmpty();
    folders.deleteDamaged();
    folders.markDiscarded("outvoted");
    assertThat(StoreFolders.appliedIndexIn(parent, storage)).isEmpty();
  }

  @Test
  void aRestartReturnsToTheOlderStore() throws IOException {
    Files.move(snapshot, parent.resolve("store-2"));
    try (Store store = folders.open()) {
      assertThat(store.appliedIndex()).isEqualTo(APPLIED);
    }
    assertThat(parent.toFile().list()).containsExactlyInAnyOrder("store-1", "damaged-store");
  }

  @Test
  void aStoreThatHasLostItsCurrentFileIsSetAsideWithItsTables() throws IOException {
    // RocksDB itself refuses such a folder only while it has an empty write-ahead log.
    for (String name : snapshot.toFile().list((_, file) -> file.matches("CURRENT|.*\\.log"))) {
      Files.delete(snapshot.resolve(name));
    }
    String[] files = snapshot.toFile().list((_, name) -> name.endsWith(".sst"));
    Files.move(snapshot, parent.resolve("store-2"));
    try (Store store = folders.open()) {
      assertThat(store.appliedIndex()).isEqualTo(APPLIED);
    }
    assertThat(parent.resolve("damaged-store").toFile().list()).contains(files);
  }

  @Test
  void aStoreThatWasGivenUpIsNotUsedAfterARestart() throws IOException {
    DurableFiles.delete(snapshot);
    folders.markDiscarded("outvoted");
    try (Store store = folders.open()) {
      assertThat(store.appliedIndex()).isZero();
    }
    assertThat(folders.holdsDamaged()).isTrue();
  }

  @Test
  void aStoreThatWasSetAsideAndNeverReplacedIsTriedAgainAtTheNextStart() throws IOException {
    DurableFiles.delete(snapshot);
    folders
        .replaceDamaged(new StoreException(StoreException.Kind.DAMAGED, "a passing error", null))
        .close();
    try (Store store = folders.open()) {
      assertThat(store.appliedIndex()).isEqualTo(APPLIED);
    }
    assertThat(folders.holdsDamaged()).isFalse();
  }

  @Test
  void aStoreThatTheLastReleaseGaveUpComesBackEvenOnceItWasSetAside() {
    folders.markDiscarded("");
    folders.open().close();

    folders.takeBackOutvoted();

    try (Store store = folders.open()) {
      assertThat(store.appliedIndex()).isEqualTo(APPLIED);
    }
    folders.takeBackOutvoted();
    assertThat(folders.isDoubted()).isTrue();
    folders.endDoubt();
    assertThat(folders.isDoubted()).isFalse();
    folders.markDiscarded("outvoted");
    folders.takeBackOutvoted();
    try (Store store = folders.open()) {
      assertThat(store.appliedIndex()).isZero();
    }
  }
}
