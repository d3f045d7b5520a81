package io.anabranch.base.worker;

import java.util.function.Function;

/** Runs a node's bulk work. Its calls block, and are for threads of {@code Scheduler.spawn}. */
public interface Worker extends AutoCloseable {
  /** Runs a task to its end, and leaves its files in the order's folder. */
  <R> R run(WorkerTask<R> task, Order order, TaskContext.Progress progress);

  default <R> R run(WorkerTask<R> task, Order order) {
    return run(task, order, TaskContext.Progress.UNHEARD);
  }

  /** Runs brief work that needs the node's own objects, on a thread of low priority. */
  <R> R runInNode(Order order, Function<TaskContext, R> work);

  /** Returns how many tasks run at once. */
  int threads();

  /**
   * Returns whether to warm it up before there is any data. A branch machine gets its data when
   * somebody waits for both the copy and the first build, and has nothing to do before.
   */
  default boolean warmsUpAtStart() {
    return false;
  }

  /** Returns true once for each JVM that runs tasks, to the caller that should warm it up. */
  boolean claimWarmUp();

  @Override
  void close();
}
