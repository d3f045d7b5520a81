package io.anabranch.simulation.story.model;

import java.time.Instant;
import java.util.EnumSet;
import java.util.List;

/** What a user does, with no word of what should come of it. */
public sealed interface Action {
  /** How a statement is sent. A connection has one prepared statement and one cursor. */
  enum Way {
    QUERY,
    /** Without a {@code lock_timeout}. */
    PATIENTLY,
    /** Its rows follow the semicolon, with spaces between them. */
    COPY,
    /** Its quoted values become parameters. */
    PREPARE,
    EXECUTE,
    /** Binds a portal and fetches its first row. */
    OPEN,
    FETCH
  }

  /** After an error the client rolls back. */
  record Sql(Connection connection, Way way, String text) implements Action {
    Sql(Connection connection, String text) {
      this(connection, Way.QUERY, text);
    }

    @Override
    public String toString() {
      return connection + ": " + (way == Way.QUERY ? "" : "(" + way + ") ") + text;
    }
  }

  enum Verb {
    CREATE,
    DROP,
    PAUSE,
    RESUME,
    RESET,
    REBASE,
    /** Waits for the branch if it is fed, and gives its state. */
    SETTLE,
    VERIFY,
    /** Says whether any are listed. */
    MISFITS,
    /** Requests with every waiver, approves, applies and waits. */
    MERGE,
    MERGE_POSTPONED,
    /** Requests without {@code --without-rows}, and cancels. */
    REQUEST,
    /** Applies a merge that is ready or blocked, and waits. */
    APPLY,
    CANCEL,
    REVERT,
    REVERT_DISCARDING,
    FINISH;

    boolean isOfMerges() {
      return EnumSet.range(MERGE, FINISH).contains(this);
    }
  }

  record CreateAt(String branch, Instant time) implements Action {}

  record Command(Verb verb, String branch, List<String> tables) implements Action {
    @Override
    public String toString() {
      return verb + " " + branch + (tables.isEmpty() ? "" : " " + tables);
    }
  }
}
