package io.anabranch.store;

import io.anabranch.base.Futures;
import org.jspecify.annotations.Nullable;

/** The disk failed the store. The replica cannot go on with these files. */
public final class StoreException extends RuntimeException {
  /** What went wrong. */
  public enum Kind {
    /** A checksum or a format is wrong, or a block cannot be read. Only a peer has the data. */
    DAMAGED,
    DISK_FULL,
    INPUT_OUTPUT
  }

  private final Kind kind;

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /** Returns whether a failure, as a future may have wrapped it, is one of damaged files. */
  public static boolean isDamage(Throwable failure) {
    return Futures.cause(failure) instanceof StoreException fault && fault.kind == Kind.DAMAGED;
  }

  public Kind kind() {
    return kind;
  }
}
