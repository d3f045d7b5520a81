package io.anabranch.base;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the time that a process's loops take from their callers, which also carry every other
 * shard's messages. Past the bound, loops use their own threads: under that much load a wake-up is
 * shared by many tasks, and the threads can run side by side.
 */
final class BorrowedTime {
  /** Loops may borrow so much of a thread's time. */
  private static final int PERCENT = 66;

  private static final long BURST_NANOS = Duration.ofMillis(30).toNanos();

  /**
   * A task that took far longer has probably waited for a disk, and the next may wait for longer.
   * One that took about so long may only have lost its processor.
   */
  private static final long STALL_NANOS = Duration.ofMillis(10).toNanos();

  private static final int PARTS_AFTER_STALL = 100;

  private final AtomicLong repaidAtNanos;

  BorrowedTime(long nowNanos) {
    repaidAtNanos = new AtomicLong(nowNanos - BURST_NANOS);
  }

  boolean allows(long nowNanos) {
    return nowNanos - repaidAtNanos.get() >= 0;
  }

  void charge(long startNanos, long endNanos) {
    long took = endNanos - startNanos;
    long cost = took * 100 / PERCENT + Math.max(0, took - STALL_NANOS) * PARTS_AFTER_STALL;
    long earliest = startNanos - BURST_NANOS;
    repaidAtNanos.updateAndGet(repaidAt -> (repaidAt - earliest < 0 ? earliest : repaidAt) + cost);
  }
}
