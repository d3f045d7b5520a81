package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.sql.Arguments;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap for rows that have come from shards and have not been read. The more queries are open,
 * the smaller the pages that a new one asks for, so that as a rule only large rows fill the room.
 */
final class ResultRoom {
  private static final int LEAST_PAGE_BYTES = 8 << 10;

  /** A query is promised at most one part in so many of what has not been promised yet. */
  private static final int SHARES = 4;

  /** A cursor holds the page that is being read, and the next. */
  private static final int PAGES_HELD = 2;

  private final long totalBytes;
  private final AtomicLong held = new AtomicLong();
  private final AtomicLong promised = new AtomicLong();

  ResultRoom(long bytes) {
    this.totalBytes = bytes;
  }

  /** Returns the share of one of a query's cursors. Half the room is left for larger pages. */
  Share forCursor(int cursors) {
    long bytes = (totalBytes / 2 - promised.get()) / SHARES / PAGES_HELD / cursors;
    return new Share(Math.clamp(bytes, LEAST_PAGE_BYTES, Arguments.PAGE_BYTES));
  }

  /** Returns a share for the rows that a write returns. */
  Share forWrite() {
    return new Share(0);
  }

  /** Returns whether a page that only saves time should wait until it is needed. */
  boolean isTight() {
    return held.get() > totalBytes / 2;
  }

  /** Any thread may use it. Once it is closed it counts nothing. */
  final class Share implements AutoCloseable {
    private final int pageBytes;
    private long bytes;
    private boolean closed;

    private Share(int pageBytes) {
      this.pageBytes = pageBytes;
      promised.addAndGet((long) PAGES_HELD * pageBytes);
    }

    int pageBytes() {
      return pageBytes;
    }

    /** Fails with 53200 if there is no room. */
    synchronized void take(long more) {
      if (closed) {
        return;
      }
      if (held.getAndUpdate(now -> now + more > totalBytes ? now : now + more) + more
          > totalBytes) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory for the rows of a result",
            "The gateway holds at most "
                + (totalBytes >> 20)
                + " MB of rows that clients have not read yet.",
            "Return fewer rows at a time, or run fewer such statements at once.");
      }
      bytes += more;
    }

    synchronized void give(long fewer) {
      if (!closed) {
        bytes -= fewer;
        held.addAndGet(-fewer);
      }
    }

    @Override
    public synchronized void close() {
      if (!closed) {
        give(bytes);
        promised.addAndGet((long) -PAGES_HELD * pageBytes);
        closed = true;
      }
    }
  }
}
