package io.anabranch.store.rocks;

import io.anabranch.base.Folders;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.*;
import org.rocksdb.Options;

/**
 * The column families of one database, by number. Changing them blocks, so it is never for the
 * loop.
 */
public final class Families {
  private final Rocks rocks;
  private final Tuning tuning;
  private final Map<Long, ColumnFamilyHandle> handles = new ConcurrentHashMap<>();
  private final Set<Long> reserved = ConcurrentHashMap.newKeySet();
  private long next;

  Families(Rocks rocks, Tuning tuning, Map<Long, ColumnFamilyHandle> opened) {
    this.rocks = rocks;
    this.tuning = tuning;
    handles.putAll(opened);
    next = Collections.max(opened.keySet()) + 1;
  }

  static byte[] name(long family) {
    return family == Space.RECORDS_FAMILY
        ? RocksDB.DEFAULT_COLUMN_FAMILY
        : Long.toString(family).getBytes(StandardCharsets.UTF_8);
  }

  private static long number(byte[] name) {
    return Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY)
        ? Space.RECORDS_FAMILY
        : Long.parseLong(new String(name, StandardCharsets.UTF_8));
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

  public boolean isEmpty(long family) {
    return rocks.call(db -> db.getColumnFamilyMetaData(handle(family)).fileCount() == 0);
  }

  /** Returns the families that nobody is still filling. */
  public Set<Long> settled() {
    Set<Long> settled = new TreeSet<>(handles.keySet());
    settled.removeAll(reserved);
    return settled;
  }

  /** Creates an empty family, which is not {@link #settled} until {@link #settle}. */
  public long create() {
    return rocks.call(db -> add(db::createColumnFamily));
  }

  /** Like {@link #create}, with hard links to the files of another database's family. */
  public long importFrom(Rocks donor, long family, Path scratch) {
    return donor.call(source -> {
      try (Checkpoint checkpoint = Checkpoint.create(source);
          var files =
              checkpoint.exportColumnFamily(donor.families().handle(family), scratch.toString());
          var options = new ImportColumnFamilyOptions().setMoveFiles(true)) {
        return rocks.call(
            db -> add(descriptor -> db.createColumnFamilyWithImport(descriptor, options, files)));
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

  private synchronized long add(Creation creation) throws RocksDBException {
    long family = next++;
    ColumnFamilyHandle handle =
        creation.create(
            new ColumnFamilyDescriptor(
                name(family), tuning.familyOptions(family, Rocks.Use.SERVE)));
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
      synchronized (this) {
        ColumnFamilyHandle handle = handle(family);
        db.dropColumnFamily(handle);
        handles.remove(family);
        handle.close();
      }
    });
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
  }

  void close() {
    handles.values().forEach(ColumnFamilyHandle::close);
  }
}
