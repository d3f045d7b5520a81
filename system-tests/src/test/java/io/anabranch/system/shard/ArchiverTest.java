package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Blob;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.LogFile;
import io.anabranch.backup.archive.Names;
import io.anabranch.backup.archive.ReadBack;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.archive.Turn;
import io.anabranch.backup.archive.TurnFiles;
import io.anabranch.backup.drive.Archiver;
import io.anabranch.backup.drive.BackupHost;
import io.anabranch.backup.drive.Coverage;
import io.anabranch.backup.drive.Replicas;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.branching.backup.SavedLog;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.MomentRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Drives a backup of shards that can be put back while it runs. */
class ArchiverTest extends ShardsFixture {
  private final class Host implements BackupHost {
    final List<String> gaps = new CopyOnWriteArrayList<>();
    final AtomicLong moments = new AtomicLong();
    final AtomicLong numbers = new AtomicLong();
    final AtomicBoolean failsOnce = new AtomicBoolean();
    volatile boolean wanted = true;

    @Override
    public boolean isWanted() {
      return wanted
          && archiver.coverage().map(held -> held.newestFile().number()).orElse(0L) < lastIndex;
    }

    @Override
    public Duration keep() {
      return Duration.ofDays(1);
    }

    @Override
    public long nextNumber() {
      return numbers.incrementAndGet();
    }

    @Override
    public boolean gave(long number) {
      if (failsOnce.getAndSet(false)) {
        throw new CallException.NotDelivered("no answer");
      }
      return !foreignNumbers.contains(number);
    }

    @Override
    public void skipNumbersThrough(long used) {}

    @Override
    public Optional<Records> records(long schemaVersion) {
      moments.incrementAndGet();
      return Optional.of(new Records(0, () -> Bytes.EMPTY));
    }

    @Override
    public void reportGap(String reason) {
      gaps.add(reason);
    }
  }

  @RegisterExtension static final NewestVersion VERSION = new NewestVersion();

  private final Set<Long> foreignNumbers = ConcurrentHashMap.newKeySet();
  private Host host = new Host();
  private Path store;
  private BackupId backup;
  private volatile Archiver archiver;
  private volatile long lastIndex = Long.MAX_VALUE;

  @BeforeEach
  void claimStore() throws IOException {
    store = Files.createDirectory(folder.resolve("backup"));
    Files.createFile(store.resolve(".backup1.draft"));
    backup = new BackupId(Location.parse(store.toString()), UUID.randomUUID());
    Archive.at(backup.location()).claim(backup.owner(), Shards.COUNT);
  }

  /** Goes on as a new leader of the catalog would, and waits until a later time is saved. */
  private void drive() {
    Instant began = Instant.now();
    long numbers = host.numbers.get();
    host = new Host();
    host.numbers.set(numbers);
    var replicas = new Replicas(shards.catalog, shards.scheduler, shards::replicas);
    archiver = new Archiver(backup, 0, replicas, host, new ReentrantLock());
    archiver.start();
    shards.until(
        () -> archiver.coverage().filter(held -> held.latest().isAfter(began)).isPresent());
  }

  @AfterEach
  void stopBackup() {
    host.wanted = false;
  }

  @Test
  void aBackupGoesOnPastDamagedIndexesAndNamesThem() throws IOException {
    lastIndex = 2;
    drive();
    shards.until(() -> !host.isWanted());
    stopBackup();
    lastIndex = Long.MAX_VALUE;
    Archive archive = Archive.of(backup);
    List<IndexFile> indexes = Timeline.read(archive).files();
    String oldest = indexes.getFirst().name();
    Files.delete(store.resolve(oldest));
    assertThat(new ReadBack(archive, SavedLog::at).run())
        .singleElement()
        .asString()
        .contains(oldest, "is missing");

    Files.writeString(store.resolve(indexes.getLast().name()), "damage");
    Files.writeString(store.resolve("latest"), "damage");
    drive();

    assertThat(host.gaps).singleElement().asString().contains("missing or damaged");
    assertThat(Timeline.read(archive).latest().file().run()).isGreaterThan(indexes.getLast().run());
    assertThat(new ReadBack(archive, SavedLog::at).run())
        .singleElement()
        .asString()
        .contains(indexes.getLast().name());
  }

  @Test
  void aStoreThatLosesItsLastFilesGetsANewBase() throws IOException {
    drive();
    IndexFile lost = archiver.coverage().orElseThrow().newestFile();
    Files.move(store.resolve("moments"), folder.resolve("lost-moments"));
    Files.move(store.resolve("records"), folder.resolve("lost-records"));
    shards.until(
        () -> archiver.coverage().filter(held -> held.newestFile().run() > lost.run()).isPresent());
    assertThat(host.gaps).singleElement().asString().contains("is missing");
    Archive.of(backup).requireRestorable(archiver.coverage().orElseThrow().newestFile());
  }

