package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.build.Workers;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Largeness;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Move;
import io.anabranch.store.tree.Tally;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a tree that has grown large to a column family of its own. During the move each write goes
 * to both places, and the keys from before it are copied in slices between commits. Only the last
 * step is recorded, so a crash leaves the tree where it was, and a family for the sweeper.
 */
final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
  private static final long LEAST_BYTES_BETWEEN_LOOKS = 32 << 10;
  private static final int MOST_TREES_AT_ONCE = 8;
  private static final int MOST_KEYS_IN_A_RUN = 4_000;
  private static final int MOST_BYTES_IN_A_RUN = 1 << 20;

  /** A commit waits for at most one slice. */
  private static final long SHORTEST_SLICE_NANOS = 150_000;

  private static final long LONGEST_SLICE_NANOS = 10_000_000;

  /** The copy, and the compactions that it sets off. */
  private static final int ROOM_TIMES_BYTES = 2;

  private record Candidate(TreeId tree, Space space, long bytes) {}

  private final Rocks rocks;
  private final Ledger ledger;
  private final Loop loop;
  private final Workers workers;
  private final Largeness largeness;
  private final LoopSteps steps;
  private final LongSupplier spareDiskBytes;
  private final Runnable sweep;
  private volatile boolean busy;
  private long unseenBytes;

  Mover(
      Rocks rocks,
      Ledger ledger,
      Loop loop,
      Workers workers,
      LongSupplier spareDiskBytes,
      Runnable sweep) {
    this.spareDiskBytes = spareDiskBytes;
    this.rocks = rocks;
    this.ledger = ledger;
    this.loop = loop;
    this.workers = workers;
    this.sweep = sweep;
    largeness = workers.largeness();
    steps = new LoopSteps(loop, workers.scheduler());
  }

  /** Any thread. */
  boolean busy() {
    return busy;
  }

  /** Any thread. */
  void stop() {
    steps.stop();
  }

  /** Looks at the trees that were written, once enough was. For the loop. */
  void written(long bytes) {
    unseenBytes += bytes;
    if (!busy && unseenBytes >= Math.max(LEAST_BYTES_BETWEEN_LOOKS, largeness.bytes() / 4)) {
      busy = true;
      unseenBytes = 0;
      Set<Space> written = ledger.takeWrittenSpaces();
      workers
          .scheduler()
          .spawn("move", () -> moveLarge(written))
          .whenCompleteAsync((_, failure) -> ended(failure), loop);
    }
  }

  private void ended(@Nullable Throwable failure) {
    busy = false;
    if (failure == null) {
      written(0);
    } else if (!steps.isStopped()) {
      rocks.failedInBackground(failure);
      LOG.warn("Could not give a tree a column family of its own", Futures.cause(failure));
    }
  }

  private boolean moveLarge(Set<Space> written) {
    List<Candidate> large = workers.chore(() -> findLarge(written));
    if (large.isEmpty()) {
      return false;
    }
    List<Move> moves = new ArrayList<>();
    try {
      for (Candidate candidate : large) {
        long family = workers.chore(rocks.families()::create);
        moves.add(new Move(candidate.tree(), candidate.space(), new Space(family, 0)));
      }
      try (View before = steps.call(() -> begin(moves))) {
        moves.forEach(move -> carryOut(move, before));
      }
    } finally {
      steps.run(() -> {
        ledger.setMoves(List.of());
        moves.forEach(move -> rocks.families().settle(move.to().family()));
        sweep.run();
      });
    }
    return true;
  }

  private List<Candidate> findLarge(Set<Space> written) {
    // No family of a shape that is read within a view is dropped before the view closes.
    try (View view = rocks.view()) {
      List<Candidate> large = new ArrayList<>();
      ledger
          .shape()
          .movableAmong(written)
          .forEach((tree, space) -> {
            long entries = Tally.read(view, space).count();
            long bytes = rocks.size(space, KeyRange.ALL);
            long together = bytes + large.stream().mapToLong(Candidate::bytes).sum();
            if (large.size() < MOST_TREES_AT_ONCE
                && largeness.deservesFamily(entries, bytes, rocks.families().count() + large.size())
                && !largeness.isTooLargeToMove(entries, bytes)
                && ROOM_TIMES_BYTES * together < spareDiskBytes.getAsLong()) {
              large.add(new Candidate(tree, space, bytes));
            }
          });
      return large;
    }
  }

  private View begin(List<Move> moves) {
    ledger.setMoves(moves);
    return rocks.view();
  }

  /**
   * A move is given up once its tree is dropped, frozen or being built from, or the disk runs
   * short.
   */
  private void carryOut(Move move, View before) {
    for (Bytes from = Bytes.EMPTY; mayGoOn(move); ) {
      KeyRange rest = new KeyRange(from, null);
      List<Bytes> keys = workers.rowChore(() -> firstKeys(before, move.from(), rest));
      if (keys.isEmpty()) {
        Failpoints.reach("store.move-copied");
        if (workers.rowChore(() -> isWhole(move))) {
          steps.run(() -> ledger.finish(move));
        }
        return;
      }
      copy(move, keys.iterator());
      from = Keys.after(keys.getLast());
    }
  }

  private boolean mayGoOn(Move move) {
    return workers.chore(spareDiskBytes::getAsLong) > 0
        && steps.call(() -> ledger.shape().allows(move));
  }

  /** This also brings the rows into the cache, so that the loop does not wait for the disk. */
  private static List<Bytes> firstKeys(View view, Space space, KeyRange range) {
    List<Bytes> keys = new ArrayList<>();
    long bytes = 0;
    try (Scan scan = view.scan(space, range, SpaceScan.Order.FORWARD)) {
      while (keys.size() < MOST_KEYS_IN_A_RUN && bytes < MOST_BYTES_IN_A_RUN && scan.next()) {
        keys.add(scan.key().copy());
        bytes += scan.key().length() + scan.value().length();
      }
    }
    return keys;
  }

  /** A slice takes as long as it had to wait, or a bulk load would write twice for long. */
  private void copy(Move move, Iterator<Bytes> keys) {
    Scheduler clock = workers.scheduler();
    while (keys.hasNext()) {
      long queued = clock.nanos();
      steps.run(() -> {
        long start = clock.nanos();
        long nanos = Math.clamp(start - queued, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
        ledger.carry(move, keys, () -> clock.nanos() - start < nanos);
      });
    }
  }

  /** Reads the copy back. A tree that was dropped meanwhile has no tally, and so differs too. */
  private boolean isWhole(Move move) {
    var counter = new Tally.Counter();
    try (View view = rocks.view();
        Scan scan = view.scan(move.to())) {
      while (scan.next()) {
        counter.add(scan.key(), scan.value());
      }
      Tally source = Tally.read(view, move.from());
      if (!source.equals(Tally.ZERO) && !source.equals(counter.tally())) {
        throw new IllegalStateException("the copy of " + move.tree() + " differs from it");
      }
      return source.equals(counter.tally());
    }
  }
}
