package io.anabranch.raft;

import org.jspecify.annotations.Nullable;

/** A state machine's files, or a checkpoint of them, do not hold what was written. */
public final class DamagedStateException extends RuntimeException {
  public DamagedStateException(String what, @Nullable Throwable cause) {
    super(what, cause);
  }
}
