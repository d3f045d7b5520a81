package io.anabranch.store.build;

import io.anabranch.store.rocks.Failures;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Follows a file that RocksDB is writing, and undoes two habits of its SST writer that hurt the
 * Raft log's syncs. It sends a megabyte to the disk at a time, so this syncs each smaller piece as
 * it appears. And it evicts what it wrote from the page cache, which turns the read-back into a
 * flood of disk reads, so this keeps the pieces mapped, which exempts them, until the writer is
 * done.
 */
final class WriteBehind implements AutoCloseable {
  private final FileChannel channel;
  private final Arena mappings = Arena.ofConfined();
  private long followed;

  WriteBehind(Path file) {
    channel = Failures.call(() -> FileChannel.open(file));
  }

  void follow() {
    Failures.run(() -> {
      long size = channel.size();
      if (size > followed) {
        channel.map(FileChannel.MapMode.READ_ONLY, followed, size - followed, mappings).load();
        channel.force(false);
        followed = size;
      }
    });
  }

  @Override
  public void close() {
    mappings.close();
    Failures.run(channel::close);
  }
}
