package io.anabranch.store.build;

import io.anabranch.base.budget.Priority;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A node's real threads for builds and chores.
 *
 * <p>A new thread inherits its creator's low priority and cannot shed it, and waking a virtual
 * thread may create a carrier. So builder threads wake nobody but a relay, and share no lock with
 * their callers.
 */
public final class Threads implements Workers.Builders, AutoCloseable {
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  /**
   * About a tenth of a contended processor. With less, a builder that loses its processor holds up
   * the garbage collector, and with it every write, for longer.
   */
  private static final int NICENESS = 10;

  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private final TaskQueue waiting = new TaskQueue();

  /** A build's priority may change while its task waits. */
  private final Queue<Supplier<Priority>> waitingPriorities = new ConcurrentLinkedQueue<>();

  private final ThreadPoolExecutor builders;
  private final ThreadPoolExecutor spare = pool(1, lowered(named("builder-short-")));
  private final AtomicInteger longTasks = new AtomicInteger();
  private final ThreadPoolExecutor relay = pool(1, named("builder-relay-"));
  private final ExecutorService chores = Executors.newCachedThreadPool(named("store-chore-"));

  public Threads(int builderCount) {
    builders = pool(builderCount, lowered(named("builder-")));
    relay.prestartCoreThread();
  }

  private static ThreadFactory lowered(ThreadFactory threads) {
    return task ->
        threads.newThread(() -> {
          lowerPriority();
          task.run();
        });
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<Priority> priority, Supplier<T> task) {
    longTasks.incrementAndGet();
    return run(task, work -> enqueue(priority, work))
        .whenComplete((_, _) -> longTasks.decrementAndGet());
  }

  /**
   * A task of a long build can keep its thread for many seconds while the budget is tight. So
   * beside one, short builds have a thread of their own, which pays the same budget.
   */
  @Override
  public Workers.Builders forShortBuilds() {
    return new Workers.Builders() {
      @Override
      public <T> CompletableFuture<T> submit(Supplier<Priority> priority, Supplier<T> task) {
        return run(task, longTasks.get() > 0 ? spare : work -> enqueue(priority, work));
      }

      @Override
      public boolean keepsAwaitedTaskWaiting() {
        return Threads.this.keepsAwaitedTaskWaiting();
      }

      @Override
      public long processorNanos() {
        return Threads.this.processorNanos();
      }
    };
  }

  private <T> CompletableFuture<T> run(Supplier<T> task, Executor executor) {
    return CompletableFuture.supplyAsync(task, executor).whenCompleteAsync((_, _) -> {}, relay);
  }

  /** The pool gets one turn for each task, and a turn takes whichever task is then the first. */
  private void enqueue(Supplier<Priority> priority, Runnable task) {
    waitingPriorities.add(priority);
    waiting.add(
        priority.get(),
        () -> {
          waitingPriorities.remove(priority);
          task.run();
        });
    builders.execute(() -> waiting.take().run());
  }

  @Override
  public boolean keepsAwaitedTaskWaiting() {
    return waitingPriorities.stream().anyMatch(priority -> priority.get() == Priority.AWAITED);
  }

  @Override
  public long processorNanos() {
    return clocks.getCurrentThreadCpuTime();
  }

  public <T> CompletableFuture<T> chore(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, chores);
  }

  private static ThreadFactory named(String prefix) {
    return Thread.ofPlatform().daemon().name(prefix, 0).factory();
  }

  private static ThreadPoolExecutor pool(int size, ThreadFactory threads) {
    return new ThreadPoolExecutor(
        size, size, 0, TimeUnit.SECONDS, new LinkedTransferQueue<>(), threads);
  }

  /**
   * Java's own priorities do nothing on Linux, and elsewhere this call would slow the whole
   * process.
   */
  private static void lowerPriority() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    var integer = ValueLayout.JAVA_INT;
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(integer, integer, integer, integer))
          .invoke(PRIO_PROCESS, THIS_THREAD, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("could not lower the builder's priority", e);
    }
  }

  @Override
  public void close() {
    List.of(builders, spare, relay, chores).forEach(ExecutorService::shutdown);
  }
}
