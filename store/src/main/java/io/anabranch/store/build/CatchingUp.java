package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The slices that bring a loaded build up to date. On a cold store, some only fetch for others. */
final class CatchingUp {
  private static final int KEYS_AHEAD = 64;

  /** The pending keys, their rows, and what those rows' entries meet are found one by the other. */
  private static final int MOST_REHEARSALS = 3;

  /** A rehearsal that ended as soon as a slice does would have few reads under way at once. */
  private static final long REHEARSAL_NANOS = 1_000_000;

  private final Ledger ledger;
  private final LongSupplier nanos;
  private final LoopReads reads;
  private final Build build;
  private CompletableFuture<?> fetched = CompletableFuture.completedFuture(null);
  private int rehearsals;
  private int keysReady;

  CatchingUp(Ledger ledger, LoopReads reads, Build build, LongSupplier nanos) {
    this.ledger = ledger;
    this.nanos = nanos;
    this.reads = reads;
    this.build = build;
  }

  /** Returns the key to go on from, or null at the end. For the loop. */
  @Nullable Bytes runFrom(Bytes from, BooleanSupplier goOn) {
    if (!reads.isCold()) {
      keysReady = 0;
      return ledger.catchUp(build, from, goOn);
    }
    if (keysReady > 0) {
      return ledger.catchUp(build, from, () -> --keysReady > 0 && goOn.getAsBoolean());
    }
    List<Miss> misses = new ArrayList<>();
    long start = nanos.getAsLong();
    int keys =
        ledger.rehearseCatchUp(
            build, from, KEYS_AHEAD, () -> nanos.getAsLong() - start < REHEARSAL_NANOS, misses);
    fetched = reads.fetch(misses);
    if (misses.isEmpty() || ++rehearsals == MOST_REHEARSALS) {
      rehearsals = 0;
      keysReady = Math.max(1, keys);
    }
    return from;
  }

  /** Returns what must end before the next slice. */
  CompletableFuture<?> fetched() {
    return fetched;
  }
}
