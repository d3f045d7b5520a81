package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.txn.MoveHistory;
import io.anabranch.shard.txn.MoveHistory.Since;
import io.anabranch.shard.txn.Moves.Departed;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of the rows that a statement means to lock, while other transactions change their
 * primary keys. Where it cannot, it fails the statement, and the gateway starts that again.
 */
final class Candidates {
  private final MoveHistory history;
  private final DatabaseId database;
  private final TableId table;
  private final @Nullable Begun begun;
  private final boolean namesOneKey;
  private final long foundAtIndex;

  /** Starts with the rows of a view that was taken at a log index. */
  Candidates(
      MoveHistory history, DatabaseId database, TableId table, Arguments arguments, long index) {
    this.history = history;
    this.database = database;
    this.table = table;
    this.begun = arguments.begun();
    this.namesOneKey = arguments.keys().size() == 1;
    this.foundAtIndex = index;
  }

  /** Returns the key that a candidate has now, or null if the statement must leave it alone. */
  @Nullable Bytes follow(Bytes key, Predicate<Bytes> exists) {
    return switch (begun) {
      case Begun.AtStamp(long stamp) -> keyOnThisShard(new Since(foundAtIndex, stamp), key);
      case Begun.ByQuery(long index) ->
          exists.test(key) ? key : keyOnThisShard(Since.index(index), key);
      case Begun.OnLowerShards _ -> keyUnlessGone(key);
      case null -> keyUnlessGone(key);
    };
  }

  /**
   * Fails if a row that the statement wants has gone to a shard that the statement has passed. One
   * that went to a later shard will be found there.
   */
  void requireNoneMissed(int shard, Predicate<Departed> wanted) {
    if (begun instanceof Begun.OnLowerShards(long index)) {
      requireHistorySince(index);
      if (history.anyDepartedSince(
          index,
          database,
          table,
          departed -> departed.toShard() < shard && wanted.test(departed))) {
        throw StatementRequests.rowLeft();
      }
    }
  }

  private @Nullable Bytes keyUnlessGone(Bytes key) {
    // Under any other key the row would no longer meet the condition.
    if (namesOneKey) {
      return key;
    }
    return fate(Since.index(foundAtIndex), key) instanceof MoveHistory.At(Bytes now) ? now : null;
  }

  /** No other shard will find a row that has left, since they all look at the same past. */
  private @Nullable Bytes keyOnThisShard(Since since, Bytes key) {
    MoveHistory.Fate fate = fate(since, key);
    if (fate == MoveHistory.Gone.DEPARTED) {
      throw StatementRequests.rowLeft();
    }
    return fate instanceof MoveHistory.At(Bytes now) ? now : null;
  }

  private MoveHistory.Fate fate(Since since, Bytes key) {
    requireHistorySince(since.index());
    return history.fate(since, database, table, key);
  }

  private void requireHistorySince(long index) {
    if (!history.isCompleteSince(index, database, table)) {
      throw StatementRequests.movesForgotten();
    }
  }
}
