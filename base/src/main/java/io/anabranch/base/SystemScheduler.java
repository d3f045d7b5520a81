package io.anabranch.base;

import com.google.common.base.Suppliers;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.IdleProcessors;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machine's own clock, chance and threads. Its threads never keep a process alive. */
public final class SystemScheduler implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(SystemScheduler.class);

  /** Most offloaded work waits for the disk, so the pool is not sized by the processors. */
  private static final int OFFLOAD_THREADS = 48;

  /** The reads that a node has its disk serve at once. */
  private static final int READ_THREADS = 64;

  /** Seeds of backfills come from here, and must not follow from other values that are shown. */
  private static final RandomGenerator RANDOM = new SecureRandom();

  private final BorrowedTime borrowed = new BorrowedTime(System.nanoTime());
  private final ScheduledThreadPoolExecutor timers = singleThread("timers");
  private final ThreadPoolExecutor pool = pool("offload-", OFFLOAD_THREADS);
  private final ThreadPoolExecutor readers = pool("read-", READ_THREADS);

  private final Supplier<Budget> budget =
      Suppliers.memoize(() ->
          Budget.start(
              this,
              Runtime.getRuntime().availableProcessors(),
              new IdleProcessors(Path.of("/proc"))));

  private final BiConsumer<String, Throwable> halt;

  public SystemScheduler() {
    this(Halt::after);
  }

  SystemScheduler(BiConsumer<String, Throwable> halt) {
    this.halt = halt;
  }

  /** Lets the timers' thread and the pool's end. Loops are closed by their owners. */
  public void shutDown() {
    timers.shutdown();
    pool.shutdown();
    readers.shutdown();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long processorNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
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
    return CompletableFuture.supplyAsync(
        loggingErrors(task), Thread.ofPlatform().daemon().name(name)::start);
  }

  @Override
  public <T> CompletableFuture<T> spawnVirtual(String name, Supplier<T> task) {
    return CompletableFuture.supplyAsync(loggingErrors(task), Thread.ofVirtual().name(name)::start);
  }

  @Override
  public <T> CompletableFuture<T> offload(Supplier<T> task) {
    return CompletableFuture.supplyAsync(loggingErrors(task), pool);
  }

  @Override
  public <T> CompletableFuture<T> offloadRead(Supplier<T> task) {
    return CompletableFuture.supplyAsync(loggingErrors(task), readers);
  }

  @Override
  public <T> CompletableFuture<T> spawnVital(String name, Supplier<T> task) {
    return spawn(
        name,
        () -> {
          try {
            return task.get();
          } catch (RuntimeException e) {
            LOG.error("{} has ended", name, e);
            throw e;
          } catch (Error e) {
            halt.accept(name, e);
            throw e;
          }
        });
  }

  /** A future would keep an error from the log, and its owner may look only for exceptions. */
  private static <T> Supplier<T> loggingErrors(Supplier<T> task) {
    return () -> {
      try {
        return task.get();
      } catch (Error e) {
        LOG.error("A task of {} failed", Thread.currentThread().getName(), e);
        throw e;
      }
    };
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

  private static ThreadPoolExecutor pool(String name, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name, 0).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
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
