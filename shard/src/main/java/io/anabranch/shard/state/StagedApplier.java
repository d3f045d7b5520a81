package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import java.util.concurrent.Executor;

/**
 * The life of a large transaction's {@link StagedWrites}: they grow piece by piece, are committed
 * by one small entry, and are then drained into their tables. Until they commit they can be
 * dropped.
 */
final class StagedApplier {
  private final ShardState state;
  private final ShardRole role;
  private final SliceReader slices;

  StagedApplier(ShardState state, ShardRole role, Executor background) {
    this.slices = new SliceReader(role, background, id -> state.staged().get(id) != null);
    this.state = state;
    this.role = role;
  }

  void stage(Batch batch, ShardCommand.Stage command) {
    StagedWrites next = command.staged();
    if (next == null) {
      discard(batch, command.transaction());
      return;
    }
    batch.putScratch(next.scratch(), command.entries());
    state.staged().put(batch, command.transaction(), next);
  }

  /** Drops what a transaction has staged, unless it has committed. */
  void discard(Batch batch, TransactionId id) {
    StagedWrites staged = state.staged().get(id);
    if (staged != null && !staged.committed()) {
      drop(batch, id, staged);
    }
  }

  /** Makes what a transaction has staged visible, and returns its position. */
  long commit(Batch batch, TransactionId id, long stamp, StagedWrites staged, long epochMillis) {
    if (!staged.hasWrites()) {
      drop(batch, id, staged);
      return StatementRequests.NO_POSITION;
    }
    state.staged().put(batch, id, staged.drainedTo(Bytes.EMPTY));
    if (state.logsOrigins()) {
      state.drainStamps().put(batch, id, stamp);
    }
    return role.beginLargeCommit(batch, staged.database(), epochMillis);
  }

  /** It reads only the scratch, which the store must hold whole, so it needs a batch of its own. */
  void drain(Store store, Batch batch, ShardCommand.Drain command) {
    TransactionId id = command.transaction();
    StagedWrites staged = state.staged().get(id);
    Bytes from = staged == null ? null : staged.drainedTo();
    if (staged == null || from == null) {
      return;
    }
    if (role.database(staged.database()) == null) {
      drop(batch, id, staged);
      return;
    }
    SliceReader.Slice slice = slices.read(store, staged, from, command);
    new Origins(state, role).next(state.drainStamp(id), id);
    slice.commit().apply(batch, command.epochMillis());
    Bytes next = slice.next();
    if (next == null) {
      drop(batch, id, staged);
      role.endLargeCommit(batch, staged.database(), command.epochMillis());
    } else {
      state.staged().put(batch, id, staged.drainedTo(next));
    }
  }

  private void drop(Batch batch, TransactionId id, StagedWrites staged) {
    state.staged().remove(batch, id);
    state.drainStamps().remove(batch, id);
    batch.dropScratch(staged.scratch());
  }
}
