package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.store.BuildProgress;
import io.anabranch.store.TreeCost;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.RecentKeys;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Spaces;
import io.anabranch.store.tree.Tally;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one build from wherever it stands to its end. It is blocking code, and changes the store
 * only through the loop.
 */
final class Job {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);

  /** The record that a loaded build has if its files were read back before it was loaded. */
  private static final String READ_BACK = "read-back";

  /** A commit waits for at most one slice. */
  private static final long SHORTEST_SLICE_NANOS = 150_000;

  /**
   * Waking the loop and this thread for a slice costs about as much as the shortest slice, and no
   * clock here sees it. So a copy, which pays for its time, takes longer ones: the largest about so
   * many, of a millisecond each.
   */
  private static final int SLICES_OF_A_COPY = 20;

  private static final long LONGEST_SLICE_NANOS = 5_000_000;

  /** A slice may last one part in so many of the time for which it had queued. */
  private static final int PARTS_OF_A_WAIT = 3;

  /**
   * Behind many small requests, that share would lengthen their queue, and so its own next slice
   * (journal/a-busy-loop-in-a-merge.md).
   */
  private static final int PARTS_OF_A_WAIT_BEHIND_REQUESTS = 15;

  /** Ends a slice under a simulated clock too, which stands still. */
  private static final long LEAST_NANOS_PER_KEY = 4_000;

  /** A slice cannot end within a row. */
  private static final long MOST_STEPS_OF_A_COPIED_ROW = 100_000;

  private static final long MOST_STEPS_OF_A_COPY = 1_000_000_000;

  private final Rocks rocks;
  private final Ledger ledger;
  private final Loop loop;
  private final BuildFolder buildFolder;
  private final TaskRunner runner;
  private final Scheduler scheduler;
  private final Meter meter;
  private final Build start;
  private volatile CompletableFuture<?> awaited = new CompletableFuture<>();
  private BuildProgress.Phase phase = BuildProgress.Phase.BUILDING;

  Job(
      Rocks rocks,
      Ledger ledger,
      Loop loop,
      BuildFolder buildFolder,
      TaskRunner runner,
      Meter meter,
      Build start) {
    this.rocks = rocks;
    this.ledger = ledger;
    this.loop = loop;
    this.buildFolder = buildFolder;
    this.runner = runner;
    this.start = start;
    scheduler = runner.workers().scheduler();
    this.meter = meter;
  }

  /** Returns whether a build is copied on the loop, and not through files. */
  static boolean isSmall(Build build, Workers workers) {
    return build.input().tally().count() <= workers.smallRows();
  }

  Build build() {
    return start;
  }

  /** For the loop. */
  BuildProgress progress() {
    return meter.report(phase);
  }

  void cancel() {
    runner.cancel();
    awaited.cancel(false);
  }

  /**
   * Returns the build once it is verified. The listener runs on the loop when verification starts.
   */
  Build run(Runnable verifying) {
    try (RecentKeys read = rocks.reads().noteKeys(start.input().live())) {
      return run(read, verifying);
    }
  }

  private Build run(RecentKeys read, Runnable verifying) {
    long began = scheduler.nanos();
    Failpoints.reach("build.started");
    boolean small = isSmall(start, runner.workers()) && (start.loaded() || isCheap());
    BuildFolder folder = small ? buildFolder : buildFolder.with(runner.chore(this::caching));
    Build build = start.loaded() ? start : small ? copy() : bulkLoad(folder);
    // Reading back has brought smaller files into the page cache, unless that is short of room.
    boolean onDisk = folder.caching() == Caching.DIRECT || rocks.reads().isCold();
    List<Bytes> hotKeys = small || !onDisk ? List.of() : read.latestFirst();
    Failpoints.reach("build.loaded");
    long loaded = scheduler.nanos();
    if (build.live()) {
      // Catching up never rests, since writes add to its work.
      var slices = new CatchingUp(ledger, rocks.reads(), build, scheduler::nanos);
      inSlices(slices::runFrom, SHORTEST_SLICE_NANOS, _ -> await(slices.fetched()));
      new HotRows(rocks, runner, build).fetch(hotKeys, this::await);
    }
    Failpoints.reach("build.caught-up");
    long caughtUp = scheduler.nanos();
    onLoop(() -> {
      phase = BuildProgress.Phase.VERIFYING;
      verifying.run();
      return true;
    });
    Verifier verifier = new Verifier(build, runner);
    if (!small && runner.guard(() -> folder.recorded(READ_BACK, Tally.class)).isPresent()) {
      verifier.verifyCaughtUp();
    } else {
      verifier.verifyInPlace();
    }
    Failpoints.reach("build.verified");
    LOG.info(
        "Built {} trees from {} rows of {} in {}: {} ms to load, {} to catch up, {} to verify",
        build.members().size(),
        build.input().tally().count(),
        build.source(),
        folder.folder(),
        millis(began, loaded),
        millis(loaded, caughtUp),
        millis(caughtUp, scheduler.nanos()));
    return build;
  }

  /** Returns whether the loop can afford to copy a small source, by trying its rows. */
  private boolean isCheap() {
    Map<TreeId, TreeDef.Derived> members = new LinkedHashMap<>();
    start.members().forEach(member -> members.put(member.id(), member.definition()));
    return runner.runInNode(_ -> {
      var cost = new TreeCost(start.source(), start.layout(), members, MOST_STEPS_OF_A_COPY);
      try (View view = runner.view();
          Scan rows = start.input().scan(view, KeyRange.ALL, SpaceScan.Order.FORWARD)) {
        for (long earlier = 0; rows.next(); earlier = cost.computing()) {
          runner.requireWanted();
          Bytes row = rows.value().copy();
          Bytes shown = start.slots() == null ? row : SlotCodec.of(start.slots()).shown(row);
          if (!cost.add(rows.key().copy(), null, shown)
              || cost.computing() - earlier > MOST_STEPS_OF_A_COPIED_ROW) {
            return false;
          }
        }
        return true;
      }
    });
  }

  private Caching caching() {
    try (View _ = runner.view()) {
      return rocks.cachingFor(rocks.size(start.input().live(), KeyRange.ALL));
    }
  }

  private static long millis(long from, long to) {
    return Duration.ofNanos(to - from).toMillis();
  }

  private Build copy() {
    Build placed = onLoop(() -> ledger.place(start));
    long nanos = runner.workers().smallRows() * LEAST_NANOS_PER_KEY / SLICES_OF_A_COPY;
    inSlices(
        (from, goOn) -> ledger.copy(placed, from, goOn),
        Math.clamp(nanos, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS),
        runner::pay);
    return onLoop(() -> ledger.load(placed, placed.spaces(), Map.of()));
  }

  private Build bulkLoad(BuildFolder folder) {
    // The source is read from its files. And finished ranges are of use after a crash only if the
    // build that they belong to survives it.
    long began = scheduler.nanos();
    runner.chore(() -> {
      rocks.families().flush();
      return true;
    });
    long flushed = scheduler.nanos();
    BulkLoad load = new BulkLoad(rocks, start, folder, runner, meter);
    Product product = new DiskWait(folder, runner, meter).retrying(load::write);
    long written = scheduler.nanos();
    try (var families = new BuiltFamilies(rocks.families(), runner)) {
      families
          .create(start.members().size(), product)
          .forEach((family, files) -> load.ingest(family, files, product));
      runner.once(READ_BACK, Tally.class, product::consumed);
      LOG.info(
          "A build took {} ms to flush, {} to write and read back, and {} to ingest {} files",
          millis(began, flushed),
          millis(flushed, written),
          millis(written, scheduler.nanos()),
          product.files().size());
      Map<Space, Tally> tallies = new HashMap<>(Map.of(start.consumed(), product.consumed()));
      Map<TreeId, Spaces> spaces = load.spaces(families, product, tallies);
      return onLoop(() -> ledger.load(start, spaces, tallies));
    }
  }

  private interface Slice {
    @Nullable Bytes runFrom(Bytes key, BooleanSupplier goOn);
  }

  /** The listener hears each slice's processor time, before the next starts. */
  private void inSlices(Slice slice, long shortestNanos, LongConsumer used) {
    record Sliced(@Nullable Bytes next, long processorNanos) {}
    LongSupplier processorNanos = runner.workers().processorNanos();
    for (Bytes next = Bytes.EMPTY; next != null; ) {
      Bytes from = next;
      long queued = scheduler.nanos();
      Sliced sliced =
          onLoop(() -> {
            long before = processorNanos.getAsLong();
            Bytes end = slice.runFrom(from, allowance(queued, shortestNanos));
            return new Sliced(end, processorNanos.getAsLong() - before);
          });
      used.accept(sliced.processorNanos());
      next = sliced.next();
    }
  }

  /**
   * A slice that had to wait for long commits may take longer itself, or a bulk load would starve
   * it.
   */
  private BooleanSupplier allowance(long queued, long shortestNanos) {
    long start = scheduler.nanos();
    int parts = scheduler.budget().hasQueue() ? PARTS_OF_A_WAIT_BEHIND_REQUESTS : PARTS_OF_A_WAIT;
    long nanos = Math.clamp((start - queued) / parts, shortestNanos, LONGEST_SLICE_NANOS);
    AtomicLong least = new AtomicLong();
    return () -> Math.max(least.addAndGet(LEAST_NANOS_PER_KEY), scheduler.nanos() - start) < nanos;
  }

  private <T> T onLoop(Supplier<T> task) {
    return await(
        CompletableFuture.supplyAsync(
            () -> {
              runner.requireWanted();
              return task.get();
            },
            loop));
  }

  private <T> T await(CompletableFuture<T> result) {
    // A loop that has closed drops its tasks, so cancelling must end this wait too.
    awaited = result;
    runner.requireWanted();
    return scheduler.await(result);
  }
}
