package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.staging.KeyFilter;
import io.anabranch.shard.staging.Misses;
import io.anabranch.shard.staging.NewRows;
import io.anabranch.shard.staging.Section;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a transaction that has left the leader's memory. Only {@link Stager} changes it. */
public final class Staging {
  private final RowCosts computing = new RowCosts();
  private @Nullable StagedWrites writes;
  private @Nullable CompletableFuture<Void> moving;

  private int moves;
  private boolean putOff;
  private @Nullable Misses misses;

  /** Null unless this leader has staged every piece. */
  private @Nullable KeyFilter filter;

  private final MemoryAccount memory;

  /** The pieces of a {@link Load} that are proposed, and whose locks no scratch lists yet. */
  private final List<NewRows> unapplied = new ArrayList<>(0);

  /** The piece that a load will propose next, and how many of its locks it has so far. */
  private @Nullable NewRows claiming;

  private int claimed;

  Staging(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Keeps a transaction that must ride a switch in memory, for as long as seed rows can need. */
  public void putOff() {
    putOff = true;
  }

  boolean isPutOff() {
    return putOff;
  }

  /** Returns what is staged, or null if the transaction is still small. */
  public @Nullable StagedWrites writes() {
    return writes;
  }

  /**
   * Returns the end of the move that is under way. Until then the transaction may only be undone,
   * or go on with a {@link Load}.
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
      unapplied.clear();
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

  void startClaiming(NewRows piece) {
    memory.add(piece.heapBytes());
    claiming = piece;
    claimed = 0;
  }

  /** Takes the next of that piece's locks. */
  void claimNext(Section section, Bytes key) {
    claimed++;
    if (filter != null) {
      filter.add(section, key);
    }
  }

  /** Lets go of the piece that is not proposed, if any. Those who wait for it must be told. */
  void dropClaims() {
    if (claiming != null) {
      memory.add(-claiming.heapBytes());
      claiming = null;
    }
  }

  void proposed(NewRows piece) {
    dropClaims();
    unapplied.add(piece);
  }

  void applied(NewRows piece) {
    unapplied.remove(piece);
    pieceApplied();
  }

  boolean hasUnappliedLoad() {
    return !unapplied.isEmpty();
  }

  /** Returns whether it has a lock that has left its memory, or never was there. */
  boolean holds(Section section, Bytes key, Supplier<StoreReader> store) {
    if (writes == null || (filter != null && !filter.mayHold(section, key))) {
      return false;
    }
    int place = claiming == null ? -1 : claiming.place(section, key);
    if (place >= 0 && place < claimed) {
      return true;
    }
    for (NewRows piece : unapplied) {
      if (piece.locks(writes, section, key)) {
        return true;
      }
    }
    return (writes.mayHold(section, key) || section.kind() == Section.Kind.ROW_KEYS)
        && new StagedRows(writes, store.get()).locks(section, key);
  }

  void dropFilter() {
    if (filter != null) {
      filter.close();
      filter = null;
    }
  }

  /** Moves end in the order begun. */
  void moveBegun(CompletableFuture<Void> done) {
    moves++;
    moving = done;
  }

  void moveEnded() {
    if (--moves == 0) {
      moving = null;
    }
  }

  /** Returns what the rows' index expressions cost, as far as this leader has seen them written. */
  RowCosts computing() {
    return computing;
  }
}
