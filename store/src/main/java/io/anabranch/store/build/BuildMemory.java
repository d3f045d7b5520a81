package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The heap that all builds in a process take beyond their sorts. Any thread. */
final class BuildMemory {
  static final BuildMemory OF_PROCESS = new BuildMemory(Runtime.getRuntime().maxMemory() / 6);

  /** Keys up to this length cost too little to count. */
  private static final int SHORT_KEY_BYTES = 1 << 10;

  /** A task's buffers each grow to its largest entry, and it has about a dozen. */
  private final LargeWork largeEntries = new LargeWork(256 << 10, 320 << 20);

  private final long mostKeyBytes;
  private final AtomicLong keyBytes = new AtomicLong();

  BuildMemory(long mostKeyBytes) {
    this.mostKeyBytes = mostKeyBytes;
  }

  /** The part of one task, or of the results that one build has. */
  final class Share implements AutoCloseable {
    private final AtomicLong held = new AtomicLong();

    /** Counts a key that bounds a file or a part of one, and so is held until the build ends. */
    Bytes keep(Bytes key) {
      if (key.length() > SHORT_KEY_BYTES) {
        held.addAndGet(key.length());
        if (keyBytes.addAndGet(key.length()) > mostKeyBytes) {
          throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              ("sorting so many long keys, such as one of %d bytes, needs more memory than a shard node has;"
                      + " index a hash or a prefix of the long value")
                  .formatted(key.length()));
        }
      }
      return key;
    }

    @Override
    public void close() {
      keyBytes.addAndGet(-held.getAndSet(0));
    }
  }

  /** Runs a task, which waits for its turn if it meets a large entry. */
  <T> T run(Supplier<T> task) {
    return largeEntries.run(task);
  }

  Share share() {
    return new Share();
  }
}
