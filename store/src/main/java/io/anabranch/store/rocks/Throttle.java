package io.anabranch.store.rocks;

import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Holds the flushes, compactions and deletions of all of a node's databases to the node's budget.
 * RocksDB's own threads do that work, so it is given a rate and charged afterwards. The rate counts
 * what compactions read too, since one that drops deleted rows writes nearly nothing.
 */
public final class Throttle {
  /**
   * More than a flush can write, but not much more: the limiter keeps one period's allowance when
   * its rate is lowered, and the next compaction would spend that at full speed.
   */
  private static final long MOST_BYTES_PER_SECOND = 1L << 30;

  /** Short, so that compactions work in bursts of about a millisecond. */
  private static final long REFILL_MICROS = 8_000;

  /** Whatever the budget says, flushes and compactions must keep up with the writes. */
  private static final double TIMES_WRITE_RATE = 12;

  /**
   * While housekeeping is put off, only flushes must, and they go first. On a busy shard the full
   * rate is half a processor, which no brake would reach (journal/backlog-in-a-merge.md).
   */
  private static final double TIMES_WRITE_RATE_WHILE_DEFERRED = 2;

  /**
   * And compactions must get the bytes of their backlog in this time, so it cannot grow for good.
   */
  private static final long SECONDS_TO_CATCH_UP = 300;

  private static final double STEPS_PER_SECOND = 1e9 / (double) Budget.STEP.toNanos();

  /** Rates and prices are averages over about a second. */
  private static final double WEIGHT_OF_A_STEP = 0.1;

  /** One odd reading must not stop compactions. */
  private static final double MOST_TIMES_PRICE = 8;

  private final RateLimiter limiter =
      new RateLimiter(
          MOST_BYTES_PER_SECOND,
          REFILL_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.ALL_IO);
  private final LongSupplier processorNanos;
  private final AtomicLong writtenInStep = new AtomicLong();
  private double writeRate;
  private long bytesThrough;
  private long nanosThrough;
  private double recentBytes;
  private double recentNanos;
  private long gentlePerSecond = MOST_BYTES_PER_SECOND;
  private long hurriedPerSecond = MOST_BYTES_PER_SECOND;
  private int awaitedFlushes;
  private boolean hurriedInStep;
  private boolean closed;

  /** Takes the processor time that flushes and compactions have used in all. */
  Throttle(LongSupplier processorNanos) {
    this.processorNanos = processorNanos;
  }

  RateLimiter limiter() {
    return limiter;
  }

  /** Counts bytes on their way to a write buffer. */
  public void written(long bytes) {
    writtenInStep.addAndGet(bytes);
  }

  /** Takes one {@link Budget#STEP}. Returns false once the node's storage has closed. */
  public synchronized boolean step(Budget budget, Collection<Rocks> databases) {
    if (closed) {
      return false;
    }
    long bytes = limiter.getTotalBytesThrough() - bytesThrough;
    bytesThrough += bytes;
    stepRewrites(budget, bytes, databases.stream().mapToLong(Rocks::backlogBytes).sum());
    stepDeletions(budget, databases);
    return true;
  }

  void stepRewrites(Budget budget, long bytes, long backlogBytes) {
    writeRate += WEIGHT_OF_A_STEP * (writtenInStep.getAndSet(0) * STEPS_PER_SECOND - writeRate);
    long least = (long) (writeRate * TIMES_WRITE_RATE) + backlogBytes / SECONDS_TO_CATCH_UP;
    long leastNow =
        budget.isDeferred(Priority.HOUSEKEEPING)
            ? (long) (writeRate * TIMES_WRITE_RATE_WHILE_DEFERRED)
            : least;
    long hurried = hurriedInStep ? bytes : 0;
    hurriedInStep = awaitedFlushes > 0;
    weigh(bytes);
    hurriedPerSecond = Math.max(least, meter(budget, Priority.AWAITED, Cost.FLUSH, hurried));
    gentlePerSecond =
        Math.max(leastNow, meter(budget, Priority.HOUSEKEEPING, Cost.REWRITE, bytes - hurried));
    setRate();
  }

  private void weigh(long bytes) {
    if (bytes > 0) {
      long nanos = processorNanos.getAsLong() - nanosThrough;
      nanosThrough += nanos;
      recentNanos += WEIGHT_OF_A_STEP * (nanos - recentNanos);
      recentBytes += WEIGHT_OF_A_STEP * (bytes - recentBytes);
    }
  }

  /**
   * Pays what the latest bytes took, if that is more than their price. The processor works by the
   * entry: a file of an index has many more than one of rows, and a flush drops overwritten ones.
   */
  private long meter(Budget budget, Priority priority, Cost cost, long bytes) {
    double price = Math.max(1, cost.nanos((long) recentBytes));
    double times = Math.clamp(recentNanos / price, 1, MOST_TIMES_PRICE);
    return (long) (budget.meter(priority, cost, (long) (bytes * times)) / times);
  }

  private static void stepDeletions(Budget budget, Collection<Rocks> databases) {
    long deleting = databases.stream().filter(rocks -> rocks.trash().holdsAny()).count();
    long deleted = databases.stream().mapToLong(rocks -> rocks.trash().endStep()).sum();
    long each = budget.meter(Priority.HOUSEKEEPING, Cost.DELETE, deleted) / Math.max(1, deleting);
    databases.forEach(rocks -> rocks.ifOpen(() -> rocks.trash().allow(each)));
  }

  /** Runs a flush that somebody waits for. */
  void hurry(Failures.Action flush) {
    count(1);
    try {
      Failures.run(flush);
    } finally {
      count(-1);
    }
  }

  private synchronized void count(int moreFlushes) {
    awaitedFlushes += moreFlushes;
    hurriedInStep = true;
    setRate();
  }

  private void setRate() {
    if (!closed) {
      limiter.setBytesPerSecond(
          Math.min(MOST_BYTES_PER_SECOND, awaitedFlushes > 0 ? hurriedPerSecond : gentlePerSecond));
    }
  }

  synchronized void close() {
    closed = true;
    limiter.close();
  }
}
