package io.anabranch.base.worker;

import com.google.common.collect.Comparators;
import io.anabranch.base.Futures;
import io.anabranch.base.Niceness;
import io.anabranch.base.budget.Budget;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Runs tasks in the node itself, at low priority, and charges them to its budget. A new thread
 * inherits its creator's priority and cannot shed it, so these wake only their caller.
 */
final class NodeThreads implements AutoCloseable {
  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private final Quota quota = new Quota(Path.of("/"), System::nanoTime);
  private final Budget budget;
  private final int memoryBytes;
  private final ExecutorService threads;

  NodeThreads(Budget budget, int memoryBytes) {
    this.budget = budget;
    this.memoryBytes = memoryBytes;
    ThreadFactory named = Thread.ofPlatform().daemon().name("builder-", 0).factory();
    threads =
        Executors.newCachedThreadPool(task ->
            named.newThread(() -> {
              Niceness.lowerThisThread();
              task.run();
            }));
  }

  <R> R run(Order order, TaskContext.Progress progress, Function<TaskContext, R> work) {
    return Futures.join(
        CompletableFuture.supplyAsync(() -> runHere(order, progress, work), threads));
  }

  private <R> R runHere(Order order, TaskContext.Progress progress, Function<TaskContext, R> work) {
    var paid = new AtomicLong(clocks.getCurrentThreadCpuTime());
    var breaks =
        new Breaks(
            order::requireWanted,
            () -> {
              long used = clocks.getCurrentThreadCpuTime();
              return Comparators.max(
                  budget.spendTime(order.priority(), used - paid.getAndSet(used)),
                  quota.restOwed());
            });
    return order.guard(
        () -> work.apply(new TaskContext(order.folder(), memoryBytes, progress, breaks::take)));
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
