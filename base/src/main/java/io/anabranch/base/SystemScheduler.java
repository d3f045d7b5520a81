package io.anabranch.base;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machine's own clock, chance and threads. Its threads never keep a process alive. */
public final class SystemScheduler implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(SystemScheduler.class);

  /** Most offloaded work waits for the disk, so the pool is not sized by the processors. */
  private static final int OFFLOAD_THREADS = 48;

  private static final int BROKEN_INVARIANT_EXIT_CODE = 70;
  private static final RandomGenerator RANDOM = () -> ThreadLocalRandom.current().nextLong();

  private final ScheduledThreadPoolExecutor timers = singleThread("timers");
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          OFFLOAD_THREADS,
          OFFLOAD_THREADS,
          30,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("offload-", 0).factory());

  public SystemScheduler() {
    pool.allowCoreThreadTimeOut(true);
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
  public Loop loop(String name) {
    return new ThreadLoop(singleThread(name));
  }

  @Override
  public <T> CompletableFuture<T> spawn(String name, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofVirtual().name(name)::start);
  }

  @Override
  public <T> CompletableFuture<T> offload(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, pool);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(Futures.cause(e));
      throw e;
    }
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

  /** Closing runs the tasks that are already due and drops all later ones. */
  private static final class ThreadLoop implements Loop {
    private final ScheduledThreadPoolExecutor executor;
    private volatile @Nullable Thread thread;

    ThreadLoop(ScheduledThreadPoolExecutor executor) {
      this.executor = executor;
      executor.execute(() -> thread = Thread.currentThread());
    }

    @Override
    public void execute(Runnable task) {
      executor.execute(() -> runOrHalt(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      var timer =
          executor.schedule(
              () -> runOrHalt(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    }

    @Override
    public void close() {
      executor.shutdown();
      if (!Thread.currentThread().equals(thread)
          && !Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofSeconds(10))) {
        LOG.warn("{} is still busy after it was closed", thread);
      }
    }

    private static void runOrHalt(Runnable task) {
      try {
        task.run();
      } catch (Throwable failure) {
        try {
          LOG.error("Stopping: a task of {} failed", Thread.currentThread().getName(), failure);
        } finally {
          Runtime.getRuntime().halt(BROKEN_INVARIANT_EXIT_CODE);
        }
      }
    }
  }
}
