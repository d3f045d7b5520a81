package io.anabranch.api;

import io.anabranch.base.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a request or an operation did not succeed: the body of every error answer.
 *
 * @param waivers what a merge request would have to set aside, if that is all that stops it
 */
public record Problem(
    Kind kind,
    String message,
    List<Diff.Conflict> conflicts,
    List<Misfits.Misfit> misfits,
    @Nullable List<Waiver> waivers) {
  /** The kinds of failure, with their HTTP status. */
  public enum Kind {
    @WireTag(0xe55f1d)
    BAD_REQUEST(400),
    @WireTag(0x50391e)
    UNAUTHENTICATED(401),
    @WireTag(0x3ee344)
    FORBIDDEN(403),
    @WireTag(0xa2dd05)
    NOT_FOUND(404),
    @WireTag(0x91b225)
    ALREADY_EXISTS(409),
    /** A conflict, misfit rows, a missing approval, or a state that does not allow the request. */
    @WireTag(0xb5848a)
    REFUSED(409),
    @WireTag(0x4e0f05)
    FAILED(500),
    /** No catalog leader or shard answered. The request may be repeated. */
    @WireTag(0xb3d95c)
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
    this(kind, message, List.of(), List.of(), null);
  }

  public Problem as(Kind other) {
    return new Problem(other, message, conflicts, misfits, waivers);
  }
}
