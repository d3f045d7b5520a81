package io.anabranch.base;

import io.anabranch.base.budget.Budget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The only source of time, chance and threads for protocol code, so that a simulation can run the
 * real classes from a seed.
 */
public interface Scheduler {
  /** Returns a monotonic clock. */
  long nanos();

  /** Returns a clock that runs only while the calling thread computes, where there is one. */
  default long processorNanos() {
    return nanos();
  }

  /** Returns the wall clock, which is for reports and never for safety. */
  long epochMillis();

  RandomGenerator random();

  /** Returns what all of this node's background work asks for processor and disk. */
  Budget budget();

  /** Starts a loop. A task that throws has broken an invariant and stops the process. */
  Loop loop(String name);

  /** Runs code that waits by {@link #await} and {@link #sleep}, on a thread of its own. */
  <T> CompletableFuture<T> spawn(String name, Supplier<T> task);

  /**
   * Does as {@link #spawn} for a task that the node needs for as long as it runs, and whose end
   * nobody watches. An {@link Error} in it stops the process.
   */
  default <T> CompletableFuture<T> spawnVital(String name, Supplier<T> task) {
    return spawn(name, task);
  }

  /** Does as {@link #spawn} on a virtual thread, for tasks of which there may be thousands. */
  default <T> CompletableFuture<T> spawnVirtual(String name, Supplier<T> task) {
    return spawn(name, task);
  }

  /** Runs disk or processor work that waits for no other task, on a bounded pool. */
  <T> CompletableFuture<T> offload(Supplier<T> task);

  /**
   * Does as {@link #offload} for a short read that mostly waits for the disk. Many run at once, and
   * a slow disk then holds up no other work.
   */
  default <T> CompletableFuture<T> offloadRead(Supplier<T> task) {
    return offload(task);
  }

  /** Waits for a future that is itself bounded in time, and rethrows its unchecked failure. */
  <T> T await(CompletableFuture<T> future);

  /** Returns a future that completes after the delay. Cancelling it frees the timer. */
  CompletableFuture<Void> after(Duration delay);

  default void sleep(Duration duration) {
    await(after(duration));
  }
}