  @Test
  void aBaseTakesOverThePiecesOfOneThatWasNeverFinished() {
    var replicas = new Replicas(shards.catalog, shards.scheduler, shards::replicas);
    NodeId sender = shards.replicas(0).getFirst();
    Archive archive = Archive.of(backup);
    List<List<Blob>> pieces = new ArrayList<>();
    for (long generation = 1; generation <= 2; generation++) {
      var order = new BackupRequests.SendBase(backup, generation, 0, null);
      shards.until(() -> replicas.ask(sender, 0, order) instanceof BackupRequests.BaseSent);
      pieces.add(
          archive
              .files(0, ((BackupRequests.BaseSent) replicas.ask(sender, 0, order)).base())
              .pieces());
    }

    assertThat(pieces.getLast()).containsAnyElementsOf(pieces.getFirst());
    archive.put(new Generation(2, List.of()));
    assertThat(archive.unfinishedPieces(0)).isEmpty();
  }

  @Test
  void aSecondWriterStaysOut() {
    drive();
    var replicas = new Replicas(shards.catalog, shards.scheduler, shards::replicas);
    var second = new Archiver(backup, 0, replicas, host, new ReentrantLock());
    second.start();
    shards.until(() ->
        Stream.of(second, archiver)
            .anyMatch(one -> one.problem().orElse("").contains("another cluster writes")));
    assertThat(host.gaps).isEmpty();
  }

  @Test
  void anIndexWhoseWriterIsGoneIsAGapAndTheBackupGoesOn() {
    drive();
    Archive archive = Archive.of(backup);
    IndexFile own = archiver.coverage().orElseThrow().newestFile();
    Index index = archive.index(own);
    IndexFile foreign = IndexFile.of(own.generation(), own.number() + 1000, own.run(), index);
    shards.until(() -> {
      archive.put(foreign, index, own);
      return !host.gaps.isEmpty();
    });

    shards.until(() -> archiver.coverage().orElseThrow().newestFile().run() > own.run());
    assertThat(host.gaps).singleElement().asString().contains("did not expect");
    assertThat(archiver.isRivalled()).isFalse();
  }

  @Test
  void logFilesThatNoIndexNamesStayAndAreAGapOnlyIfTheyAreOfOtherWrites() throws IOException {
    goOnPastOwnAndForeignLogFiles();
  }

  private void goOnPastOwnAndForeignLogFiles() throws IOException {
    sendLogPastTheLastIndex(3);
    drive();
    assertThat(host.gaps).isEmpty();

    stopBackup();
    save(0, "before");
    LogFile lost = sendLogPastTheLastIndex(4);
    putBack(0, "before");
    t.insert(0, 5, 50).count(shards.session());
    t.insert(0, 6, 60).count(shards.session());
    drive();

    assertThat(host.gaps).containsExactly("shard 0 has lost writes that the backup holds");
    assertThat(Archive.ifSound(() -> Archive.of(backup).entries(lost))).isPresent();
  }

  @Test
  void suchFilesAreFoundBeforeTheUpgradeIsFinishedToo() throws IOException {
    VersionGate.unsaved(Release.VERSIONS).install();
    try {
      goOnPastOwnAndForeignLogFiles();
      assertThat(new TurnFiles(Archive.of(backup)).last()).isZero();
    } finally {
      new VersionGate(Release.VERSIONS, VersionGate.Level.of(Release.VERSIONS.newest()), _ -> {})
          .install();
    }
  }

  @Test
  void aCloneIsStillAGapIfTheFirstLookAtItsTurnsFails() {
    drive();
    Archive archive = Archive.of(backup);
    IndexFile own = archiver.coverage().orElseThrow().newestFile();
    Index index = archive.index(own);
    IndexFile foreign = IndexFile.of(own.generation(), own.number() + 1000, own.run(), index);
    host.failsOnce.set(true);
    shards.until(() -> {
      archive.put(foreign, index, own);
      return !host.failsOnce.get();
    });

    shards.until(() -> archiver.coverage().orElseThrow().newestFile().number() > foreign.number());
    assertThat(host.gaps).singleElement().asString().contains("did not expect");
    assertThat(archiver.coverage().orElseThrow().newestFile().run()).isGreaterThan(own.run());
  }

