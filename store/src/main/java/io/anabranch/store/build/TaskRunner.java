package io.anabranch.store.build;

import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.worker.Order;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.View;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives the tasks of one build to the node's worker, and stops them all together. */
final class TaskRunner implements Order {
  /** A build of so many rows takes about a second of one processor. */
  private static final long MOST_ROWS_OF_A_SHORT_BUILD = 1_000_000;

  private final Rocks rocks;
  private final Workers workers;
  private final BuildFolder folder;
  private final long rows;
  private final BuildMemory.Share memory = BuildMemory.OF_PROCESS.share();
  private final Supplier<Priority> priority;
  private final AtomicReference<@Nullable RuntimeException> stop = new AtomicReference<>();

  TaskRunner(
      Rocks rocks, Workers workers, BuildFolder folder, long rows, Supplier<Priority> priority) {
    this.rocks = rocks;
    this.workers = workers;
    this.folder = folder;
    this.rows = rows;
    this.priority = priority;
  }

  @Override
  public Path folder() {
    return folder.folder();
  }

  @Override
  public Priority priority() {
    return priority.get();
  }

  @Override
  public boolean isShort() {
    return rows <= MOST_ROWS_OF_A_SHORT_BUILD;
  }

  Workers workers() {
    return workers;
  }

  /** Gives back the build's memory, once its last task has ended. */
  void finish() {
    memory.close();
  }

  void cancel() {
    stop.set(new CancellationException("the build is no longer wanted"));
  }

  /** Lets tasks run again after a failure, once all have ended. */
  void forgive(RuntimeException failure) {
    stop.compareAndSet(failure, null);
  }

  @Override
  public void requireWanted() {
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

  /** Keeping the store open makes closing it wait until nothing touches its folder. */
  @Override
  public <T> T guard(Supplier<T> step) {
    return rocks.call(_ -> {
      requireWanted();
      return step.get();
    });
  }

  /** Does some work and records its result, unless a record of that name has it already. */
  <T> T once(String name, Class<T> type, Supplier<T> work) {
    return guard(() -> folder.recorded(name, type))
        .orElseGet(() -> {
          T result = work.get();
          return guard(() -> folder.record(name, type, result));
        });
  }

  /**
   * Does as {@link #once} for work that makes files. If their record may be damaged they count as
   * unread, so that what it says is compared with what they hold.
   */
  Product makeOnce(String name, Supplier<Product> work) {
    Product product =
        guard(() -> folder.recorded(name, Product.class))
            .map(earlier -> guard(() -> folder.isIntact(name)) ? earlier : earlier.unread())
            .orElseGet(() -> {
              folder.requireRoom(0);
              return once(name, Product.class, work);
            });
    for (SortedFile file : product.files()) {
      memory.keep(file.last());
      file.marks().forEach(mark -> memory.keep(mark.key()));
    }
    return product;
  }

  <R> R run(WorkerTask<R> task) {
    return run(task, TaskContext.Progress.UNHEARD);
  }

  <R> R run(WorkerTask<R> task, TaskContext.Progress progress) {
    return workers.worker().run(task, this, progress);
  }

  /** Runs brief work that reads through RocksDB. */
  <T> T runInNode(Function<TaskContext, T> work) {
    return workers
        .worker()
        .runInNode(this, context -> BuildMemory.OF_PROCESS.run(() -> work.apply(context)));
  }

  /** Deletes files of the folder, even if the build was stopped. */
  void delete(List<String> names) {
    rocks.ifOpen(() -> names.forEach(name -> Folders.delete(folder.file(name))));
  }

  /**
   * Returns how many tasks to have under way. It is one more than there are threads, so that builds
   * take turns, and a thread that ends one finds the next before a task of lower priority.
   */
  private int lanes() {
    return workers.worker().threads() + 1;
  }

  /** Runs numbered tasks. */
  <T> List<T> runAll(int count, IntFunction<T> task) {
    AtomicReferenceArray<T> results = new AtomicReferenceArray<>(count);
    AtomicInteger next = new AtomicInteger();
    runEach(
        Collections.nCopies(
            Math.min(count, lanes()),
            () -> {
              for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
                results.set(i, task.apply(i));
              }
            }));
    return IntStream.range(0, count).mapToObj(results::get).toList();
  }

  /** Runs each lane on a thread of its own. The first that fails stops the build. */
  private void runEach(List<Runnable> lanes) {
    Scheduler scheduler = workers.scheduler();
    List<CompletableFuture<Boolean>> running = new ArrayList<>();
    for (Runnable lane : lanes) {
      running.add(
          scheduler
              .spawn(
                  "build-lane",
                  () -> {
                    lane.run();
                    return true;
                  })
              .exceptionally(failure -> stop.compareAndSet(null, unchecked(failure))));
    }
    running.forEach(scheduler::await);
    requireWanted();
  }

  private static RuntimeException unchecked(Throwable failure) {
    return Futures.cause(failure) instanceof RuntimeException e
        ? e
        : new CompletionException(failure);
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
}
