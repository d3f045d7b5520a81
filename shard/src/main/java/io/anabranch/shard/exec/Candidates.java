package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.role.FedRows;
import io.anabranch.shard.role.FedRows.Fate;
import io.anabranch.shard.txn.MoveHistory;
import io.anabranch.shard.txn.MoveHistory.Since;
import io.anabranch.shard.txn.Moves.Departed;
import io.anabranch.shard.txn.TableAccess;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of the rows that a statement found at its instant, while other transactions delete
 * them or change their primary keys, and on a branch the feed too. Where it cannot, it fails the
 * statement, and the gateway starts that again.
 */
final class Candidates implements AutoCloseable {
  private final MoveHistory history;
  private final DatabaseId database;
  private final TableId table;
  private final @Nullable Begun begun;
  private final Since found;
  private final @Nullable FedRows fed;
  private final Set<Bytes> concluded;

  /** Starts with the rows of a view. */
  Candidates(
      MoveHistory history,
      @Nullable FedRows fed,
      DatabaseId database,
      TableId table,
      @Nullable Begun begun,
      View view) {
    long index = view.logIndex();
    this.fed = fed;
    this.concluded =
        fed == null
            ? Set.of()
            : view.concluded().stream().map(RowChange::key).collect(Collectors.toSet());
    this.history = history;
    this.database = database;
    this.table = table;
    this.begun = begun;
    this.found =
        begun instanceof Begun.InPast past ? new Since(index, past.stamp()) : Since.index(index);
    history.follow(index);
  }

  /** Returns the key that a candidate has now, or null if the statement must leave it alone. */
  @Nullable Bytes follow(Bytes key, TableAccess rows) {
    requireHistorySince(found.index());
    Fate fate = fed == null ? Fate.UNTOUCHED : fed.fate(key);
    if (fate == Fate.UNTOUCHED || wasOwn(key, rows)) {
      Bytes now = followCommits(key, rows);
      // What a commit took from under a row that is still production's was its own insert.
      boolean stays =
          !key.equals(now) && !wasOwn(key, rows) && rows.isFed(key) && rows.current(key) != null;
      return stays ? key : now;
    }
    // An own row there may be this one, if its writer had it locked when the feed took it away.
    if (fate == Fate.UNKNOWN
        || (!rows.isFed(key) && !rows.writtenInThisStep(key) && rows.current(key) != null)) {
      throw StatementRequests.movesForgotten();
    }
    return null;
  }

  private boolean wasOwn(Bytes key, TableAccess rows) {
    return fed == null || concluded.contains(key) || rows.writtenEarlier(key) || !fed.wasFed(key);
  }

  private @Nullable Bytes followCommits(Bytes key, TableAccess rows) {
    return switch (history.fate(found, database, table, key)) {
      case MoveHistory.At(Bytes now) -> now;
      case MoveHistory.Unsure(Bytes now) when rows.current(now) != null ->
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
    if (fed != null) {
      fed.close();
    }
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
