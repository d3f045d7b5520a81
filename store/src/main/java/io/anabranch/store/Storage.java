package io.anabranch.store;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.store.build.LowPriority;
import io.anabranch.store.build.Workers;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Tuning;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/** What the stores of one node share: a memory budget, and the threads that build trees. */
public final class Storage implements AutoCloseable {
  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;
  private static final int MOST_BUILDERS = 16;
  private static final long SMALL_ROWS = 5_000;

  private final Tuning tuning;
  private final Workers workers;
  private final long writeBufferBytes;
  private final List<ExecutorService> pools;
  private final Set<RocksStore> stores = ConcurrentHashMap.newKeySet();

  private Storage(
      long cacheBytes, long writeBufferBytes, Workers workers, List<ExecutorService> pools) {
    tuning = new Tuning(cacheBytes, Math.min(writeBufferBytes, 128 * MIB));
    this.writeBufferBytes = writeBufferBytes;
    this.workers = workers;
    this.pools = pools;
  }

  /**
   * Starts storage within a budget: half for the cache, a quarter for write buffers (filling and
   * flushing), and a quarter for sorts. Sorts use the Java heap, and at most a quarter of it.
   */
  public static Storage start(long memoryBytes, Scheduler scheduler) {
    int threads = Math.min(MOST_BUILDERS, Runtime.getRuntime().availableProcessors());
    ExecutorService builders = Executors.newFixedThreadPool(threads, new LowPriority());
    ExecutorService chores =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("store-chore-", 0).factory());
    // A sorter's arrays double as they grow, so they may take twice what they hold.
    long sortBytes = Math.min(memoryBytes, Runtime.getRuntime().maxMemory()) / 4 / threads / 2;
    Workers workers =
        new Workers(
            scheduler,
            builders,
            chores,
            threads,
            Math.clamp(sortBytes, (int) MIB, (int) (64 * MIB)),
            SMALL_ROWS,
            8 * MIB);
    Storage storage =
        new Storage(
            memoryBytes / 2, Math.max(MIB, memoryBytes / 8), workers, List.of(builders, chores));
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    return storage;
  }

  /**
   * Starts small storage that builds only through the scheduler, so that a seed decides the order.
   * Its limits are so low that a few hundred rows take every path that a billion would.
   */
  public static Storage simulated(Scheduler scheduler) {
    Executor offload =
        task ->
            scheduler.offload(() -> {
              task.run();
              return true;
            });
    return new Storage(
        4 * MIB,
        16 * MIB,
        new Workers(scheduler, offload, offload, 2, (int) (2 * KIB), 50, 4 * KIB),
        List.of());
  }

  /**
   * Opens the store in a folder, which may be absent, empty or a {@link Store#checkpoint}. Blocks.
   * From then on the store belongs to the loop.
   */
  public Store open(Path folder, Loop loop) {
    Rocks rocks = new Rocks(folder, tuning, Rocks.Use.SERVE);
    try {
      RocksStore store = new RocksStore(this, rocks, folder, loop);
      stores.add(store);
      return store;
    } catch (RuntimeException e) {
      rocks.close();
      throw e;
    }
  }

  Tuning tuning() {
    return tuning;
  }

  Workers workers() {
    return workers;
  }

  /**
   * Returns what one store may buffer. RocksDB's shared limit would instead let idle stores crowd
   * out a busy one.
   */
  long writeBufferShare() {
    return Math.min(128 * MIB, writeBufferBytes / Math.max(1, stores.size()));
  }

  void closed(RocksStore store) {
    stores.remove(store);
  }

  /** Closes the stores that are still open, and frees what they share. */
  @Override
  public void close() {
    stores.forEach(RocksStore::close);
    pools.forEach(ExecutorService::shutdown);
    tuning.close();
  }
}
