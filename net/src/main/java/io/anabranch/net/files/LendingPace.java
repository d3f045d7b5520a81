package io.anabranch.net.files;

import io.anabranch.base.SpareRate;
import java.time.Duration;

/**
 * Spaces out the pieces that a replica sends, to fit the processor time that its machine can spare.
 * Much of the cost is the kernel's, which no thread priority holds back.
 */
public final class LendingPace {
  private static final long BYTES_PER_PROCESSOR_SECOND = 128 << 20;
  private static final long STEP_NANOS = SpareRate.STEP.toNanos();

  /** After such a pause, what the machine could spare before says nothing. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A timer costs more than so short a wait would save. The time is still owed. */
  private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(2).toNanos();

  private final long leastBytesPerSecond;
  private SpareRate rate = new SpareRate(BYTES_PER_PROCESSOR_SECOND);
  private long bytesPerSecond;
  private long steppedAt;
  private long freeAt;

  public LendingPace(long leastBytesPerSecond, long now) {
    this.leastBytesPerSecond = leastBytesPerSecond;
    steppedAt = now - PAUSE_NANOS;
    freeAt = now;
  }

  /** Returns how long a piece must wait for its turn. */
  public synchronized Duration reserve(int bytes, long now, double spareProcessors) {
    if (now - steppedAt >= PAUSE_NANOS) {
      rate = new SpareRate(BYTES_PER_PROCESSOR_SECOND);
    }
    if (now - steppedAt >= STEP_NANOS) {
      steppedAt = now;
      bytesPerSecond = rate.adjust(spareProcessors, leastBytesPerSecond);
    }
    long wait = Math.max(0, freeAt - now);
    freeAt = now + wait + bytes * 1_000_000_000L / bytesPerSecond;
    return wait < SHORTEST_WAIT_NANOS ? Duration.ZERO : Duration.ofNanos(wait);
  }
}
