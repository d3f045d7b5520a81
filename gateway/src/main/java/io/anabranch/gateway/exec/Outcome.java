package io.anabranch.gateway.exec;

import io.anabranch.query.run.RowSource;

/**
 * What a statement gives.
 *
 * @param command the command tag without its count
 * @param count the rows that it changed, or {@link #ROWS_SENT} or {@link #NO_COUNT}
 */
public record Outcome(String command, long count, RowSource rows) {
  /** The tag counts the rows that the client was sent. */
  public static final long ROWS_SENT = -1;

  public static final long NO_COUNT = -2;

  public static Outcome done(String command) {
    return new Outcome(command, NO_COUNT, RowSource.EMPTY);
  }

  public String tag(long rowsSent) {
    return count == NO_COUNT ? command : command + " " + (count == ROWS_SENT ? rowsSent : count);
  }
}
