package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Reply;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An open transaction as it stood after some step, from which a later leader can take it up.
 *
 * @param schemaVersion the schema that its writes are in, once they pass through the missed swaps
 * @param stepsByToken for each token that its gateway may hold, the last step that this state has
 *     in common with the state that the token named
 * @param doom why it can no longer commit, if it is kept only to say so
 * @param scratch where its other writes and locks are, if it has staged any
 * @param namings unused, but 0.3.0 stored it
 */
public record SavedTransaction(
    DatabaseId database,
    long schemaVersion,
    int step,
    Map<Long, Integer> stepsByToken,
    List<TableId> tables,
    List<HeldLock> locks,
    List<Write> writes,
    List<SchemaChange> missedSwaps,
    Reply.@Nullable Failed doom,
    @Nullable Long scratch,
    @Nullable Map<TableId, Long> namings) {
  /** One version of a row, or its deletion. The row that it replaces is read again. */
  public record Write(
      int step, TableId table, Bytes key, @Nullable Bytes row, @Nullable Bytes source) {}

  /** A lock, and the step that took it. */
  public record HeldLock(int step, LockKey key) {}
}
