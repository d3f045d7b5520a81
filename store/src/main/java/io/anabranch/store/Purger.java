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
import io.anabranch.store.tree.PurgeDraft;
import io.anabranch.store.tree.Spaces;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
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

  /** What a tree was when a piece of it began. */
  private record Piece(TreeId tree, Space space, Slots slots, Bytes from) {}

  /** Rows that were read and rewritten off the loop. The next run begins at the end. */
  private record Run(@Nullable Bytes end, long bytes, List<PurgeDraft> drafts) {}

  private final Rocks rocks;
  private final Ledger ledger;
  private final Loop loop;
  private final Workers workers;
  private final Scheduler scheduler;
  private final LoopSteps steps;
  private volatile boolean busy;

  Purger(Rocks rocks, Ledger ledger, Loop loop, Workers workers) {
    this.rocks = rocks;
    this.ledger = ledger;
    this.loop = loop;
    this.workers = workers;
    scheduler = workers.scheduler();
    steps = new LoopSteps(loop, scheduler);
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
    steps.stop();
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
      Run run = rewrite(piece, end);
      left -= run.drafts().isEmpty() ? run.bytes() / CLEAN_BYTES_AS_ONE : run.bytes();
      end = run.end();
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

  private Run rewrite(Piece piece, Bytes from) {
    long used = 0;
    try {
      steps.run(() -> ledger.watch(piece.space()));
      long start = scheduler.nanos();
      Run run = reading(piece, view -> draft(view, piece, from));
      used = scheduler.nanos() - start;
      for (PurgeDraft draft : run.drafts()) {
        Failpoints.reach("store.purge-drafted");
        used += onLoop(piece, () -> write(draft));
      }
      return run;
    } finally {
      steps.run(() -> ledger.watch(null));
      pay(used);
    }
  }

  /** Returns the time that it took. */
  private long write(PurgeDraft draft) {
    long start = scheduler.nanos();
    ledger.purge(draft);
    return scheduler.nanos() - start;
  }

  private Run draft(View view, Piece piece, Bytes from) {
    SlotCodec codec = SlotCodec.of(piece.slots());
    List<PurgeDraft> drafts = new ArrayList<>();
    long bytes = 0;
    Bytes end = null;
    try (Scan scan = view.scan(piece.space(), new KeyRange(from, null), SpaceScan.Order.BULK)) {
      while (scan.next()) {
        if (bytes >= workers.leastRangeBytes() / RUNS_IN_THE_LEAST_PIECE) {
          end = scan.key().copy();
          break;
        }
        if (drafts.isEmpty() || drafts.getLast().isFull()) {
          drafts.add(new PurgeDraft(rocks, piece.space(), codec));
        }
        bytes += scan.key().length() + scan.value().length();
        drafts.getLast().add(scan.key(), scan.value().copy());
      }
    }
    return new Run(
        end,
        bytes,
        drafts.stream().filter(draft -> !draft.isEmpty()).map(PurgeDraft::seal).toList());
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
      return workers.rowChore(() -> read.from(view));
    }
  }

  /** Runs a step, unless the tree is gone, is in use or has other columns. */
  private <T> T onLoop(Piece piece, Supplier<T> step) {
    return steps.call(() -> {
      if (!isCurrent(piece)) {
        throw new CancellationException("the table has changed");
      }
      return step.get();
    });
  }

  private boolean isCurrent(Piece piece) {
    if (!ledger.shape().canPurge(piece.tree())) {
      return false;
    }
    Spaces now = ledger.shape().complete(piece.tree());
    return now.entries().equals(piece.space()) && piece.slots().equals(now.slots());
  }
}
