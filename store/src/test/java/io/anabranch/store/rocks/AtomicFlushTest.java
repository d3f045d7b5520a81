package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/** A batch stays whole through the calls in which RocksDB would flush of its own accord. */
class AtomicFlushTest {
  private static final Space DEAD = new Space(Space.SHARED_FAMILY, Space.FIRST_FREE_SLOT);
  private static final Space LIVE = new Space(DEAD.family(), DEAD.slot() + 1);
  private static final Bytes VALUE = Bytes.utf8("value");

  /** Ample for a call to get as far as it can while nothing is flushed. */
  private static final Duration HEAD_START = Duration.ofMillis(500);

  @TempDir Path folder;
  private final Tuning tuning = new Tuning(8 << 20, 16 << 20, false);
  private Rocks rocks;

  @BeforeEach
  void open() {
    rocks = new Rocks(folder.resolve("store"), tuning, Rocks.Use.SERVE);
    write(DEAD);
    rocks.families().flush();
  }

  @AfterEach
  void close() {
    rocks.close();
    tuning.close();
  }

  @Test
  void aCrashAfterADeletionSplitsNoBatchThatWroteToANewFamily() {
    Space added = addFamilyDuring(this::deleteDead);
    rocks.close();
    assertWhole(folder.resolve("store"), added);
  }

  @Test
  void aCheckpointSplitsNoBatchThatWroteToANewFamily() {
    Space added = addFamilyDuring(() -> rocks.checkpoint(folder.resolve("copy")));
    rocks.close();
    assertWhole(folder.resolve("copy"), added);
    assertWhole(folder.resolve("store"), added);
  }

  @Test
  void theCompactionAfterADeletionFlushesNothing() throws InterruptedException {
    rocks.run(RocksDB::pauseBackgroundWork);
    var deleted = CompletableFuture.runAsync(this::deleteDead, Thread.ofPlatform()::start);
    while (!deleted.isDone() && !flushIsQueued()) {
      Thread.sleep(1);
    }
    write(Space.META, LIVE);
    rocks.run(RocksDB::continueBackgroundWork);
    deleted.join();

    assertThat(rocks.families().isEmpty(DEAD.family())).isTrue();
    assertThat(rocks.getDurable(Space.META, Bytes.EMPTY)).isNull();
  }

  private boolean flushIsQueued() {
    return rocks.call(db -> db.getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0);
  }

  private void deleteDead() {
    var garbage = new Garbage(rocks);
    garbage.addSlots(DEAD.family(), DEAD.slot(), LIVE.slot());
    garbage.delete();
  }

  /** Runs a call while the disk is behind, and meanwhile writes a batch to a new family. */
  private Space addFamilyDuring(Runnable call) {
    rocks.run(RocksDB::pauseBackgroundWork);
    queueFlush();
    queueFlush();
    write(Space.HEADER, LIVE);
    var called = withHeadStart(CompletableFuture.runAsync(call, Thread.ofPlatform()::start));
    var added =
        withHeadStart(
            CompletableFuture.supplyAsync(
                () -> {
                  Space space = new Space(rocks.families().create(), 0);
                  write(Space.META, space);
                  return space;
                },
                Thread.ofPlatform()::start));
    rocks.run(RocksDB::continueBackgroundWork);
    called.join();
    return added.join();
  }

  private static <T> CompletableFuture<T> withHeadStart(CompletableFuture<T> work) {
    work.copy().completeOnTimeout(null, HEAD_START.toMillis(), TimeUnit.MILLISECONDS).join();
    return work;
  }

  private void queueFlush() {
    write(LIVE);
    rocks.run(db -> {
      try (var options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
        db.flush(options, List.of(rocks.families().handle(LIVE.family())));
      }
    });
  }

  private void write(Space... spaces) {
    var writes = new Writes(rocks);
    Stream.of(spaces).forEach(space -> writes.set(space, Bytes.EMPTY, VALUE));
    writes.commit();
  }

  private void assertWhole(Path store, Space added) {
    try (var opened = new Rocks(store, tuning, Rocks.Use.COPY)) {
      Bytes inAdded =
          opened.families().settled().contains(added.family())
              ? opened.get(added, Bytes.EMPTY)
              : null;
      assertThat(inAdded).isEqualTo(opened.get(Space.META, Bytes.EMPTY));
    }
  }
}
