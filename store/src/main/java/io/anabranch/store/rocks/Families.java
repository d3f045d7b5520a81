package io.anabranch.store.rocks;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.model.row.KeyRange;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.rocksdb.*;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.TableProperties;

/**
 * The column families of one database, by number. Changing them blocks, so it is never for the
 * loop.
 */
public final class Families {
  private final Rocks rocks;
  private final Tuning tuning;
  private final Rocks.Use use;
  private final Map<Long, ColumnFamilyHandle> handles = new ConcurrentHashMap<>();
  private final Set<Long> reserved = ConcurrentHashMap.newKeySet();
  private final Set<Long> resting = ConcurrentHashMap.newKeySet();
  private final LiveCompactions compactions = new LiveCompactions();
  private final LongKeys longKeys = new LongKeys();
  private final TopLevel topLevel = new TopLevel();
  private final AtomicLong next;

  /** Keeps a family's handle open for readers that have no view. */
  private final ReadWriteLock dropping = new ReentrantReadWriteLock();

  /** Keeps a family from being dropped while its files are joined. */
  private final Object joining = new Object();

  private volatile Runnable flushed = () -> {};

  Families(Rocks rocks, Tuning tuning, Rocks.Use use, Map<Long, ColumnFamilyHandle> opened) {
    this.rocks = rocks;
    this.tuning = tuning;
    this.use = use;
    handles.putAll(opened);
    next = new AtomicLong(Collections.max(opened.keySet()) + 1);
  }

  public static byte[] name(long family) {
    return family == Space.RECORDS_FAMILY
        ? RocksDB.DEFAULT_COLUMN_FAMILY
        : Long.toString(family).getBytes(StandardCharsets.UTF_8);
  }

