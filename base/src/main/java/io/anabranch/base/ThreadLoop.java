package io.anabranch.base;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loop with a thread of its own, which lets a caller run a brief task while it has nothing else
 * to do. Closing runs the tasks that are already due and drops all later ones.
 */
final class ThreadLoop implements Loop {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);
  private static final Duration CLOSING_TIME = Duration.ofSeconds(10);

  /** A starved thread still gets more of the processor than one part in so many. */
  private static final int BLOCKED_PARTS = 20;

  /** No task that will end needs so much of the processor's time. */
  private static final Duration LONGEST_WORK = Duration.ofSeconds(10);

  /** A caller runs no more than so many tasks after its own. */
  private static final int MOST_FOLLOWING = 4;

  private static final long LONG_TASK_NANOS = Duration.ofMillis(20).toNanos();
  private static final int FRAMES_NAMED = 6;

  /** A look at the running task, with its thread's processor time unless it was the first look. */
  private record Look(long task, long nanos, long processorNanos, long workedNanos) {}

  private final String name;
  private final ScheduledThreadPoolExecutor executor;
  private final BorrowedTime borrowed;
  private final Duration longestWork;

  /** Held while a task runs, on any thread. It orders one task's writes before the next's reads. */
  private final ReentrantLock turn = new ReentrantLock();

  /**
   * What the caller that has the turn runs next, and how much more it may. The turn guards them.
   */
  private final Deque<Runnable> lent = new ArrayDeque<>();

  private int lendable;

  private final AtomicInteger queued = new AtomicInteger();
  private final AtomicLong tasksStarted = new AtomicLong();
  private volatile @Nullable Thread runner;
  private volatile long startedAt;
  private volatile Look lastLook = new Look(0, 0, 0, 0);

  ThreadLoop(String name, ScheduledThreadPoolExecutor executor, BorrowedTime borrowed) {
    this(name, executor, borrowed, LONGEST_WORK);
  }

  ThreadLoop(
      String name,
      ScheduledThreadPoolExecutor executor,
      BorrowedTime borrowed,
      Duration longestWork) {
    this.longestWork = longestWork;
    this.name = name;
    this.executor = executor;
    this.borrowed = borrowed;
  }

  @Override
  public void execute(Runnable task) {
    queued.incrementAndGet();
    executor.execute(() -> {
      runInTurn(task);
      queued.decrementAndGet();
    });
  }

  @Override
  public void executeBrief(Runnable task) {
    long start = System.nanoTime();
    if (queued.get() > 0 || !borrowed.allows(start)) {
      execute(task);
    } else if (turn.isHeldByCurrentThread() && lendable > 0) {
      lendable--;
      lent.add(task);
    } else if (turn.isLocked() || !turn.tryLock()) {
      execute(task);
    } else {
      lend(task);
      borrowed.charge(start, System.nanoTime());
    }
  }

  /** Runs a task, and the brief ones that it gives, in the turn that this thread has just taken. */
  private void lend(Runnable first) {
    try {
      if (!executor.isShutdown()) {
        lendable = MOST_FOLLOWING;
        for (Runnable task = first; task != null; task = lent.poll()) {
          runOrHalt(task);
        }
        lendable = 0;
      }
    } finally {
      turn.unlock();
    }
  }

  @Override
  public boolean isCurrent() {
    return turn.isHeldByCurrentThread();
  }

  @Override
  public boolean blocked() {
    Thread thread = runner;
    Look before = lastLook;
    long task = tasksStarted.get();
    if (thread == null || task != before.task()) {
      lastLook = new Look(task, System.nanoTime(), 0, 0);
      return false;
    }
    long processorNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    long worked = before.processorNanos() == 0 ? 0 : processorNanos - before.processorNanos();
    var now = new Look(task, System.nanoTime(), processorNanos, before.workedNanos() + worked);
    lastLook = now;
    return now.workedNanos() > longestWork.toNanos()
        || (now.processorNanos() - before.processorNanos()) * BLOCKED_PARTS
            < now.nanos() - before.nanos();
  }

  @Override
  public Optional<String> longTask() {
    Thread thread = runner;
    if (thread == null || System.nanoTime() - startedAt < LONG_TASK_NANOS) {
      return Optional.empty();
    }
    return Optional.of(
        Stream.of(thread.getStackTrace())
            .filter(frame ->
                frame.getClassName().startsWith("io.anabranch.")
                    && !frame.getMethodName().startsWith("lambda$"))
            .limit(FRAMES_NAMED)
            .map(
                frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
            .collect(Collectors.joining(" < ")));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    var cancelled = new AtomicBoolean();
    // A brief task may cancel a timer that is already due, and is waiting for its turn.
    Runnable unlessCancelled =
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        };
    var timer =
        executor.schedule(
            () -> runInTurn(unlessCancelled),
            TimeUnit.NANOSECONDS.convert(delay),
            TimeUnit.NANOSECONDS);
    return () -> {
      cancelled.set(true);
      timer.cancel(false);
    };
  }

  @Override
  public void close() {
    executor.shutdown();
    if (turn.isHeldByCurrentThread()) {
      return;
    }
    if (Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSING_TIME)
        && Uninterruptibles.tryLockUninterruptibly(turn, CLOSING_TIME)) {
      turn.unlock();
    } else {
      LOG.warn("{} is still busy after it was closed", name);
    }
  }

  private void runInTurn(Runnable task) {
    turn.lock();
    try {
      runOrHalt(task);
    } finally {
      turn.unlock();
    }
  }

  private void runOrHalt(Runnable task) {
    tasksStarted.incrementAndGet();
    startedAt = System.nanoTime();
    runner = Thread.currentThread();
    try {
      task.run();
    } catch (Throwable failure) {
      Halt.after(name, failure);
    }
    runner = null;
  }
}
