package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.model.row.Slots;
import io.anabranch.store.build.Workers;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Spaces;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the values of dropped columns off the disk, as housekeeping. It writes the rows of one
 * piece of a table without them, compacts that piece, and records how far it has come. So it needs
 * room for only a piece, and repeats only a piece after a crash.
 */
final class Purger {
  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);

  /** Keeps the work away from the swap that caused it. */
  private static final Duration DELAY = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
  private static final long MOST_PIECE_BYTES = 256 << 20;
  private static final int LEAST_PIECES = 4;

  /** Rows that are not written again need no room, and each compaction also takes its neighbors. */
  private static final int CLEAN_BYTES_AS_ONE = 4;

  private static final int RUNS_IN_THE_LEAST_PIECE = 32;

  /** A commit waits for at most one slice. */
  private static final long SLICE_NANOS = 150_000;

  /** Ends a slice under a simulated clock too, which stands still. */
  private static final int MOST_ROWS_IN_A_SLICE = 256;

  /** What a tree was when a piece of it began. */
  private record Piece(TreeId tree, Space space, Slots slots, Bytes from) {}

  /** Rows that were read ahead, so that the loop does not wait for the disk. */
  private record Run(KeyRange keys, long bytes, boolean holdsDroppedValues) {}

  private final Rocks rocks;
  private final Ledger ledger;
  private final Loop loop;
  private final Workers workers;
  private final Scheduler scheduler;
  private volatile CompletableFuture<?> awaited = new CompletableFuture<>();
  private volatile boolean stopped;
  private volatile boolean busy;

  Purger(Rocks rocks, Ledger ledger, Loop loop, Workers workers) {
    this.rocks = rocks;
    this.ledger = ledger;
    this.loop = loop;
    this.workers = workers;
    scheduler = workers.scheduler();
  }

  /** Any thread. */
  boolean busy() {
    return busy;
  }

  /** Starts soon, if there is anything to purge. For the loop. */
  void request() {
    if (!busy && ledger.shape().nextToPurge().isPresent()) {
      busy = true;
      loop.schedule(DELAY, this::next);
    }
  }

  /** Any thread. */
  void stop() {
    stopped = true;
    awaited.cancel(false);
  }

  private void next() {
    TreeId tree = ledger.shape().nextToPurge().orElse(null);
    if (tree == null) {
      busy = false;
      return;
    }
    Spaces spaces = ledger.shape().complete(tree);
    Piece piece =
        new Piece(
            tree,
            spaces.entries(),
            Objects.requireNonNull(spaces.slots()),
            Objects.requireNonNull(spaces.unpurgedFrom()));
    scheduler
        .spawn("purge", () -> purge(piece))
        .whenCompleteAsync((_, failure) -> ended(failure), loop);
  }

  private void ended(@Nullable Throwable failure) {
    if (failure == null || Futures.cause(failure) instanceof CancellationException) {
      next();
    } else {
      rocks.failedInBackground(failure);
      LOG.warn("Could not purge the values of dropped columns", Futures.cause(failure));
      loop.schedule(RETRY_DELAY, this::next);
    }
  }

  private boolean purge(Piece piece) {
    long tableBytes = reading(piece, _ -> rocks.size(piece.space(), KeyRange.ALL));
    long left = Math.clamp(tableBytes / LEAST_PIECES, workers.leastRangeBytes(), MOST_PIECE_BYTES);
    Bytes end = piece.from();
    while (end != null && left > 0) {
      Bytes from = end;
      long start = scheduler.nanos();
      Run run = reading(piece, view -> readAhead(view, piece, from));
      pay(scheduler.nanos() - start);
      if (run.holdsDroppedValues()) {
        rewrite(piece, run.keys());
      }
      left -= run.holdsDroppedValues() ? run.bytes() : run.bytes() / CLEAN_BYTES_AS_ONE;
      end = run.keys().to();
    }
    Failpoints.reach("store.purge-written");
    KeyRange done = new KeyRange(piece.from(), end);
    compact(piece, done);
    return onLoop(
        piece,
        () -> {
          ledger.purged(piece.tree(), done.to());
          return true;
        });
  }

  private Run readAhead(View view, Piece piece, Bytes from) {
    SlotCodec codec = SlotCodec.of(piece.slots());
    long bytes = 0;
    boolean found = false;
    try (Scan scan = view.scan(piece.space(), new KeyRange(from, null), SpaceScan.Order.BULK)) {
      while (scan.next()) {
        if (bytes >= workers.leastRangeBytes() / RUNS_IN_THE_LEAST_PIECE) {
          return new Run(new KeyRange(from, scan.key().copy()), bytes, found);
        }
        bytes += scan.key().length() + scan.value().length();
        if (!found) {
          Bytes row = scan.value().copy();
          found = !codec.purged(row).equals(row);
        }
      }
    }
    return new Run(new KeyRange(from, null), bytes, found);
  }

  private void rewrite(Piece piece, KeyRange keys) {
    record Slice(@Nullable Bytes next, long nanos) {}
    for (Bytes next = keys.from(); next != null; ) {
      KeyRange rest = new KeyRange(next, keys.to());
      Slice slice =
          onLoop(
              piece,
              () -> {
                long start = scheduler.nanos();
                AtomicInteger rows = new AtomicInteger();
                Bytes end =
                    ledger.purge(
                        piece.tree(),
                        rest,
                        () ->
                            rows.incrementAndGet() < MOST_ROWS_IN_A_SLICE
                                && scheduler.nanos() - start < SLICE_NANOS);
                return new Slice(end, scheduler.nanos() - start);
              });
      pay(slice.nanos());
      next = slice.next();
    }
  }

  private void pay(long nanos) {
    Duration rest = scheduler.budget().spendTime(Priority.HOUSEKEEPING, nanos);
    if (!rest.isZero()) {
      scheduler.sleep(rest);
    }
  }

  private void compact(Piece piece, KeyRange keys) {
    // A compaction keeps the rows that an open view can see.
    List<View> earlier = rocks.openViews();
    while (!earlier.stream().allMatch(View::isClosed)
        || !workers.chore(
            () -> Priority.HOUSEKEEPING, () -> rocks.families().compact(piece.space(), keys))) {
      scheduler.sleep(POLL);
    }
  }

  private interface Read<T> {
    T from(View view);
  }

  /** The view is opened while the tree is wanted, so no sweep takes its files before it closes. */
  private <T> T reading(Piece piece, Read<T> read) {
    try (View view = onLoop(piece, rocks::view)) {
      return workers.chore(() -> read.from(view));
    }
  }

  /** Runs a step, unless the tree is gone, is in use or has lost another column. */
  private <T> T onLoop(Piece piece, Supplier<T> step) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              if (!isCurrent(piece)) {
                throw new CancellationException("the table has changed");
              }
              return step.get();
            },
            loop);
    // A loop that has closed drops its tasks, so stopping must end this wait too.
    awaited = result;
    if (stopped) {
      result.cancel(false);
    }
    return scheduler.await(result);
  }

  private boolean isCurrent(Piece piece) {
    if (!ledger.shape().canPurge(piece.tree())) {
      return false;
    }
    Spaces now = ledger.shape().complete(piece.tree());
    return now.entries().equals(piece.space())
        && Objects.requireNonNull(now.slots()).dropped() == piece.slots().dropped();
  }
}
