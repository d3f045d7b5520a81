package io.anabranch.store.build;

import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The threads and memory that a node lends to its stores' background work.
 *
 * @param builders runs scans and sorts, at low priority
 * @param chores runs calls that hold RocksDB's locks, at normal priority, since the loop may wait
 *     for those
 * @param sortBytes the memory that each builder thread may sort in
 * @param smallRows the most rows that are copied on the loop, where files would cost more than they
 *     save
 * @param leastRangeBytes the least that is worth a task and a file of its own
 * @param freeBytes tells the room on the disk of a folder
 */
public record Workers(
    Scheduler scheduler,
    Builders builders,
    Pool chores,
    int threads,
    int sortBytes,
    BuildMemory memory,
    long smallRows,
    long leastRangeBytes,
    ToLongFunction<Path> freeBytes) {
  /** A build of so many rows takes about a second of one processor. */
  private static final long MOST_ROWS_OF_A_SHORT_BUILD = 1_000_000;

  /** Returns the workers for a build that reads so many rows. */
  Workers forRows(long rows) {
    return rows > MOST_ROWS_OF_A_SHORT_BUILD
        ? this
        : new Workers(
            scheduler,
            builders.forShortBuilds(),
            chores,
            threads,
            sortBytes,
            memory,
            smallRows,
            leastRangeBytes,
            freeBytes);
  }

  /** Somewhere to run work that blocks. */
  public interface Pool {
    <T> CompletableFuture<T> submit(Supplier<T> task);
  }

  /** Somewhere to run a build's tasks. */
  public interface Builders {
    <T> CompletableFuture<T> submit(Supplier<Priority> priority, Supplier<T> task);

    /** Returns where the tasks of a short build run, so that they wait for none of a long one. */
    default Builders forShortBuilds() {
      return this;
    }

    /** Returns whether a task that somebody waits for has no thread. */
    default boolean keepsAwaitedTaskWaiting() {
      return false;
    }

    /** Returns the processor time of the calling task's thread. */
    long processorNanos();

    /** Runs tasks in the order that the scheduler picks, and charges nothing for them. */
    static Builders offloadingTo(Scheduler scheduler) {
      return new Builders() {
        @Override
        public <T> CompletableFuture<T> submit(Supplier<Priority> priority, Supplier<T> task) {
          return scheduler.offload(task);
        }

        @Override
        public long processorNanos() {
          return 0;
        }
      };
    }
  }

  /** Runs a chore and waits for it, from code that the scheduler spawned. */
  public <T> T chore(Supplier<T> chore) {
    return scheduler.await(chores.submit(chore));
  }

  /** Does as {@link #chore} in its turn, for one that all of a node's stores may have at once. */
  public <T> T chore(Supplier<Priority> priority, Supplier<T> chore) {
    return scheduler.budget().turns().run(priority, () -> chore(chore));
  }

  public void runChore(Runnable chore) {
    chore(() -> {
      chore.run();
      return true;
    });
  }
}
