package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The SQL sessions that are not idle, oldest transaction first.
 *
 * @param total how many there are, of which the list may be only the start
 * @param silent the gateways that did not answer
 */
public record Sessions(List<Session> sessions, int total, List<String> silent) {
  /** One session, with the state and the query of pg_stat_activity. */
  public record Session(
      String gateway,
      int pid,
      String user,
      String database,
      String state,
      String transactionStart,
      String query) {}

  /** Cancels a session's statement, or ends the session. */
  public record Stop(@Nullable String gateway, int pid, boolean terminate) {}
}
