package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import java.util.List;

/**
 * The rows that production has deleted lately, by its keys and positions. One list serves every
 * branch. It is kept as a {@link MoveHistory} is, and belongs to the loop.
 */
public final class FeedDeletes implements AutoCloseable {
  /** Whether a row was deleted. */
  public enum Answer {
    YES,
    NO,
    FORGOTTEN
  }

  private MoveHistory history;

  /** Starts a list that knows nothing up to and including a position. */
  public FeedDeletes(long position) {
    history = startingAfter(position);
  }

  private static MoveHistory startingAfter(long position) {
    return new MoveHistory(position, () -> Long.MAX_VALUE);
  }

  /** Forgets everything, because the mirror has jumped to a position. */
  public void restart(long position) {
    history.close();
    history = startingAfter(position);
  }

  public void add(long position, List<RowChange> changes) {
    var moves = new Moves();
    for (RowChange change : changes) {
      if (change.after() == null) {
        moves.add(0, new Moves.Deleted(change.table(), change.key()));
      }
    }
    if (!moves.isEmpty()) {
      history.add(position, Long.MAX_VALUE, DatabaseId.PRODUCTION, moves);
      moves.undoAfter(0);
    }
  }

  /** Keeps what comes after a position, as long as heap is spare, until {@link #release}. */
  public void keepAfter(long position) {
    history.follow(position);
  }

  public void release(long position) {
    history.unfollow(position);
    history.trim();
  }

  public Answer deletedAfter(long position, TableId table, Bytes key) {
    return switch (history.fate(
        MoveHistory.Since.index(position), DatabaseId.PRODUCTION, table, key)) {
      case MoveHistory.Gone _ -> Answer.YES;
      case MoveHistory.At _ when history.isCompleteSince(position, DatabaseId.PRODUCTION, table) ->
          Answer.NO;
      case MoveHistory.At _, MoveHistory.Unsure _ -> Answer.FORGOTTEN;
    };
  }

  @Override
  public void close() {
    history.close();
  }
}
