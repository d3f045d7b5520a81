package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.budget.Priority;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.build.BuildRehearsal;
import io.anabranch.store.build.Builder;
import io.anabranch.store.log.ChangeLog;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.UndoLog;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.tree.Draft;
import io.anabranch.store.tree.Header;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Reading;
import io.anabranch.store.tree.Scratches;
import io.anabranch.store.tree.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store on RocksDB: it wires the ledger, the builder and the sweeper together. */
final class RocksStore implements Store, Ledger.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
  private static final long BYTES_WORTH_REHEARSING = 32 << 20;
  private static final long COPY_THAT_OUTLASTS_A_REHEARSAL = 512 << 20;
  private static final long LOG_BYTES_WORTH_FREEING = 64 << 20;
  private static final Duration BETWEEN_STARTS = Duration.ofMillis(10);
  private static final Duration AFTER_FAILED_STARTS = Duration.ofSeconds(1);

  private final Storage storage;
  private final Path folder;
  private final Path donors;
  private final Loop shardLoop;
  private final Loop loop;
  private final Rocks rocks;
  private final Ledger ledger;
  private final Builder builder;
  private final Sweeper sweeper;
  private final Purger purger;
  private final Mover mover;
  private final Arrivals arrivals;
  private final AtomicLong donorCount = new AtomicLong();
  private final AtomicLong unflushedBytes = new AtomicLong();
  private final AtomicBoolean flushing = new AtomicBoolean();
  private final AtomicLong unjoinedFlushes = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile long freedLogBytes;
  private long sweptLogBytes;
  private long spilledBytes;
  private boolean startsDue;
  private volatile Runnable progressed = () -> {};
  private volatile @Nullable BuildRehearsal rehearsal;

  RocksStore(Storage storage, Rocks rocks, Path folder, Loop shardLoop) {
    loop = new StoreLoop(shardLoop, rocks);
    this.storage = storage;
    this.rocks = rocks;
    this.shardLoop = shardLoop;
    this.folder = folder;
    rocks.reads().serve(shardLoop, storage.workers().scheduler(), storage.newResidence());
    donors = folder.resolve("donors");
    Folders.delete(donors);
    Path builds = Folders.create(folder.resolve("builds"));
    rocks.families().fitIndexesToKeys();
    ledger = new Ledger(rocks, storage.batchBytes(), this);
    builder = new Builder(rocks, ledger, loop, storage.workers(), builds, this::requestSweep);
    sweeper =
        new Sweeper(rocks, ledger, builder, loop, storage.workers(), builds, this::flushGently);
    purger = new Purger(rocks, ledger, loop, storage.workers());
    mover =
        new Mover(
            rocks,
            ledger,
            loop,
            storage.workers(),
            () -> storage.spareDiskShare(folder),
            this::requestSweep);
    arrivals =
        new Arrivals(
            rocks,
            ledger,
            loop,
            storage.workers(),
            () -> {
              sweeper.request();
              progressed.run();
            });
    if (!storage.tuning().repeatable()) {
      rocks.families().afterFlush(this::joinFlushedFiles);
    }
    Set<String> needed = builder.neededFolders();
    Folders.list(builds).stream()
        .filter(build -> !needed.contains(build.getFileName().toString()))
        .forEach(Folders::delete);
    loop.execute(() -> {
      ledger.retry(List.of());
      sweeper.request();
    });
    Folders.delete(rehearsalFolder());
    rehearseIfLarge();
  }

  Rocks rocks() {
    return rocks;
  }

  private Path rehearsalFolder() {
    return folder.resolve("rehearsal");
  }

  /** The first of a node's stores to become large has the builder rehearse. Blocks. */
  private void rehearseIfLarge() {
    rocks.ifOpen(() -> {
      if (storage.worker().warmsUpAtStart() || rocks.fileBytes() > BYTES_WORTH_REHEARSING) {
        rehearse(Priority.HOUSEKEEPING);
      }
    });
  }

  @Override
  public void expectCopy(long bytes) {
    if (bytes > COPY_THAT_OUTLASTS_A_REHEARSAL) {
      rocks.ifOpen(() -> rehearse(Priority.AWAITED));
    } else if (bytes > BYTES_WORTH_REHEARSING) {
      rocks.ifOpen(() -> rehearse(Priority.HOUSEKEEPING));
    }
  }

  private void rehearse(Priority priority) {
    if (storage.worker().claimWarmUp()) {
      Optional.ofNullable(rehearsal).ifPresent(BuildRehearsal::close);
      var started =
          new BuildRehearsal(rehearsalFolder(), storage.tuning(), storage.workers(), priority);
      rehearsal = started;
      started.start();
    }
  }

  private void requestSweep() {
    sweeper.request();
  }

  @Override
  public void written(long bytes) {
    boolean full = countWritten(bytes) > storage.writeBufferShare();
    mover.written(bytes);
    ChangeLog log = ledger.header().log();
    if (log.isEmpty() && log.trimmedBytes() != sweptLogBytes) {
      sweptLogBytes = log.trimmedBytes();
      sweeper.request();
    }
    boolean trimmed = log.trimmedBytes() - freedLogBytes > LOG_BYTES_WORTH_FREEING;
    if ((full || trimmed) && flushing.compareAndSet(false, true)) {
      storage
          .workers()
          .chores()
          .submit(() -> {
            flush();
            rehearseIfLarge();
            return true;
          })
          .whenComplete((_, failure) -> {
            flushing.set(false);
            if (failure != null && !closed.get()) {
              LOG.error("Could not flush {}", folder, Futures.cause(failure));
            }
          });
    }
  }

  private void joinFlushedFiles() {
    if (unjoinedFlushes.getAndIncrement() == 0) {
      storage
          .workers()
          .chores()
          .submit(() -> {
            rocks.families().joinFlushedFiles();
            rocks.survey();
            return true;
          })
          .whenComplete((_, failure) -> {
            boolean flushedMeanwhile = unjoinedFlushes.getAndSet(0) > 1;
            if (failure != null) {
              rocks.failedInBackground(failure);
            } else if (flushedMeanwhile) {
              joinFlushedFiles();
            }
          });
    }
  }

  /** Returns how much is unflushed now. Any thread. */
  private long countWritten(long bytes) {
    rocks.throttle().written(bytes);
    return unflushedBytes.addAndGet(bytes);
  }

  /**
   * One batch can fill write buffers far faster than a background flush empties them, so a large
   * one waits for its own flushes.
   */
  @Override
  public void spilled(long bytes) {
    countWritten(bytes);
    spilledBytes += bytes;
    if (spilledBytes > 2 * storage.writeBufferShare()) {
      spilledBytes = 0;
      flush();
    }
  }

  @Override
  public void leftGarbage() {
    spilledBytes = 0;
    sweeper.request();
  }

  @Override
  public void reshaped(boolean leftGarbage) {
    builder.reconcile();
    purger.request();
    startDeferredBuildsAfter(BETWEEN_STARTS);
    if (leftGarbage) {
      sweeper.request();
    }
  }

  private void startDeferredBuildsAfter(Duration delay) {
    if (!startsDue && ledger.hasDeferredBuilds()) {
      startsDue = true;
      loop.schedule(delay, this::startDeferredBuilds);
    }
  }

  private void startDeferredBuilds() {
    Duration delay = BETWEEN_STARTS;
    try {
      ledger.startDeferredBuilds();
    } catch (StoreException e) {
      LOG.warn("Could not start builds in {}", folder, e);
      delay = AFTER_FAILED_STARTS;
    }
    startsDue = false;
    startDeferredBuildsAfter(delay);
  }

  @Override
  public long appliedIndex() {
    return ledger.header().appliedIndex();
  }

  @Override
  public long durableIndex() {
    return Header.decode(rocks.getDurable(Space.HEADER, Bytes.EMPTY)).appliedIndex();
  }

  @Override
  public void flush() {
    flushBy(rocks.families()::flush);
  }

  private void flushGently() {
    flushBy(rocks.families()::flushGently);
  }

  private void flushBy(Runnable flush) {
    unflushedBytes.set(0);
    ChangeLog log = ledger.header().log();
    freedLogBytes = log.trimmedBytes();
    flush.run();
    // Only now can no restart come back to a log that holds them.
    rocks.deleteFiles(Space.LOG, log.trimmed());
    rocks.survey();
  }

  @Override
  public Batch batch() {
    return ledger.begin();
  }

  @Override
  public LoopReads reads() {
    return rocks.reads();
  }

  @Override
  public boolean wantsRehearsals() {
    return ledger.wantsRehearsals();
  }

  @Override
  public @Nullable CompletableFuture<?> rehearse(Consumer<RootEditor> changes) {
    List<Miss> misses = ledger.rehearse(changes);
    return misses.isEmpty() ? null : rocks.reads().fetch(misses);
  }

  @Override
  public @Nullable Draft draft(Consumer<RootWriter> changes) {
    return ledger.draft(changes);
  }

  @Override
  public void expectReshape(Forest forest, List<TreeId> vouchedEmpty) {
    ledger.expectReshape(forest, vouchedEmpty);
  }

  @Override
  public boolean putScratchEarly(long scratch, PackedEntries entries) {
    Space space = Scratches.find(rocks, scratch);
    if (space != null) {
      var writes = new Writes(rocks);
      writes.setAll(space, entries);
      countWritten(writes.commit());
    }
    return space != null;
  }

  @Override
  public void discardBatch() {
    try {
      ledger.discard();
    } catch (StoreException e) {
      LOG.error("Could not take back part of a batch in {}; reads fail until it is", folder, e);
    }
  }

  @Override
  public Snapshot snapshot() {
    return Reading.snapshot(rocks, ledger.shape());
  }

  @Override
  public boolean settled() {
    return ledger.shape().builds().isEmpty()
        && !sweeper.busy()
        && !purger.busy()
        && !mover.busy()
        && !rocks.holdsTrash();
  }

  @Override
  public Forest forest() {
    return ledger.shape().forest();
  }

  @Override
  public TreeReader tree(TreeId tree, @Nullable FreezeId at) {
    rocks.viewGate().requireWhole();
    return latest().tree(tree, at);
  }

  @Override
  public boolean isComplete(TreeId tree) {
    return latest().isComplete(tree);
  }

  @Override
  public @Nullable Bytes meta(Bytes key) {
    return latest().meta(key);
  }

  @Override
  public RowCursor scanMeta(KeyRange range) {
    return latest().scanMeta(range);
  }

  @Override
  public @Nullable ScratchReader scratch(long id) {
    return latest().scratch(id);
  }

  private StoreReader latest() {
    return ledger.latest();
  }

  @Override
  public BuildProgress progress(TreeId tree) {
    return builder.progress(tree);
  }

  @Override
  public void onProgress(Runnable listener) {
    progressed =
        () ->
            shardLoop.execute(() -> {
              if (!closed.get()) {
                listener.run();
              }
            });
    builder.onProgress(progressed);
  }

  @Override
  public void prioritizeBuilds(Priority priority) {
    builder.prioritize(priority);
  }

  @Override
  public void pauseBuilds(Set<TreeId> trees) {
    builder.pause(trees);
  }

  @Override
  public long diskBytes(TreeId id) {
    Tree tree = ledger.shape().tree(id);
    return tree == null || tree.spaces() == null
        ? 0
        : tree.spaces().all().stream().mapToLong(space -> rocks.size(space, KeyRange.ALL)).sum();
  }

  @Override
  public Runnable fileCheck(Set<TreeId> trees, BooleanSupplier wanted) {
    List<Space> spaces =
        trees.stream()
            .flatMap(id -> Stream.ofNullable(ledger.shape().tree(id)))
            .flatMap(tree -> Stream.ofNullable(tree.spaces()))
            .flatMap(each -> each.all().stream())
            .toList();
    return new SpaceCheck(
        rocks,
        spaces,
        donors.resolve("check-" + donorCount.incrementAndGet()),
        this::flush,
        wanted);
  }

  @Override
  public long fileBytes() {
    return rocks.fileBytes();
  }

  @Override
  public long builtBytes() {
    return builder.builtBytes();
  }

  @Override
  public long freeDiskBytes() {
    return Folders.freeBytes(folder);
  }

  @Override
  public LogExtent logExtent() {
    return ledger.header().log().extent();
  }

  @Override
  public List<Bytes> readLog(long from, int maxBytes) {
    return ledger.header().log().read(rocks, from, maxBytes);
  }

  @Override
  public long trimPoint(long maxBytes, long oldestEpochMillis) {
    return ledger.header().log().trimPoint(rocks, maxBytes, oldestEpochMillis);
  }

  @Override
  public Store openBeside(Path other, Loop itsLoop) {
    return storage.open(other, itsLoop);
  }

  @Override
  public long checkpoint(Path target) {
    unflushedBytes.set(0);
    rocks.checkpoint(target);
    return storage.appliedIndexIn(target);
  }

  @Override
  public boolean wedged() {
    return rocks.wedged();
  }

  @Override
  public boolean takeSuspicion() {
    return rocks.takeSuspicion();
  }

  @Override
  public long salvage(Path target) {
    rocks.salvage(target);
    return storage.appliedIndexIn(target);
  }

  @Override
  public Exported exportInParts(Path target, List<Bytes> metaKeys) {
    unflushedBytes.set(0);
    rocks.checkpoint(target);
    if (UndoLog.isOpenIn(target, storage.tuning())) {
      Folders.delete(target);
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "the copy was taken in the middle of a large batch");
    }
    return Export.replace(
        target, storage.tuning(), metaKeys, 2 * storage.workers().largeness().bytes());
  }

  @Override
  public Donor openDonor(Path checkpoint, Set<String> verifiedFiles) {
    // Every replica takes these same files, so none would have a good copy of a bad block.
    Storage.verify(
        checkpoint, verifiedFiles, storage.workers().scheduler().budget(), builder::priority);
    return donor(List.of(checkpoint), Rocks.Use.COPY);
  }

  @Override
  public Donor openPartialDonor(List<Path> folders) {
    return donor(folders, Rocks.Use.MEND);
  }

  @Override
  public Set<TreeId> absentTrees() {
    return ledger.shape().absent();
  }

  @Override
  public void emptyAbsentTrees() {
    ledger.emptyAbsent();
  }

  private Donor donor(List<Path> folders, Rocks.Use use) {
    Path scratch = donors.resolve(Long.toString(donorCount.incrementAndGet()));
    return Failures.call(() ->
        new RocksDonor(
            rocks,
            ledger.staging(),
            arrivals,
            RocksDonor.open(folders, storage.tuning(), use, scratch),
            scratch,
            storage.tuning()));
  }

  @Override
  public Set<TreeId> staged() {
    return ledger.staging().trees().keySet();
  }

  @Override
  public void discardStaged() {
    ledger.discardStaged();
    sweeper.request();
  }

  @Override
  public void close() {
    try {
      if (!closed.get()) {
        builder.stop();
        flush();
      }
    } catch (StoreException e) {
      LOG.warn("Could not flush {}; the Raft log will replay what is lost", folder, e);
    } finally {
      abandon();
    }
  }

  @Override
  public void abandon() {
    if (closed.getAndSet(true)) {
      return;
    }
    builder.stop();
    purger.stop();
    mover.stop();
    arrivals.stop();

    rocks.close();

    storage.closed(this);
    Optional.ofNullable(rehearsal).ifPresent(BuildRehearsal::close);
  }
}
