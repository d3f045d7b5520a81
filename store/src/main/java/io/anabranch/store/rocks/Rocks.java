package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.Folders;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;

/**
 * One RocksDB database, for any thread. Using a freed native handle would crash the process, so
 * closing waits for calls in progress, closes every view, and makes later calls throw.
 */
public final class Rocks implements AutoCloseable {
  /** Why a database is opened. */
  public enum Use {
    SERVE,
    /** To read or make a copy: nothing is compacted, and files are deleted at once. */
    COPY,
    /** Like {@link #COPY}, but missing files are let pass, for work on the other families. */
    MEND
  }

  /** Work on the open database that gives a result. */
  public interface Call<T> {
    T call(RocksDB db) throws RocksDBException, IOException;
  }

  /** Work on the open database. */
  public interface Action {
    void run(RocksDB db) throws RocksDBException, IOException;
  }

  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();
  private final Set<View> views = ConcurrentHashMap.newKeySet();
  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final ReadOptions latest = own(new ReadOptions());
  private final ReadOptions durable = own(new ReadOptions()).setReadTier(ReadTier.PERSISTED_TIER);
  private final ReadOptions cached = own(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);
  private final LoopReads reads = new LoopReads(this);
  private final WriteOptions unlogged = own(new WriteOptions()).setDisableWAL(true);
  private final Throttle throttle;
  private final ViewGate viewGate = new ViewGate();
  private final Trash trash;
  private final RocksDB database;
  private final Families families;
  private final boolean repeatable;
  private volatile long backlogBytes;
  private boolean closed;
  private volatile boolean closing;
  private final AtomicBoolean metDamage = new AtomicBoolean();

  public Rocks(Path folder, Tuning tuning, Use use) {
    repeatable = tuning.repeatable();
    throttle = tuning.throttle();
    Failures.run(() -> Folders.create(folder));
    if (use == Use.SERVE) {
      Failures.run(() -> ImportMark.dropMarked(folder, tuning));
    }
    try {
      DBOptions options = own(tuning.database());
      trash = new Trash(folder);
      own(trash.manager());
      if (use == Use.SERVE) {
        options.setSstFileManager(trash.manager()).setRateLimiter(throttle.limiter());
      } else {
        // Otherwise closing waits for its deletions, which queue behind every store's flushes.
        options.setAvoidUnnecessaryBlockingIO(false).setParanoidChecks(use != Use.MEND);
      }
      List<Long> numbers = familiesIn(folder);
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      database =
          RocksDB.open(
              options,
              folder.toString(),
              numbers.stream()
                  .map(n ->
                      new ColumnFamilyDescriptor(Families.name(n), tuning.familyOptions(n, use)))
                  .toList(),
              handles);
      Map<Long, ColumnFamilyHandle> opened = new HashMap<>();
      for (int i = 0; i < numbers.size(); i++) {
        opened.put(numbers.get(i), handles.get(i));
      }
      families = new Families(this, tuning, use, opened);
    } catch (RocksDBException e) {
      owned.forEach(AbstractNativeReference::close);
      throw Failures.of(e);
    }
  }

  /** Reads one key of the records family from a checkpoint, and leaves the folder as it is. */
  public static @Nullable Bytes peek(Path checkpoint, Tuning tuning, Space space, Bytes key) {
    Families.requireManifest(checkpoint);
    return Failures.call(
            () -> {
              try (DBOptions database = tuning.database();
                  Options options =
                      new Options(database, tuning.familyOptions(space.family(), Use.COPY));
                  RocksDB db = RocksDB.openReadOnly(options, checkpoint.toString())) {
                return found(db.get(space.stored(key)));
              }
            })
        .orElse(null);
  }

  private static List<Long> familiesIn(Path folder) throws RocksDBException {
    Set<Long> numbers =
        new TreeSet<>(List.of(Space.RECORDS_FAMILY, Space.LOG_FAMILY, Space.SHARED_FAMILY));
    // RocksDB would start a new database in a folder that has lost this file, and delete the
    // tables.
    if (Files.exists(folder.resolve("CURRENT"))
        || Folders.list(folder).stream().anyMatch(file -> file.toString().endsWith(".sst"))) {
      Families.requireManifest(folder);
      numbers.addAll(Families.listedIn(folder));
    }
    return List.copyOf(numbers);
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.add(resource);
    return resource;
  }