  @Test
  void aRunGetsNoMoreLogOnceACloneHasTakenItsTurn() {
    drive();
    IndexFile before = archiver.coverage().orElseThrow().newestFile();
    LogEnd fork = logEnd();
    foreignNumbers.add(takeNextTurn(before.run(), new LogEnd(fork.position() + 1, 7L)));
    t.insert(0, 3, 30).count(session);
    t.insert(0, 4, 40).count(session);

    shards.until(() -> !host.gaps.isEmpty());
    shards.until(() -> archiver.coverage().orElseThrow().newestFile().run() > before.run());

    assertThat(host.gaps).singleElement().asString().contains("lost writes", "--abandoned");
    Archive archive = Archive.of(backup);
    assertThatThrownBy(() -> archive.log(0, before.run(), fork.position(), fork.position() + 1))
        .hasMessageContaining("is missing");
    assertThat(Timeline.read(archive).files())
        .noneMatch(file -> new TurnFiles(archive).isAbandoned(archive.index(file)));
  }

  @Test
  void theTimesOfEveryLeaderOfACloneAreAbandonedAndNoOthers() throws IOException {
    Archive archive = Archive.of(backup);
    drive();
    stopAndWait();
    long lastOwn = Timeline.read(archive).files().getLast().number();
    long forkNumber = host.numbers.get();
    save(0, "fork");
    for (int leader = 0; leader < 2; leader++) {
      t.insert(0, 3 + leader, 0).count(shards.session());
      drive();
      stopAndWait();
    }
    long lastOfClone = Timeline.read(archive).files().getLast().number();
    LongStream.rangeClosed(forkNumber + 1, host.numbers.get()).forEach(foreignNumbers::add);
    putBack(0, "fork");

    drive();

    assertThat(lastOfClone).isGreaterThan(lastOwn + 1);
    assertThat(Timeline.read(archive).files())
        .allSatisfy(file ->
            assertThat(new TurnFiles(archive).isAbandoned(archive.index(file)))
                .isEqualTo(file.number() > lastOwn && file.number() <= lastOfClone));
  }

  @Test
  void theOriginalTakesBackWhatACloneFromOlderDisksAbandoned() throws IOException {
    Archive archive = Archive.of(backup);
    save(0, "older");
    t.insert(0, 3, 30).count(shards.session());
    drive();
    stopAndWait();
    IndexFile original = Timeline.read(archive).files().getLast();
    long forkNumber = host.numbers.get();
    save(0, "original");

    LongStream.rangeClosed(1, forkNumber).forEach(foreignNumbers::add);
    putBack(0, "older");
    drive();
    stopAndWait();
    IndexFile clone = Timeline.read(archive).files().getLast();
    assertThat(new TurnFiles(archive).isAbandoned(archive.index(original))).isTrue();

    foreignNumbers.clear();
    LongStream.rangeClosed(forkNumber + 1, host.numbers.get()).forEach(foreignNumbers::add);
    putBack(0, "original");
    drive();

    assertThat(new TurnFiles(archive).isAbandoned(archive.index(original))).isFalse();
    assertThat(new TurnFiles(archive).isAbandoned(archive.index(clone))).isTrue();
  }

  /** Stops right after an index, so that no round is under way. */
  private void stopAndWait() {
    lastIndex = archiver.coverage().orElseThrow().newestFile().number() + 1;
    shards.until(() -> !host.isWanted());
    stopBackup();
    lastIndex = Long.MAX_VALUE;
  }

  @Test
  void soundFilesOfTwoHistoriesDoNotPassForOneBackup() throws IOException {
    Archive archive = Archive.of(backup);
    LogEnd fork = logEnd();
    Generation.Base common = sendBase(1);
    save(0, "fork");
    t.insert(0, 3, 30).count(session);
    Generation.Base foreign = sendBase(2);
    t.insert(0, 4, 40).count(session);
    carryOut(new BackupRequests.SendLog(backup, 1, fork, List.of(logEnd()), null));
    putBack(0, "fork");
    t.insert(0, 5, 50).count(shards.session());
    t.insert(0, 6, 60).count(shards.session());
    LogEnd end = logEnd();
    Blob none = archive.put(Names.RECORDS, 1, Bytes.EMPTY);
    var point = new Index.Point(1, Instant.now(), List.of(end.position()), 0, none, none);
    var index = new Index(Duration.ZERO, List.of(end), List.of(point), null);
    IndexFile file = IndexFile.of(1, 1, 1, index);
    archive.put(file, index, file);
    archive.put(new Generation(1, List.of(common)));
    assertThat(new ReadBack(archive, SavedLog::at).run())
        .singleElement()
        .asString()
        .contains(file.name(), "does not fit the base and the log of shard 0");

    try (var empty = new Shards(folder.resolve("empty"))) {
      var restore =
          new BackupRequests.Rebuild(1, backup, 1, common, Long.MAX_VALUE, end.position() - 1, end);
      assertThatThrownBy(() -> carryOut(empty, restore))
          .hasMessageContainingAll("shard-0/log/", "does not fit the index");
    }

    var own = new BackupRequests.SendLog(backup, 1, fork, List.of(end), null);
    assertThat(carryOut(own)).isEqualTo(BackupRequests.Gap.LOST_WRITES);
    assertThat(new ReadBack(archive, SavedLog::at).run()).as("nothing is overwritten").hasSize(1);
    Files.delete(store.resolve(new LogFile(0, 1, fork.position() + 1, end.position()).name()));
    carryOut(new BackupRequests.SendLog(backup, 1, fork, List.of(end, end), null)); // A new order.
    assertThat(new ReadBack(archive, SavedLog::at).run()).isEmpty();

    archive.put(new Generation(1, List.of(foreign)));
    assertThat(new ReadBack(archive, SavedLog::at).run())
        .singleElement()
        .asString()
        .contains("shard-0/log/", "does not fit the base");
  }

