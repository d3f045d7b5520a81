package io.anabranch.store.rocks;

import io.anabranch.base.Folders;
import java.nio.file.Path;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Deletes a database's unused files in small, slow steps. Freeing blocks goes through the file
 * system's journal, and often on to the device as a discard, and the Raft log's syncs wait behind
 * both.
 */
final class Trash {
  private static final long GENTLE_BYTES_PER_SECOND = 48 << 20;
  private static final long HURRIED_BYTES_PER_SECOND = 1 << 30;
  private static final long STEP_BYTES = 2 << 20;

  private final Path folder;
  private final SstFileManager manager;

  Trash(Path folder) throws RocksDBException {
    this.folder = folder;
    manager =
        new SstFileManager(
            Env.getDefault(), null, GENTLE_BYTES_PER_SECOND, Double.MAX_VALUE, STEP_BYTES);
  }

  /** Returns the manager, which the caller closes. */
  SstFileManager manager() {
    return manager;
  }

  long bytes() {
    return Folders.list(folder).stream()
        .filter(file -> file.toString().endsWith(".trash"))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /** Hurries while the trash is large beside the free disk, as when a long bulk load outruns it. */
  void adjustPace() {
    manager.setDeleteRateBytesPerSecond(
        bytes() > Folders.freeBytes(folder) / 4
            ? HURRIED_BYTES_PER_SECOND
            : GENTLE_BYTES_PER_SECOND);
  }
}
