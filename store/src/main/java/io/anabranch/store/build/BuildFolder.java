package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.sst.MergeScan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A build's folder. Each task leaves its files there and then a record of its result, so after a
 * crash the build runs again from the top, and only the tasks without a record do any work.
 *
 * @param markBytes how finely a merge can be split
 */
record BuildFolder(
    Path folder, Caching caching, int sortBytes, long markBytes, ToLongFunction<Path> freeBytes) {
  /** A build must not take the room that writes and compactions need. */
  private static final long RESERVE_BYTES = 1L << 30;

  private static final int RESERVE_AT_MOST_ONE_IN = 20;

  private static final int MARKS_PER_RANGE = 16;

  static BuildFolder of(Path folder, Workers workers) {
    return new BuildFolder(
        folder,
        Caching.CACHED,
        workers.sortBytes(),
        workers.leastRangeBytes() / MARKS_PER_RANGE,
        workers.freeBytes());
  }

  BuildFolder with(Caching other) {
    return new BuildFolder(folder, other, sortBytes, markBytes, freeBytes);
  }

  /** Reads tables that lie, or are linked, in this folder. */
  MergeScan scan(List<TableFile> files, Space space, KeyRange range, long sequence) {
    return new MergeScan(folder, caching, files, space, range, sequence);
  }

  Path file(String name) {
    return folder.resolve(name);
  }

  <T> T once(String task, Class<T> type, Supplier<T> work) {
    Path record = file(task + ".done");
    if (Files.exists(record)) {
      return Wire.decode(type, Bytes.wrap(Failures.call(() -> Files.readAllBytes(record))));
    }
    T result = work.get();
    Failures.run(() -> DurableFiles.write(record, Wire.encode(type, result).array()));
    return result;
  }

  void requireRoom(long bytes) {
    long needed =
        bytes + Math.min(RESERVE_BYTES, folder.toFile().getTotalSpace() / RESERVE_AT_MOST_ONE_IN);
    long free = freeBytes.applyAsLong(folder);
    if (free < needed) {
      throw new StoreException(
          StoreException.Kind.DISK_FULL,
          "the build needs %d MB of free disk, and there are %d MB"
              .formatted(needed / 1_000_000, free / 1_000_000),
          null);
    }
  }
}
