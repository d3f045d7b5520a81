package io.anabranch.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.worker.NodeWorker;
import io.anabranch.base.worker.ProcessWorker;
import io.anabranch.base.worker.SimulatedWorker;
import io.anabranch.base.worker.Worker;
import io.anabranch.base.worker.WorkerSetup;
import io.anabranch.store.build.Workers;
import io.anabranch.store.rocks.Checksums;
import io.anabranch.store.rocks.DiskReads;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.RehearsedResidence;
import io.anabranch.store.rocks.Residence;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.SimulatedResidence;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.tree.Header;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** What the stores of one node share: a memory budget, and the worker that builds trees. */
public final class Storage implements AutoCloseable {
  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;

  /** Flushing more than this would delay a checkpoint, and replaying it a restart. */
  private static final long MOST_BUFFERED_BYTES = 128 * MIB;

  private static final long SMALL_ROWS = 5_000;

  /** Above what a commit that is not staged writes, since a write that spills costs three. */
  private static final long BATCH_BYTES = 16 * MIB;

  /** Work that can be left undone keeps this much disk for writes and compactions. */
  private static final long DISK_RESERVE_BYTES = 1024 * MIB;

  private final Tuning tuning;
  private final long batchBytes;
  private final Workers workers;
  private final long writeBufferBytes;
  private final Runnable stopThreads;
  private final Supplier<Residence> residences;
  private final Set<RocksStore> stores = ConcurrentHashMap.newKeySet();

  private Storage(
      Tuning tuning,
      long writeBufferBytes,
      long batchBytes,
      Workers workers,
      Supplier<Residence> residences,
      Runnable stopThreads) {
    this.residences = residences;
    this.batchBytes = batchBytes;
    this.tuning = tuning;
    this.writeBufferBytes = writeBufferBytes;
    this.workers = workers;
    this.stopThreads = stopThreads;
  }

  /**
   * Starts storage within a budget: half for the cache, a quarter for write buffers (filling and
   * flushing), and a quarter for sorts. Sorts use the Java heap, and at most a quarter of it.
   */
  public static Storage start(long memoryBytes, Scheduler scheduler) {
    return start(memoryBytes, scheduler, inNode(memoryBytes, scheduler));
  }

  /** Starts storage whose bulk work runs in a process of its own. */
  public static Storage start(long memoryBytes, Scheduler scheduler, WorkerSetup setup) {
    return start(
        memoryBytes,
        scheduler,
        new ProcessWorker(scheduler.budget(), inNode(memoryBytes, scheduler), setup));
  }

