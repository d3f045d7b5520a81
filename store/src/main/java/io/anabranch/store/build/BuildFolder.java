package io.anabranch.store.build;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.tree.Build;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * A build's folder. Each task leaves its files there and then a record of its result, so after a
 * crash the build runs again from the top, and only the tasks without a record do any work.
 *
 * @param markBytes how finely a merge can be split
 */
record BuildFolder(Path folder, Caching caching, long markBytes, ToLongFunction<Path> freeBytes) {
  /** Gets a new name whenever the same plan comes to mean other tasks. */
  static final String PLAN = "plan-2";

  private static final String SCAN = "scan.";
  private static final String RECORD = ".done";
  private static final String CHECKSUM = ".sum";

  /** A build must not take the room that writes and compactions need. */
  private static final long RESERVE_BYTES = 1L << 30;

  private static final int RESERVE_AT_MOST_ONE_IN = 20;

  private static final int MARKS_PER_RANGE = 16;

  static BuildFolder of(Path folder, Workers workers) {
    return new BuildFolder(
        folder, Caching.CACHED, workers.leastRangeBytes() / MARKS_PER_RANGE, workers.freeBytes());
  }

  BuildFolder with(Caching other) {
    return new BuildFolder(folder, other, markBytes, freeBytes);
  }

  /** Names entries of tables that lie, or are linked, in this folder. */
  FileRange range(List<TableFile> files, Space space, KeyRange range, long sequence) {
    List<TableFile> needed = files.stream().filter(file -> file.overlaps(space, range)).toList();
    return new FileRange(folder.toString(), caching, needed, space, range, sequence);
  }

  Task.Spec spec(Build build, String task) {
    return new Task.Spec(build, task, caching, markBytes);
  }

  Path file(String name) {
    return folder.resolve(name);
  }

  <T> Optional<T> recorded(String task, Class<T> type) {
    Path record = file(task + RECORD);
    return Files.exists(record)
        ? Optional.of(
            Wire.decode(type, Bytes.wrap(Failures.call(() -> Files.readAllBytes(record)))))
        : Optional.empty();
  }

  <T> T record(String task, Class<T> type, T result) {
    byte[] record = Wire.encode(type, result).array();
    Failures.run(() -> {
      // It needs no sync, since its loss costs only a second reading.
      Files.write(file(task + CHECKSUM), checksum(record));
      DurableFiles.write(file(task + RECORD), record);
    });
    return result;
  }

  /** Returns whether a task's record is known to be as it was written. */
  boolean isIntact(String task) {
    Path sum = file(task + CHECKSUM);
    return Files.exists(sum)
        && Failures.call(() ->
            Arrays.equals(
                Files.readAllBytes(sum), checksum(Files.readAllBytes(file(task + RECORD)))));
  }

  private static byte[] checksum(byte[] record) {
    return Hashing.crc32c().hashBytes(record).asBytes();
  }

  static String scanName(int range) {
    return SCAN + range;
  }

  boolean isPlanned() {
    return Files.exists(file(PLAN + RECORD));
  }

  /**
   * Deletes a scanned range, which will then be scanned again. Returns false if there is none, or a
   * later step has built on them.
   */
  boolean forgetOneRange() {
    List<String> tasks =
        Folders.list(folder).stream()
            .map(file -> file.getFileName().toString())
            .filter(name -> name.endsWith(RECORD) && !name.startsWith(PLAN))
            .toList();
    if (tasks.isEmpty() || !tasks.stream().allMatch(name -> name.startsWith(SCAN))) {
      return false;
    }
    String last = Collections.max(tasks);
    String range = last.substring(0, last.indexOf('.', SCAN.length()) + 1);
    tasks.stream().filter(name -> name.startsWith(range)).map(this::file).forEach(Folders::delete);
    Failures.run(() -> DurableFiles.sync(folder));
    Folders.list(folder).stream()
        .filter(file -> file.getFileName().toString().startsWith(range))
        .forEach(Folders::delete);
    return true;
  }

  boolean hasRoom() {
    return freeBytes.applyAsLong(folder) >= reserve(folder);
  }

  boolean crowdsWrites() {
    return freeBytes.applyAsLong(folder) < Math.min(reserve(folder), RESERVE_BYTES / 2);
  }

  private static long reserve(Path folder) {
    return Math.min(RESERVE_BYTES, folder.toFile().getTotalSpace() / RESERVE_AT_MOST_ONE_IN);
  }

  void requireRoom(long bytes) {
    requireRoom(folder, bytes, freeBytes);
  }

  static void requireRoom(Path folder, long bytes, ToLongFunction<Path> freeBytes) {
    long needed = bytes + reserve(folder);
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
