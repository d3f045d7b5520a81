package io.anabranch.protocol.control;

import io.anabranch.base.WireTag;

/**
 * What a session is doing. Times are in milliseconds since 1970, and 0 if there is none.
 *
 * @param query the start of the running statement, or else of the last
 */
public record Activity(
    State state,
    long since,
    long transactionStart,
    long queryStart,
    String query,
    String application) {
  private static final int MOST_QUERY_CHARACTERS = 1_024;
  private static final int MOST_NAME_CHARACTERS = 63;

  /** PostgreSQL's states of a session. */
  public enum State {
    @WireTag(0x10c511)
    ACTIVE("active"),
    @WireTag(0x10c512)
    IDLE("idle"),
    @WireTag(0x10c513)
    IN_TRANSACTION("idle in transaction"),
    @WireTag(0x10c514)
    ABORTED("idle in transaction (aborted)");

    private final String label;

    State(String label) {
      this.label = label;
    }

    public String label() {
      return label;
    }
  }

  public static final Activity NONE = new Activity(State.IDLE, 0, 0, 0, "", "");

  public Activity running(String statement, long now) {
    return new Activity(
        State.ACTIVE,
        now,
        transactionStart == 0 ? now : transactionStart,
        now,
        cut(statement, MOST_QUERY_CHARACTERS),
        application);
  }

  /** Returns the activity of a session that waits for its client. */
  public Activity waiting(State next, String applicationName, long now) {
    return new Activity(
        next,
        now,
        next == State.IDLE ? 0 : transactionStart,
        queryStart,
        query,
        cut(applicationName, MOST_NAME_CHARACTERS));
  }

  private static String cut(String text, int most) {
    if (text.length() <= most) {
      return text;
    }
    return text.substring(0, Character.isLowSurrogate(text.charAt(most)) ? most - 1 : most);
  }
}
