package io.anabranch.store;

import org.jspecify.annotations.Nullable;

/** The disk failed the store. The replica cannot go on with these files. */
public final class StoreException extends RuntimeException {
  /** What went wrong. */
  public enum Kind {
    /** A checksum or a format is wrong: discard the folder and fetch the data again. */
    DAMAGED,
    DISK_FULL,
    INPUT_OUTPUT
  }

  private final Kind kind;

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
