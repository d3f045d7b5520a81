package io.anabranch.store.build;

import io.anabranch.base.budget.Priority;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one build on the builder threads, paces them, and stops them all together. */
final class TaskRunner {

  private final Rocks rocks;
  private final Workers workers;
  private final BuildMemory.Share memory;
  private final Supplier<Priority> priority;
  private final AtomicReference<@Nullable RuntimeException> stop = new AtomicReference<>();

  TaskRunner(Rocks rocks, Workers workers, Supplier<Priority> priority) {
    this.rocks = rocks;
    this.workers = workers;
    this.priority = priority;
    this.memory = workers.memory().share();
  }

  Workers workers() {
    return workers;
  }

  /** Gives back the build's memory, once its last task has ended. */
  void finish() {
    memory.close();
  }

  void cancel() {
    stop.compareAndSet(null, new CancellationException("the build is no longer wanted"));
  }

  void requireWanted() {
    RuntimeException reason = stop.get();
    if (reason != null) {
      throw reason;
    }
  }

  /** Returns a view in which the build's spaces cannot be swept away. */
  View view() {
    View view = rocks.view();
    // A build is stopped before its spaces are swept, and a sweep waits for the views opened before
    // it.
    if (stop.get() != null) {
      view.close();
      requireWanted();
    }
    return view;
  }

  <T> T run(Supplier<T> task) {
    // Keeping the store open makes closing it wait until no task touches its folder.
    return workers
        .scheduler()
        .await(
            workers
                .builders()
                .submit(
                    priority,
                    () ->
                        rocks.call(_ -> {
                          requireWanted();
                          return memory.run(task);
                        })));
  }

  /**
   * Runs numbered tasks. Only one more is queued than there are threads, so that builds take turns,
   * and a thread that ends one finds the next before a task of lower priority.
   */
  <T> List<T> runAll(int count, IntFunction<T> task) {
    AtomicReferenceArray<T> results = new AtomicReferenceArray<>(count);
    AtomicInteger next = new AtomicInteger();
    List<CompletableFuture<Boolean>> lanes = new ArrayList<>();
    for (int lane = 0; lane < Math.min(count, workers.threads() + 1); lane++) {
      lanes.add(
          workers
              .scheduler()
              .spawn(
                  "build-lane",
                  () -> {
                    try {
                      for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
                        int number = i;
                        results.set(number, run(() -> task.apply(number)));
                      }
                    } catch (RuntimeException e) {
                      stop.compareAndSet(null, e);
                    }
                    return true;
                  }));
    }
    lanes.forEach(workers.scheduler()::await);
    requireWanted();
    return IntStream.range(0, count).mapToObj(results::get).toList();
  }

  /** Runs one of the build's chores in its turn. */
  <T> T chore(Supplier<T> chore) {
    return workers.chore(priority, chore);
  }

  /** Pays for processor time that the build has used on the loop, and rests. */
  void pay(long processorNanos) {
    Duration rest = workers.scheduler().budget().spendTime(priority.get(), processorNanos);
    if (rest.isPositive()) {
      workers.scheduler().sleep(rest);
    }
  }

  TaskPacer pacer() {
    return new TaskPacer(workers, this::pace, this::requireWanted, memory);
  }

  /**
   * A task keeps its thread while it rests, which at a low priority can take a minute. So while an
   * awaited task needs that thread, it works at that task's priority.
   */
  private Priority pace() {
    Priority own = priority.get();
    return own != Priority.AWAITED && workers.builders().keepsAwaitedTaskWaiting()
        ? Priority.AWAITED
        : own;
  }
}
