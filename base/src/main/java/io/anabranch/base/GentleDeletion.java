package io.anabranch.base;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Deletes large files in small steps. Freeing blocks goes through the file system's journal, and
 * often on to the device as a discard, and a log's syncs wait behind both.
 */
public final class GentleDeletion {
  static final long STEP_BYTES = 2 << 20;
  private static final Duration PAUSE = Duration.ofMillis(20);

  private GentleDeletion() {}

  /**
   * Deletes a folder whose files nobody reads or links any more, from code that the scheduler
   * spawned. A file with another link keeps its bytes. It does not rest if the disk is short of
   * room.
   */
  public static void delete(Scheduler scheduler, Path folder) {
    Deque<Path> files = scheduler.await(scheduler.offload(() -> worthShrinking(folder)));
    while (!files.isEmpty()) {
      if (scheduler.await(scheduler.offload(() -> shrink(files.getFirst())))) {
        scheduler.sleep(PAUSE);
      } else {
        files.removeFirst();
      }
    }
    scheduler.await(
        scheduler.offload(() -> {
          Folders.delete(folder);
          return true;
        }));
  }

  private static Deque<Path> worthShrinking(Path folder) {
    List<Path> files =
        Streams.stream(MoreFiles.fileTraverser().breadthFirst(folder))
            .filter(file -> ownBytes(file) > STEP_BYTES)
            .toList();
    long bytes = files.stream().mapToLong(GentleDeletion::ownBytes).sum();
    return new ArrayDeque<>(bytes > Folders.freeBytes(folder) / 4 ? List.of() : files);
  }

  /** Takes one step, or returns false if deleting the file would free no more than one. */
  static boolean shrink(Path file) {
    long bytes = ownBytes(file);
    if (bytes <= STEP_BYTES) {
      return false;
    }
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(bytes - STEP_BYTES);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the bytes that deleting a file would free. */
  private static long ownBytes(Path file) {
    try {
      return Files.isRegularFile(file) && Files.getAttribute(file, "unix:nlink").equals(1)
          ? Files.size(file)
          : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
