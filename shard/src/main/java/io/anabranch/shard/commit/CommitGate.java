package io.anabranch.shard.commit;

import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.txn.ShardTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The last check of a commit or a prepare before it is logged. */
public interface CommitGate {
  /** Returns what the transaction must wait for, or null if it may be logged in this task. */
  @Nullable CompletableFuture<Void> obstacle(ShardTransaction transaction, List<RowChange> changes);

  /**
   * Keeps swaps away from a large transaction that is about to commit, until it ends. Returns what
   * to wait for if one may be coming already, and otherwise null.
   */
  @Nullable CompletableFuture<Void> clearWayFor(ShardTransaction transaction);

  /** Returns whether a swap may change the layout of the database's rows at any moment. */
  boolean isSwitching(DatabaseId database);
}
