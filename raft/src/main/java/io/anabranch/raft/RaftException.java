package io.anabranch.raft;

/** Why a proposal or a read barrier failed. */
public final class RaftException extends RuntimeException {
  /** What the proposer may conclude. */
  public enum Reason {
    /** The command was not logged and never will be. */
    NOT_LEADER,
    /** The command was not logged: it is larger than {@link RaftGroup#MAX_COMMAND_BYTES}. */
    OVERLOADED,
    /** Leadership ended after the command was logged. The next leader may commit it. */
    OUTCOME_UNKNOWN
  }

  private final Reason reason;

  public RaftException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }

  public boolean surelyNotCommitted() {
    return reason != Reason.OUTCOME_UNKNOWN;
  }
}
