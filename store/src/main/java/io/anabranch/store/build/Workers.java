package io.anabranch.store.build;

import io.anabranch.base.LargeWork;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.worker.Worker;
import io.anabranch.store.rocks.Largeness;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The threads and memory that a node lends to its stores' background work.
 *
 * @param worker runs scans and sorts, at low priority
 * @param chores runs calls that hold RocksDB's locks, at normal priority, since the loop may wait
 *     for those
 * @param processorNanos tells the processor time of the calling thread
 * @param smallRows the most rows that are copied on the loop, where files would cost more than they
 *     save
 * @param leastRangeBytes the least that is worth a task and a file of its own
 * @param freeBytes tells the room on the disk of a folder
 */
public record Workers(
    Scheduler scheduler,
    Worker worker,
    Pool chores,
    LongSupplier processorNanos,
    long smallRows,
    long leastRangeBytes,
    ToLongFunction<Path> freeBytes) {
  private static final LargeWork LARGE_ROWS = new LargeWork(1 << 20, 256 << 20);

  /** Returns the sizes from which a tree is kept apart from the others. */
  public Largeness largeness() {
    return new Largeness(5 * smallRows, leastRangeBytes);
  }

  /** Somewhere to run work that blocks. */
  public interface Pool {
    <T> CompletableFuture<T> submit(Supplier<T> task);
  }

  /** Runs a chore and waits for it, from code that the scheduler spawned. */
  public <T> T chore(Supplier<T> chore) {
    return scheduler.await(chores.submit(chore));
  }

  /** Does as {@link #chore} in its turn, for one that all of a node's stores may have at once. */
  public <T> T chore(Supplier<Priority> priority, Supplier<T> chore) {
    return scheduler.budget().turns().run(priority, () -> chore(chore));
  }

  /** Does as {@link #chore} for one that reads rows, which waits for its turn at a large row. */
  public <T> T rowChore(Supplier<T> chore) {
    return chore(() -> LARGE_ROWS.run(chore));
  }

  public void runChore(Runnable chore) {
    chore(() -> {
      chore.run();
      return true;
    });
  }
}
