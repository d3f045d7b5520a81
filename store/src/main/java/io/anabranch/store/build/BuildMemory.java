package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowLimits;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The heap that all builds in a process take beyond their sorts. Any thread. */
final class BuildMemory {
  static final BuildMemory OF_PROCESS = new BuildMemory(Runtime.getRuntime().maxMemory() / 6);

  /** Keys up to this length cost too little to count. */
  private static final int SHORT_KEY_BYTES = 1 << 10;

  /** A row of the largest size may take all that one change may add, on any node. */
  private static final long ONE_CHANGES_ROW_BYTES =
      (long) RowLimits.STORED_BYTES + RowLimits.COMPUTED_BYTES;

  private static final int COPIES_OF_A_ROW = 8;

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

  /** Fails a build that has grown a row past what its buffers can hold. */
  static void requireRoomForRow(int before, int after, long heapBytes) {
    if (after > before && after > Math.max(ONE_CHANGES_ROW_BYTES, heapBytes / COPIES_OF_A_ROW)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          ("a row would grow to %d MB, which needs more memory than a shard node has;"
                  + " shorten its values first")
              .formatted(after >> 20));
    }
  }

  Share share() {
    return new Share();
  }
}
