package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.Tuple;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A query's pages from one shard, whichever replica has them. If a query has more than one, every
 * replica keeps its instant. When its node is lost, another runs it again, and the rows that the
 * reader has had are passed over. A checksum shows that they are the same, which with {@code
 * random()} they are not.
 */
final class ResumingCursor {
  /** How often the node may be lost without a new row in between. */
  private static final int TRIES = 5;

  private final ShardSession session;
  private final int shard;
  private final Query query;
  private final int cursors;
  private final boolean repeatable;
  private final CRC32C givenSum = new CRC32C();
  private long givenRows;
  private Cursor cursor;
  private @Nullable ReadAt kept;
  private Rivals.@Nullable Estimates estimates;
  private boolean started;

  /**
   * Opens one of so many cursors of a query.
   *
   * @param ordered whether its rows depend only on what it reads, and not on how pages are cut
   */
  ResumingCursor(ShardSession session, int shard, Query query, int cursors, boolean ordered) {
    this.session = session;
    this.shard = shard;
    this.query = query;
    this.cursors = cursors;
    // A transaction's own writes are in no other replica's snapshot.
    this.repeatable = ordered && query.step().token() == 0;
    this.cursor = new Cursor(session, shard, query, cursors);
  }

  /** Waits for the first page, and returns the stamp as of which the query reads. */
  long stamp() {
    if (!started) {
      started = true;
      if (repeatable && cursor.isWorthKeeping()) {
        keepInstant();
      }
    }
    return cursor.stamp();
  }

  /** Waits for the next page. */
  Page next() {
    Page page;
    try {
      page = cursor.next();
    } catch (SqlException e) {
      if (kept == null || !StatementRequests.isSnapshotLost(e)) {
        throw e;
      }
      page = resume(kept, e);
    }
    if (!page.more()) {
      releaseInstant();
    } else if (kept != null) {
      estimates = page.estimates();
      givenRows += page.rows().size();
      page.rows().forEach(row -> givenSum.update(row.row().array()));
    }
    return page;
  }

  void close() {
    cursor.close();
    releaseInstant();
  }

  /**
   * A read of the newest rows has no instant in the log, so its first page is read again at one.
   */
  private void keepInstant() {
    ReadAt at = query.at();
    if (at == null) {
      at = new ReadAt(ReadAt.NEWEST, true);
      reopen(at);
    }
    kept = new ReadAt(cursor.stamp(), at.oneShard());
    session.cluster().keepAlives().addStamp(Set.of(shard), kept.stamp());
  }

  private void releaseInstant() {
    if (kept != null) {
      session.cluster().keepAlives().removeStamp(Set.of(shard), kept.stamp());
      kept = null;
    }
  }

  private void reopen(ReadAt at) {
    cursor.close();
    var step = new Step(session.cluster().slots().forQuery(), 0, 1, 0);
    Statement statement = query.statement();
    statement = statement.withArguments(statement.arguments().withEstimates(estimates));
    cursor = new Cursor(session, shard, new Query(step, statement, at), cursors);
  }

  private Page resume(ReadAt at, SqlException lost) {
    for (int tries = 0; tries < TRIES; tries++) {
      reopen(at);
      try {
        Page page = afterGivenRows();
        if (page != null) {
          return page;
        }
        break;
      } catch (SqlException e) {
        if (e.state() == SqlState.QUERY_CANCELED) {
          throw e;
        } else if (!StatementRequests.isSnapshotLost(e)) {
          break;
        }
      }
    }
    throw lost;
  }

  /** Returns what is left of the page in which the given rows end, or null if they differ. */
  private @Nullable Page afterGivenRows() {
    var sum = new CRC32C();
    for (long left = givenRows; ; ) {
      Page page = cursor.next();
      List<Tuple> rows = page.rows();
      int given = (int) Math.min(left, rows.size());
      rows.subList(0, given).forEach(row -> sum.update(row.row().array()));
      left -= given;
      if (left == 0 && sum.getValue() == givenSum.getValue()) {
        return new Page(
            rows.subList(given, rows.size()),
            0,
            List.of(),
            page.cursorAt(),
            page.misfits(),
            page.estimates());
      } else if (left == 0 || !page.more()) {
        return null;
      }
    }
  }
}
