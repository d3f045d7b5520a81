package io.anabranch.store.rocks;

import io.anabranch.base.SpareRate;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RateLimiter;

/**
 * Lets compactions run as fast as the writes need, and no faster. Otherwise the few flushes of a
 * checkpoint or a build would set off, on a quiet shard, a burst that takes a processor and the
 * disk. On a busy machine they get less still, and catch up when it has room.
 */
public final class Throttle {
  /**
   * More than a flush can write, but not much more: the limiter keeps one period's allowance when
   * its rate is lowered, and the next compaction would spend that at full speed.
   */
  private static final long MOST_BYTES_PER_SECOND = 1L << 30;

  private static final long LEAST_BYTES_PER_SECOND = 16 << 20;

  /** Well above the times that a byte is rewritten on its way through the levels. */
  private static final double TIMES_WRITE_RATE = 40;

  private static final long LEAST_WHEN_BUSY = 4 << 20;
  private static final double TIMES_WRITE_RATE_WHEN_BUSY = 20;
  private static final long BYTES_PER_PROCESSOR_SECOND = 32 << 20;
  private static final double STEPS_PER_SECOND = 1e9 / (double) SpareRate.STEP.toNanos();

  /**
   * A busy machine owes its least rates only to work that lasts. The flushes of a short build, on
   * all of a node's stores at once, can wait for a second or two where writes cannot.
   */
  private static final double FIRST_URGENCY = 0.2;

  private static final double SECONDS_TO_FULL_URGENCY = 15;

  /** The present rate of writes is an average over about two seconds. */
  private static final double WEIGHT_OF_A_STEP = 0.1;

  /** Short, so that compactions work in bursts of about a millisecond. */
  private static final long REFILL_MICROS = 8_000;

  private final RateLimiter limiter = new RateLimiter(MOST_BYTES_PER_SECOND, REFILL_MICROS);
  private final SpareRate spare = new SpareRate(BYTES_PER_PROCESSOR_SECOND);
  private final AtomicLong writtenInStep = new AtomicLong();
  private double presentWriteRate;
  private long wantedPerSecond = MOST_BYTES_PER_SECOND;
  private long affordedPerSecond = MOST_BYTES_PER_SECOND;
  private long hurriedPerSecond = MOST_BYTES_PER_SECOND;
  private double urgency = FIRST_URGENCY;
  private long bytesThrough;
  private int flushes;

  /** Returns the limiter, which the caller closes. */
  RateLimiter limiter() {
    return limiter;
  }

  /** Counts bytes on their way to the write buffer. */
  public void written(long bytes) {
    writtenInStep.addAndGet(bytes);
  }

  /** Takes one {@link SpareRate#STEP}. The database must be open. */
  public synchronized void followLoad(double spareProcessors) {
    presentWriteRate +=
        WEIGHT_OF_A_STEP * (writtenInStep.getAndSet(0) * STEPS_PER_SECOND - presentWriteRate);
    followDemand();
    long least =
        (long) Math.max(LEAST_WHEN_BUSY, urgency * presentWriteRate * TIMES_WRITE_RATE_WHEN_BUSY);
    affordedPerSecond = spare.adjust(spareProcessors, least);
    hurriedPerSecond =
        Math.clamp(
            Math.max(least, (long) (spareProcessors * BYTES_PER_PROCESSOR_SECOND)),
            (long) (urgency * LEAST_BYTES_PER_SECOND),
            MOST_BYTES_PER_SECOND);
    count(0);
  }

  private void followDemand() {
    long before = bytesThrough;
    bytesThrough = limiter.getTotalBytesThrough();
    double step = (1 - FIRST_URGENCY) / SECONDS_TO_FULL_URGENCY / STEPS_PER_SECOND;
    boolean working = flushes > 0 || bytesThrough > before;
    urgency = Math.clamp(urgency + (working ? step : -step), FIRST_URGENCY, 1);
  }

  /** Takes the rate of writes between the last two flushes. */
  synchronized void followWrites(double writtenBytesPerSecond) {
    wantedPerSecond =
        Math.clamp(
            (long) (writtenBytesPerSecond * TIMES_WRITE_RATE),
            LEAST_BYTES_PER_SECOND,
            MOST_BYTES_PER_SECOND);
    count(0);
  }

  /** Runs a flush as fast as the spare processors allow, since somebody waits for it. */
  void hurry(Failures.Action flush) {
    count(1);
    try {
      Failures.run(flush);
    } finally {
      count(-1);
    }
  }

  private synchronized void count(int moreFlushes) {
    flushes += moreFlushes;
    limiter.setBytesPerSecond(
        flushes > 0 ? hurriedPerSecond : Math.min(wantedPerSecond, affordedPerSecond));
  }
}
