package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.shard.staging.KeyFilter;
import io.anabranch.shard.staging.Misses;
import io.anabranch.shard.staging.Section;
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

  /** Null unless this leader has staged every piece. */
  private @Nullable KeyFilter filter;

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
    return new StagedRows(staged, store, filter, misses);
  }

  void pieceApplied() {
    misses = null;
  }

  void describe(@Nullable StagedWrites latest) {
    writes = latest;
    if (latest == null) {
      dropFilter();
    }
  }

  /** Notes the keys of the locks and writes that the next piece brings. */
  void adding(HeldLocks locks, WriteSet written) {
    if (writes == null) {
      filter = new KeyFilter();
    }
    KeyFilter keys = filter;
    if (keys != null) {
      locks.stream()
          .forEach(held -> keys.add(StagedLocks.sectionOf(held.key()), held.key().value()));
      for (WriteSet.Write write : written.inOrderMade()) {
        keys.add(Section.rows(write.change().table()), write.change().key());
      }
    }
  }

  boolean mayHold(Section section, Bytes key) {
    return writes != null
        && writes.mayHold(section, key)
        && (filter == null || filter.mayHold(section, key));
  }

  void dropFilter() {
    if (filter != null) {
      filter.close();
      filter = null;
    }
  }

  void moving(@Nullable CompletableFuture<Void> done) {
    moving = done;
  }
}