  private static long number(byte[] name) {
    return Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY)
        ? Space.RECORDS_FAMILY
        : Long.parseLong(new String(name, StandardCharsets.UTF_8));
  }

  /** RocksDB would report a wrong name as a failure of the disk, which no other copy can mend. */
  static void requireManifest(Path folder) {
    Path current = folder.resolve("CURRENT");
    String name =
        Files.exists(current)
            ? Failures.call(() -> Files.readString(current, StandardCharsets.ISO_8859_1))
            : "";
    if (!name.matches("MANIFEST-\\d+\n") || !Files.exists(folder.resolve(name.strip()))) {
      throw Failures.damaged(current + " names no manifest");
    }
    Failures.run(() -> ManifestCheck.verify(folder.resolve(name.strip())));
  }

  /** RocksDB lists none if its manifest is damaged, and only says so when they are opened. */
  static Set<Long> listedIn(Path folder) throws RocksDBException {
    Set<Long> numbers = new TreeSet<>(List.of(Space.RECORDS_FAMILY));
    try (Options options = new Options()) {
      RocksDB.listColumnFamilies(options, folder.toString())
          .forEach(name -> numbers.add(number(name)));
    }
    return numbers;
  }

  ColumnFamilyHandle handle(long family) {
    ColumnFamilyHandle handle = handles.get(family);
    if (handle == null) {
      throw Failures.damaged("column family " + family + " is missing");
    }
    return handle;
  }

  /** Reads a family, unless it has been dropped. */
  void ifPresent(long family, Consumer<ColumnFamilyHandle> read) {
    dropping.readLock().lock();
    try {
      ColumnFamilyHandle handle = handles.get(family);
      if (handle != null) {
        read.accept(handle);
      }
    } finally {
      dropping.readLock().unlock();
    }
  }

  public boolean isEmpty(long family) {
    return rocks.call(db -> db.getColumnFamilyMetaData(handle(family)).fileCount() == 0);
  }

  public boolean deletesRanges(long family) {
    return rocks.call(db ->
        db.getPropertiesOfAllTables(handle(family)).values().stream()
            .anyMatch(table -> table.getNumRangeDeletions() > 0));
  }

  public long entriesInFiles(long family) {
    return rocks.call(db ->
        db.getPropertiesOfAllTables(handle(family)).values().stream()
            .mapToLong(TableProperties::getNumEntries)
            .sum());
  }

  /**
   * Opens these files, which a database that lets missing files pass may not have done. RocksDB
   * then compares each with the identity that its manifest records. Blocks.
   */
  public void requireFiles(Set<String> names) {
    Set<String> unseen = new TreeSet<>(names);
    rocks.run(db -> {
      for (LiveFileMetaData file : db.getLiveFilesMetaData()) {
        if (unseen.remove(Path.of(file.fileName()).getFileName().toString())) {
          try (var options = new ReadOptions().setFillCache(false);
              var entries = db.newIterator(handle(number(file.columnFamilyName())), options)) {
            entries.seek(file.smallestKey());
            entries.status();
          }
        }
      }
    });
    if (!unseen.isEmpty()) {
      throw Failures.damaged("the manifest lacks the tables " + unseen);
    }
  }

  public Set<String> fileNames(long family) {
    return rocks.call(db ->
        db.getColumnFamilyMetaData(handle(family)).levels().stream()
            .flatMap(level -> level.files().stream())
            .map(file -> Path.of(file.fileName()).getFileName().toString())
            .collect(Collectors.toSet()));
  }

  public int count() {
    return handles.size();
  }

  /** Returns the families that nobody is still filling. */
  public Set<Long> settled() {
    Set<Long> settled = new TreeSet<>(handles.keySet());
    settled.removeAll(reserved);
    return settled;
  }

  /** Creates an empty family, which is not {@link #settled} until {@link #settle}. */
  public long create() {
    return rocks.call(db -> add(next.getAndIncrement(), db::createColumnFamily));
  }

  /** Like {@link #create}, with hard links to the files of another database's family. */
  public long importFrom(Rocks donor, long family, Path scratch) {
    return importAs(next.getAndIncrement(), donor, family, scratch);
  }

  /** Like {@link #importFrom}, but nothing is compacted until {@link #endRest} or a restart. */
  public long importAtRest(Rocks donor, long family, Path scratch) {
    long as = next.getAndIncrement();
    resting.add(as);
    return importAs(as, donor, family, scratch);
  }

  public void endRest(long family) {
    rocks.run(db -> {
      synchronized (this) {
        if (resting.remove(family) && handles.containsKey(family) && !tuning.repeatable()) {
          db.enableAutoCompaction(List.of(handle(family)));
        }
      }
    });
  }

  private long importAs(long as, Rocks donor, long family, Path scratch) {
    return rocks.call(db -> {
      var mark = new ImportMark(Path.of(db.getName()), as);
      mark.set();
      link(donor, family, scratch, mark.family());
      Failpoints.reach("store.linked");
      mark.clear();
      return mark.family();
    });
  }

  private void link(Rocks donor, long family, Path scratch, long as) {
    donor.run(source -> {
      try (Checkpoint checkpoint = Checkpoint.create(source);
          var files =
              checkpoint.exportColumnFamily(donor.families().handle(family), scratch.toString());
          var options = new ImportColumnFamilyOptions().setMoveFiles(true)) {
        rocks.run(db ->
            add(as, descriptor -> db.createColumnFamilyWithImport(descriptor, options, files)));
      } finally {
        Folders.delete(scratch);
      }
    });
  }

  public void settle(long family) {
    reserved.remove(family);
  }

  private interface Creation {
    ColumnFamilyHandle create(ColumnFamilyDescriptor descriptor) throws RocksDBException;
  }

  private long add(long family, Creation creation) {
    return compactions.excluding(rocks.throttle(), () -> addNow(family, creation));
  }

  private synchronized long addNow(long family, Creation creation) throws RocksDBException {
    ColumnFamilyHandle handle =
        creation.create(
            new ColumnFamilyDescriptor(
                name(family),
                tuning.familyOptions(family, resting.contains(family) ? Rocks.Use.COPY : use)));
    reserved.add(family);
    handles.put(family, handle);
    return family;
  }

  /** Moves sorted files, which overlap nothing, into a family that nobody reads yet. */
  public void ingest(long family, List<Path> files) {
    rocks.run(db -> {
      try (var options =
          new IngestExternalFileOptions()
              .setMoveFiles(true)
              .setSnapshotConsistency(false)
              .setAllowBlockingFlush(false)) {
        db.ingestExternalFile(handle(family), files.stream().map(Path::toString).toList(), options);
      }
    });
  }

  public void drop(long family) {
    rocks.run(db -> {
      synchronized (joining) {
        compactions.excluding(rocks.throttle(), () -> dropNow(db, family));
      }
    });
  }

  private synchronized boolean dropNow(RocksDB db, long family) throws RocksDBException {
    ColumnFamilyHandle handle = handle(family);
    List<Path> files =
        db.getColumnFamilyMetaData(handle).levels().stream()
            .flatMap(level -> level.files().stream())
            .map(file -> Path.of(file.path(), file.fileName()))
            .toList();
    rocks.trash().expect(files);
    try {
      db.dropColumnFamily(handle);
    } catch (RocksDBException e) {
      // RocksDB drops the family, and then rewrites a file of options that nothing reads.
      if (listedIn(Path.of(db.getName())).contains(family)) {
        throw e;
      }
    }
    dropping.writeLock().lock();
    try {
      handles.remove(family);
    } finally {
      dropping.writeLock().unlock();
    }
    handle.close();
    return true;
  }

  /**
   * Rewrites a range's files without the values that were replaced. Returns false if it gave way to
   * other work, and must be repeated. Blocks.
   */
  public boolean compact(Space space, KeyRange range) {
    return rocks.repeatable()
        || rocks.call(db ->
            compactions.run(options -> {
              ColumnFamilyHandle handle = handles.get(space.family());
              if (handle != null) {
                db.compactRange(handle, space.lowerBound(range), space.upperBound(range), options);
              }
            }));
  }

  /** Keeps the number of open files in proportion to their bytes. */
  public void joinSmallFiles() {
    joinInEach((db, family, handle) -> SmallFiles.join(db, handle, longKeys.fileBytes(family)));
  }

  /** Lets full flushes set off a compaction, and keeps small ones from it. */
  public void joinFlushedFiles() {
    joinInEach((db, family, handle) -> {
      if (family == Space.LOG_FAMILY || !topLevel.mergeIfDue(db, family, handle)) {
        SmallFiles.joinFlushed(db, handle, longKeys.fileBytes(family));
      }
    });
  }

  private interface Join {
    void run(RocksDB db, long family, ColumnFamilyHandle handle) throws RocksDBException;
  }

  private void joinInEach(Join join) {
    for (long family : rocks.repeatable() ? Set.<Long>of() : settled()) {
      rocks.run(db -> {
        synchronized (joining) {
          if (handles.containsKey(family)) {
            join.run(db, family, handle(family));
          }
        }
      });
    }
  }

  /** Sets what hears of each flush, on the flushing thread. */
  public void afterFlush(Runnable listener) {
    flushed = listener;
  }

  /** Makes all writes durable, in a hurry. It also hurries a gentle flush that is ahead of it. */
  public void flush() {
    rocks.run(_ -> rocks.throttle().hurry(this::flushGently));
  }

  /** Flushes at the pace of compactions. */
  public void flushGently() {
    rocks.run(db -> {
      try (FlushOptions options =
          new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
        flushing(() -> db.flush(options, List.copyOf(handles.values())));
      }
    });
  }

  /**
   * Runs a call that flushes, and adds no family meanwhile. A flush is atomic only over the
   * families that it lists as it begins, and it may then wait long for earlier ones. A batch that
   * wrote to a newer family would become durable in part.
   */
  synchronized void flushing(Failures.Action call) {
    Failures.run(call);
    fitIndexesToKeys();
    flushed.run();
  }

  /** See {@link LongKeys}. Each flush does it too. */
  public synchronized void fitIndexesToKeys() {
    if (use == Rocks.Use.SERVE && !tuning.repeatable()) {
      handles.forEach((family, handle) -> {
        if (family != Space.LOG_FAMILY) {
          rocks.run(db -> longKeys.review(db, family, handle));
        }
      });
    }
  }

  void close() {
    handles.values().forEach(ColumnFamilyHandle::close);
  }
}
