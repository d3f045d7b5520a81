package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.SqlException;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.type.Type;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * The change log, checkpoints, imports, sweeping, and what happens when files or builds go wrong.
 */
class StoreTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId SHADOW = new TreeId(2);
  private static final TreeId INDEX = new TreeId(3);
  private static final TreeDef.Rows SHADOW_ROWS =
      Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.failsAt(7), Tables.D);
  private static final TreeDef.Rows COPIED_ROWS =
      Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.D, Tables.C);
  private static final TreeDef.Entries INDEX_ENTRIES =
      Tables.index(SHADOW, null, null, true, Tables.C, Tables.B);
  private static final Map<TreeId, TreeDef> ALL =
      Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS, INDEX, INDEX_ENTRIES);

  @TempDir Path folder;
  private Replica replica;
  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();

  @BeforeEach
  void open() {
    replica = new Replica(folder.resolve("store"));
    replica.reshape(Map.of(ROOT, Tables.ROOT));
  }

  @AfterEach
  void close() {
    Failpoints.listen(null);
    replica.close();
  }

  private void load(int count) {
    RandomGenerator random = new SplittableRandom(1);
    for (long i = 0; i < count; i++) {
      Bytes row =
          Tables.row(
              i / 50, i % 50, i % 23, new UUID(random.nextLong(), random.nextLong()).toString());
      rows.put(Tables.CODEC.key(row), row);
    }
    replica.apply(batch -> rows.forEach((key, row) -> batch.write(ROOT, key, null, row)));
    replica.truncate();
  }

  private void checkAll(Replica in) {
    in.await(ALL.keySet());
    try (Snapshot snapshot = in.ask(Store::snapshot)) {
      Content shadow = Content.derive(SHADOW_ROWS, rows);
      Content.ofRoot(rows).check(snapshot.tree(ROOT, null), "root");
      shadow.check(snapshot.tree(SHADOW, null), "shadow");
      Content.derive(INDEX_ENTRIES, shadow.entries()).check(snapshot.tree(INDEX, null), "index");
    }
  }

  private static List<Path> tables(Path store) {
    return Folders.list(store).stream().filter(file -> file.toString().contains(".sst")).toList();
  }

  private static long bytes(Path store) {
    return tables(store).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  @Test
  void theLogIsReadAndTrimmedByPosition() {
    replica.apply(batch -> {
      for (long p = 11; p <= 20; p++) {
        batch.appendLog(p, 1000 * p, Bytes.utf8("entry-" + p));
      }
    });
    Store store = replica.store;
    assertThat(store.logExtent()).isEqualTo(new LogExtent(11, 20, 80));
    assertThat(store.readLog(19, 100))
        .containsExactly(Bytes.utf8("entry-19"), Bytes.utf8("entry-20"));
    assertThat(store.readLog(11, 1)).containsExactly(Bytes.utf8("entry-11"));
    assertThat(store.readLog(21, 100)).isEmpty();
    assertThat(store.trimPoint(80, 0)).isEqualTo(10);
    assertThat(store.trimPoint(24, 0)).isEqualTo(17);
    assertThat(store.trimPoint(80, 14_500)).isEqualTo(14);
    assertThat(store.trimPoint(0, 0)).isEqualTo(20);
    replica.apply(batch -> batch.trimLog(17));
    assertThat(store.logExtent()).isEqualTo(new LogExtent(18, 20, 24));
    assertThat(store.readLog(17, 100)).isEmpty();
    assertThatThrownBy(() ->
            replica.ask(s -> {
              s.batch().appendLog(22, 0, Bytes.EMPTY);
              return true;
            }))
        .hasMessage("position 22 does not follow 20");
    replica.apply(batch -> {
      batch.trimLog(20);
      batch.appendLog(12, 0, Bytes.utf8("again"));
    });
    replica.crash();
    assertThat(replica.store.readLog(12, 100)).containsExactly(Bytes.utf8("again"));
  }

  @Test
  void aBuiltTreeHasTheDigestOfOneKeptFromTheStart() {
    load(3000);
    replica.reshape(ALL);
    checkAll(replica);
    try (Replica other = new Replica(folder.resolve("other"))) {
      other.reshape(ALL);
      other.apply(
          batch -> rows.reversed().forEach((key, row) -> batch.write(ROOT, key, null, row)));
      for (TreeId id : ALL.keySet()) {
        assertThat(other.<Long>ask(s -> s.tree(id, null).digest()))
            .isNotZero()
            .isEqualTo(replica.ask(s -> s.tree(id, null).digest()));
      }
    }
  }

  @Test
  void aYoungBuildStartsAgainToTakeInANewIndex() {
    AtomicLong passes = new AtomicLong();
    Semaphore held = startAndHoldShadow(passes);
    replica.reshape(ALL);
    held.release();
    checkAll(replica);
    assertThat(passes).hasValue(1);
  }

  @Test
  void aBuildThatMadeWayForAScanGoesOnByItself() {
    AtomicLong passes = new AtomicLong();
    Semaphore held = startAndHoldShadow(passes);
    TreeDef rule = new TreeDef.Rule(ROOT, null, Tables.apply(Tables.C, "<>", Tables.number(9)));
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS, INDEX, rule));
    // The first start is still held, so only a second can complete the rows.
    replica.await(Set.of(INDEX, SHADOW));
    held.release();
    assertThat(passes).hasValue(2);
  }

  /** Holds the first build at its start, and counts the builds that reach their end. */
  private Semaphore startAndHoldShadow(AtomicLong passes) {
    load(3000);
    Semaphore held = new Semaphore(0);
    AtomicBoolean first = new AtomicBoolean(true);
    Failpoints.listen(point -> {
      if (point.equals("build.started") && first.getAndSet(false)) {
        held.acquireUninterruptibly();
      } else if (point.equals("build.verified")) {
        passes.incrementAndGet();
      }
    });
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    Replica.until(held::hasQueuedThreads);
    return held;
  }

  @Test
  void aCheckpointTakenDuringABuildFinishesItElsewhere() {
    load(3000);
    replica.reshape(ALL);
    assertThat(replica.store.checkpoint(folder.resolve("copy"))).isEqualTo(3);
    try (Replica copy = new Replica(folder.resolve("copy"))) {
      checkAll(copy);
    }
  }

  @Test
  void aBuildsRowsAreRememberedAfterACrash() {
    load(3000);
    replica.reshape(ALL);
    replica.await(ALL.keySet());
    BuildProgress built = replica.ask(s -> s.progress(INDEX));
    assertThat(built.rowsDone()).isEqualTo(3000);
    replica.store.flush();
    replica.crash();
    assertThat(replica.<BuildProgress>ask(s -> s.progress(INDEX))).isEqualTo(built);
    assertThat(replica.ask(s -> s.progress(ROOT)).rowsTotal()).isZero();
  }

  @Test
  void stagedTreesSurviveACrashAndNeedNoBuild() {
    load(3000);
    replica.reshape(ALL);
    replica.await(ALL.keySet());
    Bytes key = Bytes.utf8("position");
    replica.apply(batch -> {
      batch.putMeta(key, key);
      batch.appendLog(1, 0, key);
    });
    Path export = folder.resolve("export");
    assertThat(replica.store.export(export, List.of(key, Bytes.EMPTY))).isEqualTo(Map.of(key, key));
    List<Path> files = Folders.list(export);
    try (Replica mirror = new Replica(folder.resolve("mirror"))) {
      try (Store.Donor donor = mirror.store.openDonor(export)) {
        donor.stage(Map.of(ROOT, ROOT, SHADOW, SHADOW, INDEX, INDEX));
      }
      assertThat(Folders.list(export)).isEqualTo(files);
      mirror.crash();
      assertThat(mirror.store.staged()).isEqualTo(ALL.keySet());
      Failpoints.listen(point -> assertThat(point).doesNotStartWith("build."));
      mirror.reshape(ALL);
      Map.Entry<Bytes, Bytes> gone = rows.pollFirstEntry();
      mirror.apply(batch -> batch.write(ROOT, gone.getKey(), gone.getValue(), null));
      checkAll(mirror);
      assertThat(mirror.store.staged()).isEmpty();
    }
  }

  @Test
  void droppedTreesLeaveTheDiskOnlyAfterTheirLastReader() {
    load(40_000);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    replica.await(Set.of(SHADOW));
    long full = bytes(replica.folder);
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      replica.reshape(Map.of());
      Replica.until(() -> replica.store.durableIndex() == replica.store.appliedIndex());
      Content.derive(SHADOW_ROWS, rows).check(snapshot.tree(SHADOW, null), "shadow");
    }
    Replica.until(() ->
        bytes(replica.folder) < full / 20
            && Folders.list(replica.folder.resolve("builds")).isEmpty());
  }

  @Test
  void aStoreIsNotSettledBeforeTheCompactionsThatASweepLeft() {
    Rocks rocks = ((RocksStore) replica.store).rocks();
    Consumer<Boolean> hold =
        held ->
            rocks.run(db ->
                db.setOptions(
                    MutableColumnFamilyOptions.builder().setDisableAutoCompactions(held).build()));
    hold.accept(true);
    load(3000);
    var swept = new AtomicBoolean();
    Failpoints.listen(point -> {
      if (point.equals("store.swept")) {
        for (int flush = 0; flush < 8; flush++) {
          replica.apply(_ -> {});
          rocks.families().flush();
        }
        swept.set(true);
      }
    });
    replica.reshape(Map.of());
    Replica.until(() -> swept.get() && !rocks.holdsTrash());
    Replica.SCHEDULER.sleep(Duration.ofMillis(500));
    assertThat(replica.store.settled()).isFalse();

    hold.accept(false);
    Replica.until(replica.store::settled);
  }

  @Test
  void droppingATreeThatWasNeverWrittenFlushesNothing() {
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, Tables.ROOT));
    Replica.until(() -> replica.ask(Store::settled));
    long durable = replica.store.durableIndex();

    replica.reshape(Map.of(ROOT, Tables.ROOT));
    Replica.until(() -> replica.ask(Store::settled));

    assertThat(replica.store.durableIndex())
        .isEqualTo(durable)
        .isLessThan(replica.store.appliedIndex());
  }

  @Test
  void aSmallTreeLeavesTheDiskOfAnIdleStore() {
    load(3000);
    replica.store.flush();
    long full = bytes(replica.folder);
    replica.reshape(Map.of());
    Replica.until(() -> bytes(replica.folder) < full / 10);
  }

  @Test
  void smallTreesLeaveTheFilesThatTheyShareWithOneThatStays() {
    replica.reshape(ALL);
    replica.await(ALL.keySet());
    load(3000);
    long full = bytes(replica.folder);
    replica.reshape(Map.of(ROOT, Tables.ROOT));
    Replica.until(() -> bytes(replica.folder) < full * 0.6);
    replica.crash();
    Content.ofRoot(rows).check(replica.ask(s -> s.tree(ROOT, null)), "root");
  }

  @Test
  void anEmptiedLogLeavesTheDiskOfAnIdleStore() {
    replica.apply(batch -> {
      for (long position = 1; position <= 3000; position++) {
        batch.appendLog(position, 0, Bytes.utf8(UUID.randomUUID().toString()));
      }
    });
    replica.store.flush();
    long full = bytes(replica.folder);
    replica.apply(batch -> batch.appendLog(3001, 0, Bytes.utf8("not flushed")));
    replica.apply(batch -> batch.trimLog(3001));
    Replica.until(() -> bytes(replica.folder) < full / 10);

    replica.apply(batch -> batch.appendLog(3002, 0, Bytes.utf8("later")));
    replica.crash();
    assertThat(replica.store.readLog(3002, 100)).containsExactly(Bytes.utf8("later"));
  }

  @Test
  void droppingATreeDeletesTheFilesThatRocksDbLostTrackOf() {
    load(40_000);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    replica.await(Set.of(SHADOW));
    long full = bytes(replica.folder);
    // What a drop in mid-compaction leaves: a table with a spent number, which no manifest lists.
    Path orphan = replica.folder.resolve("000001.sst");
    Failures.run(() -> Files.copy(tables(replica.folder).getFirst(), orphan));
    replica.reshape(Map.of());
    Replica.until(() -> !Files.exists(orphan) && bytes(replica.folder) < full / 20);
  }

  @Test
  void whatIsDurableIsSalvagedFromAWedgedStore() {
    load(3000);
    replica.store.flush();
    long durable = replica.store.durableIndex();
    replica.apply(batch -> batch.putMeta(Bytes.EMPTY, Bytes.EMPTY));
    assertThat(replica.store.wedged()).isFalse();
    for (int number = 0; number < 200; number++) {
      // No table can be written where a folder has its name.
      replica.folder.resolve("%06d.sst/taken".formatted(number)).toFile().mkdirs();
    }
    assertThatThrownBy(replica.store::flush).isInstanceOf(StoreException.class);
    assertThat(replica.store.wedged()).isTrue();

    assertThat(replica.store.salvage(folder.resolve("salvaged"))).isEqualTo(durable);
    try (Replica salvaged = new Replica(folder.resolve("salvaged"))) {
      assertThat(salvaged.store.wedged()).isFalse();
      assertThat(salvaged.<Long>ask(s -> s.tree(ROOT, null).count())).isEqualTo(3000);
      salvaged.reshape(ALL);
      checkAll(salvaged);
    }
  }

  @Test
  void aCrashRepeatsOnlyUnfinishedRanges() throws Exception {
    load(3000);
    Semaphore reached = new Semaphore(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    Failpoints.listen(point -> {
      if (point.equals("build.scanned") && !release.isDone()) {
        reached.release();
        release.join();
      }
    });
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    reached.acquire();
    Path work = Folders.list(replica.folder.resolve("builds")).getFirst();
    Map<Path, Object> written = new HashMap<>();
    for (Path file : tables(work)) {
      written.put(file, Files.getLastModifiedTime(file));
    }
    replica.store.abandon();
    release.complete(null);
    replica.crash();
    replica.await(Set.of(SHADOW));
    assertThat(written).hasSizeGreaterThan(3);
    for (Path file : written.keySet()) {
      assertThat((Object) Files.getLastModifiedTime(file)).isEqualTo(written.get(file));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"build.scanned", "build.verified"})
  void aCrashRepeatsNoFinishedPieceOfTheReadBack(String step) throws Exception {
    crashAfterTheUpgrade(step);
    var read = new AtomicInteger();
    Failpoints.listen(point -> read.addAndGet(point.equals("build.piece-read") ? 1 : 0));
    replica.crash();
    replica.await(Set.of(SHADOW));
    assertThat(read).hasValue(0);
    Content.derive(COPIED_ROWS, rows).check(replica.ask(s -> s.tree(SHADOW, null)), "shadow");
  }

  @Test
  void aDamagedRecordDoesNotVouchForTheFilesThatItNames() throws Exception {
    Path record = crashAfterTheUpgrade("build.scanned").resolve("scan.1.done");
    String text = Files.readString(record, StandardCharsets.ISO_8859_1);
    Files.writeString(record, text.replace("scan.1.", "scan.0."), StandardCharsets.ISO_8859_1);
    replica.crash();
    assertThat(failureOf(SHADOW)).contains("the built " + SHADOW);
  }

  @Test
  void aFileThatIsDamagedAfterItsBuildFailsTheCheck() throws Exception {
    load(3000);
    replica.store.flush();
    List<Path> older = tables(replica.folder);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    replica.await(Set.of(SHADOW));
    Runnable check = replica.ask(store -> store.fileCheck(Set.of(SHADOW), () -> true));
    check.run();
    Folders.list(replica.folder).stream()
        .filter(file -> file.toString().endsWith(".sst") && !older.contains(file))
        .forEach(StoreTest::damage);
    assertThatThrownBy(check::run)
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("checksum");
  }

  @Test
  void theCheckReadsRowsThatCameAfterTheBuildFromTheDisk() throws Exception {
    load(3000);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    replica.await(Set.of(SHADOW));
    replica.store.flush();
    Bytes late = Tables.row(1000, 1, 1L, "late");
    replica.apply(batch -> batch.write(ROOT, Tables.CODEC.key(late), null, late));
    List<Path> older = tables(replica.folder);
    Runnable check = replica.ask(store -> store.fileCheck(Set.of(SHADOW), () -> true));
    check.run();
    tables(replica.folder).stream()
        .filter(file -> !older.contains(file))
        .forEach(StoreTest::damage);
    assertThatThrownBy(check::run).isInstanceOf(StoreException.class);
  }

  private Path crashAfterTheUpgrade(String step) throws InterruptedException {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(Release.VERSIONS.newest()), _ -> {})
        .install();
    try {
      return crashAt(step);
    } finally {
      VersionGate.unsaved(Release.VERSIONS).install();
    }
  }

  @Test
  void aLoadedBuildWhoseFilesWereNotReadBackIsReadThroughTheStore() throws Exception {
    Path work = crashAt("build.loaded");
    Files.delete(work.resolve("read-back.done"));
    tables(work).forEach(StoreTest::damage);
    replica.close();
    replica = new Replica(replica.folder);
    assertThat(failureOf(SHADOW)).contains("checksum");
  }

  /** Returns the build's folder. */
  private Path crashAt(String step) throws InterruptedException {
    load(3000);
    Semaphore reached = new Semaphore(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    Failpoints.listen(point -> {
      if (point.equals(step) && !release.isDone()) {
        reached.release();
        release.join();
      }
    });
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, COPIED_ROWS));
    reached.acquire();
    replica.store.flush();
    replica.store.abandon();
    release.complete(null);
    return Folders.list(replica.folder.resolve("builds")).getFirst();
  }

  @Test
  void aDamagedFileFailsTheBuildAndNotTheStore() {
    load(3000);
    spoilBeforeReadBack(files -> files.forEach(StoreTest::damage));
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    assertThat(failureOf(SHADOW)).contains("checksum");
    Failpoints.listen(null);
    replica.store.flush();
    replica.crash();
    replica.reshape(ALL);
    checkAll(replica);
  }

  @Test
  void readingBackFindsRowsThatWereLostAfterTheScan() {
    load(3000);
    spoilBeforeReadBack(files ->
        Failures.run(() ->
            Files.copy(files.getFirst(), files.getLast(), StandardCopyOption.REPLACE_EXISTING)));
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    assertThat(failureOf(SHADOW)).startsWith("the built ");
  }

  /** Gives it the rows of the first two ranges, while all lanes wait to read theirs back. */
  private void spoilBeforeReadBack(Consumer<List<Path>> spoil) {
    var written = new AtomicInteger();
    var spoilt = new CompletableFuture<Void>();
    Failpoints.listen(point -> {
      if (point.equals("build.file-written")) {
        if (written.incrementAndGet() == replica.lanes()) {
          Path work = Folders.list(replica.folder.resolve("builds")).getFirst();
          spoil.accept(List.of(work.resolve("scan.0.0.0.sst"), work.resolve("scan.1.0.0.sst")));
          spoilt.complete(null);
        }
        spoilt.join();
      }
    });
  }

  @Test
  void aSourceThatDiffersFromItsDigestFailsTheBuild() {
    load(3000);
    replica.apply(batch -> batch.write(ROOT, rows.firstKey(), rows.lastEntry().getValue(), null));
    replica.reshape(ALL);
    assertThat(failureOf(SHADOW)).startsWith("the rows that were scanned");
  }

  @Test
  void anUnboundedExpressionFailsTheBuildOnlyForARowPastTodaysBound() {
    Expr text = Typing.function("repeat", List.of(Tables.D, Tables.C));
    Expr length =
        Typing.function(
            "length", List.of(Typing.function("greatest", Collections.nCopies(50, text))));
    TreeDef.Rows converted = Tables.rows(ROOT, null, Tables.A, Tables.B, length, Tables.D);
    load(10);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, converted));
    replica.await(Set.of(SHADOW));
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      Content.derive(converted, rows).check(snapshot.tree(SHADOW, null), "shadow");
    }

    replica.reshape(Map.of(ROOT, Tables.ROOT));
    Bytes row = Tables.row(1, 0, 1_000_000L, "x");
    replica.apply(batch -> batch.write(ROOT, Tables.CODEC.key(row), null, row));
    long id = INDEX.value();
    for (TreeDef tree :
        List.of(
            converted,
            Tables.index(ROOT, null, null, false, length),
            new TreeDef.Rule(ROOT, null, Tables.apply(length, ">", Tables.number(-1))))) {
      var built = new TreeId(++id);
      replica.reshape(Map.of(ROOT, Tables.ROOT, built, tree));
      assertThat(failureOf(built)).contains("too much memory on one row");
    }
  }

  @Test
  void aBuildThatWouldNotFitWritesNoFile() {
    openWithFreeDisk(new AtomicLong(5_000_000));
    load(3000);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    assertThat(failureOf(SHADOW))
        .matches("the build needs \\d+ MB of free disk, and there are 5 MB");
    assertThat(bytes(replica.folder.resolve("builds"))).isZero();
  }

  @Test
  void aBuildStopsWhenTheDiskFillsAndGivesItsRoomBack() {
    AtomicLong free = new AtomicLong(Long.MAX_VALUE);
    openWithFreeDisk(free);
    load(3000);
    Failpoints.listen(point -> {
      if (point.equals("build.range-done")) {
        free.set(0);
      }
    });
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, SHADOW_ROWS));
    assertThat(failureOf(SHADOW)).endsWith("there are 0 MB");
    Replica.until(() -> Folders.list(replica.folder.resolve("builds")).isEmpty());
    Failpoints.listen(null);
    free.set(Long.MAX_VALUE);
    replica.crash();
    replica.reshape(ALL);
    checkAll(replica);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aBuildGoesOnAfterAFullDiskWithTheRangesThatWritesLeftIt(int rangesNeeded) throws Exception {
    Path builds = folder.resolve("cramped/builds");
    Map<Path, Object> finished = new ConcurrentHashMap<>();
    var full = new AtomicBoolean();
    replica.close();
    replica =
        new Replica(
            builds.getParent(),
            Storage.tiny(
                Replica.SCHEDULER,
                false,
                _ ->
                    !full.get()
                        ? Long.MAX_VALUE
                        : scanned(builds).size() + rangesNeeded > finished.size()
                                && rangesNeeded > 0
                            ? 0
                            : 512 << 20));
    replica.reshape(Map.of(ROOT, Tables.ROOT));
    load(3000);
    Failpoints.listen(point -> {
      if (point.equals("build.scanned") && finished.isEmpty()) {
        scanned(builds)
            .forEach(
                file -> finished.put(file, Failures.call(() -> Files.getLastModifiedTime(file))));
        full.set(true);
        throw new StoreException(StoreException.Kind.DISK_FULL, "no space left", null);
      }
    });
    replica.reshape(ALL);
    Replica.until(() -> "free disk".equals(replica.ask(s -> s.progress(SHADOW)).lack()));
    Replica.until(() -> scanned(builds).size() == finished.size() - rangesNeeded);
    Map.Entry<Bytes, Bytes> gone = rows.pollFirstEntry();
    replica.apply(batch -> batch.write(ROOT, gone.getKey(), gone.getValue(), null));
    var kept = new AtomicLong();
    Failpoints.listen(point -> {
      if (point.equals("build.verified")) {
        finished.forEach((file, time) ->
            kept.addAndGet(
                time.equals(Failures.call(() -> Files.getLastModifiedTime(file))) ? 1 : 0));
      }
    });
    full.set(false);
    checkAll(replica);
    assertThat(kept).hasPositiveValue().hasValue(finished.size() - rangesNeeded);
  }

  private static List<Path> scanned(Path builds) {
    return Folders.list(Folders.list(builds).getFirst()).stream()
        .filter(file -> file.getFileName().toString().matches("scan\\.\\d+\\.done"))
        .toList();
  }

  @Test
  void aPausedBuildDoesNoMoreAndGoesOnFromItsFinishedRanges() {
    load(3000);
    var ranges = new AtomicInteger();
    var starts = new AtomicInteger();
    Failpoints.listen(point -> {
      if (point.equals("build.started")) {
        starts.incrementAndGet();
      } else if (point.equals("build.range-done") && ranges.incrementAndGet() == 1) {
        pause(Set.of(SHADOW, INDEX));
      }
    });
    replica.reshape(ALL);
    Replica.until(() -> ranges.get() > 0);
    BuildProgress atPause =
        replica.ask(_ -> {
          replica.store.pauseBuilds(Set.of(SHADOW, INDEX));
          return replica.store.progress(SHADOW);
        });

    // Another build ends meanwhile, and a row changes that the paused one has yet to follow.
    TreeId other = new TreeId(4);
    Map<TreeId, TreeDef> more = new LinkedHashMap<>();
    List.of(ROOT, SHADOW, INDEX).forEach(tree -> more.put(tree, ALL.get(tree)));
    more.put(other, Tables.index(ROOT, null, null, true, Tables.C, Tables.B));
    replica.reshape(more);
    replica.await(Set.of(other));
    Map.Entry<Bytes, Bytes> gone = rows.pollFirstEntry();
    replica.apply(batch -> batch.write(ROOT, gone.getKey(), gone.getValue(), null));

    assertThat(atPause.rowsDone()).isPositive();
    assertThat(replica.<BuildProgress>ask(s -> s.progress(SHADOW))).isEqualTo(atPause);
    pause(Set.of());
    checkAll(replica);
    assertThat(starts).hasValue(3);
  }

  private void pause(Set<TreeId> trees) {
    replica.ask(s -> {
      s.pauseBuilds(trees);
      return true;
    });
  }

  private void openWithFreeDisk(AtomicLong free) {
    replica.close();
    replica =
        new Replica(
            folder.resolve("cramped"), Storage.tiny(Replica.SCHEDULER, false, _ -> free.get()));
    replica.reshape(Map.of(ROOT, Tables.ROOT));
  }

  private String failureOf(TreeId tree) {
    Replica.until(() -> replica.ask(s -> s.progress(tree)).phase() == BuildProgress.Phase.FAILED);
    return replica.ask(s -> s.progress(tree)).failure();
  }

  @Test
  void aTreeMovedToASourceThatIsNotCompleteHereIsBuiltAgain() {
    load(3000);
    replica.reshape(
        Map.of(ROOT, Tables.ROOT, INDEX, Tables.index(ROOT, null, null, true, Tables.C, Tables.B)));
    replica.await(Set.of(INDEX));
    replica.reshape(ALL);
    checkAll(replica);
  }

  @Test
  void aDamagedRowIsNeverReturned() {
    load(3000);
    damage(
        Collections.max(
            tables(replica.folder), Comparator.comparingLong(file -> file.toFile().length())));
    assertThatThrownBy(
            () -> replica.ask(s -> Content.read(s.tree(ROOT, null), KeyRange.ALL, false)))
        .isInstanceOfSatisfying(
            StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.DAMAGED));
  }

  @Test
  void nothingIsTakenFromACheckpointWithADamagedRow() {
    load(3000);
    Path export = folder.resolve("export");
    replica.store.export(export, List.of());
    damage(
        Collections.max(tables(export), Comparator.comparingLong(file -> file.toFile().length())));
    try (Replica mirror = new Replica(folder.resolve("mirror"))) {
      assertThatThrownBy(() -> mirror.store.openDonor(export).stage(Map.of(ROOT, ROOT)))
          .isInstanceOfSatisfying(
              StoreException.class,
              e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.DAMAGED));
      assertThat(mirror.store.staged()).isEmpty();
    }
  }

  @Test
  void verifyingACheckpointChangesNothingAndFindsDamageInAnyTableOrItsList() throws IOException {
    load(3000);
    replica.reshape(ALL);
    Path checkpoint = folder.resolve("checkpoint");
    replica.store.checkpoint(checkpoint);
    Map<Path, Long> before = sizes(checkpoint);
    Storage.verify(checkpoint, Replica.SCHEDULER.budget(), () -> Priority.AWAITED);
    assertThat(sizes(checkpoint)).isEqualTo(before);

    List<Path> files = new ArrayList<>(tables(checkpoint));
    files.add(checkpoint.resolve(Files.readString(checkpoint.resolve("CURRENT")).strip()));
    assertThat(files).hasSizeGreaterThan(3);
    for (Path file : files) {
      byte[] sound = Files.readAllBytes(file);
      damage(file);
      assertThatThrownBy(
              () -> Storage.verify(checkpoint, Replica.SCHEDULER.budget(), () -> Priority.AWAITED),
              "%s",
              file)
          .matches(StoreException::isDamage);
      Files.write(file, sound);
    }
  }

  private static Map<Path, Long> sizes(Path folder) {
    return Folders.list(folder).stream()
        .collect(Collectors.toMap(file -> file, file -> file.toFile().length()));
  }

  private static void damage(Path file) {
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(20);
      open.writeLong(0x0123456789abcdefL);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aReaderThatOutlivesItsStoreFailsCleanly() {
    load(100);
    Snapshot snapshot = replica.ask(Store::snapshot);
    TreeReader tree = snapshot.tree(ROOT, null);
    RowCursor cursor = tree.scan(KeyRange.ALL, false);
    replica.store.close();
    assertThatThrownBy(cursor::next)
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("closed");
    assertThatThrownBy(tree::count).isInstanceOf(SqlException.class).hasMessageContaining("closed");
    cursor.close();
    snapshot.close();
  }

  @Test
  void anOldRootFollowsTheNewOneAndKeepsWhatTheMappingCannotGiveBack() {
    load(10);
    TreeDef forgetful =
        Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.C, Exprs.constant(Type.TEXT, null));
    TreeDef.Entries byText = Tables.index(ROOT, null, null, false, Tables.D);
    replica.reshape(Map.of(ROOT, Tables.ROOT, SHADOW, forgetful, INDEX, byText));
    TreeDef inverse = Tables.rows(SHADOW, null, Tables.A, Tables.B, Tables.C, Tables.D);
    replica.apply(
        Set.of(SHADOW, INDEX),
        batch -> {
          batch.reshape(
              new Forest(Map.of(SHADOW, Tables.ROOT, ROOT, inverse, INDEX, byText), Map.of()));
          batch.doubt(ROOT);
        });
    replica.truncate();
    replica.crash();
    Bytes row = Tables.row(0, 0, 99L, null);
    Bytes key = Tables.CODEC.key(row);
    rows.put(key, row);
    replica.apply(batch -> batch.write(SHADOW, key, batch.get(SHADOW, key), row));
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      Content.ofRoot(rows).check(snapshot.tree(ROOT, null), "old root");
      Content.derive(byText, rows).check(snapshot.tree(INDEX, null), "its index");
    }
  }
}
