package io.anabranch.base;

import com.google.common.base.Suppliers;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.IdleProcessors;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The machine's own clock, chance and threads. Its threads never keep a process alive. */
public final class SystemScheduler implements Scheduler {

  /** Most offloaded work waits for the disk, so the pool is not sized by the processors. */
  private static final int OFFLOAD_THREADS = 48;

  /** Seeds of backfills come from here, and must not follow from other values that are shown. */
  private static final RandomGenerator RANDOM = new SecureRandom();

  private final BorrowedTime borrowed = new BorrowedTime(System.nanoTime());
  private final ScheduledThreadPoolExecutor timers = singleThread("timers");
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          OFFLOAD_THREADS,
          OFFLOAD_THREADS,
          30,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("offload-", 0).factory());

  private final Supplier<Budget> budget =
      Suppliers.memoize(() ->
          Budget.start(
              this,
              Runtime.getRuntime().availableProcessors(),
              new IdleProcessors(Path.of("/proc"))));

  public SystemScheduler() {
    pool.allowCoreThreadTimeOut(true);
  }

  /** Lets the timers' thread and the pool's end. Loops are closed by their owners. */
  public void shutDown() {
    timers.shutdown();
    pool.shutdown();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long epochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return RANDOM;
  }

  @Override
  public Budget budget() {
    return budget.get();
  }

  @Override
  public Loop loop(String name) {
    return new ThreadLoop(name, singleThread(name), borrowed);
  }

  /**
   * Virtual threads keep their carriers while they wait for a class to load. So when all shards of
   * a node first run the same code, the thread that the others wait for might get no carrier.
   */
  @Override
  public <T> CompletableFuture<T> spawn(String name, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofPlatform().daemon().name(name)::start);
  }

  @Override
  public <T> CompletableFuture<T> spawnVirtual(String name, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofVirtual().name(name)::start);
  }

  @Override
  public <T> CompletableFuture<T> offload(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, pool);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.join(future);
  }

  @Override
  public CompletableFuture<Void> after(Duration delay) {
    var due = new CompletableFuture<Void>();
    var timer =
        timers.schedule(
            () -> due.complete(null), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    due.whenComplete((_, _) -> timer.cancel(false));
    return due;
  }

  private static ScheduledThreadPoolExecutor singleThread(String name) {
    var executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name(name).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return executor;
  }
}
