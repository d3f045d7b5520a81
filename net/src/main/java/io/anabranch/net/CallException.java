package io.anabranch.net;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Why a call gave no answer. Only {@link OutcomeUnknown} leaves open whether it took effect. */
public abstract sealed class CallException extends RuntimeException {
  private volatile boolean endedCall;

  private CallException(String message) {
    super(message, null, false, false);
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  void markEndedCall() {
    endedCall = true;
  }

  /** Whether a transport reported this, as opposed to a handler raising it about itself. */
  boolean endedCall() {
    return endedCall;
  }

  /** No handler ran: the node is unreachable, overloaded or not serving yet. Safe to send again. */
  public static final class NotDelivered extends CallException {
    private final boolean nodeIsDown;

    public NotDelivered(String reason) {
      this(reason, false);
    }

    public NotDelivered(String reason, boolean nodeIsDown) {
      super(reason);
      this.nodeIsDown = nodeIsDown;
    }

    /** Whether the node's machine said that it does not run. Silence never counts as that. */
    public boolean nodeIsDown() {
      return nodeIsDown;
    }
  }

  /**
   * The request may have taken effect, or may still: the time ran out, the connection broke, or the
   * handler failed unexpectedly. A handler throws it when it loses its lead in mid-request.
   */
  public static final class OutcomeUnknown extends CallException {
    public OutcomeUnknown(String reason) {
      super(reason);
    }
  }

  /** The node does not lead its group and did nothing. Safe to send again, to the hint if any. */
  public static final class NotLeader extends CallException {
    private final transient @Nullable NodeId hint;

    public NotLeader(@Nullable NodeId hint) {
      super(hint == null ? "not the leader" : "not the leader; try " + hint);
      this.hint = hint;
    }

    public @Nullable NodeId hint() {
      return hint;
    }
  }

  /** The group no longer holds what the caller's {@link Witness} has seen, and did nothing. */
  public static final class HistoryLost extends CallException {
    public HistoryLost(String reason) {
      super(reason);
    }
  }

  /** The caller's credential does not allow the request. Sending it again will not help. */
  public static final class Refused extends CallException {
    public Refused(String reason) {
      super(reason);
    }
  }
}