  public LoopReads reads() {
    return reads;
  }

  public Families families() {
    return families;
  }

  /** Runs work during which the database stays open. */
  public <T> T call(Call<T> call) {
    lifetime.readLock().lock();
    try {
      if (closed) {
        throw Failures.closed();
      }
      return Failures.call(() -> call.call(database));
    } finally {
      lifetime.readLock().unlock();
    }
  }

  /**
   * Runs a task during which the database stays open, or drops it if the database is closed or
   * closing.
   */
  public void ifOpen(Runnable task) {
    if (lifetime.readLock().tryLock()) {
      try {
        if (!closed) {
          task.run();
        }
      } catch (SqlException e) {
        // Closing refuses new views before it waits for the task, which is then dropped half-way.
        if (!closing) {
          throw e;
        }
      } finally {
        lifetime.readLock().unlock();
      }
    }
  }

  public void run(Action action) {
    call(db -> {
      action.run(db);
      return true;
    });
  }

  public @Nullable Bytes get(Space space, Bytes key) {
    return call(db -> reads.get(db, space, key, latest, () -> cached)).orElse(null);
  }

  /** Returns no more than the first bytes of a value, and keeps the rest off the heap. */
  public @Nullable Bytes getStart(Space space, Bytes key, int mostBytes) {
    byte[] start = new byte[mostBytes];
    int length =
        call(db -> db.get(families.handle(space.family()), latest, space.stored(key), start));
    return length == RocksDB.NOT_FOUND
        ? null
        : Bytes.wrap(Arrays.copyOf(start, Math.min(length, mostBytes)));
  }

  /** Returns the value that a crash would leave. */
  public @Nullable Bytes getDurable(Space space, Bytes key) {

    return call(db -> found(db.get(families.handle(space.family()), durable, space.stored(key))))
        .orElse(null);
  }

  static Optional<Bytes> found(byte @Nullable [] value) {
    return Optional.ofNullable(value).map(Bytes::wrap);
  }

  WriteOptions unlogged() {
    return unlogged;
  }

  boolean repeatable() {
    return repeatable;
  }

  /** Looks how much waits to be compacted or deleted, for the {@link Throttle}. Blocks. */
  public void survey() {
    run(db -> {
      backlogBytes = db.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes");
      trash.survey();
    });
  }

  long backlogBytes() {
    return backlogBytes;
  }

  Trash trash() {
    return trash;
  }

  /** Returns whether unused files still wait to be deleted. */
  public boolean holdsTrash() {
    try {
      return trash.remains();
    } catch (UncheckedIOException _) {
      // The store is being replaced, and its folder is on the way out.
      return true;
    }
  }

  /** Returns whether a compaction runs or waits to. None does once this is closed. */
  public boolean compactionsDue() {
    var due = new AtomicBoolean();
    ifOpen(() ->
        due.set(
            !repeatable
                && (call(db -> db.getAggregatedLongProperty("rocksdb.compaction-pending") > 0)
                    || compacting())));
    return due.get();
  }

  public boolean compacting() {
    return call(db -> db.getLongProperty("rocksdb.num-running-compactions") > 0);
  }

  /**
   * Deletes the files that RocksDB has lost track of, such as the output of a compaction whose
   * family was dropped under it. Blocks.
   */
  public void deleteOrphans() {
    run(db -> {
      // Allowing deletions again is the only call that makes it search its folder.
      db.disableFileDeletions();
      db.enableFileDeletions();
    });
  }

  /**
   * Returns whether a write to the disk has failed. RocksDB then refuses all writes, or stops
   * compacting, and may never resume.
   *
   * @throws StoreException if damage has stopped it, which a reopening would meet again
   */
  public boolean wedged() {
    try {
      new Writes(this).commit();
    } catch (StoreException e) {
      if (StoreException.isDamage(e)) {
        throw e;
      }
      return true;
    }
    return call(db -> db.getLongProperty("rocksdb.background-errors") > 0);
  }

  /** Notes a failure of background work, which has no caller to tell. Any thread. */
  public void failedInBackground(Throwable failure) {
    if (StoreException.isDamage(failure)) {
      metDamage.set(true);
    }
  }

  /** Returns whether background work has met damage since the last call. */
  public boolean takeSuspicion() {
    return metDamage.getAndSet(false);
  }