  private static Storage start(long memoryBytes, Scheduler scheduler, Worker worker) {
    ExecutorService chores =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("store-chore-", 0).factory());
    long writeBufferBytes = Math.max(MIB, memoryBytes / 8);
    Tuning tuning =
        new Tuning(memoryBytes / 2, Math.min(writeBufferBytes, MOST_BUFFERED_BYTES), false);
    Workers workers =
        new Workers(
            scheduler,
            worker,
            new Workers.Pool() {
              @Override
              public <T> CompletableFuture<T> submit(Supplier<T> task) {
                return CompletableFuture.supplyAsync(task, chores);
              }
            },
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
            SMALL_ROWS,
            16 * MIB,
            Folders::freeBytes);
    var storage =
        new Storage(
            tuning, writeBufferBytes, BATCH_BYTES, workers, DiskReads::new, chores::shutdown);
    storage.followBudget();
    return storage;
  }

  private static NodeWorker inNode(long memoryBytes, Scheduler scheduler) {
    Runtime runtime = Runtime.getRuntime();
    return new NodeWorker(
        scheduler.budget(),
        runtime.availableProcessors(),
        Math.min(memoryBytes, runtime.maxMemory()) / 4);
  }

  /** Returns where the node's bulk work runs. */
  public Worker worker() {
    return workers.worker();
  }

  /** Goes on until this storage is closed. */
  private void followBudget() {
    Scheduler scheduler = workers.scheduler();
    if (tuning
        .throttle()
        .step(scheduler.budget(), stores.stream().map(RocksStore::rocks).toList())) {
      scheduler.after(Budget.STEP).thenRun(this::followBudget);
    }
  }

  /**
   * Starts small storage that builds only through the scheduler, so that a seed decides the order.
   * Its limits are so low that a few hundred rows take every path that a billion would.
   */
  public static Storage simulated(Scheduler scheduler) {
    return tiny(scheduler, true, Folders::freeBytes);
  }

  /** Like {@link #simulated}, with stores whose memory holds only so many reads of their trees. */
  public static Storage simulatedCold(Scheduler scheduler, int reads) {
    return tiny(scheduler, true, Folders::freeBytes, () -> new SimulatedResidence(reads));
  }

  /** Like {@link #simulated}, with stores that also take the steps of one on a slow disk. */
  public static Storage rehearsed(Scheduler scheduler) {
    return tiny(scheduler, true, Folders::freeBytes, RehearsedResidence::new);
  }

  static Storage tiny(Scheduler scheduler, boolean repeatable, ToLongFunction<Path> freeBytes) {
    return tiny(scheduler, repeatable, freeBytes, () -> Residence.MEMORY);
  }

  static Storage tiny(
      Scheduler scheduler,
      boolean repeatable,
      ToLongFunction<Path> freeBytes,
      Supplier<Residence> residences) {
    Workers workers =
        new Workers(
            scheduler,
            new SimulatedWorker(scheduler, (int) (2 * KIB)),
            scheduler::offload,
            () -> 0,
            50,
            4 * KIB,
            freeBytes);
    return new Storage(
        new Tuning(4 * MIB, 16 * MIB, repeatable),
        16 * MIB,
        8 * KIB,
        workers,
        residences,
        () -> {});
  }

  /**
   * Opens the store in a folder, which may be absent, empty or a {@link Store#checkpoint}. Blocks.
   * From then on the store belongs to the loop.
   */
  public Store open(Path folder, Loop loop) {
    Rocks rocks = new Rocks(folder, tuning, Rocks.Use.SERVE);
    try {
      RocksStore store = Failures.call(() -> new RocksStore(this, rocks, folder, loop));
      stores.add(store);
      return store;
    } catch (RuntimeException e) {
      rocks.close();
      throw e;
    }
  }

  /**
   * Reads every block of a {@link Store#checkpoint}, a file at a time as the budget allows, and
   * changes nothing. Blocks. Any thread.
   *
   * @throws StoreException if one is damaged
   */
  public static void verify(Path checkpoint, Budget budget, Supplier<Priority> priority) {
    verify(checkpoint, Set.of(), budget, priority);
  }

  static void verify(
      Path checkpoint, Set<String> verifiedFiles, Budget budget, Supplier<Priority> priority) {
    long bytes = Folders.bytes(checkpoint);
    Checksums.verify(
        checkpoint,
        table -> {
          if (!verifiedFiles.contains(table.getFileName().toString())) {
            for (long left = table.toFile().length(); left > 0; left -= MIB) {
              Uninterruptibles.sleepUninterruptibly(
                  budget.spend(priority.get(), Cost.CHECK, Math.min(left, MIB)));
            }
            new FileCheck(table.toString(), bytes).runHere();
          }
        });
  }

  /** Returns how far a closed store has applied. It writes nothing, so it works on a full disk. */
  public long appliedIndexIn(Path folder) {
    return Header.decode(Rocks.peek(folder, tuning, Space.HEADER, Bytes.EMPTY)).appliedIndex();
  }

  Residence newResidence() {
    return residences.get();
  }

  Tuning tuning() {
    return tuning;
  }

  /** Returns the heap that one batch's writes to trees may take. */
  long batchBytes() {
    return batchBytes;
  }

  Workers workers() {
    return workers;
  }

  /**
   * Returns what one store may buffer. RocksDB's shared limit would instead let idle stores crowd
   * out a busy one.
   */
  long writeBufferShare() {
    return Math.min(MOST_BUFFERED_BYTES, writeBufferBytes / Math.max(1, stores.size()));
  }

  /**
   * Returns the disk that one store may take for work that can be left undone. Shards grow alike,
   * so all of a node's stores may want it at once. Blocks.
   */
  long spareDiskShare(Path folder) {
    return (workers.freeBytes().applyAsLong(folder) - DISK_RESERVE_BYTES)
        / Math.max(1, stores.size());
  }

  void closed(RocksStore store) {
    stores.remove(store);
  }

  /** Closes the stores that are still open, and frees what they share. */
  @Override
  public void close() {
    stores.forEach(RocksStore::close);
    worker().close();
    stopThreads.run();
    tuning.close();
  }
}
