package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.protocol.sql.StatementRequests;
import java.time.Duration;
import java.util.function.Supplier;

/** Makes a statement wait for an index that its branch is still building. */
public final class IndexWait {
  private static final Duration LIMIT = Duration.ofHours(1);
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
      try {
        return attempt.get();
      } catch (SqlException e) {
        // A snapshot that lacks the index will never have it.
        if (!StatementRequests.isIndexUnfinished(e)
            || session.isolation().transactionPoint() != null
            || waited.compareTo(LIMIT) > 0) {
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
        session.notice(SqlNotice.plain("waiting for an index that is still being built"));
      }
    }
  }
}
