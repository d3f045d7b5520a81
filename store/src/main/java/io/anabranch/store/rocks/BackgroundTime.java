package io.anabranch.store.rocks;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.anabranch.base.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells the nanoseconds of processor that RocksDB's threads have used for flushes and compactions.
 * Its statistics would tell too, but they slow every read and write. Where the system does not say,
 * it is zero. The threads start with the first database, so this is not to be asked before then.
 */
final class BackgroundTime implements LongSupplier {
  private static final Path THREADS = Path.of("/proc/self/task");

  private final Supplier<List<Path>> threads = Suppliers.memoize(BackgroundTime::findThreads);

  @Override
  public long getAsLong() {
    return threads.get().stream()
        .mapToLong(thread -> Long.parseLong(firstWord(thread.resolve("schedstat"), "0")))
        .sum();
  }

  private static List<Path> findThreads() {
    return Files.isDirectory(THREADS)
        ? Folders.list(THREADS).stream()
            .filter(thread -> firstWord(thread.resolve("comm"), "").startsWith("rocksdb:"))
            .toList()
        : List.of();
  }

  private static String firstWord(Path file, String otherwise) {
    try {
      return Splitter.on(' ').split(Files.readString(file)).iterator().next();
    } catch (IOException _) {
      return otherwise;
    }
  }
}
