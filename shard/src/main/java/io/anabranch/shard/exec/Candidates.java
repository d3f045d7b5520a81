package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.txn.MoveHistory;
import io.anabranch.shard.txn.MoveHistory.Since;
import io.anabranch.shard.txn.Moves.Departed;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of the rows that a statement found at its instant, while other transactions delete
 * them or change their primary keys. Where it cannot, it fails the statement, and the gateway
 * starts that again.
 */
final class Candidates implements AutoCloseable {
  private final MoveHistory history;
  private final DatabaseId database;
  private final TableId table;
  private final @Nullable Begun begun;
  private final Since found;

  /** Starts with the rows of a view that was taken at a log index. */
  Candidates(
      MoveHistory history, DatabaseId database, TableId table, @Nullable Begun begun, long index) {
    this.history = history;
    this.database = database;
    this.table = table;
    this.begun = begun;
    this.found =
        begun instanceof Begun.InPast past ? new Since(index, past.stamp()) : Since.index(index);
    history.follow(index);
  }

  /** Returns the key that a candidate has now, or null if the statement must leave it alone. */
  @Nullable Bytes follow(Bytes key, Predicate<Bytes> exists) {
    requireHistorySince(found.index());
    return switch (history.fate(found, database, table, key)) {
      case MoveHistory.At(Bytes now) -> now;
      case MoveHistory.Unsure(Bytes now) when exists.test(now) ->
          throw StatementRequests.movesForgotten();
      // No other shard will find a row that has left, since they all look at the same past.
      case MoveHistory.Gone gone
          when gone == MoveHistory.Gone.DEPARTED && begun instanceof Begun.InPast ->
          throw StatementRequests.rowLeft();
      case MoveHistory.Unsure _, MoveHistory.Gone _ -> null;
    };
  }

  @Override
  public void close() {
    history.unfollow(found.index());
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

  private void requireHistorySince(long index) {
    if (!history.isCompleteSince(index, database, table)) {
      throw StatementRequests.movesForgotten();
    }
  }
}
