package io.anabranch.store.rocks;

import io.anabranch.base.Folders;
import io.anabranch.base.budget.Budget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Deletes a database's unused files in small steps, at the rate that it is allowed. Freeing blocks
 * goes through the file system's journal, and often on to the device as a discard, and the Raft
 * log's syncs wait behind both.
 */
final class Trash {
  /** The rate until the budget gives one, and while the disk is about to fill. */
  private static final long MOST_BYTES_PER_SECOND = 1 << 30;

  private static final long STEP_BYTES = 2 << 20;

  /**
   * RocksDB sleeps off each step at the rate that it had then, and the sleep cannot be cut short.
   */
  private static final long LEAST_BYTES_PER_SECOND = 1 << 20;

  /**
   * A file with a second link cannot be cut short, so RocksDB deletes it in one step and sleeps off
   * all of it, although nothing was freed. At this rate that takes about a second.
   */
  private static final long LEAST_WHILE_LINKED = 64 << 20;

  private static final String SUFFIX = ".trash";

  private final Path folder;
  private final SstFileManager manager;
  private final AtomicLong surveys = new AtomicLong();
  private final Set<Path> linked = ConcurrentHashMap.newKeySet();
  private long bytes;
  private long bytesPerSecond = MOST_BYTES_PER_SECOND;
  private boolean crowdsDisk;
  private volatile long surveysWhenEmpty = -1;

  Trash(Path folder) throws RocksDBException {
    this.folder = folder;
    manager =
        new SstFileManager(Env.getDefault(), null, bytesPerSecond, Double.MAX_VALUE, STEP_BYTES);
  }

  /** Returns the manager, which the caller closes. */
  SstFileManager manager() {
    return manager;
  }

  /** Looks how much there is, which RocksDB does not tell. Blocks. */
  private long listedBytes() {
    return Folders.list(folder).stream()
        .filter(file -> file.toString().endsWith(SUFFIX))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /** Hears of files that are about to become unused. The database must be open. Blocks. */
  void expect(List<Path> files) {
    files.stream().filter(Trash::hasOtherLinks).forEach(linked::add);
    synchronized (this) {
      allow(bytesPerSecond);
    }
  }

  private static boolean hasOtherLinks(Path file) {
    try {
      return !Files.getAttribute(file, "unix:nlink").equals(1);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Blocks. */
  void survey() {
    linked.removeIf(file -> !hasOtherLinks(file) && !hasOtherLinks(Path.of(file + SUFFIX)));
    surveys.incrementAndGet();
    long found = listedBytes();
    long free = Folders.freeBytes(folder);
    synchronized (this) {
      bytes = found;
      // A long bulk load can outrun any gentle rate.
      crowdsDisk = found > free / 4;
    }
  }

  /**
   * Returns whether any is left. The estimate could end too soon, so this lists the folder, but
   * only from each survey until it has found none. Every flush and sweep ends with a survey.
   */
  boolean remains() {
    long surveyed = surveys.get();
    if (surveysWhenEmpty != surveyed && listedBytes() > 0) {
      return true;
    }
    surveysWhenEmpty = surveyed;
    return false;
  }

  synchronized boolean holdsAny() {
    return bytes > 0;
  }

  /** Returns the bytes that were deleted in one {@link Budget#STEP}, going by the rate. */
  synchronized long endStep() {
    long deleted = Math.min(bytes, bytesPerSecond * Budget.STEP.toMillis() / 1000);
    bytes -= deleted;
    crowdsDisk &= bytes > 0;
    return deleted;
  }

  /** The database must be open. */
  synchronized void allow(long granted) {
    long least = linked.isEmpty() ? LEAST_BYTES_PER_SECOND : LEAST_WHILE_LINKED;
    bytesPerSecond =
        crowdsDisk ? MOST_BYTES_PER_SECOND : Math.clamp(granted, least, MOST_BYTES_PER_SECOND);
    manager.setDeleteRateBytesPerSecond(bytesPerSecond);
  }
}
