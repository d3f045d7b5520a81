package io.anabranch.api;

import java.util.List;

/** Why a request or an operation did not succeed: the body of every error answer. */
public record Problem(
    Kind kind, String message, List<Diff.Conflict> conflicts, List<Misfits.Misfit> misfits) {
  /** The kinds of failure, with their HTTP status. */
  public enum Kind {
    BAD_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    ALREADY_EXISTS(409),
    /** A conflict, misfit rows, a missing approval, or a state that does not allow the request. */
    REFUSED(409),
    FAILED(500),
    /** No catalog leader or shard answered. The request may be repeated. */
    UNAVAILABLE(503);
    private final int status;

    Kind(int status) {
      this.status = status;
    }

    public int status() {
      return status;
    }
  }

  public Problem(Kind kind, String message) {
    this(kind, message, List.of(), List.of());
  }

  public Problem as(Kind other) {
    return new Problem(other, message, conflicts, misfits);
  }
}