  private LogEnd logEnd() {
    MomentRequests.Looked now = shards.catalog.ask(0, new MomentRequests.Look());
    return new LogEnd(now.position(), now.checksum());
  }

  private Generation.Base sendBase(long generation) {
    var order = new BackupRequests.SendBase(backup, generation, logEnd().position(), null);
    return ((BackupRequests.BaseSent) carryOut(order)).base();
  }

  private BackupRequests.Report carryOut(BackupRequests.Order order) {
    return carryOut(shards, order);
  }

  private static BackupRequests.Report carryOut(Shards shards, BackupRequests.Order order) {
    shards.leader(0);
    var replicas = new Replicas(shards.catalog, shards.scheduler, shards::replicas);
    NodeId sender = shards.replicas(0).getFirst();
    shards.until(() ->
        switch (replicas.ask(sender, 0, order)) {
          case BackupRequests.Working _, BackupRequests.Stalled _ -> false;
          default -> true;
        });
    return replicas.ask(sender, 0, order);
  }

  /** Leaves the store as a leader does that dies between a round's log and its index. */
  private LogFile sendLogPastTheLastIndex(int row) {
    Archive archive = Archive.of(backup);
    lastIndex = Timeline.read(archive).files().size() + 1L;
    drive();
    stopBackup();
    lastIndex = Long.MAX_VALUE;
    Coverage held = archiver.coverage().orElseThrow();
    LogEnd after = held.newest().saved().getFirst();
    t.insert(0, row, 0).count(shards.session());
    long run = held.newestFile().run();
    LogEnd end = logEnd();
    if (VersionGate.allows(7)) {
      takeNextTurn(run, end);
    }
    assertThat(carryOut(new BackupRequests.SendLog(backup, run, after, List.of(end), null)))
        .isInstanceOf(BackupRequests.LogSent.class);
    return archive.log(0, run, after.position(), end.position()).getLast();
  }

  /**
   * Takes it as another leader would, whose shard 0 has this end, and returns that one's number.
   */
  private long takeNextTurn(long run, LogEnd end) {
    var turns = new TurnFiles(Archive.of(backup));
    long writer = host.nextNumber();
    shards.until(() -> {
      Turn last = turns.find(turns.last()).orElseThrow();
      List<LogEnd> ends = new ArrayList<>(last.ends());
      ends.set(0, end);
      return turns.take(new Turn(last.number() + 1, writer, last.number() + 1, run, ends));
    });
    return writer;
  }

  @Test
  void theDraftsOfCrashesAreDeletedOnceTheyAreOld() throws IOException {
    Path bases = Files.createDirectories(store.resolve("shard-0/bases/0000000000"));
    Path recent = Files.createFile(bases.resolve(".piece1.draft"));
    Path old = Files.createFile(bases.resolve(".piece2.draft"));
    Files.setLastModifiedTime(old, FileTime.from(Instant.now().minus(Duration.ofHours(2))));
    drive();

    shards.until(() -> !Files.exists(old));
    assertThat(recent).exists();
  }

  @Test
  void writesThatAShardLosesWhileTheStoreIsDownAreAGap() throws IOException {
    drive();

    Path away = Files.move(store.resolve("backup"), folder.resolve("unmounted"));
    save(0, "before");
    t.insert(0, 3, 30).count(session);
    long fixed = host.moments.get();
    shards.until(() -> host.moments.get() > fixed + 1);
    Instant withTheRow = Instant.now();
    putBack(0, "before");
    t.insert(0, 4, 40).count(shards.session());
    t.insert(0, 5, 50).count(shards.session());
    long regained = host.moments.get();
    shards.until(() -> host.moments.get() > regained + 1);
    Files.move(away, store.resolve("backup"));
    shards.until(() -> archiver.coverage().orElseThrow().latest().isAfter(withTheRow));

    assertThatThrownBy(() -> Timeline.read(Archive.of(backup)).at(withTheRow))
        .hasMessageContaining("has a gap");
    assertThat(host.gaps).containsExactly("shard 0 has lost writes that the backup holds");
  }
}
