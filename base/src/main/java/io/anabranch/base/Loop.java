package io.anabranch.base;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;

/** The owner of some state: its tasks run one at a time, in the order given. */
public interface Loop extends Executor, AutoCloseable {
  /** A task that has not run yet. */
  interface Timer {
    void cancel();
  }

  /**
   * Like {@link #execute}, for a task that is expected to take well under a millisecond. If the
   * loop is idle the task may run at once on the calling thread, which costs less than waking
   * another. One that such a task gives may run on that thread too, once the first has ended.
   */
  default void executeBrief(Runnable task) {
    execute(task);
  }

  /**
   * Returns whether one task has run ever since the last call, and has hardly used the processor:
   * it waits for a disk or a lock. A task that has used it for many seconds counts too. One caller
   * may ask, from any thread.
   */
  default boolean blocked() {
    return false;
  }

  /** Says where in the code a task is, if it has been running for over 20 ms. Any thread. */
  default Optional<String> longTask() {
    return Optional.empty();
  }

  /** Returns whether the calling thread is running one of its tasks. */
  default boolean isCurrent() {
    return false;
  }

  Timer schedule(Duration delay, Runnable task);

  @Override
  void close();
}
