package io.anabranch.store.rocks;

import org.rocksdb.RateLimiter;

/**
 * Lets compactions run as fast as the writes need, and no faster. Otherwise the few flushes of a
 * checkpoint or a build would set off, on a quiet shard, a burst that takes a processor and the
 * disk.
 */
final class Throttle {
  private static final long UNLIMITED = 1L << 36;
  private static final long LEAST_BYTES_PER_SECOND = 16 << 20;

  /** Well above the times that a byte is rewritten on its way through the levels. */
  private static final double TIMES_WRITE_RATE = 40;

  /** Short, so that compactions work in bursts of about a millisecond. */
  private static final long REFILL_MICROS = 8_000;

  private final RateLimiter limiter = new RateLimiter(UNLIMITED, REFILL_MICROS);
  private long bytesPerSecond = UNLIMITED;
  private int flushes;

  /** Returns the limiter, which the caller closes. */
  RateLimiter limiter() {
    return limiter;
  }

  synchronized void followWrites(double writtenBytesPerSecond) {
    bytesPerSecond =
        Math.clamp(
            (long) (writtenBytesPerSecond * TIMES_WRITE_RATE), LEAST_BYTES_PER_SECOND, UNLIMITED);
    count(0);
  }

  /** Runs a flush at full speed, since somebody waits for it. */
  void lifted(Failures.Action flush) {
    count(1);
    try {
      Failures.run(flush);
    } finally {
      count(-1);
    }
  }

  private synchronized void count(int moreFlushes) {
    flushes += moreFlushes;
    limiter.setBytesPerSecond(flushes > 0 ? UNLIMITED : bytesPerSecond);
  }
}
