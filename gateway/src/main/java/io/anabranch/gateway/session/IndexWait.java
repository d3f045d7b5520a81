package io.anabranch.gateway.session;

import io.anabranch.base.AbsentTable;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.protocol.sql.StatementRequests;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Makes a statement wait for an index that its branch is still building, or a table that it has yet
 * to get.
 */
public final class IndexWait {
  private static final Duration LIMIT = Duration.ofHours(1);

  /** A lender keeps its files no longer. */
  private static final Duration LIMIT_FOR_A_TABLE = Duration.ofDays(1);

  private static final Duration UNANNOUNCED = Duration.ofSeconds(2);
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(5);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);

  /** Looking again adds at most this share to the wait. */
  private static final int WAIT_PER_PAUSE = 50;

  private IndexWait() {}

  /**
   * Repeats an attempt for as long as it is refused for such an index. It must leave nothing behind
   * when it is.
   */
  public static <T> T around(Session session, Supplier<T> attempt) {
    Duration waited = Duration.ZERO;
    while (true) {
      String notice;
      try {
        return attempt.get();
      } catch (SqlException e) {
        // A snapshot that lacks the index will never have it.
        boolean absent = AbsentTable.caused(e);
        notice =
            absent
                ? "waiting, since " + e.getMessage()
                : "waiting for an index that is still being built";
        if (!(absent || StatementRequests.isIndexUnfinished(e))
            || session.isolation().transactionPoint() != null
            || waited.compareTo(absent ? LIMIT_FOR_A_TABLE : LIMIT) > 0) {
          throw e;
        }
      }
      Duration pause =
          Duration.ofNanos(
              Math.clamp(
                  waited.toNanos() / WAIT_PER_PAUSE,
                  SHORTEST_PAUSE.toNanos(),
                  LONGEST_PAUSE.toNanos()));
      session.cancellation().sleep(pause);
      boolean announced = waited.compareTo(UNANNOUNCED) > 0;
      waited = waited.plus(pause);
      if (!announced && waited.compareTo(UNANNOUNCED) > 0) {
        session.notice(SqlNotice.plain(notice));
      }
    }
  }
}