  /** Links what a crash would leave into a folder that does not exist yet. Blocks. */
  public void salvage(Path target) {
    run(db -> {
      db.disableFileDeletions();
      try {
        CrashImage.link(Path.of(db.getName()), db.getLiveFiles(false), target);
      } finally {
        db.enableFileDeletions();
      }
    });
  }

  public Throttle throttle() {
    return throttle;
  }

  public ViewGate viewGate() {
    return viewGate;
  }

  /** Returns a view between two batches. It waits for another thread's, if that has spilled. */
  public View view() {
    return call(_ -> viewGate.pass(this::rawView));
  }

  /** Returns a view that may hold part of a batch. */
  View rawView() {
    return call(db -> {
      View view = new View(db, families, reads, views::remove);
      views.add(view);
      return view;
    });
  }

  public List<View> openViews() {
    return List.copyOf(views);
  }

  public long fileBytes() {
    return call(db -> db.getAggregatedLongProperty("rocksdb.live-sst-files-size"));
  }

  /** Chooses how work on so many bytes uses this database's file system. Blocks. */
  public Caching cachingFor(long bytes) {
    return call(db -> Caching.of(bytes, Path.of(db.getName(), "CURRENT")));
  }

  /** Estimates the bytes that a range takes, on disk and in write buffers. */
  public long size(Space space, KeyRange range) {
    return size(space.family(), space.lowerBound(range), space.upperBound(range));
  }

  long size(long family, byte[] from, byte[] to) {
    return call(db ->
        repeatable
            ? measure(db, family, from, to)
            : reads.watch(seek(family, from, to), () -> estimate(db, family, from, to)));
  }

  private long measure(RocksDB db, long family, byte[] from, byte[] to) {
    long bytes = 0;
    // It stands in for an estimate, so it neither misses nor counts as a wait.
    try (Scan scan = scan(db, seek(family, from, to), new LoopReads(this))) {
      while (scan.next()) {
        bytes += scan.key().length() + scan.value().length();
      }
    }
    return bytes;
  }

  private static Miss.Seek seek(long family, byte[] from, byte[] to) {
    return new Miss.Seek(family, Bytes.wrap(from), Bytes.wrap(to), SpaceScan.Order.FORWARD);
  }

  Scan scan(RocksDB db, long family, byte[] from, byte[] to) {
    return scan(db, seek(family, from, to), reads);
  }

  private Scan scan(RocksDB db, Miss.Seek seek, LoopReads through) {
    ColumnFamilyHandle handle = families.handle(seek.family());
    return new SpaceScan(seek, through, options -> db.newIterator(handle, options), _ -> {});
  }

  private long estimate(RocksDB db, long family, byte[] from, byte[] to) {
    try (Slice start = new Slice(from);
        Slice end = new Slice(to)) {
      return db.getApproximateSizes(
              families.handle(family),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  /**
   * Links those files of a family that are wanted into a folder, under a prefix. Together they hold
   * the family as of its last flush, and the links keep them whatever is compacted later.
   */
  public List<TableFile> link(long family, Predicate<TableFile> wanted, Path into, String prefix) {
    return call(db -> new Links(db, families.handle(family), into, prefix).make(wanted));
  }

  /** Deletes the files that lie wholly within a range, even from under open views. Blocks. */
  public void deleteFiles(Space space, KeyRange range) {
    run(db ->
        db.deleteFilesInRanges(
            families.handle(space.family()),
            List.of(space.lowerBound(range), space.upperBound(range)),
            false));
  }

  /** Flushes, and links a consistent copy into a folder that does not exist yet. Blocks. */
  public void checkpoint(Path folder) {
    run(db -> {
      Folders.create(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
      try (Checkpoint checkpoint = Checkpoint.create(db)) {
        throttle.hurry(
            () -> families.flushing(() -> checkpoint.createCheckpoint(folder.toString())));
      }
    });
  }

  /** Closes without flushing. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closing = true;
    // Ends a long compaction that a caller is waiting for.
    database.cancelAllBackgroundWork(false);
    // A thread that waits for a view keeps the database open.
    viewGate.shut();
    lifetime.writeLock().lock();
    try {
      closed = true;
      openViews().forEach(View::close);
      families.close();
      database.close();
      owned.reversed().forEach(AbstractNativeReference::close);
    } finally {
      lifetime.writeLock().unlock();
    }
  }
}
