package io.anabranch.store.build;

import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Priority;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Charges one builder task to the node's budget, and makes it step aside about every 100
 * microseconds. Low priority alone is not enough: Linux lets even a nice thread finish its time
 * slice, several milliseconds, before one that has just woken. It belongs to the thread that made
 * it.
 */
final class TaskPacer {
  private static final int BYTES_BETWEEN_BREAKS = 24 << 10;

  /** A longer rest is taken in parts, so that a build can be stopped in it. */
  private static final long LONGEST_SLEEP_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * Each payment reads the thread's clock and may sleep, so it is made about once a millisecond.
   */
  private static final long PAYMENT_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * After giving way for some time, a task keeps the processor for this fraction of it, so that it
   * cannot starve.
   */
  private static final int KEPT_ONE_IN = 10;

  private final Scheduler scheduler;
  private final Budget budget;
  private final BuildMemory.Share memory;
  private final LongSupplier processorNanos;
  private final Supplier<Priority> priority;
  private final Runnable requireWanted;
  private long paidProcessorNanos;
  private long paidAt;
  private long keepUntil;
  private int bytes;

  TaskPacer(
      Workers workers,
      Supplier<Priority> priority,
      Runnable requireWanted,
      BuildMemory.Share memory) {
    this.memory = memory;
    scheduler = workers.scheduler();
    budget = scheduler.budget();
    processorNanos = workers.builders()::processorNanos;
    this.priority = priority;
    this.requireWanted = requireWanted;
    paidProcessorNanos = processorNanos.getAsLong();
    paidAt = scheduler.nanos();
    keepUntil = paidAt;
  }

  BuildMemory.Share memory() {
    return memory;
  }

  /** Counts bytes that were read or written. It throws if the build was stopped. */
  void worked(int moreBytes) {
    bytes += moreBytes;
    if (bytes >= BYTES_BETWEEN_BREAKS) {
      bytes = 0;
      takeBreak();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  private void takeBreak() {
    requireWanted.run();
    long now = scheduler.nanos();
    if (now - paidAt >= PAYMENT_NANOS) {
      pay();
    } else if (now - keepUntil >= 0) {
      Thread.yield();
      long back = scheduler.nanos();
      keepUntil = back + (back - now) / KEPT_ONE_IN;
    }
  }

  private void pay() {
    long used = processorNanos.getAsLong() - paidProcessorNanos;
    paidProcessorNanos += used;
    long rest = used == 0 ? 0 : budget.spendTime(priority.get(), used).toNanos();
    for (; rest > 0; rest -= LONGEST_SLEEP_NANOS) {
      LockSupport.parkNanos(Math.min(rest, LONGEST_SLEEP_NANOS));
      requireWanted.run();
    }
    paidAt = scheduler.nanos();
  }
}
