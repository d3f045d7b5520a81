package io.anabranch.base;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps virtual threads going. One that waits for a class to load keeps its carrier, so in a burst
 * of them the thread that all wait for may never get one. While none can run, this adds carriers.
 */
public final class Carriers {
  private static final Logger LOG = LoggerFactory.getLogger(Carriers.class);
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** More than a gateway has connections. */
  private static final int MOST = 8192;

  private static final AtomicBoolean WATCHED = new AtomicBoolean();

  private Carriers() {}

  /** Starts the watch, once for the process. */
  public static void watch() {
    if (WATCHED.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("carriers").start(Carriers::run);
    }
  }

  private static void run() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int usual = scheduler.getParallelism();
    while (true) {
      Uninterruptibles.sleepUninterruptibly(PATIENCE);
      if (scheduler.getQueuedVirtualThreadCount() == 0) {
        scheduler.setParallelism(usual);
      } else if (scheduler.getMountedVirtualThreadCount() >= usual
          && !anyCarrierRuns()
          && scheduler.getQueuedVirtualThreadCount() > 0) {
        // Carriers that are only busy need no company, which would raise the heap in use.
        scheduler.setParallelism(Math.min(MOST, 2 * scheduler.getParallelism()));
        LOG.warn("No virtual thread can run; now {} carriers", scheduler.getParallelism());
        startCarrier(scheduler);
      }
    }
  }

  /** The pool looks for a new carrier only when a task finds its queue empty or fills it. */
  private static void startCarrier(VirtualThreadSchedulerMXBean scheduler) {
    int carriers = scheduler.getPoolSize();
    for (int tasks = 0; tasks < 2 * MOST && scheduler.getPoolSize() == carriers; tasks++) {
      Thread.startVirtualThread(() -> {});
    }
  }

  /** Blocked threads may count as runnable, so only their time on a processor tells. */
  private static boolean anyCarrierRuns() {
    long before = processorNanos();
    Uninterruptibles.sleepUninterruptibly(PATIENCE.dividedBy(4));
    return processorNanos() != before;
  }

  private static long processorNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Stream.of(threads.getThreadInfo(threads.getAllThreadIds()))
        .filter(thread -> thread != null && thread.getThreadName().startsWith("ForkJoinPool-"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }
}
