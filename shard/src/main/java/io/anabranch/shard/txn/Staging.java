package io.anabranch.shard.txn;

import io.anabranch.shard.staging.Misses;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.StoreReader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of a transaction that has left the leader's memory. Only {@link Stager} changes it. */
public final class Staging {
  private @Nullable StagedWrites writes;
  private @Nullable CompletableFuture<Void> moving;

  private @Nullable Misses misses;

  Staging() {}

  /** Returns what is staged, or null if the transaction is still small. */
  public @Nullable StagedWrites writes() {
    return writes;
  }

  /**
   * Returns the end of the move that is under way. Until then the transaction may only be undone.
   */
  public @Nullable CompletableFuture<Void> moving() {
    return moving;
  }

  /** Reads the transaction's own scratch as it is now. */
  StagedRows rows(StagedWrites staged, StoreReader store) {
    misses = misses == null ? new Misses() : misses;
    return new StagedRows(staged, store, misses);
  }

  void pieceApplied() {
    misses = null;
  }

  void describe(@Nullable StagedWrites latest) {
    writes = latest;
  }

  void moving(@Nullable CompletableFuture<Void> done) {
    moving = done;
  }
}
