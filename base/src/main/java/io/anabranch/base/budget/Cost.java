package io.anabranch.base.budget;

/**
 * What a byte costs the processor and the disk together, for work that cannot time itself because
 * the kernel or RocksDB does it. The prices only weigh one kind of work against another, since the
 * budget as a whole follows the harm.
 */
public enum Cost {
  /** Moving bytes through the node, as when it reads a log or sends a backup. */
  COPY(128 << 20),

  /** Receiving a file, and checking it (journal/first-copy.md). */
  RECEIVE(384 << 20),

  /** Reading a file and sending it. */
  LEND(1 << 30),

  /** Reading stored bytes to check them. */
  CHECK(512 << 20),

  /** A flush that somebody waits for, by the bytes that it writes. */
  FLUSH(64 << 20),

  /** Other flushes, and compactions, by the bytes that they read from files and write. */
  REWRITE(32 << 20),

  /** Freeing a file's blocks, which goes through the journal and often on to the device. */
  DELETE(256 << 20);

  private final double bytesPerProcessorSecond;

  Cost(long bytesPerProcessorSecond) {
    this.bytesPerProcessorSecond = (double) bytesPerProcessorSecond;
  }

  public long nanos(long bytes) {
    return (long) (bytes * 1e9 / bytesPerProcessorSecond);
  }

  long bytesPerSecond(double processors) {
    return (long) (processors * bytesPerProcessorSecond);
  }
}
